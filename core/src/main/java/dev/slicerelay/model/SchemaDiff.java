package dev.slicerelay.model;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which table of a schema continues each table of an earlier one. Relays and offices both use it, with its {@link TableDiff}s,
 * so they agree on the values that survive a change. Immutable.
 */
public final class SchemaDiff {
    /** The index of a table or column that the other schema lacks. */
    public static final int ABSENT = -1;

    private final Schema previous;
    private final Schema next;
    private final int[] previousIndexes;
    private final int[] nextIndexes;

    private SchemaDiff(Schema previous, Schema next) {
        this.previous = previous;
        this.next = next;
        previousIndexes = TableIds.fromSchema(previous).findPreviousIndexes(TableIds.fromSchema(next));
        nextIndexes = new int[previous.tables().size()];
        Arrays.fill(nextIndexes, ABSENT);
        for (int table = 0; table < previousIndexes.length; table++) {
            if (previousIndexes[table] != ABSENT) {
                nextIndexes[previousIndexes[table]] = table;
            }
        }
    }

    public static SchemaDiff between(Schema previous, Schema next) {
        return new SchemaDiff(previous, next);
    }

    /** Returns the previous index of the next schema's {@code table}, or {@link #ABSENT} if it is new. */
    public int getPreviousIndex(int table) {
        return previousIndexes[table];
    }

    /** Returns the next index of {@code previousTable}, or {@link #ABSENT} if it is removed. */
    public int getNextIndex(int previousTable) {
        return nextIndexes[previousTable];
    }

    /** Returns the previous indexes of the removed tables, in ascending order. */
    public int[] listRemovedTables() {
        return IntStream.range(0, nextIndexes.length)
                .filter(table -> nextIndexes[table] == ABSENT)
                .toArray();
    }

    /** Returns the difference of the next schema's {@code table}, which must not be new. */
    public TableDiff getTable(int table) {
        return new TableDiff(previous.getTable(previousIndexes[table]), next.getTable(table), hasSameCatalog());
    }

    private boolean hasSameCatalog() {
        return previous.catalogId() == next.catalogId();
    }

    /** Another installation may have given a plain object id to another table, so in another catalog names take precedence. */
    static boolean isConclusiveId(long tableId, boolean hasSameCatalog) {
        return hasSameCatalog || ObjectIds.hasFingerprint(tableId);
    }

    /** Returns the predecessor's index for each element of {@code next}, by the first of {@code properties} that is equal and not null. */
    static <T> int[] matchElements(List<T> previous, List<T> next, List<Function<T, @Nullable Object>> properties) {
        int[] matches = new int[next.size()];
        Arrays.fill(matches, ABSENT);
        BitSet unmatched = new BitSet();
        unmatched.set(0, previous.size());
        for (Function<T, @Nullable Object> identify : properties) {
            Map<Object, Integer> candidates = new HashMap<>();
            unmatched.stream().forEach(index -> candidates.put(identify.apply(previous.get(index)), index));
            candidates.remove(null);
            for (int index = 0; index < matches.length; index++) {
                Integer candidate =
                        matches[index] == ABSENT ? candidates.remove(identify.apply(next.get(index))) : null;
                if (candidate != null) {
                    matches[index] = candidate;
                    unmatched.clear(candidate);
                }
            }
        }
        return matches;
    }
}
