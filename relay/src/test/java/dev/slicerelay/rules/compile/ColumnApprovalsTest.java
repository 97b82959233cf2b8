package dev.slicerelay.rules.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ColumnApprovalsTest {
    private static final String TABLES = "- {table: sale, office_column: branch_id}\ntables:\n";
    private static final String RULES = TABLES + "  product: {exclude_columns: [cost]}\n";
    private static final String FUTURE_RULES = RULES.replace("[cost]", "[cost, cost_new]");

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private String rules = RULES;
    private Compilation installed;

    ColumnApprovalsTest() throws SQLException {}

    @BeforeEach
    void installRules() throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE product (id int PRIMARY KEY, name text, cost int);
                CREATE TABLE sale (id int PRIMARY KEY, branch_id int, product_id int REFERENCES product)
                """);
        installed = fixture.compileRules(RULES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE product ADD cost_new bigint",
                "ALTER TABLE product ADD cost_new bigint; ALTER TABLE product DROP cost",
                "ALTER TABLE product DROP cost | ALTER TABLE product ADD cost_new bigint",
                "ALTER TABLE product ADD copy int | ALTER TABLE product RENAME copy TO cost_new",
                "ALTER TABLE product ADD cost_new int REFERENCES sale",
                "ALTER TABLE product ADD cost_new int UNIQUE; ALTER TABLE sale ADD cost int REFERENCES product (cost_new)",
                "ALTER TABLE sale DROP product_id | ALTER TABLE product ADD cost_new int | ALTER TABLE sale ADD item_id int REFERENCES product",
                "ALTER TABLE product RENAME TO old; CREATE TABLE product (LIKE old INCLUDING ALL, cost_new int);"
                        + " DROP TABLE old CASCADE; ALTER TABLE sale ADD FOREIGN KEY (product_id) REFERENCES product"
            })
    void newColumnAwaitsInit(String migration) throws SQLException {
        applyMigration(migration);

        assertThat(getColumnNames("product")).containsExactly("id", "name");
        assertThat(installed.columnsAwaitingInit()).containsExactly("product.cost_new");
    }

    @Test
    void initSendsNewColumn() throws SQLException {
        applyMigration("ALTER TABLE product ADD colour text; ALTER TABLE sale ADD note text");
        assertThat(getColumnNames("sale")).contains("note");

        runInit(RULES);
        applyMigration("ALTER TABLE product RENAME colour TO color");
        assertThat(getColumnNames("product")).containsExactly("id", "name", "color");
        assertThat(installed.columnsAwaitingInit()).isEmpty();
    }

    @Test
    void replacementOfApprovedOrExcludedColumnNeedsNoInit() throws SQLException {
        applyMigration(
                "ALTER TABLE product ADD name_new text, ADD cost_new int | ALTER TABLE product DROP name, DROP cost"
                        + " | ALTER TABLE product RENAME name_new TO name; ALTER TABLE product RENAME cost_new TO cost");

        assertThat(getColumnNames("product")).containsExactly("id", "name");
        assertThat(installed.columnsAwaitingInit()).isEmpty();
    }

    @Test
    void pausesWhenKeyNeedsNewColumn() throws SQLException {
        runInit("- {table: product, all_offices: true}\ntables:\n  product: {exclude_columns: [cost]}");

        assertThatThrownBy(() -> applyMigration(
                        "ALTER TABLE product ADD cost_new int, DROP id CASCADE, ADD PRIMARY KEY (cost_new)"))
                .hasMessageContainingAll("cost_new", "slicerelay init");
    }

    @Test
    void excludesFutureColumn() throws SQLException {
        runInit(FUTURE_RULES);
        assertThat(installed.listFutureExclusions()).containsExactly("product.cost_new");
        applyMigration("ALTER TABLE product ADD colour text");
        runInit(FUTURE_RULES);

        applyMigration("ALTER TABLE product ADD cost_new bigint");
        assertThat(installed.columnsAwaitingInit()).isEmpty();
        assertThat(installed.listFutureExclusions()).isEmpty();
        runInit(FUTURE_RULES);
        assertThat(getColumnNames("product")).containsExactly("id", "name", "colour");
    }

    @Test
    void refusesMissingNameThatMayBeAMistake() throws SQLException {
        assertThatThrownBy(() -> fixture.compileRules(FUTURE_RULES)).hasMessageContaining("no column \"cost_new\"");
        assertThatThrownBy(() -> runInit(RULES.replace("[cost]", "[cost, nmae]")))
                .hasMessageContaining("the nearest valid name is \"name\"");

        applyMigration("ALTER TABLE product ADD purchase_price int");
        assertThatThrownBy(() -> runInit(FUTURE_RULES)).hasMessageContaining("sends no new column of this table");
        applyMigration("ALTER TABLE product DROP cost");
        assertThatThrownBy(() -> runInit(RULES)).hasMessageContaining("no column \"cost\"");
    }

    @Test
    void keepsPreviousFormatUntilInit() throws SQLException, JsonProcessingException {
        ObjectNode stored = (ObjectNode) new ObjectMapper().readTree(installed.bindings());
        stored.put("version", 4).remove("columnApprovals");
        assertThat(compileBindings(stored.toString()).bindings()).isEqualTo(stored.toString());

        fixture.executeScript("ALTER TABLE product ADD colour text");
        installed = compileBindings(stored.toString());
        assertThat(getColumnNames("product")).contains("colour");

        installed = compileBindings(Compilation.upgradeBindings(installed.bindings()));
        applyMigration("ALTER TABLE product ADD cost_new bigint");
        assertThat(getColumnNames("product")).containsExactly("id", "name", "colour");
    }

    /** Compiles after each step of {@code script}, which are separated by {@code |}. */
    private void applyMigration(String script) throws SQLException {
        for (String step : script.split("\\|", -1)) {
            fixture.executeScript(step);
            installed = compileBindings(installed.bindings());
            assertThat(compileBindings(installed.bindings())).isEqualTo(installed);
        }
    }

    private void runInit(String newRules) throws SQLException {
        installed =
                RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(newRules), installed.bindings());
        rules = newRules;
        assertThat(compileBindings(installed.bindings()).bindings()).isEqualTo(installed.bindings());
    }

    private Compilation compileBindings(String bindings) throws SQLException {
        return RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(rules), bindings);
    }

    private List<String> getColumnNames(String table) {
        Schema schema = installed.definition().schema();
        return schema.getTable(schema.resolveTable(table)).columns().stream()
                .map(Column::name)
                .toList();
    }
}
