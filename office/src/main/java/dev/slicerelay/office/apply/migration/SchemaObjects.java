package dev.slicerelay.office.apply.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalIndex;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps the indexes and foreign keys that the office process creates equal to those of a schema.
 *
 * <p>The name of each is the office's prefix and a hash of its definition in table and column ids. An object with the
 * prefix and any other name is therefore obsolete, a rename changes nothing, and local objects are never touched.
 */
final class SchemaObjects {
    private static final String INDEX_PREFIX = SqlText.OWN_PREFIX + "index_";

    private static final String MARKER_PREFIX = INDEX_PREFIX + "replicated_";

    private final Dialect dialect;
    private final Schema schema;
    private final Map<Integer, List<ForeignKey>> keysByChild;
    private final List<List<Index>> indexesByTable;
    private final Map<ForeignKey, String> keyNames = new HashMap<>();
    private final Set<String> names = new HashSet<>();

    private enum IndexKind {
        UNIQUE,
        PLAIN,
        /** Finds the children of a row. Any index that starts with the columns serves. */
        FOREIGN_KEY
    }

    private record Index(String name, List<String> columns, IndexKind kind) {}

    SchemaObjects(Dialect dialect, Schema schema) {
        this.dialect = dialect;
        this.schema = schema;
        keysByChild = schema.foreignKeys().stream().collect(Collectors.groupingBy(ForeignKey::childTable));
        indexesByTable = IntStream.range(0, schema.tables().size())
                .mapToObj(this::listIndexes)
                .toList();
        schema.foreignKeys().forEach(key -> keyNames.put(key, getForeignKeyName(schema, key)));
        schema.foreignKeys().stream()
                .filter(this::needsConstraint)
                .map(keyNames::get)
                .forEach(names::add);
        indexesByTable.forEach(indexes -> indexes.forEach(index -> names.add(index.name())));
    }

    /** Returns whether the office created {@code table}, or marked it as formerly replicated in format version 1. */
    static boolean wasReplicated(LocalTable table) {
        return table.managed()
                || table.indexes().stream().anyMatch(index -> index.name().startsWith(MARKER_PREFIX));
    }

    /** Creates a unique index, if there is none, that {@link #dropObsoleteObjects} keeps for as long as a local foreign key needs it. */
    static void createReferencedIndex(Dialect dialect, TableName table, List<String> columns) throws SQLException {
        if (!dialect.readCatalog().getTable(table).hasUniqueIndex(columns)) {
            LocalIndex index =
                    new LocalIndex(formatName(INDEX_PREFIX, List.of(table, columns)), columns, true, false, false);
            dialect.getSession().executeSql(index.formatCreateStatement(table));
        }
    }

    /** Drops the office's own unique indexes on {@code column}, which the migration creates again once the rows allow it. */
    static void dropUniqueIndexes(Dialect dialect, TableName name, String column) throws SQLException {
        LocalCatalog catalog = dialect.readCatalog();
        LocalTable table = catalog.getTable(name);
        for (LocalIndex index : table.indexes()) {
            if (index.unique()
                    && index.name().startsWith(INDEX_PREFIX)
                    && table.findIndex(index.columns(), column) >= 0
                    && !isReferenced(catalog, table, index)) {
                dialect.getSession().executeSql(index.formatDropStatement(name));
            }
        }
    }

    private static boolean isReferenced(LocalCatalog catalog, LocalTable table, LocalIndex index) {
        return index.unique()
                && catalog.getForeignKeysTo(table.name()).stream()
                        .anyMatch(key -> table.isSameSet(index.columns(), key.parentColumns()));
    }

    /** Returns the tables that {@link #dropObsoleteObjects} alters, including both ends of each foreign key. */
    Set<TableName> listTablesWithObsoleteObjects(LocalCatalog catalog, List<LocalTable> tables) {

        Set<TableName> result = new LinkedHashSet<>();
        for (LocalTable table : tables) {
            for (LocalCatalog.LocalForeignKey key : catalog.getForeignKeysFrom(table.name())) {
                if (key.name().startsWith(SqlText.OWN_PREFIX) && !names.contains(key.name())) {
                    Collections.addAll(result, key.parent(), key.child());
                }
            }
            if (table.indexes().stream().anyMatch(index -> isObsolete(index, names))) {
                result.add(table.name());
            }
        }
        return result;
    }

    private static boolean isObsolete(LocalIndex index, Set<String> objectNames) {
        return index.name().startsWith(INDEX_PREFIX) && !objectNames.contains(index.name());
    }

    /** Drops the objects of {@code tables} that the schema does not have. */
    void dropObsoleteObjects(LocalCatalog previous, List<LocalTable> tables) throws SQLException {

        SchemaStatements statements = dialect.getSchemaStatements();
        boolean droppedKey = false;
        for (LocalTable table : tables) {
            for (String name : statements.listOwnForeignKeyNames(previous, table.name())) {
                if (!names.contains(name)) {
                    statements.dropForeignKey(table.name(), name);
                    droppedKey = true;
                }
            }
        }
        LocalCatalog catalog = droppedKey ? dialect.readCatalog() : previous;
        for (LocalTable table : tables) {
            for (LocalIndex index : table.indexes()) {
                if (isObsolete(index, names) && !isReferenced(catalog, table, index)) {
                    dialect.getSession().executeSql(index.formatDropStatement(table.name()));
                }
            }
        }
    }

    /** Returns the unique indexes of {@code table} that {@link #dropObsoleteObjects} kept for a foreign key that no longer exists. */
    List<LocalIndex> listUnreferencedIndexes(LocalCatalog catalog, LocalTable table) {
        return table.indexes().stream()
                .filter(index -> index.unique() && isObsolete(index, names) && !isReferenced(catalog, table, index))
                .toList();
    }

    /** Returns the statements that create the indexes that {@code local} lacks. */
    List<String> listMissingIndexes(int table, LocalTable local) {
        List<String> statements = new ArrayList<>();
        LocalTable planned = local.copyTable();
        for (Index index : indexesByTable.get(table)) {
            // Distinct amounts may be equal once they are rounded.
            boolean isRounded = schema.getTable(table).columns().stream()
                    .anyMatch(column -> index.columns().contains(column.name())
                            && local.findDigitsColumn(column).isPresent());
            IndexKind kind = isRounded ? IndexKind.PLAIN : index.kind();
            boolean unique = kind == IndexKind.UNIQUE;
            boolean exists = switch (kind) {
                case UNIQUE -> planned.hasUniqueIndex(index.columns());
                case PLAIN ->
                    planned.indexes().stream()
                            .anyMatch(other -> other.name().equals(index.name())
                                    || (!other.partial() && other.columns().equals(index.columns())));
                case FOREIGN_KEY -> planned.hasIndexPrefix(index.columns());
            };
            if (!exists) {
                planned.indexes().add(new LocalIndex(index.name(), index.columns(), unique, false, false));
                statements.add(planned.indexes().getLast().formatCreateStatement(local.name()));
            }
        }
        return statements;
    }

    /** Returns the definitions of the foreign keys that {@code table} lacks and can have. */
    List<String> listMissingForeignKeys(int table, LocalCatalog catalog) {
        Table child = schema.getTable(table);
        List<String> existingNames = new ArrayList<>(
                dialect.getSchemaStatements().listOwnForeignKeyNames(catalog, dialect.getTableName(child)));
        List<String> definitions = new ArrayList<>();
        for (ForeignKey key : keysByChild.getOrDefault(table, List.of())) {
            String name = requireNonNull(keyNames.get(key));
            TableName parent = dialect.getTableName(schema.getTable(key.parentTable()));
            List<String> parentColumns =
                    SqlText.getColumnNames(schema.getTable(key.parentTable()), key.parentColumns());
            if (!existingNames.contains(name)
                    && isDeclarable(key, catalog)
                    && catalog.getTable(parent).hasUniqueIndex(parentColumns)) {
                existingNames.add(name);
                definitions.add("CONSTRAINT " + SqlText.quoteName(name) + " FOREIGN KEY ("
                        + SqlText.quoteNames(SqlText.getColumnNames(child, key.childColumns())) + ") REFERENCES "
                        + parent.toSql() + " (" + SqlText.quoteNames(parentColumns)
                        + ") DEFERRABLE INITIALLY DEFERRED");
            }
        }
        return definitions;
    }

    private boolean needsConstraint(ForeignKey key) {
        return key.enforced() && !key.foldsCase(schema);
    }

    boolean isDeclarable(ForeignKey key, LocalCatalog catalog) {
        List<Column> childColumns = schema.getTable(key.childTable()).getColumns(key.childColumns());
        List<Column> parentColumns = schema.getTable(key.parentTable()).getColumns(key.parentColumns());
        SchemaStatements statements = dialect.getSchemaStatements();
        return needsConstraint(key)
                && IntStream.range(0, childColumns.size()).allMatch(index -> {
                    Column child = childColumns.get(index);
                    Column parent = parentColumns.get(index);
                    String childType = getLocalType(catalog, key.childTable(), child);
                    String parentType = getLocalType(catalog, key.parentTable(), parent);
                    return statements.canDeclareForeignKey(child, parent)
                            && statements.canCompareColumns(child, childType, parent, parentType)
                            && (!child.hasEnumType() || childType.equalsIgnoreCase(parentType));
                });
    }

    private String getLocalType(LocalCatalog catalog, int table, Column column) {
        return catalog.getTable(dialect.getTableName(schema.getTable(table)))
                .getColumn(column.name())
                .type();
    }

    /** The name also covers the types and the parent's key, because a change of either needs the foreign key dropped. */
    static String getForeignKeyName(Schema schema, ForeignKey key) {
        Table child = schema.getTable(key.childTable());
        Table parent = schema.getTable(key.parentTable());
        Function<Column, String> identify =
                column -> column.id() + " " + column.sqlType() + (column.hasEnumType() ? " enum" : "");
        return formatName(
                SqlText.OWN_PREFIX + "reference_",
                List.of(
                        schema.catalogId(),
                        child.id(),
                        parent.id(),
                        SqlText.joinEach(child.getColumns(key.childColumns()), ";", identify),
                        SqlText.joinEach(parent.getColumns(key.parentColumns()), ";", identify),
                        SqlText.joinEach(parent.getColumns(parent.keyColumns()), ";", identify)));
    }

    private List<Index> listIndexes(int tableIndex) {
        Table table = schema.getTable(tableIndex);
        List<Index> indexes = new ArrayList<>();
        indexes.add(defineIndex(table, table.keyColumns(), IndexKind.UNIQUE));
        table.uniqueKeys().forEach(columns -> indexes.add(defineIndex(table, columns, IndexKind.UNIQUE)));
        table.indexes().forEach(columns -> indexes.add(defineIndex(table, columns, IndexKind.PLAIN)));
        keysByChild
                .getOrDefault(tableIndex, List.of())
                .forEach(key -> indexes.add(defineIndex(table, key.childColumns(), IndexKind.FOREIGN_KEY)));
        return indexes;
    }

    private Index defineIndex(Table table, List<Integer> columns, IndexKind kind) {
        List<Integer> ids = table.getColumns(columns).stream().map(Column::id).toList();
        String name = formatName(INDEX_PREFIX, List.of(schema.catalogId(), table.id(), ids, kind == IndexKind.UNIQUE));
        return new Index(name, SqlText.getColumnNames(table, columns), kind);
    }

    private static String formatName(String prefix, List<Object> definition) {
        return prefix
                + HexFormat.of()
                        .toHexDigits(Hashing.hashBytes(definition.toString().getBytes(UTF_8)));
    }
}
