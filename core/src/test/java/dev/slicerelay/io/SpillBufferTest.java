package dev.slicerelay.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillBufferTest {
    @Test
    void refusesToWriteIntoTheDiskReserve(@TempDir Path directory) {
        AtomicBoolean isDiskFull = new AtomicBoolean();
        byte[] data = new byte[300 << 10];
        try (SpillBuffer buffer = new SpillBuffer(directory, 10, capacity -> isDiskFull.get() ? capacity : 1)) {
            SpillBuffer.Handle first = buffer.writeBytes(data);
            isDiskFull.set(true);
            assertThatThrownBy(() -> buffer.writeBytes(data))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining("reserved for the store");
            assertThat(buffer.readBytes(buffer.writeBytes(new byte[10]))).hasSize(10);
            assertThat(buffer.readBytes(first)).isEqualTo(data);
        }
    }
}
