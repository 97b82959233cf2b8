package dev.slicerelay.benchmark.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.benchmark.measure.UsageMonitor;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Ports;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One relay process with default settings, and its readiness endpoint. */
public final class RelayHost {
    private static final int MIB = 1 << 20;

    private final Product product;
    private final String address;
    private final Path dataDirectory;
    private final String httpAddress = "127.0.0.1:" + Ports.allocatePort();
    private final List<String> arguments;
    private @Nullable RelayProcess process;

    /** The relay's role in {@code monitor} is the last element of {@code dataDirectory}. */
    public RelayHost(
            Product product, UsageMonitor monitor, String address, Path dataDirectory, String... extraArguments) {
        this.product = product;
        this.address = address;
        this.dataDirectory = dataDirectory;
        arguments = Stream.concat(Stream.of("--http", httpAddress), Stream.of(extraArguments))
                .toList();
        String name = String.valueOf(dataDirectory.getFileName());
        monitor.addRole(name, () -> product.streamPids(name::equals));
    }

    public RelayProcess getProcess() {
        return requireNonNull(process, "the relay has not been started");
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }

    /** Starts the relay and waits until it is ready. */
    public void startRelay() {
        startRelay(product.getSource());
    }

    /** Performs {@code action} if it is one for the first relay, which this is. */
    public void applyFirstRelayAction(NodeControl.Action action) {
        if (action == NodeControl.Action.KILL_FIRST_RELAY) {
            getProcess().kill();
        } else if (action == NodeControl.Action.START_FIRST_RELAY) {
            startRelay();
        }
    }

    /** Stops the relay, starts it with {@code sourceRoute} as its source, and waits until it is ready. */
    public void restartRelay(Database sourceRoute) {
        getProcess().stop();
        startRelay(sourceRoute);
    }

    private void startRelay(Database sourceRoute) {
        process = product.startNode(new RelayProcess(
                product.getLauncher(), sourceRoute, address, dataDirectory, product.getLogDirectory(), arguments));
        Polling.waitUntil("relay " + address + " is ready", Product.TIMEOUT, this::isReady);
        FileTrees.writeText(product.getLogDirectory().resolve(getProcess().getName() + ".metrics"), readMetrics());
    }

    /** Returns the number of offices connected to this relay. */
    public int countOffices() {
        return (int) readMetric("relay_sessions");
    }

    /** Returns the number of the last horizon that this relay has committed. */
    public long readHorizon() {
        return readMetric("relay_horizon");
    }

    /** Returns the relay's row count, memory and disk space. The resident size includes mapped row images. */
    public ObjectNode describeSize() {
        return Figures.createObject()
                .put("rowCount", readMetric("relay_rows"))
                .put("storeMib", readMetric("relay_store_bytes") / MIB)
                .put("heapMib", readMetric("relay_heap_bytes") / MIB)
                .put("dataDirectoryMib", FileTrees.countBytes(dataDirectory) / MIB)
                .setAll(UsageMonitor.describeMemory(getProcess().getPid()));
    }

    private long readMetric(String name) {
        return readMetrics()
                .lines()
                .filter(line -> line.matches("slicerelay_" + name + "[ {].*"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private String readMetrics() {
        try (InputStream metrics = openPage("/metrics")) {
            return new String(metrics.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private InputStream openPage(String path) throws IOException {
        return URI.create("http://" + httpAddress + path).toURL().openStream();
    }

    private boolean isReady() {
        product.requireLiveNodes();
        try (InputStream _ = openPage("/readyz")) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
