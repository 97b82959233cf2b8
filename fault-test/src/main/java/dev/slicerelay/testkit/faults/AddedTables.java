package dev.slicerelay.testkit.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.localdata.StockSource;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import dev.slicerelay.testkit.tills.TillTables;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import picocli.CommandLine.Option;

/** The optional parts of a run, and the tables and rules that they add to any scenario. */
final class AddedTables {
    @Option(
            names = "--tills",
            description =
                    "Commit writes to the outbox of every office, and check their outcomes. The scenario must delete no office.")
    boolean hasTills;

    @Option(names = "--edges", description = "Serve most offices through edges, and move them between two regions.")
    boolean hasEdges;

    @Option(
            names = "--local-data",
            description = "Give every office local data and constraints that refuse rows. Adds pauses and revocations.")
    boolean hasLocalData;

    @Option(names = "--statement-triggers", description = "Capture the table of every rule by statement triggers.")
    boolean hasStatementTriggers;

    /** Returns whether an office has this table although the record of commits does not cover it. */
    static boolean isUnrecordedTable(String tableName) {
        return tableName.startsWith(TillTables.TABLE_PREFIX)
                || tableName.startsWith(StockSource.TABLE_PREFIX)
                || tableName.equals(RegionCanaries.TABLE)
                || tableName.startsWith("slicerelay_outbox");
    }

    void createTables(Connection connection, String rulesText, List<String> officeIds) throws SQLException {
        if (!hasTills && !hasEdges && !hasLocalData) {
            return;
        }
        Queries.execute(connection, "CREATE TABLE fault_test.office (number integer, id text)");
        for (int index = 0; index < officeIds.size(); index++) {
            Queries.execute(
                    connection,
                    "INSERT INTO fault_test.office VALUES (" + index + ", " + Queries.quoteLiteral(officeIds.get(index))
                            + ")");
        }
        String[] table = Queries.queryRows(
                        connection,
                        "SELECT indrelid::regclass::text, format_type(atttypid, atttypmod), quote_ident(attname) FROM pg_index JOIN pg_class ON oid = indrelid"
                                + " JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0] WHERE indisprimary AND lower(relname) = lower(?)",
                        row -> new String[] {row.getString(1), row.getString(2), row.getString(3)},
                        expandOffices(ResolvedRules.parseYaml(rulesText))
                                .path("table")
                                .asText())
                .getFirst();
        if (hasTills) {
            TillTables.createTables(connection, table[1]);
        }
        if (hasLocalData) {
            new StockSource(officeIds).createTables(connection, table[1]);
        }
        if (hasEdges) {
            RegionCanaries.createTable(connection, table[1]);
            Queries.execute(
                    connection,
                    Queries.loadResource(AddedTables.class, "add-regions.sql")
                            .replace(":offices", table[0])
                            .replace(":key", table[2]));
        }
    }

    /** Returns {@code rulesText} with the rules of the load table and of these tables. */
    String appendRules(String rulesText) {
        ObjectNode document = (ObjectNode) ResolvedRules.parseYaml(LoadTable.appendRule(rulesText));
        if (hasTills) {
            appendEntries(document, TillTables.readRules());
        }
        if (hasLocalData) {
            appendEntries(document, StockSource.readRules());
        }
        if (hasEdges) {
            expandOffices(document).put("region_column", EdgeNetwork.REGION_COLUMN);
            document.withArrayProperty("rules")
                    .addObject()
                    .put("table", RegionCanaries.TABLE)
                    .put("office_column", "office_id");
        }
        if (hasStatementTriggers) {
            document.path("rules")
                    .forEach(rule -> document.withObjectProperty("tables")
                            .withObjectProperty(rule.path("table").asText())
                            .put("capture", "statement"));
        }
        return document.toPrettyString();
    }

    private static void appendEntries(ObjectNode document, String rulesText) {
        ResolvedRules.parseYaml(rulesText)
                .forEachEntry((key, entries) -> entries.forEach(document.withArrayProperty(key)::add));
    }

    /** Returns the entry {@code offices} of {@code document}, which it first converts to the form of a mapping. */
    private static ObjectNode expandOffices(JsonNode document) {
        JsonNode offices = document.path("offices");
        return offices.isObject()
                ? (ObjectNode) offices
                : ((ObjectNode) document).putObject("offices").set("table", offices);
    }
}
