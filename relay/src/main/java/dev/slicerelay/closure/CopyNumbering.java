package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.SyntheticKey;

/** In a table with a {@link SyntheticKey}, turns the addition or removal of one copy of a row into a write of that copy's key. */
final class CopyNumbering {
    private final StoredTable rows;
    private final RowReader reader;

    CopyNumbering(StoredTable rows) {
        this.rows = rows;
        reader = new RowReader(rows.table.columns());
    }

    /** All earlier writes must have been applied. */
    WriteGroup.Write numberWrite(WriteGroup.Write write) {
        if (write.image == null) {
            byte[] key = requireNonNull(write.key);
            return new WriteGroup.Write(
                    write.partition, SyntheticKey.numberKey(key, countCopies(write.partition, key)), null);
        }
        byte[] key = RowWriter.encodeKey(rows.table, reader.wrap(write.image));
        return new WriteGroup.Write(
                write.partition, null, SyntheticKey.numberImage(reader, countCopies(write.partition, key) + 1));
    }

    /** The copies are numbered without gaps, so an exponential search finds the last one. */
    private int countCopies(int partition, byte[] key) {
        int count = 0;
        int step = 1;
        for (; rows.hasRow(partition, SyntheticKey.numberKey(key, count + step)); step *= 2) {
            count += step;
        }
        for (step /= 2; step > 0; step /= 2) {
            count += rows.hasRow(partition, SyntheticKey.numberKey(key, count + step)) ? step : 0;
        }
        return count;
    }
}
