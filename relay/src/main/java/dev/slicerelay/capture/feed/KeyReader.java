package dev.slicerelay.capture.feed;

import dev.slicerelay.capture.RowSink;
import dev.slicerelay.capture.catalog.LeafRelation;
import dev.slicerelay.capture.horizon.PinnedHorizon;
import dev.slicerelay.capture.rows.RowStream;
import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.CopyText;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads single rows of a locked leaf relation by key, at a pinned horizon. */
final class KeyReader {
    private static final int KEYS_PER_QUERY = 2000;

    /** The key's type has no such operator, or this role cannot use its schema. A copy needs neither. */
    private static final Set<String> UNUSABLE_TYPE_STATES = Set.of("42883", "42501");

    private final PinnedHorizon pinned;
    private final Connection connection;
    private final Schema schema;
    private final LeafRelation relation;
    private final String[] columnNames;
    private final List<KeyType> types;

    private record KeyType(String sqlName, String operatorSchema) {}

    KeyReader(PinnedHorizon pinned, LeafRelation relation) throws SQLException {
        this.pinned = pinned;
        connection = pinned.getConnection();
        schema = pinned.getDefinition().schema();
        this.relation = relation;
        Table table = schema.getTable(relation.table());
        columnNames =
                table.getColumns(table.keyColumns()).stream().map(Column::name).toArray(String[]::new);
        types = Sql.queryRows(
                connection,
                Sql.getResource(KeyReader.class, "read-key-types.sql"),
                row -> new KeyType(row.getString(1), row.getString(2)),
                columnNames,
                relation.id());
    }

    /**
     * Deletes each of {@code keys} in {@code sink}, and upserts the rows that have them. Returns false if the source cannot look
     * them up, after which the relation must be copied.
     */
    boolean rereadKeys(List<List<String>> keys, RowSink sink) throws SQLException {
        CopyText keyText = CopyText.forKeys(schema.getTable(relation.table()));
        keys.forEach(key -> sink.deleteRow(relation.table(), relation.getPartition(), keyText.parseValues(key::get)));
        String accessTarget =
                RelationNames.findAccessTarget(connection, relation.id()).orElseThrow();
        Sql.executeScript(connection, Sql.getResource(KeyReader.class, "copy-settings.sql"));
        Savepoint savepoint = connection.setSavepoint();
        boolean isComplete = true;
        try {
            for (int start = 0; start < keys.size(); start += KEYS_PER_QUERY) {
                RowStream.streamRows(
                        connection,
                        schema,
                        relation.table(),
                        formatFromClause(
                                accessTarget, keys.subList(start, Math.min(keys.size(), start + KEYS_PER_QUERY))),
                        image -> sink.upsertRow(relation.table(), relation.getPartition(), image));
            }
        } catch (SQLException e) {
            if (!Source.isDataError(e) && !UNUSABLE_TYPE_STATES.contains(String.valueOf(e.getSQLState()))) {
                throw e;
            }
            connection.rollback(savepoint);
            isComplete = false;
        }
        connection.releaseSavepoint(savepoint);
        RelationNames.requireSameRelation(connection, accessTarget, relation.id());
        pinned.requireUnchangedTypes(List.of(relation));
        return isComplete;
    }

    private String formatFromClause(String accessTarget, List<List<String>> keys) {
        String values = keys.stream()
                .map(key -> joinColumns(
                        ",",
                        column -> "'" + key.get(column).replace("'", "''") + "'::"
                                + types.get(column).sqlName()))
                .collect(Collectors.joining("),(", "(", ")"));
        String condition = joinColumns(
                " AND ",
                column -> "member." + Statements.quoteIdentifier(columnNames[column]) + " OPERATOR("
                        + types.get(column).operatorSchema() + ".=) key.column" + (column + 1));
        return accessTarget + " member, (VALUES " + values + ") key WHERE member.tableoid = " + relation.id()
                + "::oid AND " + condition;
    }

    private String joinColumns(String delimiter, IntFunction<String> textOfColumn) {
        return IntStream.range(0, columnNames.length).mapToObj(textOfColumn).collect(Collectors.joining(delimiter));
    }
}
