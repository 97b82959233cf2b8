package dev.slicerelay.benchmark.scenario;

import dev.slicerelay.benchmark.measure.Figures;
import dev.slicerelay.finvale.Dataset;
import dev.slicerelay.testkit.Queries;
import java.util.ArrayList;
import java.util.List;

/**
 * One step of {@link SchemaChangeScenario}.
 *
 * @param group the table and the kind of change. The steps of a group restore the schema and the rules that they found.
 */
record SchemaChange(String group, String action, Figures.Step step) {
    private static final String PARTITIONED_TABLE = "till_sale";
    private static final String PARTITIONED_RULE = "  - {table: till_sale, office_column: office_id}\n";

    /** Eight partitions of this share of the source's rows make the partitioned table a fifth as large as price. */
    private static final int SOURCE_ROWS_PER_PARTITION_ROW = 128;

    /** Returns the steps of the groups that {@code --schema-changes} selects, in order. */
    static List<SchemaChange> listChanges(Workload workload) {
        ChangeList list = new ChangeList(workload);
        list.addCommonChanges("customer", "email", Dataset.readRules());
        list.addForeignKeyChanges("customer", "payment_term");
        list.addCommonChanges("price", "valid_from", Dataset.readRules());
        list.addForeignKeyChanges("price", "product");
        list.addPartitionedChanges();
        return list.changes;
    }

    String getName() {
        return group + " " + action;
    }

    private static final class ChangeList {
        private final Workload workload;
        private final List<SchemaChange> changes = new ArrayList<>();

        ChangeList(Workload workload) {
            this.workload = workload;
        }

        void addCommonChanges(String table, String indexedColumn, String rules) {
            String alter = "ALTER TABLE " + table;
            addStatement(table + " column", "add", alter + " ADD tier integer NOT NULL DEFAULT 1");
            addStatement(table + " column", "rename", alter + " RENAME tier TO tier_number");
            addStatement(table + " column", "drop", alter + " DROP tier_number");
            addStatement(table + " key-column", "add", alter + " ADD carrier_id bigint REFERENCES carrier");
            addStatement(table + " key-column", "drop", alter + " DROP carrier_id");
            addRules(
                    table + " rule",
                    "add",
                    rules + "  - {table: " + table + ", all_offices: true, where: \"id <= 10\"}\n");
            addRules(table + " rule", "drop", rules);
            String index = table.equals(PARTITIONED_TABLE) ? "INDEX added_index" : "INDEX CONCURRENTLY added_index";
            addStatement(table + " index", "add", "CREATE " + index + " ON " + table + " (" + indexedColumn + ")");
            addStatement(table + " index", "drop", "DROP " + index);
            addStatement(table + " rewrite", "VACUUM FULL", "VACUUM FULL " + table);
            addStatement(table + " rewrite", "CLUSTER", "CLUSTER " + table + " USING " + table + "_pkey");
        }

        void addForeignKeyChanges(String table, String parent) {
            String alter = "ALTER TABLE " + table;
            addStatement(
                    table + " foreign-key", "drop", alter + " DROP CONSTRAINT " + table + "_" + parent + "_id_fkey");
            addStatement(
                    table + " foreign-key",
                    "add",
                    alter + " ADD FOREIGN KEY (" + parent + "_id) REFERENCES " + parent + " NOT VALID");
        }

        /** The table exists only while its selected changes run. */
        void addPartitionedChanges() {
            int firstIndex = changes.size();
            String rules = Dataset.readRules() + PARTITIONED_RULE;
            addCommonChanges(PARTITIONED_TABLE, "sold_on", rules);
            addStatement(
                    "till_sale partition",
                    "create",
                    "CREATE TABLE till_sale_8 PARTITION OF till_sale FOR VALUES FROM (MINVALUE) TO (0)");
            addStatement("till_sale partition", "detach", "ALTER TABLE till_sale DETACH PARTITION till_sale_7");
            addStatement("till_sale partition", "drop", "DROP TABLE till_sale_6, till_sale_7");
            addStatement("till_sale truncate", "partition", "TRUNCATE till_sale_5");
            addStatement("till_sale truncate", "table", "TRUNCATE till_sale");
            if (changes.size() > firstIndex) {
                changes.add(
                        firstIndex,
                        new SchemaChange(
                                "till_sale table",
                                "add",
                                () -> workload.getProduct().installRules(rules)));
                changes.add(new SchemaChange(
                        "till_sale table", "remove", () -> workload.getProduct().installRules(Dataset.readRules())));
            }
        }

        private void addStatement(String group, String action, String sql) {
            addChange(new SchemaChange(group, action, () -> workload.getSource().execute(sql)));
        }

        private void addRules(String group, String action, String rules) {
            addChange(
                    new SchemaChange(group, action, () -> workload.getProduct().installRules(rules)));
        }

        private void addChange(SchemaChange change) {
            if (workload.getOptions().getSchemaChanges().matcher(change.group()).find()) {
                changes.add(change);
            }
        }
    }

    boolean needsPartitionedTable() {
        return group.startsWith(PARTITIONED_TABLE);
    }

    static void createPartitionedTable(Workload workload) {
        long partitionRowCount = workload.getDataset().getScale().rowCount() / SOURCE_ROWS_PER_PARTITION_ROW;
        workload.getSource()
                .execute(Queries.loadResource(SchemaChange.class, "partitioned-table.sql")
                        .replace("{row_count}", Long.toString(partitionRowCount)));
    }
}
