package dev.slicerelay.model;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One row of an office's outbox.
 *
 * @param nonce random for each local insert. It tells apart two writes to which applications gave one {@code writeId}.
 * @param position the office's position when the application made the write
 * @param namesId the {@link ReceiptTable#hashNames} of the office's schema at that time
 * @param operations the application's text, which may be malformed. It is only a prefix if the write {@link #isOversized}.
 * @param byteCount the length of the whole text in UTF-8
 * @param lostResult the write's result in a history that the source has lost
 */
public record OfficeWrite(
        String writeId,
        long nonce,
        Position position,
        long namesId,
        String operations,
        long byteCount,
        @Nullable String lostResult) {
    /** The largest {@link #byteCount} of a write that can be applied. Such a write fits one frame. */
    public static final int MAX_OPERATIONS_BYTES = 1_000_000;

    /** The largest number of code points in {@link #writeId}. */
    public static final int MAX_ID_LENGTH = 200;

    /** The number of code points of an oversized write that reach the source. */
    public static final int OVERSIZED_PREFIX_LENGTH = 1000;

    /** Creates a write without a lost result, whose {@code operations} are complete. */
    public OfficeWrite(String writeId, long nonce, Position position, long namesId, String operations) {
        this(writeId, nonce, position, namesId, operations, operations.getBytes(StandardCharsets.UTF_8).length, null);
    }

    public boolean isOversized() {
        return byteCount > MAX_OPERATIONS_BYTES;
    }
}
