package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.Statements;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The offices table in one state of the catalog. Stored in the source as JSON. Table and column ids are those of the bindings, which
 * survive renames, swaps and restores.
 *
 * @param identityColumnId that of the rules' {@code identity_column}
 * @param regionColumnId that of their {@code region_column}
 * @param columns the compared columns and the key, by id
 * @param leaves the column id of each field of each leaf's change records, or an empty string for a field that is not compared
 * @param fileNodes by leaf
 * @param keyVersion changes with each statement that could, without a change record, give an id to another row
 */
record OfficeLayout(
        long tableId,
        long relationId,
        String sqlName,
        KeyForm keyForm,
        String keyColumnId,
        @Nullable String identityColumnId,
        @Nullable String regionColumnId,
        TreeMap<String, Column> columns,
        Map<Long, List<String>> leaves,
        Map<Long, Long> fileNodes,
        String keyVersion) {
    /** Which texts denote the same id. */
    enum KeyForm {
        EXACT("office_id"),
        PADDED("rtrim(office_id)"),
        CASE_INSENSITIVE("lower(office_id COLLATE \"default\")");

        final String normalizingSql;

        KeyForm(String normalizingSql) {
            this.normalizingSql = normalizingSql;
        }
    }

    /** {@code version} changes when the column is altered, and {@code labelVersion} when a label of its enum is. */
    record Column(String name, String type, String version, String labelVersion) {}

    static OfficeLayout readLayout(Connection connection, String bindings) throws SQLException {
        TreeMap<String, Column> columns = new TreeMap<>();
        Map<Long, List<String>> leaves = new TreeMap<>();
        Map<Long, Long> fileNodes = new TreeMap<>();
        StringBuilder keyVersion = new StringBuilder();
        record Table(
                long id,
                long relationId,
                String name,
                String keyForm,
                String keyId,
                @Nullable String identityId,
                @Nullable String regionId) {}
        Table[] table = new Table[1];
        Sql.queryRows(
                connection,
                Sql.getResource(OfficeLayout.class, "read-office-layout.sql"),
                row -> {
                    long relationId = row.getLong(1);
                    String columnId = row.getString(6);
                    if (row.getBoolean(2) && columnId != null) {
                        columns.put(
                                columnId,
                                new Column(row.getString(5), row.getString(7), row.getString(8), row.getString(9)));
                        table[0] = new Table(
                                row.getLong(11),
                                relationId,
                                row.getString(15),
                                row.getString(12),
                                row.getString(13),
                                row.getString(14),
                                row.getString(16));
                    }
                    if (row.getBoolean(3)) {
                        leaves.computeIfAbsent(relationId, _ -> new ArrayList<>())
                                .add(columnId == null ? "" : columnId);
                        fileNodes.put(relationId, row.getLong(4));
                    }
                    if (row.getString(13).equals(columnId)) {
                        keyVersion.append(List.of(relationId, row.getString(8), row.getString(9), row.getString(10)));
                    }
                    return relationId;
                },
                bindings);
        Table root = requireNonNull(table[0]);
        return new OfficeLayout(
                root.id,
                root.relationId,
                root.name,
                KeyForm.valueOf(root.keyForm),
                root.keyId,
                root.identityId,
                root.regionId,
                columns,
                leaves,
                fileNodes,
                Long.toHexString(Digests.computeHash(keyVersion.toString().getBytes(UTF_8))));
    }

    /** Returns the ids of the columns other than the key, in ascending order. */
    List<String> listValueColumns() {
        return columns.keySet().stream().filter(id -> !id.equals(keyColumnId)).toList();
    }

    /** Returns whether a statement since {@code earlier} may have converted the values of {@code columnId}. */
    boolean hasAlteredColumn(OfficeLayout earlier, String columnId) {
        Column before = earlier.columns.get(columnId);
        Column after = columns.get(columnId);
        return before == null
                || after == null
                || !before.type.equals(after.type)
                || (relationId == earlier.relationId && !before.equals(after));
    }

    /** Returns a query for the text of each row, with the fields of {@code columns}. A NULL shows a rewrite after the snapshot. */
    String formatQuery() {
        String names = columns.values().stream()
                .map(column -> Statements.quoteIdentifier(column.name()))
                .collect(Collectors.joining(", "));
        String isCurrent = fileNodes.entrySet().stream()
                .map(leaf -> " AND pg_relation_filenode(" + leaf.getKey() + "::oid) = " + leaf.getValue())
                .collect(Collectors.joining());
        return "SELECT convert_to(ROW(" + names + ")::text, getdatabaseencoding()) FROM " + sqlName
                + " UNION ALL SELECT NULL WHERE (true" + isCurrent + ") IS NOT TRUE";
    }
}
