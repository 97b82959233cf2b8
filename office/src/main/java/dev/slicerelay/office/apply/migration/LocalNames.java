package dev.slicerelay.office.apply.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.dialect.SchemaStatements;
import dev.slicerelay.office.apply.migration.SchemaMapping.TableMapping;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a local object another name when a replicated one takes its name, so that deliveries neither stop nor overwrite it. */
final class LocalNames {
    private static final Logger LOG = LoggerFactory.getLogger(LocalNames.class);
    private static final String SUFFIX = "_local";
    /** PostgreSQL cuts a name at 63 bytes, which would remove the suffix. */
    private static final int MAX_PREFIX_BYTES = 54;

    /** Tests a name against a database. */
    @FunctionalInterface
    interface NamePredicate {
        boolean test(String name) throws SQLException;
    }

    private LocalNames() {}

    /** Returns the first replacement for {@code name} that {@code isUsed} rejects. */
    static String chooseName(String name, NamePredicate isUsed) throws SQLException {
        String prefix = name;
        while (prefix.getBytes(UTF_8).length > MAX_PREFIX_BYTES) {
            prefix = prefix.substring(0, prefix.offsetByCodePoints(prefix.length(), -1));
        }
        String candidate = prefix + SUFFIX;
        for (int number = 2; isUsed.test(candidate); number++) {
            candidate = prefix + SUFFIX + number;
        }
        return candidate;
    }

    /** Renames each local relation that has the name of a table of {@code schema}, unless one of {@code mappings} adopts it. */
    static void renameRelations(
            Dialect dialect,
            LocalCatalog catalog,
            List<LocalTable> storedTables,
            Schema schema,
            List<TableMapping> mappings)
            throws SQLException {
        SchemaStatements statements = dialect.getSchemaStatements();
        Set<TableName> replicatedNames = new TreeSet<>(catalog.getTableOrder());
        storedTables.forEach(table -> replicatedNames.add(table.name()));
        mappings.forEach(mapping -> replicatedNames.add(mapping.local().name()));
        Set<TableName> newNames = new TreeSet<>(catalog.getTableOrder());
        for (Table table : schema.tables()) {
            newNames.add(dialect.getTableName(table));
        }
        for (TableName name : newNames) {
            if (!replicatedNames.contains(name) && statements.hasRelation(name)) {
                TableName unusedName = new TableName(name.namespace(), chooseName(name.name(), candidate -> {
                    TableName other = new TableName(name.namespace(), candidate);
                    return newNames.contains(other) || statements.hasRelation(other);
                }));
                LOG.warn(
                        "Local object {} is renamed to {}, because a replicated table takes its name",
                        name,
                        unusedName);
                statements.renameRelation(name, unusedName);
            }
        }
    }
}
