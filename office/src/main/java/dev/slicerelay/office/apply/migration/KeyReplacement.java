package dev.slicerelay.office.apply.migration;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.KeyMapping.Assignment;
import dev.slicerelay.office.apply.migration.SchemaMapping.ColumnMapping;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.rows.LocalData;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.rows.UnkeyedRows;
import dev.slicerelay.office.apply.sql.RejectedWriteException;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the new key into the stored rows of one table, as if the office had received it before the migration. They then keep their
 * local values and children. A row that the {@link KeyMapping} gives no key becomes one of the {@link UnkeyedRows}.
 */
final class KeyReplacement {
    private static final Column MARK =
            new Column(Integer.MAX_VALUE, UnkeyedRows.MARK_COLUMN, ValueKind.TEXT, 0, "text", false);

    private final Dialect dialect;
    private final SchemaStatements statements;
    private final TableMapping mapping;
    private final Table previous;
    private final List<Column> previousKey;
    private final TableName name;
    private final RowIdentity identity;
    private final KeyMapping keys;
    private final LocalData localData;

    /** The new definitions of the key columns that this has converted in place. */
    private final Map<Column, Column> convertedColumns = new HashMap<>();

    KeyReplacement(Dialect dialect, TableMapping mapping, RowIdentity identity, KeyMapping keys, LocalData localData) {
        this.localData = localData;
        this.dialect = dialect;
        this.mapping = mapping;
        this.identity = identity;
        this.keys = keys;
        statements = dialect.getSchemaStatements();
        previous = requireNonNull(mapping.previous());
        previousKey = previous.getColumns(previous.keyColumns());
        name = mapping.local().name();
    }

    static Table copyTable(Table table, List<Column> columns, List<Integer> keyColumns) {
        return new Table(
                table.id(), table.namespace(), table.name(), columns, keyColumns, table.uniqueKeys(), table.indexes());
    }

    /** Throws if a row has local data, and only a declaration can tell whether it has left. */
    void requireIdentifiedRows() throws SQLException {
        BoundTable bound = bindTable(previous, mapping.local());
        keys.scanUnidentifiedRows(rows -> {
            if (localData.hasLocalData(bound, bound.createKeyBatch(rows, Assignment::previousKey))) {
                throw LocalData.createDeclarationRequest(mapping.table());
            }
        });
    }

    /** Returns the previous definition with the columns that this has added. */
    Table replaceKeys() throws SQLException {
        if (keys.hasUnkeyedRows()) {
            markUnkeyedRows();
        }
        List<Column> added = mapping.reloaded() || keys.hasChangedKeys() ? writeKeys() : List.of();
        if (keys.isCopy()) {
            renameSavedKeys(added);
        }
        List<Column> columns = new ArrayList<>(previous.columns());
        // A column whose values cannot be converted is replaced.
        columns.replaceAll(column -> added.stream().anyMatch(other -> other.id() == column.id())
                ? column.withId(~column.id())
                : convertedColumns.getOrDefault(column, column));
        columns.addAll(
                previous.keyColumns().getFirst() == columns.size() - 1 && previous.hasSyntheticKey()
                        ? columns.size() - 1
                        : columns.size(),
                added);
        return copyTable(
                previous, columns, previous.hasSyntheticKey() ? List.of(columns.size() - 1) : previous.keyColumns());
    }

    private void markUnkeyedRows() throws SQLException {
        BoundTable bound = bindTable(previous, mapping.local());
        keys.scanUnkeyedRows(
                rows -> new LocalValues(dialect).saveRows(bound, bound.createKeyBatch(rows, Assignment::previousKey)));
        if (!UnkeyedRows.hasMarkColumn(mapping.local())) {
            statements.addColumn(name, MARK);
        }
        fillColumns(
                List.of(MARK),
                keys::scanUnkeyedRows,
                (row, output) -> output.addString(UnkeyedRows.formatMark(previous, row.previousKey())));
    }

    /** Lets the values of absent rows return under the new key. The migration renames its columns, and the entries with them. */
    private void renameSavedKeys(List<Column> added) throws SQLException {
        Map<String, String> names = new HashMap<>();
        for (int position = 0; position < previousKey.size(); position++) {
            int index = mapping.table().keyColumns().get(position);
            Column column = keepsColumn(index) || added.isEmpty()
                    ? mapping.columns().get(index).previous()
                    : added.get(position);
            names.put(
                    previousKey.get(position).name(),
                    column == null ? previousKey.get(position).name() : column.name());
        }
        new LocalValues(dialect).renameEntries(List.of(new LocalValues.Rename(previous, previous, names)));
    }

    /** Adds a column for each column of the key. The migration renames those that the table lacked, and drops the others. */
    private List<Column> writeKeys() throws SQLException {
        List<Integer> key = mapping.table().keyColumns();
        List<Column> added = new ArrayList<>();
        for (int index : key) {
            Column column = mapping.table().columns().get(index);
            String addedName = SqlText.OWN_PREFIX + "new_key_" + added.size();
            while (mapping.local().findColumn(addedName).isPresent()) {
                addedName += "_";
            }
            int id = keepsColumn(index) ? Integer.MIN_VALUE + added.size() : column.id();
            added.add(new Column(id, addedName, column.kind(), column.scale(), column.sqlType(), false)
                    .withUserType(column.userType()));
            statements.addColumn(name, added.getLast());
        }
        fillColumns(added, keys::scanAssignments, (row, output) -> {
            Row newKey = row.newKey() == null ? null : new RowReader(added).wrap(row.newKey());
            for (int column = 0; column < added.size(); column++) {
                if (newKey == null) {
                    output.addNull();
                } else {
                    output.addValue(newKey, column);
                }
            }
        });
        boolean lacksColumn = !key.stream().allMatch(this::keepsColumn);
        for (int position = 0; position < key.size(); position++) {
            ColumnMapping column = mapping.columns().get(key.get(position));
            if (keepsColumn(key.get(position))) {
                updateColumn(
                        isConvertedInPlace(key.get(position)) ? convertColumn(column) : column,
                        SqlText.quoteName(added.get(position).name()),
                        !lacksColumn && !previousKey.contains(column.previous()));
            }
        }
        return added;
    }

    private boolean keepsColumn(int index) {
        return identity.hasValues(index)
                || isConvertedInPlace(index)
                || (mapping.table().hasSyntheticKey() && previous.hasSyntheticKey());
    }

    /** A comparison cannot compute such a column, but its local foreign keys and indexes can stay. */
    private boolean isConvertedInPlace(int index) {
        return !identity.hasValues(index)
                && mapping.columns().get(index).retyped()
                && keys.hasOnlyCopiedKeys()
                && !mapping.keyChanged()
                && !mapping.hasReplacedKey()
                && statements.hasUntypedColumns();
    }

    private ColumnMapping convertColumn(ColumnMapping column) throws SQLException {
        Column from = requireNonNull(column.previous());
        Column type = column.column();
        Column to = new Column(from.id(), from.name(), type.kind(), type.scale(), type.sqlType(), from.notNull())
                .withUserType(type.userType());
        statements.convertSavedReferences(name, from, to);
        statements
                .convertReferences(name, from, to, false, localData::isReplicatedColumn)
                .orElse(() -> statements.convertColumn(name, from, to))
                .run();
        convertedColumns.put(from, to);
        return new ColumnMapping(type, from, SqlText.quoteName(from.name()), false);
    }

    private void fillColumns(
            List<Column> added,
            SqlConsumer<SqlConsumer<List<Assignment>>> rows,
            BiConsumer<Assignment, RowWriter> valueWriter)
            throws SQLException {
        List<Column> columns =
                Stream.concat(previousKey.stream(), added.stream()).toList();
        BoundTable bound = bindTable(
                copyTable(previous, columns, BoundTable.listIndexes(previousKey)),
                dialect.readCatalog().getTable(name));
        List<Integer> addedIndexes =
                IntStream.range(previousKey.size(), columns.size()).boxed().toList();
        statements.runUncheckedUpdate(
                name,
                () -> rows.accept(batch -> {
                    RowBatch images = bound.createBatch(batch, row -> {
                        RowWriter image = new RowWriter(columns.size());
                        Row key = new RowReader(previousKey).wrap(row.previousKey());
                        IntStream.range(0, previousKey.size()).forEach(column -> image.addValue(key, column));
                        valueWriter.accept(row, image);
                        return image.finishRow();
                    });
                    if (dialect.getRowStatements().updateRows(bound, addedIndexes, images) != batch.size()) {
                        throw RejectedWriteException.forIgnoredChange();
                    }
                }));
    }

    /** Copies the values that differ from {@code source} to a key column that the table has already, and NULL only if {@code copiesNulls}. */
    private void updateColumn(ColumnMapping column, String source, boolean copiesNulls) throws SQLException {
        String columnName = requireNonNull(column.previous()).name();
        String condition =
                " WHERE CAST(" + column.expression() + " AS TEXT) IS DISTINCT FROM CAST(" + source + " AS TEXT)"
                        + SqlText.joinEach(
                                copiesNulls
                                        ? previousKey.stream()
                                                .map(key -> SqlText.quoteName(key.name()))
                                                .toList()
                                        : List.of(source),
                                "",
                                value -> " AND " + value + " IS NOT NULL");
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
        if (copiesNulls && mapping.local().getColumn(columnName).notNull() && keys.hasUnkeyedRows()) {
            statements.dropNotNull(name, columnName);
        }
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
