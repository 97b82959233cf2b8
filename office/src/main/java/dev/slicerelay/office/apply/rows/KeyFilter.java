package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the rows of a chunk that may have one of a few keys, without encoding each row's key. It has false positives, and tests only a
 * first key column of integers. Not thread-safe.
 */
public final class KeyFilter {
    private static final Pattern FIRST_INTEGER = Pattern.compile("-?\\d{1,18}(?=[,)])");
    private static final int HASH_BITS = 18;

    private final Table table;
    private final BitSet hashes = new BitSet();
    private boolean acceptsAll;

    public KeyFilter(Table table) {
        this.table = table;
    }

    private boolean hasIntegerKey() {
        return table.columns().get(table.keyColumns().getFirst()).kind() == ValueKind.INTEGER;
    }

    private static int hashValue(long value) {
        return (int) ((value * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - HASH_BITS));
    }

    /** Adds an encoded key. */
    public void addKey(byte[] key) {
        Row row = new RowReader(table.getColumns(table.keyColumns())).wrap(key);
        if (hasIntegerKey() && !row.isNull(0)) {
            hashes.set(hashValue(row.getLong(0)));
        } else {
            acceptsAll = true;
        }
    }

    /** Adds a key as a label has it after its opening parenthesis. */
    void addKeyText(String text) {
        Matcher value = FIRST_INTEGER.matcher(text);
        if (hasIntegerKey() && value.lookingAt()) {
            hashes.set(hashValue(Long.parseLong(value.group())));
        } else {
            acceptsAll = true;
        }
    }

    /** Returns the ascending indexes of those of {@code rows} that may have an added key. */
    public int[] findCandidates(Operation operation, RowBlock rows) {
        if (!acceptsAll && hashes.isEmpty()) {
            return new int[0];
        }
        long[] values = rows.getValues(
                operation == Operation.DELETE ? 0 : table.keyColumns().getFirst());
        int[] candidates = new int[rows.getRowCount()];
        int count = 0;
        for (int index = 0; index < candidates.length; index++) {
            if (acceptsAll || hashes.get(hashValue(values[index]))) {
                candidates[count++] = index;
            }
        }
        return Arrays.copyOf(candidates, count);
    }
}
