package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.RowMatcher.Assignment;
import dev.slicerelay.office.apply.migration.RowMatcher.UnmatchedRow;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the new key into the stored rows of one table, as if the office had received it before the migration. A row that a {@link
 * RowMatcher} has paired gets its partner's key, and so keeps its local values and children. Any other row has its local values
 * saved, and gets a key under which it can be deleted.
 */
final class KeyReplacement {
    static final int MAX_PLACEHOLDER_ATTEMPTS = 1000;

    private final Dialect dialect;
    private final SchemaStatements statements;
    private final TableMapping mapping;
    private final Table previous;
    private final TableName name;
    private final RowEvidence evidence;
    private final RowMatcher matcher;
    private final KeyPlaceholders placeholders;

    /** The previous keys of the rows that leave under a presumed copy, by the columns of that key and of a unique one. */
    private final Map<List<Integer>, List<byte[]>> leavingRows = new LinkedHashMap<>();

    private boolean isProvenCopy;
    private boolean hasUnprovenKeys;

    KeyReplacement(Dialect dialect, TableMapping mapping, RowEvidence evidence, RowMatcher matcher) {
        this.dialect = dialect;
        this.mapping = mapping;
        this.evidence = evidence;
        this.matcher = matcher;
        statements = dialect.getSchemaStatements();
        previous = requireNonNull(mapping.previous());
        name = mapping.local().name();
        placeholders = new KeyPlaceholders(mapping.table());
    }

    static Table copyTable(Table table, List<Column> columns, List<Integer> keyColumns) {
        return new Table(
                table.id(), table.namespace(), table.name(), columns, keyColumns, table.uniqueKeys(), table.indexes());
    }

    /** Returns the previous definition with the columns that this has added. The caller rolls back after an exception. */
    Table replaceKeys() throws SQLException {
        boolean isCopy = !matcher.hasRenumberedRows()
                && (mapping.hasReplacedKey() || matcher.hasCopiedKeys() || evidence.isProvenCopy());
        isProvenCopy = isCopy && evidence.isProvenCopy();
        BoundTable bound = bindTable(previous, mapping.local());
        statements.runWithoutTriggers(name, () -> matcher.scanUnmatchedRows(rows -> assignKeys(bound, rows, isCopy)));
        detachSavedValues();
        saveValues(bound, leavingRows);
        return mapping.reloaded() || matcher.hasChangedKeys() ? writeKeys() : previous;
    }

    private void assignKeys(BoundTable bound, List<UnmatchedRow> rows, boolean isCopy) throws SQLException {
        Map<List<Integer>, List<byte[]>> rowsByEntryKey = new LinkedHashMap<>();
        List<byte[]> overwrittenRows = new ArrayList<>();
        boolean lacksPreviousKey = !evidence.keepsPreviousKey();
        for (UnmatchedRow row : rows) {
            byte[] received = row.keys().receivedKey();
            byte[] assumed = isCopy ? row.keys().assumedKey() : null;
            if (placeholders.isComplete(received) && matcher.tryAssignKey(row, received, false, false)) {
                continue;
            }
            // The relay has seen both columns equal, so saved values follow the copy too.
            if (assumed != null
                    && lacksPreviousKey
                    && isProvenCopy
                    && matcher.tryAssignKey(row, assumed, true, false)) {
                continue;
            }
            List<Integer> uniqueKey = lacksPreviousKey && row.uniqueKeyGroup() >= 0
                    ? evidence.listPreviousColumns(row.uniqueKeyGroup())
                    : List.of();
            if (assumed != null && matcher.tryAssignKey(row, assumed, false, true)) {
                // Another row may get either the assumed key or the unique value, but hardly both.
                List<Integer> entryKey = Stream.concat(previous.keyColumns().stream(), uniqueKey.stream())
                        .distinct()
                        .toList();
                addRow(uniqueKey.isEmpty() ? rowsByEntryKey : leavingRows, entryKey, row);
                recordIdentity(row, mapping.table().getColumns(mapping.table().keyColumns()), uniqueKey);
            } else if (assumed != null && lacksPreviousKey && matcher.tryAssignKey(row, assumed, true, true)) {
                // Without the previous key, nothing else could keep the children of such a row with it.
                overwrittenRows.add(row.keys().previousKey());
                addRow(rowsByEntryKey, previous.keyColumns(), row);
            } else {
                assignPlaceholder(row);
                recordIdentity(row, List.of(), uniqueKey);
                addRow(rowsByEntryKey, uniqueKey.isEmpty() ? previous.keyColumns() : uniqueKey, row);
            }
        }
        hasUnprovenKeys |= isCopy && lacksPreviousKey && !rowsByEntryKey.isEmpty();
        saveValues(bound, rowsByEntryKey);
        if (!overwrittenRows.isEmpty()) {
            new LocalValues(dialect).resetRows(bound, bound.createKeyBatch(overwrittenRows, key -> key));
        }
    }

    /** Without the previous key, a row's identity is {@code assumedKey} together with {@code uniqueKey}, if it has one. */
    private void recordIdentity(UnmatchedRow row, List<Column> assumedKey, List<Integer> uniqueKey)
            throws SQLException {
        if (!row.isAmbiguous() && (evidence.keepsPreviousKey() || !uniqueKey.isEmpty())) {
            Stream<Column> columns = evidence.keepsPreviousKey()
                    ? findSuccessors(previous.keyColumns())
                    : Stream.concat(assumedKey.stream(), findSuccessors(uniqueKey));
            matcher.setIdentity(row, columns.map(Column::id).distinct().toList());
        }
    }

    private Stream<Column> findSuccessors(List<Integer> previousColumns) {
        return previous.getColumns(previousColumns).stream()
                .map(column -> mapping.findSuccessor(column).orElseThrow().column());
    }

    private static void addRow(
            Map<List<Integer>, List<byte[]>> rowsByEntryKey, List<Integer> entryKey, UnmatchedRow row) {
        rowsByEntryKey
                .computeIfAbsent(entryKey, _ -> new ArrayList<>())
                .add(row.keys().previousKey());
    }

    private void saveValues(BoundTable bound, Map<List<Integer>, List<byte[]>> rowsByEntryKey) throws SQLException {
        for (Map.Entry<List<Integer>, List<byte[]>> group : rowsByEntryKey.entrySet()) {
            new LocalValues(dialect)
                    .saveRows(bound, group.getKey(), bound.createKeyBatch(group.getValue(), key -> key));
        }
    }

    private void assignPlaceholder(UnmatchedRow row) throws SQLException {
        for (int attempt = 0; attempt < MAX_PLACEHOLDER_ATTEMPTS; attempt++) {
            if (matcher.tryAssignKey(row, placeholders.generateKey(row.keys().receivedKey()), false, true)) {
                matcher.setGeneratedIndex(
                        row, placeholders.findGeneratedIndex(row.keys().receivedKey()));
                return;
            }
        }
        throw new RejectedWriteException("the type of the new key has no unused value");
    }

    /** Keeps the entries under a replaced column from matching the column that has taken its name, or that is only presumed to be its copy. */
    private void detachSavedValues() throws SQLException {
        Map<String, String> savedNames = new HashMap<>();
        List<Column> previousKey = previous.getColumns(previous.keyColumns());
        for (Column column : previousKey) {
            if (!isProvenCopy && mapping.findSuccessor(column).isEmpty()) {
                savedNames.put(
                        column.name(),
                        hasUnprovenKeys ? column.name() + "~" : TableSetMigration.getSavedName(mapping, column));
            }
        }
        for (ColumnMapping column : mapping.columns()) {
            if (mapping.isReplacement(column) && !(isProvenCopy && previousKey.contains(column.previous()))) {
                Column replaced = requireNonNull(column.previous());
                savedNames.put(replaced.name(), TableSetMigration.getSavedName(mapping, replaced));
            }
        }
        new LocalValues(dialect).renameEntries(List.of(new LocalValues.Rename(previous, previous, savedNames)));
    }

    /** Adds a column for each column of the key. The migration renames those that the table lacked, and drops the others. */
    private Table writeKeys() throws SQLException {
        List<Integer> key = mapping.table().keyColumns();
        List<Column> added = new ArrayList<>();
        for (int index : key) {
            Column column = mapping.table().columns().get(index);
            String addedName = SqlText.OWN_PREFIX + "new_key_" + added.size();
            while (mapping.local().findColumn(addedName).isPresent()) {
                addedName += "_";
            }
            int id = evidence.hasValues(index) ? Integer.MIN_VALUE + added.size() : column.id();
            added.add(new Column(id, addedName, column.kind(), column.scale(), column.sqlType(), false)
                    .withUserType(column.userType()));
            statements.addColumn(name, added.getLast());
        }
        fillColumns(added);
        for (int index = 0; index < key.size(); index++) {
            if (evidence.hasValues(key.get(index))) {
                updateColumn(
                        mapping.columns().get(key.get(index)),
                        SqlText.quoteName(added.get(index).name()));
            }
        }
        List<Column> columns = new ArrayList<>(previous.columns());
        // A synthetic key must stay the last column.
        boolean isKeyLast = previous.hasSyntheticKey();
        columns.addAll(columns.size() - (isKeyLast ? 1 : 0), added);
        return copyTable(previous, columns, isKeyLast ? List.of(columns.size() - 1) : previous.keyColumns());
    }

    private void fillColumns(List<Column> added) throws SQLException {
        List<Column> previousKey = previous.getColumns(previous.keyColumns());
        List<Column> columns = new ArrayList<>(previousKey);
        columns.addAll(added);
        Table keys = new Table(
                previous.id(),
                previous.namespace(),
                previous.name(),
                columns,
                BoundTable.listIndexes(previousKey),
                List.of(),
                List.of());
        BoundTable bound = bindTable(keys, dialect.readCatalog().getTable(name));
        List<Integer> addedIndexes =
                IntStream.range(previousKey.size(), columns.size()).boxed().toList();
        statements.runUncheckedUpdate(
                name,
                () -> matcher.scanAssignments(batch -> {
                    RowBatch rows = bound.createBatch(batch, row -> concatenateKeys(row, previousKey, added));
                    if (dialect.getRowStatements().updateRows(bound, addedIndexes, rows) != batch.size()) {
                        throw RejectedWriteException.forIgnoredChange();
                    }
                }));
    }

    static byte[] concatenateKeys(Assignment row, List<Column> previousKey, List<Column> newKey) {
        RowWriter image = new RowWriter(previousKey.size() + newKey.size());
        for (Row key :
                List.of(new RowReader(previousKey).wrap(row.previousKey()), new RowReader(newKey).wrap(row.newKey()))) {
            IntStream.range(0, key.getColumnCount()).forEach(column -> image.addValue(key, column));
        }
        return image.finishRow();
    }

    /** Copies the values that differ from {@code source} to a key column that the table has already. */
    private void updateColumn(ColumnMapping column, String source) throws SQLException {
        String columnName = requireNonNull(column.previous()).name();
        String condition =
                " WHERE CAST(" + column.expression() + " AS TEXT) IS DISTINCT FROM CAST(" + source + " AS TEXT)";
        String changedRows = "SELECT * FROM " + name.toSql() + condition;
        if (!dialect.getSession().hasRows(changedRows)) {
            return;
        }
        for (LocalForeignKey key : dialect.readCatalog().getForeignKeysTo(name)) {
            if (mapping.local().findIndex(key.parentColumns(), columnName) >= 0
                    && dialect.getSession()
                            .hasRows("SELECT 1 FROM (" + changedRows + ") p JOIN "
                                    + key.child().toSql() + " c ON " + key.formatJoin("c"))) {
                throw new RejectedWriteException(
                        "table " + key.child() + " references an outdated value of column " + columnName);
            }
        }
        SchemaObjects.dropUniqueIndexes(dialect, name, columnName);
        statements.runUncheckedUpdate(
                name,
                () -> dialect.getSession()
                        .executeSql(dialect.getLocalValueSyntax().formatUpdatePrefix(mapping.local()) + " SET "
                                + SqlText.quoteName(columnName) + " = " + source + condition));
        if (dialect.getSession().hasRows(changedRows)) {
            throw new RejectedWriteException("column " + columnName + " cannot store a value of the new key");
        }
    }

    private BoundTable bindTable(Table table, LocalTable local) {
        return new BoundTable(
                new Schema(0, List.of(table), List.of()),
                0,
                local,
                dialect.getRowStatements().getCodec());
    }
}
