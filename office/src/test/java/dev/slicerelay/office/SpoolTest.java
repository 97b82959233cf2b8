package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolTest {
    /** A missing directory fails writes and has no usable space, as a full disk does. */
    @Test
    void refusesEquallyLargeDeliveryUntilSpaceIsFreed(@TempDir Path parent) throws IOException {
        Path directory = parent.resolve("spool");
        Spool spool = new Spool(directory, 0);
        Message.Chunk chunk = new Message.Chunk(0, Operation.INSERT, null, 100, new byte[1_000]);
        assertThatThrownBy(() -> spool.addChunk(chunk)).isInstanceOf(UncheckedIOException.class);
        spool.clear();
        spool.checkUsableSpace(99);
        assertThatThrownBy(() -> spool.checkUsableSpace(100)).hasMessageContaining("more than 1125 bytes");
        Files.createDirectory(directory);
        spool.checkUsableSpace(100);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 400_000, Long.MAX_VALUE})
    void iteratesChunksRepeatedlyAndLeavesNoFile(long memoryLimitBytes, @TempDir Path directory) {
        Random random = new Random(1);
        Spool spool = new Spool(directory, memoryLimitBytes);
        List<byte[]> expected = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            byte[] payload = new byte[index * 50_000];
            random.nextBytes(payload);
            Message.Chunk chunk =
                    new Message.Chunk(index, Operation.UPDATE, BitSet.valueOf(new long[] {index}), index, payload);
            spool.addChunk(chunk);
            expected.add(MessageCodec.encodeMessage(chunk));
            assertThat(spool).map(MessageCodec::encodeMessage).containsExactlyElementsOf(expected);
            assertThat(MessageCodec.encodeMessage(spool.readChunk(index / 2))).isEqualTo(expected.get(index / 2));
        }
        spool.clear();
        assertThat(spool).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }
}
