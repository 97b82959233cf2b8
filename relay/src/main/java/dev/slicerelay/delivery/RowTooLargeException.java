package dev.slicerelay.delivery;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.ChunkCodec;

/** A row of an office's slice exceeds {@link ChunkCodec#MAX_ROW_BYTES}. */
final class RowTooLargeException extends RuntimeException {
    RowTooLargeException(Table table, byte[] image) {
        super("row "
                + ExceptionEntry.formatLabel(
                        table.getDisplayName(), PostgresText.formatKey(table, RowWriter.extractKey(table, image)))
                + " has " + image.length + " bytes, and the limit is " + ChunkCodec.MAX_ROW_BYTES
                + "; shorten or delete it at the source, or exclude its largest column");
    }
}
