package dev.slicerelay.capture.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.slicerelay.rules.catalog.TableIdentity;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The catalog facts that reveal a change of a table's rows that fired no trigger. {@code DecisionTable} compares two.
 *
 * @param leaves the relations that store the rows, by object id: the partitions, or the table itself
 * @param typeVersions one entry for each enum label and composite type that the columns use: its object id, a slash, and
 *     its version
 */
@JsonIgnoreProperties("firstReliableXid")
public record TableFingerprint(long id, Map<Long, Leaf> leaves, Set<String> typeVersions, LabelHistory labels) {
    private static final String READ_LEAVES = Sql.getResource(TableFingerprint.class, "read-fingerprints.sql");
    private static final String READ_TYPE_VERSIONS = Sql.getResource(TableFingerprint.class, "read-type-versions.sql");

    public TableFingerprint {
        // A state of source schema 3 is read only as the predecessor of the next one, in which all its labels then
        // count as new.
        if (labels == null) {
            labels = LabelHistory.EMPTY;
            typeVersions = Set.of();
            leaves = Map.of();
        }
    }

    /**
     * A relation that stores rows.
     *
     * @param triggerVersion a comma-separated version for each capture trigger. One changes with its trigger, except when
     *     slicerelay replaces the function.
     * @param attributeCount includes dropped columns
     * @param attributes in the order of the fields of a change record
     */
    @JsonIgnoreProperties({"version", "columnIds"})
    public record Leaf(long fileNode, String triggerVersion, int attributeCount, List<Attribute> attributes) {
        /** Returns the number of equal records that each row change writes. */
        public int countTriggers() {
            return triggerVersion.split(",", -1).length;
        }

        public Attribute getAttribute(int columnId) {
            return requireNonNull(findAttribute(attribute -> attribute.columnId() == columnId));
        }

        public @Nullable Attribute findAttributeByNumber(int number) {
            return findAttribute(attribute -> attribute.number() == number);
        }

        private @Nullable Attribute findAttribute(Predicate<Attribute> predicate) {
            return attributes.stream().filter(predicate).findFirst().orElse(null);
        }
    }

    /**
     * Reads the fingerprints of distinct tables in the snapshot of {@code connection}. No horizon is appended meanwhile, so it queries all
     * tables together. {@code previous} has the last stored fingerprints, by object id.
     */
    public static List<TableFingerprint> readFingerprints(
            Connection connection, List<TableIdentity> identities, Map<Long, TableFingerprint> previous)
            throws SQLException {
        long[] tableIds =
                identities.stream().mapToLong(TableIdentity::relationId).toArray();
        Map<Long, Set<String>> typeVersions = readTypeVersions(connection, tableIds);
        Map<Long, Map<Long, Leaf>> leaves = readLeaves(connection, identities, tableIds);
        List<TableFingerprint> fingerprints = new ArrayList<>();
        for (TableIdentity identity : identities) {
            long id = identity.relationId();
            fingerprints.add(createFingerprint(
                    connection,
                    identity,
                    leaves.getOrDefault(id, Map.of()),
                    typeVersions.getOrDefault(id, Set.of()),
                    previous.get(id)));
        }
        return fingerprints;
    }

    private static TableFingerprint createFingerprint(
            Connection connection,
            TableIdentity identity,
            Map<Long, Leaf> leaves,
            Set<String> typeVersions,
            @Nullable TableFingerprint previous)
            throws SQLException {
        long tableId = identity.relationId();
        TableFingerprint earlier =
                requireNonNullElse(previous, new TableFingerprint(tableId, Map.of(), Set.of(), LabelHistory.EMPTY));
        long xid = earlier.typeVersions.containsAll(typeVersions)
                ? earlier.labels.lastAdditionXid()
                : Sql.queryLong(connection, Sql.getResource(TableFingerprint.class, "read-transaction-id.sql"));
        return new TableFingerprint(
                tableId,
                leaves,
                typeVersions,
                typeVersions.isEmpty()
                        ? LabelHistory.EMPTY
                        : earlier.labels.readNext(connection, identity, earlier.typeVersions, xid));
    }

    private static Map<Long, Map<Long, Leaf>> readLeaves(
            Connection connection, List<TableIdentity> identities, long[] tableIds) throws SQLException {
        record LeafColumn(long tableId, long leafId, Leaf leaf, Attribute attribute) {}
        Map<Long, TableIdentity> identitiesById =
                identities.stream().collect(Collectors.toMap(TableIdentity::relationId, identity -> identity));
        Map<Long, Map<Long, Leaf>> leaves = new HashMap<>();
        for (LeafColumn column : Sql.queryRows(
                connection,
                READ_LEAVES,
                row -> new LeafColumn(
                        row.getLong("root_id"),
                        row.getLong("id"),
                        new Leaf(
                                row.getLong("relfilenode"),
                                requireNonNullElse(row.getString("trigger_version"), ""),
                                row.getInt("relnatts"),
                                new ArrayList<>()),
                        mapAttribute(row, requireNonNull(identitiesById.get(row.getLong("root_id"))))),
                (Object) tableIds)) {
            Leaf leaf = leaves.computeIfAbsent(column.tableId, _ -> new TreeMap<>())
                    .computeIfAbsent(column.leafId, _ -> column.leaf);
            leaf.attributes.add(column.attribute);
        }
        return leaves;
    }

    private static Attribute mapAttribute(ResultSet row, TableIdentity identity) throws SQLException {
        return new Attribute(
                row.getInt("attnum"),
                identity.getColumnId(row.getInt("number")),
                row.getLong("type_id"),
                Attribute.TextForm.valueOf(row.getString("text_form")),
                row.getLong("expression_id"),
                row.getLong("version"),
                row.getString("missing_value"));
    }

    public static Set<String> readTypeVersions(Connection connection, long tableId) throws SQLException {
        return readTypeVersions(connection, new long[] {tableId}).getOrDefault(tableId, Set.of());
    }

    private static Map<Long, Set<String>> readTypeVersions(Connection connection, long[] tableIds) throws SQLException {
        return Sql.queryRows(
                        connection, READ_TYPE_VERSIONS, row -> Map.entry(row.getLong(1), row.getString(2)), (Object)
                                tableIds)
                .stream()
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toSet())));
    }

    /** Returns whether {@code laterVersions} has another version of one of this fingerprint's labels or composite types. */
    public boolean hasAlteredType(Set<String> laterVersions) {
        Set<String> objectIds =
                typeVersions.stream().map(TableFingerprint::getObjectId).collect(Collectors.toSet());
        return laterVersions.stream()
                .anyMatch(version -> !typeVersions.contains(version) && objectIds.contains(getObjectId(version)));
    }

    private static String getObjectId(String typeVersion) {
        return typeVersion.substring(0, typeVersion.indexOf('/'));
    }

    /** Returns the leaves of this table, which has the index {@code table} in its schema. */
    public List<LeafRelation> listRelations(int table) {
        return leaves.keySet().stream()
                .map(leafId -> new LeafRelation(table, id, leafId))
                .toList();
    }
}
