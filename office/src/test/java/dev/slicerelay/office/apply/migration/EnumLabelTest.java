package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.office.apply.jdbc.OfficeTestBase;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Added enum columns and renamed labels. A label's id is its index in the arguments of {@link #createSchema}. */
class EnumLabelTest extends OfficeTestBase {
    private static final String RATES = "rate: tier text; id integer\nitem: id integer; tier text > rate.tier";
    private static final String ITEM = "item: id integer; tier text; history text[]";

    @Test
    void addsColumnsWithALabelAsTheirDefault() throws SQLException {
        office.setSchema(TestSchemas.parseSchema("item: id integer"));
        office.reconcileRows("item|1");

        office.setSchema(createSchema(ITEM, "gold", "silver"));

        assertThat(office.reconcileRows("item|1|gold|{gold}")).isZero();
    }

    @Test
    void addsColumnWhoseDefaultTheSameMigrationRenames() throws SQLException {
        office.setSchema(createSchema("item: id integer; tier text", "gold", "silver"));
        office.reconcileRows("item|1|gold");

        office.setSchema(createSchema(ITEM, "silver", "gold"));
        office.reconcileRows("item|1|silver|{silver}");

        assertThat(office.queryRows("SELECT * FROM item")).containsExactly("1|silver|{silver}");
    }

    @Test
    void parkedAndRetainedRowsFollowShiftedLabels() throws SQLException {
        office.setSchema(createSchema(ITEM, "silver", "gold"));
        office.reconcileRows(
                "item|1|gold|{gold,NULL,silver}", "item|2|gold|{gold}", "item|3|silver|null", "item|4|gold|{}");
        office.executeSql("CREATE TABLE note (item_id integer REFERENCES item)", "INSERT INTO note VALUES (1)");
        office.addRefusal("item", "UPDATE", "old.id = 3");
        office.deliverChanges("-item|1");

        office.setSchema(createSchema(ITEM, "gold", "top \"tier\""));
        office.reconcileRows("item|2|top \"tier\"|{gold}", "item|3|gold|{gold}", "item|4|gold|{}");

        assertThat(office.queryRows("SELECT * FROM item ORDER BY id"))
                .containsExactly(
                        "1|top \"tier\"|{\"top \\\"tier\\\"\",NULL,gold}",
                        "2|top \"tier\"|{gold}",
                        "3|gold|null",
                        "4|gold|{}");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("RETAINED item|1", "PARKED item|3");
    }

    @Test
    void localAndSavedValuesFollowALabelWhoseTextANewLabelTakes() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no enums");
        office.setSchema(createSchema(ITEM, "gold"));
        office.reconcileRows("item|1|gold|null", "item|2|gold|null");
        office.executeSql(
                "CREATE DOMAIN tiers AS tier[]",
                "ALTER TABLE item ADD proposed tier, ADD offers tiers",
                "UPDATE item SET proposed = 'gold', offers = '{gold}'",
                "CREATE VIEW best AS SELECT id FROM item WHERE tier = 'gold'");
        office.deliverChanges("-item|2");

        office.setSchema(createSchema(ITEM, "platinum", "gold"));
        office.reconcileRows("item|1|platinum|null", "item|2|gold|null");

        assertThat(office.queryRows("SELECT id, tier, proposed, offers FROM item ORDER BY id"))
                .containsExactly("1|platinum|platinum|{platinum}", "2|gold|platinum|{platinum}");
        assertThat(office.queryRows("SELECT id, enum_range(NULL::tier) FROM best"))
                .containsExactly("1|{platinum,gold}");
    }

    @Test
    void localValuesStayWithTheirRowsWhenKeyLabelsAreSwapped() throws SQLException {
        String quota = "quota: id integer key; tier text key";
        office.setSchema(createSchema(quota, "a", "b"));
        office.reconcileRows("quota|1|a", "quota|1|b", "quota|2|a", "quota|2|b");
        office.executeSql("ALTER TABLE quota ADD note text", "UPDATE quota SET note = 'was ' || tier");
        office.deliverChanges("-quota|2|a", "-quota|2|b");

        office.setSchema(createSchema(quota, "b", "a"));
        office.reconcileRows("quota|1|a", "quota|1|b", "quota|2|a", "quota|2|b");

        assertThat(office.queryRows("SELECT * FROM quota"))
                .containsExactlyInAnyOrder("1|b|was a", "1|a|was b", "2|b|was a", "2|a|was b");
    }

    @Test
    void referencesAndSavedValuesFollowShiftedKeyLabels() throws SQLException {
        String tables = "rate: tier text; size integer\nitem: id integer; tier text > rate.tier";
        office.setSchema(createSchema(tables, "a", "b", "c"));
        office.reconcileRows("rate|a|1", "rate|b|2", "rate|c|3", "item|1|a", "item|2|b");
        office.executeSql(
                "ALTER TABLE rate ADD memo text",
                "UPDATE rate SET memo = 'was ' || tier",
                "CREATE TABLE note (tier tier REFERENCES rate, item_id integer REFERENCES item)",
                "INSERT INTO note VALUES ('a', 2)");
        office.deliverChanges("-item|2", "-rate|c");

        office.setSchema(createSchema(tables, "b", "c", "it's \"d\"", "a"));
        office.reconcileRows("rate|b|1", "rate|c|2", "rate|a|4", "item|1|b");
        office.deliverChanges("+rate|it's \"d\"|3");

        assertThat(office.queryRows("SELECT * FROM rate"))
                .containsExactlyInAnyOrder("b|1|was a", "c|2|was b", "it's \"d\"|3|was c", "a|4|null");
        assertThat(office.queryRows("SELECT * FROM item")).containsExactlyInAnyOrder("1|b", "2|c");
        assertThat(office.queryRows("SELECT tier FROM note")).containsExactly("b");
        assertThat(office.listExceptions()).containsExactly("RETAINED item|2");
    }

    @Test
    void renamedKeyLabelsFireTheUpdateTriggersOfEachTable() throws SQLException {
        loadRates();
        List<String> tables = List.of("rate", "item", "note");
        for (String table : tables) {
            addCopyTrigger(table);
        }

        renameRates("b", "c");

        for (String table : tables) {
            assertThat(office.queryRows("SELECT * FROM " + table + "_copy")).containsExactly("1|b", "2|c");
        }
    }

    @Test
    void swappedKeyLabelsFireTheUpdateTriggersOfChildren() throws SQLException {
        loadRates();
        addCopyTrigger("rate");
        addCopyTrigger("item");

        renameRates("b", "a");

        assertThat(office.queryRows("SELECT * FROM item_copy")).containsExactly("1|b", "2|a");
        assertThat(office.queryRows("SELECT * FROM rate_copy")).containsExactly("1|b", "2|a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT RAISE(ROLLBACK, 'refused')",
                "SELECT RAISE(IGNORE) WHERE new.tier = 'b'",
                "UPDATE rate SET id = 0"
            })
    void triggerNeitherStopsNorAltersASwapOfKeyLabels(String body) throws SQLException {
        loadRates();
        office.executeSql("CREATE TRIGGER interfere BEFORE UPDATE ON rate BEGIN " + body + "; END");

        renameRates("b", "a");

        assertThat(office.listExceptions()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT RAISE(ROLLBACK, 'refused')",
                "SELECT RAISE(IGNORE)",
                "UPDATE note SET tier = new.tier WHERE tier = old.tier",
                "UPDATE rate SET id = 0",
                "DELETE FROM item"
            })
    void triggerNeitherStopsNorAltersARenameOfKeyLabels(String body) throws SQLException {
        loadRates();
        office.executeSql("CREATE TRIGGER interfere BEFORE UPDATE ON rate BEGIN " + body + "; END");

        renameRates("b", "c");

        assertThat(office.listExceptions()).isEmpty();
    }

    private void loadRates() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL renames a label without writing a row");
        office.setSchema(createSchema(RATES, "a", "b"));
        office.reconcileRows("rate|a|1", "rate|b|2", "item|1|a", "item|2|b");
        office.executeSql(
                "ALTER TABLE rate ADD memo text",
                "UPDATE rate SET memo = 'was ' || tier",
                "CREATE TABLE note (id integer, tier text REFERENCES rate)",
                "INSERT INTO note SELECT * FROM item");
    }

    private void addCopyTrigger(String table) throws SQLException {
        office.executeSql(
                "CREATE TABLE " + table + "_copy AS SELECT id, tier FROM " + table + " ORDER BY id",
                "CREATE TRIGGER copy_" + table + " AFTER UPDATE ON " + table + " BEGIN UPDATE " + table
                        + "_copy SET tier = new.tier WHERE (id, tier) = (old.id, old.tier); END");
    }

    /** Requires that local values and all references follow the two labels. */
    private void renameRates(String first, String second) throws SQLException {
        office.setSchema(createSchema(RATES, first, second));
        office.reconcileRows("rate|" + first + "|1", "rate|" + second + "|2", "item|1|" + first, "item|2|" + second);
        assertThat(office.queryRows("SELECT tier, memo FROM rate NATURAL JOIN item NATURAL JOIN note ORDER BY id"))
                .containsExactly(first + "|was a", second + "|was b");
    }

    @Test
    void keepsItsStateWhenASchemaWithTheRolesNameAppears() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no schemas");
        String role = "role_" + UUID.randomUUID().toString().substring(0, 8);
        office.executeSql("CREATE ROLE " + role + " LOGIN", "CREATE DATABASE " + role + " OWNER " + role);
        String url = PostgresServer.getShared().getDatabase(role, role).jdbcUrl();
        try (TestOffice restricted = new TestOffice(engine, url)) {
            restricted.setSchema(createSchema(ITEM, "gold"));
            restricted.reconcileRows("item|1|gold|null");
            restricted.executeSql("CREATE SCHEMA " + role);

            restricted.setSchema(createSchema(ITEM + "\ntag: id integer", "gold", "silver"));
            restricted.reconcileRows("item|1|silver|null");

            assertThat(restricted.queryRows("SELECT tier FROM item")).containsExactly("silver");
            assertThat(restricted.queryRows("SELECT tablename FROM pg_tables WHERE schemaname = user"))
                    .isEmpty();
        }
    }

    /** Gives each text column of {@code tables}, one a line, the enum {@code tier}, with its first label as the default. */
    private static Schema createSchema(String tables, String... texts) {
        List<UserType.Label> labels = IntStream.range(0, texts.length)
                .mapToObj(index -> new UserType.Label(index, texts[index]))
                .toList();
        Schema schema = TestSchemas.parseSchema(tables.lines().toArray(String[]::new));
        return new Schema(
                schema.catalogId(),
                schema.tables().stream()
                        .map(table -> new Table(
                                table.id(),
                                table.namespace(),
                                table.name(),
                                table.columns().stream()
                                        .map(column -> convertColumn(column, labels))
                                        .toList(),
                                table.keyColumns(),
                                table.uniqueKeys(),
                                table.indexes()))
                        .toList(),
                schema.foreignKeys());
    }

    private static Column convertColumn(Column column, List<UserType.Label> labels) {
        if (!column.sqlType().startsWith("text")) {
            return column;
        }
        boolean isArray = column.sqlType().endsWith("[]");
        String label = labels.getFirst().text();
        return column.withUserType(new UserType("public", "tier", null, "", isArray, labels))
                .withInitialValue(isArray ? "{" + label + "}" : label);
    }
}
