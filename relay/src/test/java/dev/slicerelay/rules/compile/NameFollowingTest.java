package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.CatalogIds;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Rule;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What installed rules denote and send after a migration. A | in a script separates two compilations. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class NameFollowingTest {
    private static final String RULES = """
            - {table: price, office_column: branch_id, where: "state IN ('open', 'draft') AND state <> CAST('void' AS public.state)"}
            tables:
              product: {exclude_columns: [cost]}
            """;

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private String rules = RULES;
    private Compilation installed;

    NameFollowingTest() throws SQLException {}

    @BeforeEach
    void createSchema() throws SQLException {
        fixture.resetSchema("""
                CREATE TYPE state AS ENUM ('draft', 'open', 'void');
                CREATE TABLE staff (id int PRIMARY KEY, password text);
                CREATE TABLE product (id int PRIMARY KEY, cost int, label text);
                CREATE TABLE price (id int PRIMARY KEY, branch_id int, product_id int REFERENCES product, state state)
                """);
        rules = RULES;
        installed = fixture.compileRules(rules);
    }

    private void applyMigration(String script) throws SQLException {
        for (String step : script.split("\\|", -1)) {
            fixture.executeScript(step);
            installed = compileInstalledRules();
            assertFixedPoint();
        }
    }

    private void runInit(String newRules) throws SQLException {
        installed =
                RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(newRules), installed.bindings());
        rules = newRules;
        assertFixedPoint();
    }

    /** Every relay compiles again from the stored bindings, and must get the definition that was recorded with them. */
    private void assertFixedPoint() throws SQLException {
        Compilation repeated = compileInstalledRules();
        assertThat(repeated.definition().id()).isEqualTo(installed.definition().id());
        assertThat(repeated.bindings()).isEqualTo(installed.bindings());
    }

    private Compilation compileInstalledRules() throws SQLException {
        return RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(rules), installed.bindings());
    }

    private Table getTable(String name) {
        Schema schema = installed.definition().schema();
        return schema.getTable(schema.resolveTable(name));
    }

    private List<String> getTableNames() {
        return installed.definition().getOfficeSchema().tables().stream()
                .map(Table::name)
                .toList();
    }

    private List<String> getColumnNames(String table) {
        return getTable(table).columns().stream().map(Column::name).toList();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE price RENAME TO price_old;",
                "ALTER TABLE price RENAME TO price_old |",
                "DROP TABLE price;"
            })
    void swappedTableKeepsItsIdentity(String removal) throws SQLException {
        Table original = getTable("price");
        applyMigration(
                "CREATE TABLE price_new (state state, product_id int REFERENCES product, branch_id int, id int PRIMARY KEY) |"
                        + removal + "ALTER TABLE price_new RENAME TO price");

        assertThat(getTable("price")).isEqualTo(original);
        assertThat(installed.getRelationIds()).doesNotContain(original.id());
        runInit(RULES);
        assertThat(getTable("price")).isEqualTo(original);
    }

    @Test
    void followsSwapOfRenamedTableAndGivesReplacedTableAnotherId() throws SQLException {
        long originalId = getTable("price").id();
        applyMigration("""
                ALTER TABLE price RENAME TO tariff | ALTER TABLE tariff RENAME TO archive |
                CREATE TABLE tariff (LIKE archive INCLUDING ALL, FOREIGN KEY (product_id) REFERENCES product)
                """);
        assertThat(getTableNames()).containsExactly("product", "tariff");

        runInit("- {table: archive, all_offices: true}\n" + RULES.replace("price", "tariff"));
        assertThat(getTable("tariff").id())
                .isEqualTo(originalId)
                .isNotEqualTo(getTable("archive").id());
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "|"})
    void swappedColumnKeepsItsIdentity(String separator) throws SQLException {
        applyMigration("ALTER TABLE price ADD wide_id bigint | ALTER TABLE price RENAME branch_id TO old_id" + separator
                + "ALTER TABLE price RENAME wide_id TO branch_id");

        assertThat(installed.definition().rules().getFirst().selector()).isEqualTo(new Rule.OfficeColumn(1));
        assertThat(getTable("price").columns().get(1))
                .extracting(Column::id, Column::name, Column::sqlType)
                .containsExactly(2, "branch_id", "bigint");
        assertThat(getColumnNames("price")).contains("old_id");
    }

    @Test
    void keyOfAnotherTypeKeepsItsIdentityUnderTheNameOfTheFormerKey() throws SQLException {
        applyMigration("ALTER TABLE price ADD new_id uuid");
        int columnId = getTable("price").columns().getLast().id();
        applyMigration("ALTER TABLE price DROP id, ADD PRIMARY KEY (new_id); ALTER TABLE price RENAME new_id TO id");
        Table price = getTable("price");
        assertThat(price.getColumns(price.keyColumns())).map(Column::id).containsExactly(columnId);
    }

    @Test
    void integerKeyKeepsItsIdentityUnderTheNameOfTheFormerKey() throws SQLException {
        applyMigration("ALTER TABLE price ADD new_id bigint");
        int columnId = getTable("price").columns().getLast().id();
        applyMigration("""
                ALTER TABLE price RENAME id TO old_id; ALTER TABLE price RENAME new_id TO id;
                ALTER TABLE price DROP CONSTRAINT price_pkey, ADD PRIMARY KEY (id)""");
        Table price = getTable("price");
        assertThat(getColumnNames("price")).startsWith("old_id");
        assertThat(price.getColumns(price.keyColumns())).map(Column::id).containsExactly(columnId);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE price RENAME TO old; CREATE TABLE price (LIKE old INCLUDING ALL)",
                "ALTER TABLE product RENAME TO old; CREATE TABLE product (LIKE old INCLUDING ALL)",
                "ALTER TABLE product DROP id CASCADE, ADD id bigint PRIMARY KEY",
                "ALTER TABLE price RENAME product_id TO old | ALTER TABLE price ADD product_id bigint"
            })
    void pausesUntilFollowedKeyHasCounterpart(String swap) throws SQLException {
        assertThatThrownBy(() -> applyMigration(swap))
                .hasMessageContainingAll("price_product_id_fkey", "no counterpart", "slicerelay init");
        applyMigration("ALTER TABLE price ADD FOREIGN KEY (product_id) REFERENCES product NOT VALID");
        assertThat(getTableNames()).containsExactly("product", "price");
        assertThat(getColumnNames("product")).containsExactlyInAnyOrder("id", "label");
    }

    @Test
    void pausesUntilDroppedKeyIsReplacedOrInitConfirms() throws SQLException {
        String dropKey = "ALTER TABLE price DROP CONSTRAINT price_pkey";
        assertThatThrownBy(() -> applyMigration(dropKey))
                .hasMessageContainingAll("table price no longer has a primary key", "run init");
        applyMigration("ALTER TABLE price ADD PRIMARY KEY (id, branch_id)");
        assertThat(getTable("price").keyColumns()).containsExactly(0, 1);

        fixture.executeScript(dropKey);
        runInit(RULES);
        applyMigration("ALTER TABLE price ADD note text");
        assertThat(getColumnNames("price")).endsWith("note", "_slicerelay_key");
    }

    @Test
    void initConfirmsSwapWithoutFollowedKey() throws SQLException {
        long originalId = getTable("price").id();
        fixture.executeScript("ALTER TABLE price RENAME TO old; CREATE TABLE price (LIKE old INCLUDING ALL)");
        runInit(RULES);
        assertThat(getTableNames()).containsExactly("price");
        assertThat(getTable("price").id()).isEqualTo(originalId);
    }

    @Test
    void pausesUntilExcludedColumnHasCounterpart() throws SQLException {
        assertThatThrownBy(() -> applyMigration("""
                DROP TABLE product CASCADE; CREATE TABLE product (id int PRIMARY KEY, new_cost int, weight int);
                ALTER TABLE price ADD FOREIGN KEY (product_id) REFERENCES product
                """))
                .hasMessageContaining("excluded column \"cost\" has no certain counterpart");
        applyMigration("ALTER TABLE product RENAME new_cost TO cost");
        assertThat(getColumnNames("product")).containsExactly("id");
        assertThat(installed.columnsAwaitingInit()).containsExactly("product.weight");
    }

    @Test
    void exclusionCoversSwapOfRenamedColumn() throws SQLException {
        applyMigration(
                "ALTER TABLE product RENAME cost TO fee | ALTER TABLE product RENAME fee TO old_fee | ALTER TABLE product ADD fee bigint");
        assertThat(getColumnNames("product")).containsExactly("id", "label");
    }

    @Test
    void sendsOnlyTablesThatInitReached() throws SQLException {
        applyMigration(
                "ALTER TABLE price ADD edited_by int REFERENCES staff, ADD FOREIGN KEY (branch_id) REFERENCES branch");
        assertThat(getTableNames()).containsExactly("product", "price");
        assertThat(getColumnNames("price")).contains("branch_id").doesNotContain("edited_by");
        assertThat(installed.tablesAwaitingInit()).containsExactly("branch", "staff");

        runInit(RULES + "  staff: {exclude: true}");
        assertThat(getTableNames()).containsExactlyInAnyOrder("branch", "product", "price");
        assertThat(installed.tablesAwaitingInit()).isEmpty();
        runInit(RULES);
        assertThat(getTableNames()).contains("staff");
    }

    @Test
    void followsNewKeyToTableThatInitReached() throws SQLException {
        applyMigration("ALTER TABLE price ADD edited_by int REFERENCES staff");
        runInit(RULES);
        applyMigration("DROP TABLE staff CASCADE; ALTER TABLE price DROP CONSTRAINT price_product_id_fkey");
        assertThat(getTableNames()).containsExactly("price");

        applyMigration("""
                CREATE TABLE staff (id int PRIMARY KEY) |
                ALTER TABLE price ADD FOREIGN KEY (edited_by) REFERENCES staff, ADD gift_id int REFERENCES product
                """);
        assertThat(getTableNames()).containsExactlyInAnyOrder("staff", "product", "price");
    }

    @Test
    void sendsColumnGeneratedFromExcludedOneOnlyIfChosen() throws SQLException {
        applyMigration(
                "ALTER TABLE product ADD margin int GENERATED ALWAYS AS (100 - cost) STORED, ADD code int GENERATED ALWAYS AS (id + 1) STORED");
        assertThat(getColumnNames("product")).containsExactly("id", "label");
        assertThat(installed.columnsAwaitingInit()).containsExactly("product.code");
        runInit(RULES);
        applyMigration("ALTER TABLE product ALTER margin DROP EXPRESSION");
        assertThat(getColumnNames("product")).containsExactly("id", "label", "code");

        runInit(RULES.replace("exclude_columns: [cost]", "include_columns: [id, margin, code]"));
        applyMigration("ALTER TABLE product ADD discount int, DROP code");
        assertThat(getColumnNames("product")).containsExactly("id", "margin");
    }

    @Test
    void initRefusesToSendOmittedColumnsOfReplacedTable() throws SQLException {
        applyMigration("ALTER TABLE price ADD edited_by int REFERENCES staff");
        runInit(RULES + "  staff: {include_columns: [id]}\n");
        fixture.executeScript(
                "ALTER TABLE staff RENAME TO staff_old; CREATE TABLE staff (LIKE staff_old INCLUDING ALL)");

        assertThatThrownBy(() -> runInit(rules)).hasMessageContaining("renamed to staff_old");

        runInit(rules + "  staff_old: {include_columns: [id]}");
        assertThat(getColumnNames("staff_old")).containsExactly("id");
    }

    @Test
    void doesNotFollowKeyOnExcludedColumn() throws SQLException {
        runInit(RULES + "  price: {exclude_columns: [product_id]}");
        assertThat(getTableNames()).containsExactly("price");
        assertThat(installed.tablesAwaitingInit()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            price: {exclude: true}                          | the rule on line 3 needs it
            price: {include_columns: [id, state]}           | the rule on line 3 needs it; add it to include_columns
            price: {include_columns: [branch_id, state]}    | key needs it; add it to include_columns
            price: {include_columns: [idd]}                 | the nearest valid name is "id"
            stuff: {exclude: true}                          | the nearest valid name is "staff"
            staff: {exclude: false}                         | must be true
            staff: {exclude: true, include_columns: [id]}   | needs exactly one of
            """)
    void refusesWrongTableEntry(String entry, String cause) {
        assertThatThrownBy(() -> runInit(RULES + "  " + entry)).hasMessageContainingAll("line 6", cause);
    }

    @Test
    void predicateFollowsRenamedLabels() throws SQLException {
        applyMigration("""
                ALTER TYPE state RENAME VALUE 'open' TO 'active' | ALTER TYPE state ADD VALUE 'open' |
                ALTER TYPE state RENAME VALUE 'active' TO 'it''s\\live'; ALTER TYPE state RENAME VALUE 'void' TO 'active';
                INSERT INTO price (id, state) VALUES (1, 'draft'), (2, 'it''s\\live'), (3, 'active'), (4, 'open')
                """);
        Rule rule = installed.definition().rules().getFirst();
        Rule.Filter filter = requireNonNull(rule.filter());

        assertThat(fixture.readRows(installed.definition().schema(), rule.table()))
                .map(filter.createPredicate(0)::test)
                .containsExactly(true, true, false, false);
        assertThat(fixture.queryTexts("SELECT id FROM public.price WHERE " + filter.sql()))
                .containsExactly("1", "2");
    }

    @Test
    void keepsKeyThroughConcurrentReindex() throws SQLException {
        fixture.executeScript("CREATE TABLE unit (code int NOT NULL UNIQUE, name text NOT NULL UNIQUE)");
        runInit("- {table: unit, all_offices: true}");
        fixture.getDatabase().execute("REINDEX INDEX CONCURRENTLY unit_code_key");
        applyMigration("");
        assertThat(getTable("unit").keyColumns()).containsExactly(0);
    }

    @Test
    void ignoresTemporaryInheritanceChild() throws SQLException {
        long originalId = installed.definition().id();
        applyMigration("CREATE TEMPORARY TABLE scratch () INHERITS (price)");
        assertThat(installed.definition().id()).isEqualTo(originalId);
    }

    @Test
    void checksFileAgainstExclusionsOfBindingsVersion1() throws SQLException {
        String bindings = "{\"version\": 1, \"catalogId\": " + CatalogIds.readCatalogId(fixture.getConnection())
                + ", \"tables\": {\"product\": {\"id\": "
                + fixture.queryTexts("SELECT 'public.product'::regclass::oid").getFirst()
                + ", \"excludedColumns\": {\"cost\": [2]}}}}";
        fixture.executeScript("ALTER TABLE product RENAME cost TO old_cost; ALTER TABLE product ADD cost int");

        assertThatThrownBy(
                        () -> RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(RULES), bindings))
                .hasMessageContaining("renamed to \"old_cost\"");
    }
}
