package dev.slicerelay.rules.catalog;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.CatalogIds;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.SourceReceipts;
import dev.slicerelay.rules.catalog.SourceColumn.Collation;
import dev.slicerelay.rules.catalog.SourceTable.Derivation;
import dev.slicerelay.rules.catalog.SourceTable.Index;
import dev.slicerelay.rules.catalog.SourceTable.Reference;
import dev.slicerelay.rules.catalog.TableIdentity.QualifiedName;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a {@link Catalog} in the connection's current snapshot, without locking any user table. */
public final class CatalogReader {
    private static final int MAX_DECIMAL_PRECISION = 15;
    /** Keeps every DECIMAL value within the normal range of a double, which is how SQLite stores it. */
    private static final int MAX_DECIMAL_SCALE = 290;

    /** A larger catalog takes more than about 50 MB of heap. */
    private static final int MAX_WHOLE_CATALOG_RELATIONS = 5000;

    private final Connection connection;

    /** The object ids of the relations to read, with all their partitions. */
    private final long[] relationIds;

    /** The same without the partitions. */
    private final long[] rootIds;

    private final ColumnUserTypes userTypes;
    private final Map<Long, Relation> relations = new LinkedHashMap<>();
    private final Map<Long, List<Collation>> collations;
    private final Map<Long, List<SourceColumn>> columns;

    /** The result of {@link #readCaseFolding}, once a column has needed it. */
    private final List<Optional<CaseFolding>> caseFoldings = new ArrayList<>();

    private CatalogReader(Connection connection, long[] startIds) throws SQLException {
        this.connection = connection;
        relationIds = Sql.queryRows(
                        connection,
                        Sql.getResource(CatalogReader.class, "read-reached-relations.sql"),
                        row -> row.getLong(1),
                        (Object) startIds)
                .stream()
                .mapToLong(Long::longValue)
                .toArray();
        queryResource("read-tables.sql", relationIds, CatalogReader::readRelation)
                .forEach(relation -> relations.put(relation.id, relation));
        rootIds = relations.values().stream()
                .mapToLong(Relation::rootId)
                .distinct()
                .toArray();
        collations = queryGroups(
                "read-collations.sql",
                rootIds,
                row -> new Collation(
                        row.getString("collname"),
                        row.getBoolean("collisdeterministic"),
                        row.getBoolean("byte_ordered")));
        userTypes = new ColumnUserTypes(connection, rootIds);
        columns = queryGroups("read-columns.sql", rootIds, this::readColumn);
    }

    /** Reads the relations of {@code scope}, and every table that they reference or inherit from. */
    public static Catalog readCatalog(Connection connection, CatalogScope scope) throws SQLException {
        return readCatalog(connection, scope, 0);
    }

    /** As {@link #readCatalog(Connection, CatalogScope)}, with all other relations unless they are too many. */
    public static Catalog readWholeCatalogIfSmall(Connection connection, CatalogScope scope) throws SQLException {
        return readCatalog(connection, scope, MAX_WHOLE_CATALOG_RELATIONS);
    }

    private static Catalog readCatalog(Connection connection, CatalogScope scope, int maxWholeCatalogRelations)
            throws SQLException {
        // Names are matched here, because the source's case folding depends on its locale.
        List<Map.Entry<Long, QualifiedName>> names = readNames(connection, scope, maxWholeCatalogRelations > 0);
        long[] startIds = names.stream()
                .filter(entry -> (names.size() <= maxWholeCatalogRelations && !isReceiptTable(entry.getValue()))
                        || scope.containsRelation(entry.getKey(), entry.getValue()))
                .mapToLong(Map.Entry::getKey)
                .toArray();
        return new Catalog(
                CatalogIds.readCatalogId(connection),
                new CatalogReader(connection, startIds).readTables(),
                () -> readAllNames(connection, scope));
    }

    /** They serve only as suggestions in an error message, which a failure here must not replace. */
    private static boolean isReceiptTable(QualifiedName name) {
        return SourceReceipts.isReceiptTable(name.namespace(), name.name());
    }

    private static List<QualifiedName> readAllNames(Connection connection, CatalogScope scope) {
        try {
            return readNames(connection, scope, true).stream()
                    .map(Map.Entry::getValue)
                    .filter(name -> !isReceiptTable(name))
                    .toList();
        } catch (SQLException _) {
            return List.of();
        }
    }

    /** Returns the names of all relations, or of a superset of {@code scope}. */
    private static List<Map.Entry<Long, QualifiedName>> readNames(
            Connection connection, CatalogScope scope, boolean readsAll) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(CatalogReader.class, "read-relation-names.sql"),
                row -> Map.entry(row.getLong(1), new QualifiedName(row.getString(2), row.getString(3))),
                readsAll,
                scope.listRelationIds(),
                scope.listAsciiNames());
    }

    private Map<Long, SourceTable> readTables() throws SQLException {
        Map<Long, List<Index>> indexes = queryGroups(
                "read-indexes.sql",
                rootIds,
                row -> new Index(
                        Stream.of((Integer[]) row.getArray("column_ids").getArray())
                                .distinct()
                                .toList(),
                        row.getBoolean("indisprimary"),
                        row.getBoolean("indisunique")));
        Map<Long, List<Reference>> references = readReferences();
        Map<Long, List<Derivation>> derivations = readDerivations();
        Map<Long, String> refusals = findRefusals();
        Map<Long, List<Long>> partitionIds = relations.values().stream()
                .filter(Relation::isReferencedPartition)
                .collect(
                        Collectors.groupingBy(Relation::rootId, Collectors.mapping(Relation::id, Collectors.toList())));
        Map<Long, SourceTable> tables = new LinkedHashMap<>();
        relations.forEach((id, relation) -> tables.put(
                id,
                new SourceTable(
                        id,
                        relation.namespace,
                        relation.name,
                        refusals.get(id),
                        relation.isView || id != relation.rootId,
                        relation.inherited,
                        relation.parentIds.stream()
                                .filter(relations::containsKey)
                                .toList(),
                        partitionIds.getOrDefault(id, List.of()),
                        columns.getOrDefault(id, List.of()),
                        indexes.getOrDefault(id, List.of()),
                        references.getOrDefault(id, List.of()),
                        derivations.getOrDefault(id, List.of()))));
        return tables;
    }

    private Map<Long, List<Derivation>> readDerivations() throws SQLException {
        Map<Long, List<Derivation>> byRelation = queryGroups(
                "read-generated-columns.sql",
                relationIds,
                row -> new Derivation(row.getString("generated_name"), row.getString("input_name")));
        Map<Long, List<Derivation>> byRoot = new HashMap<>();
        relations.forEach((id, relation) -> byRoot.computeIfAbsent(relation.rootId, _ -> new ArrayList<>())
                .addAll(byRelation.getOrDefault(id, List.of())));
        return byRoot;
    }

    private Map<Long, String> findRefusals() {
        Map<Long, String> refusals = new HashMap<>();
        for (Relation relation : relations.values()) {
            boolean isPartition = relation.id != relation.rootId;
            if (isPartition) {
                refusals.put(
                        relation.id,
                        "is a partition; name its partitioned table "
                                + requireNonNull(relations.get(relation.rootId)).name + " instead");
            }
            if (relation.refusal != null) {
                refusals.putIfAbsent(
                        relation.rootId,
                        (isPartition ? "has the partition " + relation.name + ", which " : "") + relation.refusal);
            }
        }
        return refusals;
    }

    private static Relation readRelation(ResultSet row) throws SQLException {
        return new Relation(
                row.getLong("id"),
                row.getLong("root_id"),
                row.getString("nspname"),
                row.getString("relname"),
                row.getBoolean("is_view"),
                row.getBoolean("inherited"),
                row.getBoolean("is_referenced_partition"),
                List.of((Long[]) row.getArray("parent_ids").getArray()),
                readRefusal(row));
    }

    private static @Nullable String readRefusal(ResultSet row) throws SQLException {
        if (row.getBoolean("is_view")) {
            return "is a view, whose changes fire no trigger; write rules for its base tables";
        }
        if (row.getBoolean("is_foreign")) {
            return "is a foreign table, whose remote changes fire no trigger; copy its rows into an ordinary table";
        }
        if (row.getBoolean("unlogged")) {
            return "is unlogged, so a crash empties it without firing a trigger; run ALTER TABLE ... SET LOGGED";
        }

        if (row.getBoolean("temporal_reference")) {
            return "has a foreign key with PERIOD, which an office cannot enforce; replace it with an ordinary foreign key";
        }
        if (row.getBoolean("row_security")) {
            return "has row-level security that can hide rows from this role; connect as its owner and run"
                    + " ALTER TABLE ... NO FORCE ROW LEVEL SECURITY, or give the role BYPASSRLS";
        }
        return row.getBoolean("owned")
                ? null
                : "is not owned by this role; connect as its owner, or GRANT the owning role to this one";
    }

    private SourceColumn readColumn(ResultSet row) throws SQLException {
        SourceType type = new SourceType(
                row.getString("type_name"),
                row.getBoolean("composite"),
                readStrings(row, "parts").stream().map(SourceType.Part::valueOf).collect(Collectors.toSet()),
                readStrings(row, "enum_labels"),
                row.getBoolean("is_citext") ? readCaseFolding().orElse(null) : null);
        // A numeric's modifier is 4 plus the precision in the high 16 bits and a signed scale in the low 11 bits.
        int modifier = row.getInt("modifier") - 4;
        int scale = (modifier << 21) >> 21;
        boolean isDecimal = type.getKind() == ValueKind.NUMERIC
                && modifier >= 0
                && (modifier >> 16) <= MAX_DECIMAL_PRECISION
                && Math.abs(scale) <= MAX_DECIMAL_SCALE;
        int paddedByteCount = row.getBoolean("pads_bytes") ? modifier : 0;
        Column column = new Column(
                row.getInt("number"),
                row.getString("attname"),
                isDecimal ? ValueKind.DECIMAL : type.getKind(),
                isDecimal ? scale : paddedByteCount,
                row.getString("portable_type"),
                row.getBoolean("not_null"));
        Collation collation = collations
                .getOrDefault(row.getLong("attcollation"), List.of(Collation.NONE))
                .getFirst();
        return new SourceColumn(
                column.withInitialValue(InitialValues.readInitialValue(row)).withUserType(userTypes.findType(row)),
                type,
                collation,
                row.getBoolean("is_partition_key"));
    }

    private Optional<CaseFolding> readCaseFolding() throws SQLException {
        if (caseFoldings.isEmpty()) {
            caseFoldings.addAll(Sql.queryRows(
                    connection,
                    Sql.getResource(CatalogReader.class, "read-case-folding.sql"),
                    row -> row.getBoolean(3)
                            ? Optional.of(new CaseFolding(row.getString(1), row.getBoolean(2)))
                            : Optional.empty()));
        }
        return caseFoldings.getFirst();
    }

    /** Returns the distinct foreign keys of each table. */
    private Map<Long, List<Reference>> readReferences() throws SQLException {
        Map<List<?>, Reference> distinct = new LinkedHashMap<>();
        queryResource("read-foreign-keys.sql", relationIds, this::readReference).stream()
                .flatMap(Optional::stream)
                .forEach(key -> distinct.putIfAbsent(
                        List.of(key.childId(), key.childColumnIds(), key.parentId(), key.parentColumnIds()), key));
        return distinct.values().stream().collect(Collectors.groupingBy(Reference::childId));
    }

    /** Reads a foreign key as one between partition roots, with a name that does not depend on any partition. */
    private Optional<Reference> readReference(ResultSet row) throws SQLException {
        Relation child = relations.get(row.getLong("conrelid"));
        Relation parent = relations.get(row.getLong("confrelid"));
        if (child == null || parent == null) {
            return Optional.empty();
        }
        List<String> childColumns = readStrings(row, "child_columns");
        String name = child.id == child.rootId
                ? row.getString("conname")
                : String.join("_", childColumns) + "_" + requireNonNull(relations.get(parent.rootId)).name + "_fkey";
        return Optional.of(new Reference(
                name,
                child.rootId,
                getColumnIds(child.rootId, childColumns),
                parent.rootId,
                getColumnIds(parent.rootId, readStrings(row, "parent_columns")),
                false));
    }

    private List<Integer> getColumnIds(long tableId, List<String> names) {
        List<SourceColumn> tableColumns = requireNonNull(columns.get(tableId));
        return names.stream()
                .flatMap(name ->
                        tableColumns.stream().filter(column -> column.name().equals(name)))
                .map(SourceColumn::id)
                .toList();
    }

    private static List<String> readStrings(ResultSet row, String label) throws SQLException {
        return List.of((String[]) row.getArray(label).getArray());
    }

    /** Groups the rows of a query by the object id in its first column. */
    private <T> Map<Long, List<T>> queryGroups(String resource, long[] ids, RowMapper<T> mapper) throws SQLException {
        return queryResource(resource, ids, row -> Map.entry(row.getLong(1), mapper.mapRow(row))).stream()
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    private <T> List<T> queryResource(String resource, long[] ids, RowMapper<T> mapper) throws SQLException {
        return Sql.queryRows(connection, Sql.getResource(CatalogReader.class, resource), mapper, (Object) ids);
    }

    private record Relation(
            long id,
            long rootId,
            String namespace,
            String name,
            boolean isView,
            boolean inherited,
            boolean isReferencedPartition,
            List<Long> parentIds,
            @Nullable String refusal) {}
}
