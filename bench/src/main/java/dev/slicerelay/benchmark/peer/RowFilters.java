package dev.slicerelay.benchmark.peer;

import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.finvale.TableDefinition;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Expresses the Finvale rules as row filters. A filter reads only its own row's replica identity, so each customer table
 * gets the routing column {@code office_id}, and lists and prices get {@code office_mask}. The routing column extends
 * the primary key, so that writers maintain no additional index.
 */
final class RowFilters {
    static final List<TableDefinition> PUBLISHED_TABLES = TableDefinition.ALL.stream()
            .filter(table -> table.group() != TableDefinition.Group.HEAD_OFFICE)
            .toList();

    /** The arguments are the table, its parent, and the routing column's name and type. A rewrite leaves no dead rows. */
    private static final String COPY_ROUTING_COLUMN = """
            CREATE FUNCTION pg_temp.read_parent(bigint) RETURNS %4$s LANGUAGE sql STABLE
                AS 'SELECT %3$s FROM %2$s WHERE id = $1';
            ALTER TABLE %1$s ADD %3$s %4$s;
            ALTER TABLE %1$s ALTER %3$s TYPE %4$s USING pg_temp.read_parent(%2$s_id),
                DROP CONSTRAINT %1$s_pkey CASCADE, ADD PRIMARY KEY (id, %3$s)""";

    private RowFilters() {}

    /** Returns the filter of {@code table} for {@code office}, or nothing if every office gets the whole table. */
    static Optional<String> findFilter(TableDefinition table, int office) {
        return switch (table.group()) {
            case OFFICE -> Optional.of("id = " + office);
            case CUSTOMER -> Optional.of("office_id = " + office);
            case PRICING ->
                Optional.of(
                        table.name().equals("office_price_list")
                                ? "office_id = " + office
                                : "get_bit(office_mask, " + (office - 1) + ") = 1");
            case REFERENCE, CATALOG, HEAD_OFFICE -> Optional.empty();
        };
    }

    /** Returns the rules that the filters implement. No filter follows references, so the catalog goes to every office. */
    static String formatEquivalentRules() {
        return PUBLISHED_TABLES.stream()
                .filter(table -> table.group() == TableDefinition.Group.CATALOG)
                .map(table -> "\n  - {table: " + table.name() + ", all_offices: true}")
                .collect(Collectors.joining("", Dataset.readRules(), "\n"));
    }

    static void addRoutingColumns(Database source) {
        source.execute(Queries.loadResource(RowFilters.class, "create-list-functions.sql"));
        source.execute(String.format(Locale.ROOT, COPY_ROUTING_COLUMN, "price", "price_list", "office_mask", "varbit"));
        source.execute("ALTER TABLE customer DROP CONSTRAINT customer_pkey CASCADE, ADD PRIMARY KEY (id, office_id)");
        for (TableDefinition table : PUBLISHED_TABLES) {
            for (TableDefinition.Reference reference : table.getReferences()) {
                if (table.group() == TableDefinition.Group.CUSTOMER && reference.selectsRow()) {
                    source.execute(String.format(
                            Locale.ROOT, COPY_ROUTING_COLUMN, table.name(), reference.parent(), "office_id", "bigint"));
                    source.execute("ALTER TABLE " + table.name() + " ADD FOREIGN KEY (" + reference.getName()
                            + ", office_id) REFERENCES " + reference.parent() + " ON UPDATE CASCADE");
                }
            }
        }
        source.execute("VACUUM ANALYZE");
    }
}
