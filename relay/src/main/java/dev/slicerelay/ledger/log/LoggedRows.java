package dev.slicerelay.ledger.log;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Rows of one table in the order of their ids, which the entries of one batch share. Each column is read only when needed.
 *
 * @param tableId stays valid when the indexes of the tables change
 * @param ids a set of {@link IntSetCodec}
 * @param createdHorizons each as the difference from the previous one, and the first from {@code maxCreatedHorizon}
 * @param keys each with its length; the key of a row that no office lost is empty
 */
record LoggedRows(int tableId, long maxCreatedHorizon, LogValue ids, LogValue createdHorizons, LogValue keys) {
    /** Stands for the creation or deletion of an office, whose rows are not logged. */
    static final int OFFICE_TOGGLED = -1;

    /** One row before it is encoded. */
    @SuppressWarnings("ArrayRecordComponent")
    record MovedRow(int id, long createdHorizon, byte[] key) {}

    static LoggedRows encodeRows(int tableId, List<MovedRow> rows) {
        long maxCreatedHorizon = 0;
        int[] ids = new int[rows.size()];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = rows.get(index).id();
            maxCreatedHorizon = Math.max(maxCreatedHorizon, rows.get(index).createdHorizon());
        }
        ByteWriter createdHorizons = new ByteWriter();
        ByteWriter keys = new ByteWriter();
        long previousHorizon = maxCreatedHorizon;
        for (MovedRow row : rows) {
            createdHorizons.writeSigned(row.createdHorizon() - previousHorizon);
            previousHorizon = row.createdHorizon();
            keys.writeBytes(row.key());
        }
        return new LoggedRows(
                tableId,
                maxCreatedHorizon,
                new LogValue.Inline(IntSetCodec.encodeSet(ids)),
                new LogValue.Inline(createdHorizons.toByteArray()),
                new LogValue.Inline(keys.toByteArray()));
    }

    LoggedRows mapValues(UnaryOperator<LogValue> mapper) {
        return new LoggedRows(
                tableId, maxCreatedHorizon, mapper.apply(ids), mapper.apply(createdHorizons), mapper.apply(keys));
    }

    void writeTo(ByteWriter output) {
        output.writeSigned(tableId);
        output.writeVarint(maxCreatedHorizon);
        ids.writeTo(output);
        createdHorizons.writeTo(output);
        keys.writeTo(output);
    }

    static LoggedRows readFrom(ByteReader input) {
        return new LoggedRows(
                (int) input.readSigned(),
                input.readVarint(),
                LogValue.readFrom(input),
                LogValue.readFrom(input),
                LogValue.readFrom(input));
    }
}
