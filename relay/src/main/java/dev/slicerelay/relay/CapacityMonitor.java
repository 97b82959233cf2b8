package dev.slicerelay.relay;

import com.sun.management.OperatingSystemMXBean;
import dev.slicerelay.closure.RelaySize;
import dev.slicerelay.io.ByteCounts;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.replica.Replica;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.catalog.TableSize;
import dev.slicerelay.source.Source;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warns when the store will not fit this machine. The operating system ends a process without notice when memory runs out, so the
 * size is estimated as soon as a copy or a preparation starts. The relay continues, because the estimate can be too high.
 *
 * <p>Its own thread owns the state. Any thread may call the getters.
 */
final class CapacityMonitor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CapacityMonitor.class);
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long ESTIMATE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    private final Source source;
    private final Replica replica;
    private final Path storeDirectory;
    private final Endpoint address;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("capacity").factory());
    private long definitionId;
    private long estimateNanos;
    private volatile Optional<RelaySize> neededSize = Optional.empty();
    private volatile List<Warning> warnings = List.of();

    CapacityMonitor(Source source, Replica replica, Path storeDirectory, Endpoint address) {
        this.source = source;
        this.replica = replica;
        this.storeDirectory = storeDirectory;
        this.address = address;
        var _ = executor.scheduleWithFixedDelay(this::checkCapacity, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    Optional<RelaySize> findNeededSize() {
        return neededSize;
    }

    List<Warning> listWarnings() {
        return warnings;
    }

    private void checkCapacity() {
        Definition definition = replica.findLatestDefinition().orElse(null);
        if (definition == null
                || (definition.id() == definitionId && System.nanoTime() - estimateNanos < ESTIMATE_INTERVAL_NANOS)) {
            return;
        }
        definitionId = definition.id();
        estimateNanos = System.nanoTime();
        try {
            reportSize(estimateSize(definition));
        } catch (SQLException | RuntimeException e) {
            // The feed reports a failure of the source.
            LOG.debug("Cannot estimate the size of the store", e);
        }
    }

    private RelaySize estimateSize(Definition definition) throws SQLException {

        Replica.LoadedStore store = replica.getLoadedStore();
        return store != null && store.sliceStore().getDefinition().id() == definition.id()
                ? RelaySize.measureStore(store.sliceStore())
                : RelaySize.estimateSize(definition, TableSize.estimateSizes(source, definition.schema()));
    }

    private void reportSize(RelaySize size) {
        // In a container, this is its memory limit.
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long diskBytes = storeDirectory.toFile().getUsableSpace()
                + Stream.ofNullable(storeDirectory.toFile().listFiles())
                        .flatMap(Stream::of)
                        .mapToLong(File::length)
                        .sum();
        List<String> shortages = new ArrayList<>();
        if (size.memoryBytes() > memoryBytes) {
            shortages.add(ByteCounts.formatBytes(memoryBytes) + " of memory");
        }
        if (size.diskBytes() > diskBytes && Files.isDirectory(storeDirectory)) {
            shortages.add(ByteCounts.formatBytes(diskBytes) + " of disk space in " + storeDirectory);
        }
        String text = "The store may not fit: it needs " + size.formatNeeds() + ", and relay " + address + " has only "
                + String.join(" and ", shortages)
                + ". Use a larger machine, or exclude tables or columns in the rules.";
        if (!shortages.isEmpty() && warnings.isEmpty()) {
            LOG.warn("{}", text);
        } else if (neededSize.isEmpty()) {
            LOG.info("The relay needs {}", size.formatNeeds());
        }
        neededSize = Optional.of(size);
        warnings = shortages.isEmpty() ? List.of() : List.of(new Warning(Warning.Kind.STORE_TOO_LARGE, text));
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
