package dev.slicerelay.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.protocol.Message.WriteBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteSignerTest {
    private static final String HASH = "ab".repeat(32);
    private static final Position POSITION = new Position(1, 2, 3);
    private static final Settlement SETTLEMENT = new Settlement(9, POSITION);
    private static final OfficeWrite FIRST = new OfficeWrite("a", 1, POSITION, 4, "[]", 2, null);
    private static final OfficeWrite SECOND = new OfficeWrite("b", 2, POSITION, 4, "[]", 2, null);

    private final WriteSigner signer = new WriteSigner("7", HASH);
    private final WriteBatch batch = signer.signBatch(5, 1, List.of(FIRST, SECOND), SETTLEMENT);

    @Test
    void acceptsItsOwnBatchAfterTheWire() {
        assertThat(signer.hasSigned((WriteBatch) MessageCodec.decodeMessage(MessageCodec.encodeMessage(batch))))
                .isTrue();
    }

    @Test
    void refusesAnotherOfficeOrToken() {
        assertThat(new WriteSigner("8", HASH).hasSigned(batch)).isFalse();
        assertThat(new WriteSigner("7", "cd".repeat(32)).hasSigned(batch)).isFalse();
    }

    @Test
    void refusesEveryAlteration() {
        byte[] signature = batch.signature();
        assertThat(List.of(
                        new WriteBatch(5, 1, batch.writes(), new Settlement(10, POSITION), signature),
                        new WriteBatch(5, 1, batch.writes(), new Settlement(9, Position.NONE), signature),
                        replaceSecond(new OfficeWrite("b", 2, POSITION, 5, "[]", 2, null)),
                        replaceSecond(new OfficeWrite("b", 2, POSITION, 4, "[]", 2, "[]")),
                        new WriteBatch(6, 1, batch.writes(), SETTLEMENT, signature),
                        new WriteBatch(5, 0, batch.writes(), SETTLEMENT, signature),
                        new WriteBatch(5, 1, List.of(SECOND, FIRST), SETTLEMENT, signature),
                        new WriteBatch(5, 1, List.of(SECOND), SETTLEMENT, signature),
                        replaceSecond(new OfficeWrite("c", 2, POSITION, 4, "[]", 2, null)),
                        replaceSecond(new OfficeWrite("b", 3, POSITION, 4, "[]", 2, null)),
                        replaceSecond(new OfficeWrite("b", 2, new Position(1, 1, 3), 4, "[]", 2, null)),
                        replaceSecond(new OfficeWrite("b", 2, POSITION, 4, "{}", 2, null)),
                        replaceSecond(new OfficeWrite("b", 2, POSITION, 4, "[]", 2_000_000, null))))
                .noneMatch(signer::hasSigned);
    }

    private WriteBatch replaceSecond(OfficeWrite write) {
        return new WriteBatch(5, 1, List.of(FIRST, write), SETTLEMENT, batch.signature());
    }
}
