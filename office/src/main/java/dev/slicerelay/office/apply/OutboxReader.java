package dev.slicerelay.office.apply;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.AppliedWrite;
import java.util.List;
import java.util.Optional;

/**
 * Reads the outbox on a connection of its own, which holds no snapshot between calls. One thread uses it. After an {@link
 * OfficeDatabaseException} it must be closed.
 */
public interface OutboxReader extends AutoCloseable {
    /** Returns a number that almost always changes when a write is committed. It is cheap enough to poll. */
    long readVersion();

    /**
     * Returns the nonces of the first {@code limit} pending writes, in order. Returns nothing if the office has yet to apply the delivery
     * that makes lost writes pending, which precede the others.
     */
    List<Long> listPendingNonces(int limit);

    long countPendingWrites();

    /** Returns the office's position, which includes every receipt that an earlier call has seen. */
    Position readPosition();

    /** Returns the write, unless the outbox no longer has it. */
    Optional<OfficeWrite> findWrite(long nonce);

    /** Returns, in order, the applied writes that are not known to lie in the history with {@code epochEnds}. */
    List<AppliedWrite> listLostWrites(List<Position> epochEnds);

    @Override
    void close();
}
