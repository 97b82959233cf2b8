package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Integer keys as runs of consecutive values, each of which costs the server one descent of the index. */
@SuppressWarnings("ArrayRecordComponent")
record KeyRanges(long[] firstKeys, long[] lastKeys) {
    private static final int MIN_KEY_COUNT = 1024;
    private static final int MIN_AVERAGE_LENGTH = 4;

    /** Returns nothing unless {@code keys} are many, and form long runs. */
    static Optional<KeyRanges> findRanges(BoundTable table, RowBatch keys) {
        List<Lookup.Match> matches = table.getRowLookup().matches();
        if (keys.size() < MIN_KEY_COUNT
                || matches.size() > 1
                || matches.getFirst().valueColumn().kind() != ValueKind.INTEGER
                || !matches.getFirst().castType().matches("smallint|integer|bigint")) {
            return Optional.empty();
        }
        long[] firstKeys = new long[keys.size() / MIN_AVERAGE_LENGTH];
        long[] lastKeys = new long[firstKeys.length];
        int count = 0;
        for (int index = 0; index < keys.size(); index++) {
            Row row = keys.getRow(index);
            if (row.isNull(0) || Surrogates.matchesForm(row, 0)) {
                return Optional.empty();
            }
            long key = row.getLong(0);
            if (count == 0 || key == Long.MIN_VALUE || key - 1 != lastKeys[count - 1]) {
                if (count == firstKeys.length) {
                    return Optional.empty();
                }
                firstKeys[count++] = key;
            }
            lastKeys[count - 1] = key;
        }
        return Optional.of(new KeyRanges(Arrays.copyOf(firstKeys, count), Arrays.copyOf(lastKeys, count)));
    }

    int deleteRows(SqlSession session, BoundTable table) throws SQLException {
        return session.executeUpdate(
                "DELETE FROM " + table.getRowSource()
                        + " USING unnest(?::bigint[], ?::bigint[]) _slicerelay_input (_slicerelay_0, _slicerelay_1) WHERE "
                        + table.getRowLookup().matches().getFirst().expression()
                        + " BETWEEN _slicerelay_0 AND _slicerelay_1",
                firstKeys,
                lastKeys);
    }
}
