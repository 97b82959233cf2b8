package dev.slicerelay.system.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.Queries;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Every built-in and contrib type as a value, as an array element and as a key: in created tables and in the office's own, with
 * and without local triggers, in SQLite and PostgreSQL. Each line of {@code type-samples.txt} has a type and two values.
 */
class TypeMatrixTest {
    private static final String TYPES = Queries.loadResource(TypeMatrixTest.class, "types.sql");
    private static final List<Sample> SAMPLES = Queries.loadResource(TypeMatrixTest.class, "type-samples.txt")
            .lines()
            .map(line -> line.split(";", -1))
            .map(parts -> new Sample(parts[0], List.of(parts[1], parts[2])))
            .toList();

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private record Sample(String type, List<String> values) {
        String getTable() {
            return "t_" + type.replaceAll("\\W", "_");
        }

        /** Returns false if the type has no B-tree operator class. Its table then has a text key. */
        boolean canBeKey() {
            return !type.matches(
                    "json|jsonpath|xml|point|line|lseg|box|path|polygon|circle|xid|cid|.*snapshot|refcursor|ext.*query.*");
        }

        String formatPostgresTable() {
            return "CREATE TABLE " + getTable() + " (id " + (canBeKey() ? type : "text") + " PRIMARY KEY, value " + type
                    + ", items " + type + "[], serial integer GENERATED ALWAYS AS IDENTITY);";
        }

        String formatSqliteTable() {
            boolean isAmount = type.matches("numeric|numeric\\(19,4\\)|money|price");
            String declared = type.matches("bool|int\\d|float\\d|numeric\\(10,2\\)")
                    ? type
                    : type.equals("bytea") ? "BLOB" : type.startsWith("bpchar") ? "TEXT COLLATE RTRIM" : "TEXT";
            return "CREATE TABLE " + getTable() + " (id " + declared + " PRIMARY KEY, value "
                    + (isAmount ? "NUMERIC" : declared) + ", items TEXT, serial INTEGER);";
        }

        String formatValues(int index) {
            String value = Queries.quoteLiteral(values.get(index)) + "::" + type;
            String element = '"' + values.get(index).replace("\\", "\\\\").replace("\"", "\\\"") + '"';
            return value + ", " + Queries.quoteLiteral("{" + element + (type.equals("box") ? ";" : ",") + "NULL}");
        }

        String formatInsert(int index) {
            return "INSERT INTO " + getTable() + " VALUES (" + Queries.quoteLiteral(values.get(index)) + ", "
                    + formatValues(index) + ");";
        }

        String formatUpdate(int index) {
            return "UPDATE " + getTable() + " SET (value, items) = (" + formatValues(index) + ");";
        }

        String formatDelete() {
            return "DELETE FROM " + getTable() + ";";
        }
    }

    @Test
    void samplesCoverEveryColumnTypeThatInitAccepts() {
        fixture.commitSql(TYPES + formatScript(Sample::formatPostgresTable));
        assertThat(fixture.getSource().queryRows("""
        SELECT typname FROM pg_type t
        WHERE typnamespace IN ('pg_catalog'::regnamespace, 'ext'::regnamespace) AND typarray <> 0 AND typtype NOT IN ('c', 'p')
          AND typname !~ '^(reg.*|aclitem|lo)$' AND typname NOT IN ('gtsvector', 'ghstore', 'intbig_gkey', 'ltree_gist')
          AND NOT EXISTS (SELECT FROM pg_attribute WHERE atttypid = t.oid AND attname = 'value')""")).isEmpty();
    }

    @Test
    void everyTypeIsInsertedUpdatedAndDeleted() {
        fixture.commitSql(
                TYPES + "CREATE TABLE branch (id integer PRIMARY KEY); INSERT INTO branch SELECT generate_series(1, 4);"
                        + formatScript(sample -> sample.formatPostgresTable() + sample.formatInsert(0)));
        fixture.installRules("offices: branch\nrules:\n"
                + formatScript(sample -> "- {table: " + sample.getTable() + ", all_offices: true}"));
        LocalCluster cluster = fixture.getCluster();
        cluster.startRelay();
        cluster.startOffice("1", DatabaseKind.SQLITE);
        cluster.startOffice("2", DatabaseKind.POSTGRESQL);
        startOfficeWithTables("3", DatabaseKind.SQLITE, formatScript(Sample::formatSqliteTable));
        startOfficeWithTables("4", DatabaseKind.POSTGRESQL, TYPES + formatScript(Sample::formatPostgresTable));
        assertExactOffices();
        writeEveryTable();
        cluster.getOffices().forEach(office -> createTriggers(office.getDatabase()));
        writeEveryTable();
        for (OfficeProcess office : cluster.getOffices()) {
            assertThat(office.getDatabase().queryLong("SELECT count(DISTINCT name) FROM local_log"))
                    .isEqualTo(SAMPLES.size());
        }
    }

    private void startOfficeWithTables(String officeId, DatabaseKind kind, String script) {
        LocalCluster cluster = fixture.getCluster();
        Database database = cluster.createOfficeDatabase(officeId, kind);
        database.execute(script);
        cluster.startOffice(officeId, database, cluster.getRelayAddresses());
    }

    private static void createTriggers(Database office) {
        office.execute("CREATE TABLE local_log (name text)");
        if (!office.isSqlite()) {
            office.execute(
                    "CREATE FUNCTION log_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO local_log VALUES (tg_table_name); RETURN new; END'");
        }
        // A transaction that locked many tables could deadlock with the office.
        office.execute(formatScript(sample -> "BEGIN; CREATE TRIGGER log_" + sample.getTable() + " AFTER INSERT ON "
                + sample.getTable() + " FOR EACH ROW "
                + (office.isSqlite()
                        ? "BEGIN INSERT INTO local_log VALUES ('" + sample.getTable() + "'); END"
                        : "EXECUTE FUNCTION log_write()")
                + "; COMMIT;"));
    }

    /** Starts and ends with the first value as the only row. That row is replaced, which changes its identity column. */
    private void writeEveryTable() {
        commitToEveryTable(sample -> sample.formatInsert(1));
        fixture.getCluster().runHelperCommand("verify").requireSuccess();
        commitToEveryTable(sample -> sample.formatUpdate(0));
        commitToEveryTable(sample -> sample.formatUpdate(1));
        commitToEveryTable(sample -> sample.formatDelete() + sample.formatInsert(0));
    }

    private void commitToEveryTable(Function<Sample, String> statement) {
        fixture.commitSql(formatScript(statement));
        assertExactOffices();
    }

    private void assertExactOffices() {
        List<OfficeProcess> offices = fixture.getCluster().getOffices();
        fixture.getCluster().waitForOffices(offices);
        assertThat(offices).allSatisfy(office -> {
            assertThat(office.getDatabase().queryRows("SELECT label, reason FROM _slicerelay_exception"))
                    .as(office.getName())
                    .isEmpty();
            assertThat(fixture.getOracle().findDifferences(office))
                    .as(office.getName())
                    .isEmpty();
        });
    }

    private static String formatScript(Function<Sample, String> statement) {
        return SAMPLES.stream().map(statement).collect(Collectors.joining("\n"));
    }
}
