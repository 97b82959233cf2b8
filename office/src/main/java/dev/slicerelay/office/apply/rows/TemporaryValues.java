package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.RowStatements;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Frees a row's unique values by updating it to values that no other row has or acquires. One instance serves one table.
 */
final class TemporaryValues {
    static final int MAX_ATTEMPT_COUNT = 16;
    private static final int PART_ROW_COUNT = 64;
    private static final int FIRST_IDEOGRAPH = 0x4E00;
    private static final int IDEOGRAPH_COUNT = 20_000;

    private final RowStatements statements;
    private final ChangeWriter writer;
    private final BoundTable table;
    private final UniqueValues uniqueValues;

    /** Whether all changed columns get temporary values, even if a unique index names some of them. */
    private final boolean replacesAllColumns;

    /** The first attempt that succeeded for the previous part, or -1 if none did. */
    private int firstAttempt;

    TemporaryValues(
            RowStatements statements,
            ChangeWriter writer,
            BoundTable table,
            UniqueValues uniqueValues,
            boolean replacesAllColumns) {
        this.replacesAllColumns = replacesAllColumns;
        this.statements = statements;
        this.writer = writer;
        this.table = table;
        this.uniqueValues = uniqueValues;
    }

    /** Tries NULL, and then random values, until the local constraints accept one for each of {@code updates}. Returns the others. */
    List<Change> writeTemporaryValues(List<Change> updates) throws SQLException {
        List<Change> refused = new ArrayList<>();
        for (int start = 0; start < updates.size(); start += PART_ROW_COUNT) {
            List<Change> part =
                    new ArrayList<>(updates.subList(start, Math.min(start + PART_ROW_COUNT, updates.size())));
            if (firstAttempt >= 0) {
                int attempt = writeAttempts(part, firstAttempt);
                if (attempt >= 0 || part.size() == PART_ROW_COUNT) {
                    firstAttempt = attempt;
                }
            }
            refused.addAll(part);
        }
        if (!refused.isEmpty()) {
            statements.runWithoutChecks(() -> writeAttempts(refused, 0));
        }
        return refused;
    }

    /** Removes the updates that get a temporary value from {@code remaining}. Returns the first successful attempt, or -1. */
    private int writeAttempts(List<Change> remaining, int startAttempt) throws SQLException {
        int successfulAttempt = -1;
        for (int offset = 0; offset < MAX_ATTEMPT_COUNT && !remaining.isEmpty(); offset++) {
            int attempt = (startAttempt + offset) % MAX_ATTEMPT_COUNT;
            List<Change> temporary = remaining.stream()
                    .map(update -> createTemporaryUpdate(update, attempt))
                    .filter(update -> !uniqueValues.takesAcquiredValue(table, update))
                    .toList();
            writer.writeChanges(table, temporary);
            Set<Integer> writtenIds = temporary.stream()
                    .filter(Change::needsWrite)
                    .map(Change::getId)
                    .collect(Collectors.toSet());
            if (remaining.removeIf(update -> writtenIds.contains(update.id)) && successfulAttempt < 0) {
                successfulAttempt = attempt;
            }
        }
        return successfulAttempt;
    }

    private Change createTemporaryUpdate(Change update, int attempt) {
        LocalTable local = table.getLocal();
        List<Column> columns = table.getTable().columns();
        BitSet changed = update.findChangedColumns(table);
        table.getTable().keyColumns().forEach(changed::clear);
        BitSet indexed = selectUniqueColumns(table, changed);
        IntStream.range(0, columns.size())
                .filter(index -> !table.getWritableColumns().contains(index))
                .forEach(indexed::clear);
        // The conflict may be in an expression index or an exclusion constraint, whose columns are unknown.
        BitSet replaced = replacesAllColumns || indexed.isEmpty() ? changed : indexed;
        RandomGenerator random = new SplittableRandom(Hashing.addLong(Hashing.hashBytes(update.getImage()), attempt));
        Row stored = table.parseImage(update.getStoredImage());
        RowWriter image = new RowWriter(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            if (!replaced.get(index) || stored.isNull(index)) {
                image.addValue(stored, index);
            } else if (attempt == 0 && !local.getColumn(column.name()).notNull()) {
                image.addNull();
            } else if (attempt == 1 && column.sqlType().endsWith("range")) {
                image.addString(column.sqlType().endsWith("multirange") ? "{}" : "empty");
            } else if (column.kind().isLong()) {
                image.addLong(generateLong(column, stored.getLong(index), attempt, random));
            } else {
                image.addString(generateText(stored.getString(index), attempt, random));
            }
        }
        Change temporary = new Change(update.table, update.key, image.finishRow());
        temporary.id = update.id;
        temporary.isTemporary = true;
        temporary.storedImage = update.storedImage;
        return temporary;
    }

    /** Returns whether a local index may conflict in columns that no unique index names. An exclusion constraint's index is not unique. */
    static boolean mayHaveUnknownConflicts(BoundTable table) {
        return table.getLocal().indexes().stream()
                .anyMatch(index -> !index.isRebuildable()
                        && (!index.unique()
                                || index.partial()
                                || !table.getWritableColumns().containsAll(table.findColumns(index.columns()))));
    }

    /** Returns those of the {@code changed} columns that a unique index has. */
    static BitSet selectUniqueColumns(BoundTable table, BitSet changed) {
        LocalTable local = table.getLocal();
        List<Column> columns = table.getTable().columns();
        BitSet indexed = new BitSet();
        changed.stream()
                .filter(column -> local.indexes().stream()
                        .anyMatch(index -> index.unique()
                                && local.findIndex(
                                                index.columns(),
                                                columns.get(column).name())
                                        >= 0))
                .forEach(indexed::set);
        return indexed;
    }

    /** Returns {@code storedImage} with other values in {@code columns}. One attempt moves all numbers equally, so they stay distinct. */
    static byte[] replaceValues(BoundTable table, byte[] storedImage, List<Integer> columns, int attempt) {
        Row stored = table.parseImage(storedImage);
        RandomGenerator random = new SplittableRandom(Hashing.addLong(Hashing.hashBytes(storedImage), attempt));
        RowWriter image = new RowWriter(stored.getColumnCount());
        for (int index = 0; index < stored.getColumnCount(); index++) {
            Column column = table.getTable().columns().get(index);
            if (!columns.contains(index) || stored.isNull(index)) {
                image.addValue(stored, index);
            } else if (column.kind().isLong()) {
                image.addLong(generateLong(column, stored.getLong(index), attempt, new SplittableRandom(attempt)));
            } else {
                image.addString(generateText(stored.getString(index), attempt, random));
            }
        }
        return image.finishRow();
    }

    /** Starts far from {@code stored}, where no row is likely to move to, and comes closer to satisfy range checks. */
    private static long generateLong(Column column, long stored, int attempt, RandomGenerator random) {
        long bound = 1L << Math.max(2, (column.kind() == ValueKind.INTEGER ? 30 : 20) - 4 * (attempt / 2));
        long distance = random.nextLong(bound / 2, bound);
        long value = attempt % 2 == 0 ? stored + distance : stored - distance;
        return switch (column.kind()) {
            case BOOLEAN -> 1 - stored;
            case TIME -> Math.floorMod(value, TimeUnit.DAYS.toMicros(1));
            case INTEGER, REAL, DOUBLE -> value;
            default -> stored <= Long.MIN_VALUE / 2 || stored >= Long.MAX_VALUE / 2 ? distance : value;
        };
    }

    /** Keeps the length. Later attempts also keep the class of each character, which types and format checks demand. */
    private static String generateText(String stored, int attempt, RandomGenerator random) {
        if (attempt < 2 || stored.isEmpty()) {
            int[] codePoints = random.ints(
                            Math.max(1, stored.codePointCount(0, stored.length())),
                            FIRST_IDEOGRAPH,
                            FIRST_IDEOGRAPH + IDEOGRAPH_COUNT)
                    .toArray();
            return new String(codePoints, 0, codePoints.length);
        }
        char[] characters = stored.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            for (String range : List.of("09", "af", "gz", "AF", "GZ")) {
                if (characters[index] >= range.charAt(0) && characters[index] <= range.charAt(1)) {
                    characters[index] = (char) random.nextInt(range.charAt(0), range.charAt(1) + 1);
                }
            }
        }
        return new String(characters);
    }
}
