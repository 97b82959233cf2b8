package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Operation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolTest {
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
        }
        spool.clear();
        assertThat(spool).isEmpty();
        assertThat(directory).isEmptyDirectory();
    }
}
