package dev.slicerelay.office.apply.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.DiskShare;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the offices that open meanwhile a machine of their own, which other merges may saturate. They then use no I/O threads. */
final class OtherMerges implements AutoCloseable {
    private static final String DIRECTORY_PROPERTY = "slicerelay.queueDirectory";

    private final @Nullable String previousDirectory = System.getProperty(DIRECTORY_PROPERTY);
    private final List<DiskShare> shares;

    OtherMerges(Path queueDirectory, boolean saturatesCores) throws IOException {
        System.setProperty(
                DIRECTORY_PROPERTY, Files.createDirectory(queueDirectory).toString());
        shares = Stream.generate(DiskShare::new).limit(saturatesCores ? 16 : 1).toList();
        shares.forEach(DiskShare::getByteCount);
        assertThat(shares.getLast().areCoresSaturated()).isEqualTo(saturatesCores);
    }

    @Override
    public void close() {
        shares.forEach(DiskShare::releaseBudget);
        if (previousDirectory == null) {
            System.clearProperty(DIRECTORY_PROPERTY);
        } else {
            System.setProperty(DIRECTORY_PROPERTY, previousDirectory);
        }
    }
}
