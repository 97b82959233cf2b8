package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunLookaheadTest {
    private static final List<Message.Chunk> CHUNKS = List.of(
            createChunk(0, Operation.INSERT),
            createChunk(1, Operation.INSERT),
            createChunk(1, Operation.INSERT),
            createChunk(1, Operation.DELETE));

    @ParameterizedTest
    @CsvSource({
        "0, 10, true",
        "0, 11, false",
        "10, 20, true",
        "10, 21, false",
        "20, 10, true",
        "30, 10, true",
        "30, 11, false"
    })
    void runEndsWithItsTableOrOperation(long firstRow, long rowCount, boolean expected) {
        assertThat(new RunLookahead(CHUNKS).isOneRun(firstRow, rowCount)).isEqualTo(expected);
    }

    @Test
    void findsLongRunAfterShortOne() {
        RunLookahead lookahead = new RunLookahead(CHUNKS);
        assertThat(lookahead.isOneRun(0, 1000)).isFalse();
        assertThat(lookahead.isOneRun(10, 20)).isTrue();
    }

    private static Message.Chunk createChunk(int table, Operation operation) {
        return new Message.Chunk(table, operation, null, 10, new byte[0]);
    }
}
