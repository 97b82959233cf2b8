package dev.slicerelay.office.apply.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.KeyComparisons;
import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The groups of columns by which a {@link RowMatcher} can identify a row across a change of its table's key. Columns are indexes
 * into the new table, and a group is an index into the result of {@link #hashGroups}.
 */
final class RowEvidence {
    /** The previous key, whose hash is null unless it {@link #keepsPreviousKey survives}. */
    static final int PREVIOUS_KEY = 0;

    /** All surviving columns outside both keys. */
    static final int CONTENT = 1;

    private final TableMapping mapping;
    private final Table previous;
    private final List<List<Integer>> groups = new ArrayList<>();
    private final List<Integer> uniqueKeyGroups = new ArrayList<>();
    private final List<Integer> columnGroups = new ArrayList<>();
    private final Map<Integer, LabelRenames> renamesByColumn;
    private final KeyComparisons comparisons;

    RowEvidence(TableMapping mapping, Map<Integer, LabelRenames> renamesByColumn, KeyComparisons comparisons) {
        this.comparisons = comparisons;
        this.renamesByColumn = renamesByColumn;
        this.mapping = mapping;
        previous = requireNonNull(mapping.previous());
        Table table = mapping.table();
        List<Integer> previousKey = previous.hasSyntheticKey() ? List.of() : findSuccessors(previous.keyColumns());
        List<Integer> content = BoundTable.listIndexes(table.getSourceColumns()).stream()
                .filter(column -> hasValues(column)
                        && !previousKey.contains(column)
                        && (previous.hasSyntheticKey() || !table.keyColumns().contains(column)))
                .toList();
        groups.addAll(List.of(previousKey, content));
        for (List<Integer> uniqueKey : previous.uniqueKeys()) {
            List<Integer> columns = findSuccessors(uniqueKey);
            if (isUniqueKey(columns)) {
                uniqueKeyGroups.add(groups.size());
                groups.add(columns);
            }
        }
        for (int column : content) {
            columnGroups.add(groups.size());
            groups.add(List.of(column));
        }
    }

    /** Returns whether the office has the values of {@code column}, as opposed to a constant or those of a replaced column. */
    boolean hasValues(int column) {
        ColumnMapping candidate = mapping.columns().get(column);
        return candidate.previous() != null
                && !mapping.isReplacement(candidate)
                && !candidate.expression().equals(SchemaMapping.UNKNOWN_VALUE);
    }

    boolean keepsPreviousKey() {
        return !groups.get(PREVIOUS_KEY).isEmpty();
    }

    /**
     * Returns the column of the previous key of which the key's {@code column} may be a copy: the one whose name it has taken, or
     * else the only one that leaves the key, unless the source still uses that to identify rows.
     */
    Optional<Column> findOriginal(int column) {
        List<Column> previousKey = previous.getColumns(previous.keyColumns());
        List<Column> originals = new ArrayList<>(previousKey);
        List<Integer> copies = new ArrayList<>();
        for (int index : mapping.table().keyColumns()) {
            if (!hasValues(index)
                    || !originals.remove(mapping.columns().get(index).previous())) {
                copies.add(index);
            }
        }
        Column copy = mapping.table().columns().get(column);
        boolean replacesKey = originals.size() == 1
                && copies.size() == 1
                && (!keepsPreviousKey() || (hasValues(column) && !isUniqueKey(groups.get(PREVIOUS_KEY))));
        return wasKeyless() || mapping.table().hasSyntheticKey() || !copies.contains(column)
                ? Optional.empty()
                : originals.stream()
                        .filter(original -> KeyComparisons.mayBeCopy(copy, original)
                                && (replacesKey || original.name().equals(copy.name())))
                        .findFirst();
    }

    /** Returns whether the relay has found the new key equal to the previous one in every row of the source. */
    boolean isProvenCopy() {
        Table table = mapping.table();
        List<Column> previousKey = previous.getColumns(previous.keyColumns());
        return !wasKeyless()
                && previousKey.size() == table.keyColumns().size()
                && table.keyColumns().stream()
                        .allMatch(column -> findOriginal(column)
                                .map(original -> comparisons.isCopy(
                                        table, original, table.columns().get(column)))
                                .orElseGet(() -> hasValues(column)
                                        && previousKey.contains(
                                                mapping.columns().get(column).previous())));
    }

    /** Returns whether the relay has found a renumbered row, which the office need not have. */
    boolean isRenumberedAtRelay() {
        return comparisons.isRenumbered(mapping.table(), previous.getColumns(previous.keyColumns()));
    }

    private boolean isUniqueKey(List<Integer> columns) {
        return mapping.table().uniqueKeys().stream()
                .anyMatch(key -> Set.copyOf(key).equals(Set.copyOf(columns)));
    }

    /** Returns whether the rows had no identity other than their values. */
    boolean wasKeyless() {
        return previous.hasSyntheticKey();
    }

    /** Returns whether rows with equal {@link #CONTENT} are identical before or after the change, so that any pairing is right. */
    boolean areDuplicatesInterchangeable() {
        int columnCount = groups.get(CONTENT).size();
        return wasKeyless()
                && (columnCount == previous.getSourceColumns().size()
                        || columnCount == mapping.table().getSourceColumns().size());
    }

    int getGroupCount() {
        return groups.size();
    }

    /** Returns the groups of the unique keys that both definitions have. */
    List<Integer> listUniqueKeyGroups() {
        return uniqueKeyGroups;
    }

    /** Returns a group for each column of {@link #CONTENT}. */
    List<Integer> listColumnGroups() {
        return columnGroups;
    }

    /** Returns the columns of {@code group} as indexes into the previous table. */
    List<Integer> listPreviousColumns(int group) {
        return groups.get(group).stream()
                .map(column ->
                        previous.columns().indexOf(mapping.columns().get(column).previous()))
                .toList();
    }

    /** Returns a hash for each group, or null for one that is empty or has a NULL, which only {@link #CONTENT} may have. */
    List<@Nullable Long> hashGroups(Row row, boolean hasPreviousLabels) {
        List<@Nullable Long> hashes = new ArrayList<>();
        for (List<Integer> columns : groups) {
            boolean isDefined = !columns.isEmpty();
            long hash = 0;
            for (int column : columns) {
                LabelRenames renames = renamesByColumn.get(column);
                if (row.isNull(column)) {
                    isDefined &= hashes.size() == CONTENT;
                } else if (renames == null) {
                    hash = row.addToHash(hash + column, column);
                } else {
                    String value = row.getString(column);
                    boolean isArray = requireNonNull(
                                    mapping.table().columns().get(column).userType())
                            .isArray();
                    byte[] text = (hasPreviousLabels ? renames.convertValue(value, isArray) : value).getBytes(UTF_8);
                    hash = Hashing.addBytes(hash + column, text, 0, text.length);
                }
            }
            hashes.add(isDefined ? hash : null);
        }
        return hashes;
    }

    /** Returns the columns that continue {@code previousColumns} with their values, or none unless all do. */
    private List<Integer> findSuccessors(List<Integer> previousColumns) {
        List<Integer> columns = previous.getColumns(previousColumns).stream()
                .flatMap(column -> mapping.findSuccessor(column).stream())
                .map(mapping.columns()::indexOf)
                .filter(this::hasValues)
                .toList();
        return columns.size() == previousColumns.size() ? columns : List.of();
    }
}
