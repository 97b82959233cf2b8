package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.RowStatements;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The statements that give one row another key, and its descendants the new values, as ON UPDATE CASCADE would under every foreign key.
 * Each table has one statement, because PostgreSQL updates a row only once in the statement that runs them together.
 */
final class KeyCascade {
    private final Dialect dialect;
    private final BoundSchema schema;
    /** Parents precede their children. */
    private final Map<TableName, List<Path>> pathsByTable = new LinkedHashMap<>();

    /** The rows that have the old values of {@code rootColumns} in {@code columns}. */
    record Path(List<String> columns, List<Integer> rootColumns) {}

    /** A table with one path. {@code changedPositions} are indexes of the path's columns. */
    record Target(LocalTable table, @Nullable BoundTable replicatedTable, Path path, List<Integer> changedPositions) {}

    private final BoundTable root;
    private final Row oldRow;
    private final Row newRow;

    /** The images differ only in the key. If {@code includesRoot} is false, only the descendants change. */
    KeyCascade(
            Dialect dialect,
            BoundSchema schema,
            BoundTable root,
            byte[] oldImage,
            byte[] newImage,
            boolean includesRoot) {
        this.dialect = dialect;
        this.schema = schema;
        this.root = root;
        oldRow = root.parseImage(oldImage);
        newRow = root.parseImage(newImage);
        TableName name = root.getLocal().name();
        List<Integer> key = root.getTable().keyColumns();
        if (includesRoot) {
            pathsByTable.put(
                    name, new ArrayList<>(List.of(new Path(SqlText.getColumnNames(root.getTable(), key), key))));
        }
        for (LocalForeignKey reference : schema.getCatalog().getForeignKeysTo(name)) {
            List<Integer> columns = root.findColumns(reference.parentColumns());
            if (!columns.contains(-1)
                    && columns.stream().anyMatch(this::isChanged)
                    && columns.stream().noneMatch(oldRow::isNull)) {
                addPath(reference.child(), new Path(reference.childColumns(), columns));
            }
        }
    }

    private boolean isChanged(int rootColumn) {
        return !oldRow.hasEqualValue(newRow, rootColumn);
    }

    private void addPath(TableName name, Path path) {
        LocalTable table = schema.getCatalog().getTable(name);
        List<Path> paths = pathsByTable.computeIfAbsent(table.name(), _ -> new ArrayList<>());
        if (paths.contains(path)) {
            return;
        }
        paths.add(path);
        for (LocalForeignKey reference : schema.getCatalog().getForeignKeysTo(name)) {
            List<Integer> positions = path.columns().stream()
                    .map(column -> table.findIndex(reference.parentColumns(), column))
                    .toList();
            if (!positions.contains(-1)) {
                addPath(
                        reference.child(),
                        new Path(
                                positions.stream()
                                        .map(reference.childColumns()::get)
                                        .toList(),
                                path.rootColumns()));
            }
        }
    }

    /** Returns nothing if a table has several paths, for which a {@link CascadeBatch} would have to update a row twice. */
    Optional<List<Target>> findTargets() {
        if (pathsByTable.values().stream().anyMatch(paths -> paths.size() > 1)) {
            return Optional.empty();
        }
        List<Target> targets = new ArrayList<>();
        pathsByTable.forEach((name, paths) -> {
            Path path = paths.getFirst();
            List<Integer> positions = IntStream.range(0, path.columns().size())
                    .filter(position -> isChanged(path.rootColumns().get(position)))
                    .boxed()
                    .toList();
            targets.add(new Target(schema.getCatalog().getTable(name), findReplicatedTable(name), path, positions));
        });
        return Optional.of(targets);
    }

    /** A replicated row that the statements change. */
    @SuppressWarnings("ArrayRecordComponent")
    record ChangedRow(BoundTable table, byte[] image, byte[] newKey) {}

    /** Precedes {@link #executeUpdates}. */
    List<ChangedRow> readChangedRows() throws SQLException {
        List<ChangedRow> rows = new ArrayList<>();
        for (Map.Entry<TableName, List<Path>> entry : pathsByTable.entrySet()) {
            BoundTable table = findReplicatedTable(entry.getKey());
            if (table == null) {
                continue;
            }
            List<@Nullable Object> parameters = new ArrayList<>();
            List<Path> paths = entry.getValue();
            String flags = SqlText.joinEach(paths, ", ", path -> formatCondition(table.getLocal(), path, parameters));
            String sql = "SELECT " + table.getRowLookup().outputs() + ", " + flags + " FROM " + table.getRowSource()
                    + formatWhere(table.getLocal(), paths, parameters);
            rows.addAll(dialect.getSession()
                    .queryList(
                            sql,
                            result -> {
                                byte[] image = table.getRowDecoder().mapRow(result);
                                List<Path> matchingPaths = new ArrayList<>();
                                for (int index = 0; index < paths.size(); index++) {
                                    if (result.getBoolean(
                                            table.getTable().columns().size() + index + 1)) {
                                        matchingPaths.add(paths.get(index));
                                    }
                                }
                                return new ChangedRow(
                                        table, image, computeNewKey(table, table.parseImage(image), matchingPaths));
                            },
                            parameters.toArray()));
        }
        return rows;
    }

    byte[] computeNewKey(BoundTable table, Row row, List<Path> paths) {
        RowWriter key = new RowWriter(table.getTable().keyColumns().size());
        for (int index : table.getTable().keyColumns()) {
            Column column = table.getTable().columns().get(index);
            OptionalInt rootColumn = paths.stream()
                    .flatMapToInt(path -> findRootColumn(table.getLocal(), path, column.name()).stream())
                    .findFirst();
            if (rootColumn.isEmpty()) {
                key.addValue(row, index);
            } else {
                PostgresText.parseValue(
                        column,
                        PostgresText.formatValue(getRootColumn(rootColumn.getAsInt()), newRow, rootColumn.getAsInt()),
                        key);
            }
        }
        return key.finishRow();
    }

    /** Returns the column of the root whose new value {@code path} gives to {@code column}. */
    private OptionalInt findRootColumn(LocalTable table, Path path, String column) {
        int position = table.findIndex(path.columns(), column);
        return position >= 0 && isChanged(path.rootColumns().get(position))
                ? OptionalInt.of(path.rootColumns().get(position))
                : OptionalInt.empty();
    }

    private @Nullable BoundTable findReplicatedTable(TableName name) {
        return schema.getTables().stream()
                .filter(table -> table.getLocal().name().equals(name))
                .findFirst()
                .orElse(null);
    }

    List<TableName> listTables() {
        return List.copyOf(pathsByTable.keySet());
    }

    void executeUpdates() throws SQLException {
        List<RowStatements.TableStatement> statements = new ArrayList<>();
        pathsByTable.forEach((name, paths) ->
                statements.addFirst(formatUpdate(schema.getCatalog().getTable(name), paths)));
        if (!statements.isEmpty()) {
            dialect.getRowStatements().executeTogether(statements);
        }
    }

    private RowStatements.TableStatement formatUpdate(LocalTable table, List<Path> paths) {
        List<@Nullable Object> parameters = new ArrayList<>();
        List<String> assignments = new ArrayList<>();
        for (LocalColumn column : table.columns()) {
            String name = SqlText.quoteName(column.name());
            StringBuilder cases = new StringBuilder();
            for (Path path : paths) {
                findRootColumn(table, path, column.name())
                        .ifPresent(rootColumn -> cases.append(" WHEN ")
                                .append(formatCondition(table, path, parameters))
                                .append(" THEN ")
                                .append(formatParameter(column, newRow, rootColumn, parameters)));
            }
            if (!cases.isEmpty()) {
                assignments.add(name + " = CASE" + cases + " ELSE " + name + " END");
            }
        }
        String sql = dialect.getLocalValueSyntax().formatUpdatePrefix(table) + " SET " + String.join(", ", assignments)
                + formatWhere(table, paths, parameters);
        return new RowStatements.TableStatement(findReplicatedTable(table.name()), sql, parameters);
    }

    private String formatWhere(LocalTable table, List<Path> paths, List<@Nullable Object> parameters) {
        return " WHERE " + SqlText.joinEach(paths, " OR ", path -> formatCondition(table, path, parameters));
    }

    private String formatCondition(LocalTable table, Path path, List<@Nullable Object> parameters) {
        return SqlText.joinRange(path.columns().size(), " AND ", position -> {
            LocalColumn column = table.getColumn(path.columns().get(position));
            return SqlText.quoteName(column.name()) + " " + column.equalityOperator() + " "
                    + formatParameter(column, oldRow, path.rootColumns().get(position), parameters);
        });
    }

    String formatOldAndNewValue(LocalColumn column, int rootColumn, List<@Nullable Object> parameters) {
        return formatParameter(column, oldRow, rootColumn, parameters) + ", "
                + formatParameter(column, newRow, rootColumn, parameters);
    }

    private String formatParameter(LocalColumn column, Row row, int rootColumn, List<@Nullable Object> parameters) {
        parameters.add(dialect.getRowStatements().getCodec().encodeValue(getRootColumn(rootColumn), row, rootColumn));
        return dialect.getLocalValueSyntax().formatRestoredValue("?", column);
    }

    private Column getRootColumn(int index) {
        return root.getTable().columns().get(index);
    }
}
