package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.testkit.KnownIssue;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name in the rules file that a migration has made stale never widens a slice. A | in a script separates two compilations. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class StaleNameTest {
    private static final String SALES = "- {table: sale, office_column: branch_id}\n";
    private static final String PUBLIC_SALES =
            "- {table: sale, all_offices: true, where: \"visibility <> 'internal'\"}\n";
    private static final String EXCLUDED_CARDS = SALES + "tables:\n  card: {exclude: true}\n";
    private static final String INCLUDED_COLUMNS =
            SALES + "tables:\n  sale: {include_columns: [id, branch_id, price]}\n";
    private static final String SWAP_CARD =
            "ALTER TABLE card RENAME TO card_old; CREATE TABLE card (LIKE card_old INCLUDING ALL)";
    private static final String RENAME_LABEL = "ALTER TYPE visibility RENAME VALUE 'internal' TO 'restricted'";
    private static final String CONVERT_COLUMN = "ALTER TABLE sale ALTER visibility TYPE text";
    private static final String UNFOLLOWED_CARDS = SALES
            + "- {table: card, office_column: id}\nreferences:\n- {table: sale, columns: [card_id], follow: false}";
    private static final String SWAP_CARD_ID =
            "ALTER TABLE sale RENAME card_id TO old_id; ALTER TABLE sale ADD card_id bigint REFERENCES card;";
    private static final String RENAME_KEY = "ALTER TABLE sale RENAME CONSTRAINT sale_card_id_fkey TO old_key";
    private static final String DROP_KEY = "ALTER TABLE sale DROP CONSTRAINT sale_card_id_fkey;";
    private static final String ADD_WIDER_KEY = "ALTER TABLE card ADD price int, ADD UNIQUE (price, id);"
            + " ALTER TABLE sale ADD FOREIGN KEY (price, card_id) REFERENCES card (price, id);";

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private String rules = SALES;
    private Compilation installed;

    StaleNameTest() throws SQLException {}

    @BeforeEach
    void createSchema() throws SQLException {
        fixture.resetSchema("""
                CREATE TYPE visibility AS ENUM ('public', 'internal');
                CREATE TABLE card (id int PRIMARY KEY, number text);
                CREATE TABLE sale (id int PRIMARY KEY, branch_id int, card_id int REFERENCES card, price int, cost int,
                    visibility visibility);
                INSERT INTO sale (id, visibility) VALUES (1, 'public'), (2, 'internal')
                """);
        rules = SALES;
        installed = fixture.compileRules(rules);
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "|"})
    void initRefusesToSendReplacedExcludedTable(String separator) throws SQLException {
        runInit(EXCLUDED_CARDS);
        applyMigration(SWAP_CARD.replace(";", separator));
        assertThat(installed.tablesAwaitingInit()).isEmpty();

        assertThatThrownBy(() -> runInit(rules)).hasMessageContaining("was renamed to card_old");
        runInit(rules + "  card_old: {include_columns: [id]}");
        assertThat(getColumnNames("card_old")).containsExactly("id");
    }

    @Test
    void replacedTableStaysExcludedThroughInitThatDoesNotReachIt() throws SQLException {
        runInit(EXCLUDED_CARDS);
        fixture.executeScript(SWAP_CARD + "; ALTER TABLE sale DROP card_id");
        runInit(rules);
        applyMigration("ALTER TABLE sale ADD old_card_id int REFERENCES card_old");

        assertThatThrownBy(() -> runInit(rules)).hasMessageContaining("was renamed to card_old");
    }

    @Test
    void pausesWhenExcludedTableReplacesReplicatedOne() throws SQLException {
        fixture.executeScript("CREATE TABLE vault (LIKE card INCLUDING ALL)");
        runInit(SALES + "tables:\n  vault: {exclude: true}");

        assertThatThrownBy(
                        () -> applyMigration(
                                "DROP TABLE card CASCADE; ALTER TABLE vault RENAME TO card; ALTER TABLE sale ADD FOREIGN KEY (card_id) REFERENCES card"))
                .hasMessageContaining("\"vault\" has replaced table card");
        runInit(SALES);
        assertThat(getTableNames()).containsExactly("card", "sale");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE sale DROP price; ALTER TABLE sale RENAME cost TO price",
                "ALTER TABLE sale DROP price | ALTER TABLE sale RENAME cost TO price",
                "ALTER TABLE sale RENAME price TO old_price | ALTER TABLE sale RENAME cost TO price",
                "ALTER TABLE sale ADD margin int | ALTER TABLE sale DROP price; ALTER TABLE sale RENAME margin TO price",
                "ALTER TABLE sale DROP branch_id; ALTER TABLE sale RENAME cost TO branch_id"
            })
    void pausesWhenOmittedColumnTakesIncludedName(String migration) throws SQLException {
        runInit(INCLUDED_COLUMNS);

        assertThatThrownBy(() -> applyMigration(migration)).hasMessageContaining("which include_columns lists");
        runInit(rules);
        assertThat(getColumnNames("sale")).containsExactlyInAnyOrder("id", "branch_id", "price");
    }

    @Test
    void newColumnReplacesIncludedOneThatRuleNeeds() throws SQLException {
        runInit(INCLUDED_COLUMNS);
        applyMigration(
                "ALTER TABLE sale ADD wide_id bigint | ALTER TABLE sale DROP branch_id; ALTER TABLE sale RENAME wide_id TO branch_id");

        assertThat(getColumnNames("sale")).containsExactly("id", "branch_id", "price");
    }

    @Test
    void includedNameFollowsRenameDropAndReplacement() throws SQLException {
        runInit(INCLUDED_COLUMNS);
        applyMigration(
                "ALTER TABLE sale RENAME price TO amount | ALTER TABLE sale DROP amount | | ALTER TABLE sale ADD amount bigint");

        assertThat(getColumnNames("sale")).containsExactly("id", "branch_id", "amount");
    }

    @Test
    void renamedKeyStaysUnfollowedAfterItsColumnIsRecreated() throws SQLException {
        runInit(
                SALES
                        + "- {table: card, office_column: id}\nreferences:\n- {table: sale, columns: [card_id], follow: false}");
        applyMigration("""
                ALTER TABLE sale RENAME card_id TO paid_by | ALTER TABLE sale DROP paid_by |
                ALTER TABLE sale ADD paid_by int REFERENCES card""");

        assertThat(installed.definition().schema().foreignKeys()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                DROP_KEY + ADD_WIDER_KEY,
                DROP_KEY + "|" + ADD_WIDER_KEY,
                ADD_WIDER_KEY + "|" + DROP_KEY,
                SWAP_CARD_ID,
                SWAP_CARD_ID + RENAME_KEY,
                SWAP_CARD_ID + "|" + RENAME_KEY
            })
    void successorsOfUnfollowedKeyStayUnfollowedUntilItsEntryIsRemoved(String migration) throws SQLException {
        runInit(UNFOLLOWED_CARDS);
        applyMigration(migration);
        assertThat(installed.definition().schema().foreignKeys()).isEmpty();

        runInit(rules);
        assertThat(installed.definition().schema().foreignKeys()).isEmpty();
        assertThat(rebindAfterRestore().definition().schema().foreignKeys()).isEmpty();

        runInit(SALES);
        assertThat(installed.definition().schema().foreignKeys()).isNotEmpty();
    }

    @Test
    void pausesWhenSwapMayHaveRenamedColumnOfUnfollowedKey() throws SQLException {
        runInit(UNFOLLOWED_CARDS);

        assertThatThrownBy(
                        () -> applyMigration(
                                "DROP TABLE sale; CREATE TABLE sale (id int PRIMARY KEY, branch_id int, paid_by int REFERENCES card)"))
                .hasMessageContaining("follow: false");
    }

    @Test
    void followsNewKeyOnOtherColumnBesideUnfollowedOne() throws SQLException {
        runInit(UNFOLLOWED_CARDS);
        applyMigration("ALTER TABLE sale ADD gift_id int REFERENCES card");

        assertThat(installed.definition().schema().foreignKeys()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "|", "| ALTER TABLE sale DROP CONSTRAINT old_key;"})
    void followsNewKeyWithFormerNameOfUnfollowedOne(String separator) throws SQLException {
        runInit(UNFOLLOWED_CARDS);
        applyMigration(RENAME_KEY + separator
                + "ALTER TABLE sale ADD gift_id int CONSTRAINT sale_card_id_fkey REFERENCES card");

        assertThat(installed.definition().schema().foreignKeys()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ADD CONSTRAINT sale_card_id_fkey FOREIGN KEY (card_id) REFERENCES card",
                "ADD wide_id bigint CONSTRAINT sale_card_id_fkey REFERENCES card",
                "DROP card_id | ALTER TABLE sale ADD wide_id bigint CONSTRAINT sale_card_id_fkey REFERENCES card"
            })
    void keyThatIsRecreatedUnderItsNameInLaterTransactionStaysUnfollowed(String action) throws SQLException {
        runInit(UNFOLLOWED_CARDS);
        applyMigration(DROP_KEY + "| ALTER TABLE sale " + action);

        assertThat(installed.definition().schema().foreignKeys()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "|"})
    void keyOfReplacedTableStaysUnfollowed(String separator) throws SQLException {
        runInit(UNFOLLOWED_CARDS);
        applyMigration(
                "ALTER TABLE sale RENAME TO sale_old; CREATE TABLE sale (LIKE sale_old INCLUDING ALL)" + separator
                        + "ALTER TABLE sale ADD old_id int REFERENCES sale_old, ADD FOREIGN KEY (card_id) REFERENCES card");
        assertThat(rebindAfterRestore().definition().schema().foreignKeys()).hasSize(1);

        runInit(rules);
        assertThat(getTableNames()).contains("sale_old");
        assertThat(installed.definition().schema().foreignKeys()).hasSize(1);

        runInit(SALES);
        assertThat(installed.definition().schema().foreignKeys()).hasSize(3);
    }

    @Test
    void keyStaysUnfollowedWhenItsTableReplacesReplicatedOne() throws SQLException {
        fixture.executeScript(
                "CREATE TABLE sale_new (LIKE sale INCLUDING ALL, gift_id int REFERENCES card);" + DROP_KEY);
        rules = UNFOLLOWED_CARDS.replace("sale, columns: [card_id]", "sale_new, columns: [gift_id]");
        installed = fixture.compileRules(rules);
        applyMigration(
                "| DROP TABLE sale; ALTER TABLE sale_new RENAME TO sale | ALTER TABLE sale RENAME gift_id TO other_id");

        assertThat(installed.definition().schema().foreignKeys()).isEmpty();
    }

    @Test
    void unfollowedDeclaredReferenceStaysSoWhenItsForeignKeyIsAdded() throws SQLException {
        fixture.executeScript(DROP_KEY);
        runInit(UNFOLLOWED_CARDS + "\n- {table: sale, columns: [card_id], parent: card}");
        applyMigration("ALTER TABLE sale ADD FOREIGN KEY (card_id) REFERENCES card");
        assertThat(installed.definition().schema().foreignKeys()).isEmpty();

        runInit(rules);
        assertThat(installed.definition().schema().foreignKeys()).isEmpty();

        applyMigration("ALTER TABLE sale RENAME card_id TO paid_by");
        runInit(rules.replace("card_id", "paid_by"));
        assertThat(installed.definition().schema().foreignKeys()).isEmpty();
    }

    @Test
    void declaredReferenceOutlastsItsUnfollowedForeignKey() throws SQLException {
        runInit(UNFOLLOWED_CARDS + "\n- {table: sale, columns: [card_id], parent: card, where: price > 0}");
        applyMigration(DROP_KEY + "|");
        assertThat(installed.definition().schema().foreignKeys()).hasSize(1);

        runInit(rules);
        assertThat(installed.definition().schema().foreignKeys()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"exclude: true", "exclude_columns: [cost]", "include_columns: [id]"})
    void initRefusesToSendExcludedDataOfDetachedPartition(String entry) throws SQLException {
        fixture.executeScript("""
                CREATE TABLE item (id int PRIMARY KEY, cost int) PARTITION BY RANGE (id);
                CREATE TABLE legacy_item (cost int, id int PRIMARY KEY);
                ALTER TABLE item ATTACH PARTITION legacy_item DEFAULT;
                ALTER TABLE sale ADD item_id int REFERENCES legacy_item""");
        runInit(SALES + "tables:\n  item: {" + entry + "}\n");
        runInit(rules);
        fixture.executeScript("ALTER TABLE item DETACH PARTITION legacy_item");

        assertThatThrownBy(() -> runInit(rules)).hasMessageContainingAll("legacy_item", "partition");
        applyMigration("");
        assertThatThrownBy(() -> runInit(rules)).hasMessageContainingAll("legacy_item", "partition");
        runInit(rules + "  legacy_item: {include_columns: [id]}");
        assertThat(getColumnNames("legacy_item")).containsExactly("id");
    }

    @Test
    void initRefusesToSendRenamedExcludedColumnAfterRestoreOrRenameOfItsTable() throws SQLException {
        runInit(SALES + "tables:\n  sale: {exclude_columns: [cost]}");
        applyMigration("ALTER TABLE sale RENAME cost TO cost_old; ALTER TABLE sale ADD cost int");
        assertThatThrownBy(this::rebindAfterRestore).hasMessageContaining("cost_old");

        applyMigration("ALTER TABLE sale RENAME TO deal");
        assertThatThrownBy(() -> runInit(rules.replace("sale", "deal"))).hasMessageContaining("cost_old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"exclude: true", "exclude_columns: [number]", "include_columns: [id]"})
    void initRefusesToSendReplacedTableAfterRestoreOrRenameOfItsSuccessor(String exclusion) throws SQLException {
        runInit(SALES + "tables:\n  card: {" + exclusion + "}");
        applyMigration(SWAP_CARD + "; ALTER TABLE sale ADD FOREIGN KEY (card_id) REFERENCES card");
        assertThatThrownBy(this::rebindAfterRestore).hasMessageContaining("was renamed to card_old");

        applyMigration("ALTER TABLE card RENAME TO voucher");
        assertThatThrownBy(() -> runInit(rules.replace("card", "voucher")))
                .hasMessageContaining("was renamed to card_old");
    }

    @Test
    void pausesWhenCompositeKeyOfOfficeColumnReferencesAnotherColumn() throws SQLException {
        fixture.executeScript("""
                ALTER TABLE branch ADD company int, ADD number int, ADD UNIQUE (company, id), ADD UNIQUE (company, number);
                ALTER TABLE sale ADD company int, ADD CONSTRAINT owner FOREIGN KEY (company, branch_id) REFERENCES branch (company, id)""");
        runInit(SALES);

        assertThatThrownBy(
                        () -> applyMigration(
                                "ALTER TABLE sale DROP CONSTRAINT owner, ADD FOREIGN KEY (company, branch_id) REFERENCES branch (company, number)"))
                .hasMessageContaining("which is not the office id");
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "|"})
    void pausesWhenOfficeColumnReferencesUnrelatedTableInstead(String separator) throws SQLException {
        fixture.executeScript("""
                ALTER TABLE sale ADD CONSTRAINT owner FOREIGN KEY (branch_id) REFERENCES branch;
                CREATE TABLE branch_detail (id int PRIMARY KEY REFERENCES branch)""");
        runInit(SALES);
        String repointKey = "ALTER TABLE sale DROP CONSTRAINT owner" + separator
                + "ALTER TABLE sale ADD CONSTRAINT owner FOREIGN KEY (branch_id) REFERENCES ";
        applyMigration(repointKey + "branch_detail");

        assertThatThrownBy(() -> applyMigration(repointKey + "card")).hasMessageContaining("now references table card");
    }

    @Test
    void upgradeFromBindingsVersion3KeepsKeyOfReplacedColumnUnfollowed() throws SQLException, JsonProcessingException {
        runInit(UNFOLLOWED_CARDS + "\ntables:\n  sale: {exclude_columns: [cost]}");
        applyMigration(SWAP_CARD_ID);
        ObjectNode stored = ((ObjectNode) new ObjectMapper().readTree(installed.bindings())).put("version", 3);
        for (String field : List.of("unfollowedKeys", "namesByTable")) {
            stored.findParents(field).forEach(parent -> ((ObjectNode) parent).remove(field));
        }

        assertThat(RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(rules), stored.toString())
                        .definition()
                        .id())
                .isEqualTo(installed.definition().id());
    }

    @Test
    void renamedTableKeepsItsEntriesAfterItIsRecreated() throws SQLException {
        fixture.executeScript("ALTER TABLE sale DROP CONSTRAINT sale_card_id_fkey");
        runInit(SALES + "references:\n- {table: sale, columns: [card_id], parent: card}");
        applyMigration(
                "ALTER TABLE card RENAME TO voucher | DROP TABLE voucher | | CREATE TABLE voucher (id int PRIMARY KEY)");

        assertThat(getTableNames()).containsExactly("voucher", "sale");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RENAME_LABEL + "|" + CONVERT_COLUMN + "; DROP TYPE visibility",
                RENAME_LABEL + ";" + CONVERT_COLUMN + "| DROP TYPE visibility",
                CONVERT_COLUMN + ";" + RENAME_LABEL,
                CONVERT_COLUMN + "|" + RENAME_LABEL,
                CONVERT_COLUMN + "; DROP TYPE visibility"
            })
    void predicateKeepsItsLabelWhenColumnBecomesText(String migration) throws SQLException {
        runInit(PUBLIC_SALES);
        applyMigration(migration + "| CREATE INDEX ON sale (price)");

        assertThat(listSelectedSales()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                RENAME_LABEL + ";" + CONVERT_COLUMN + "; DROP TYPE visibility",
                CONVERT_COLUMN + "; ALTER TYPE visibility RENAME VALUE 'public' TO 'open';"
                        + "ALTER TYPE visibility RENAME VALUE 'internal' TO 'public'"
            })
    void pausesWhenRowsDoNotShowLabelOfConvertedColumn(String migration) throws SQLException {
        runInit(PUBLIC_SALES);

        assertThatThrownBy(() -> applyMigration(migration))
                .hasMessageContainingAll("no longer an enum", "slicerelay init");
    }

    @Test
    void labelWithoutRowsSurvivesConversion() throws SQLException {
        runInit(PUBLIC_SALES);
        applyMigration("DELETE FROM sale WHERE id = 2;" + CONVERT_COLUMN
                + "; DROP TYPE visibility | INSERT INTO sale (id, visibility) VALUES (3, 'internal')");

        assertThat(listSelectedSales()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {CONVERT_COLUMN + "; DROP TYPE visibility", "ALTER TYPE visibility ADD VALUE 'internal'"})
    void initRefusesStaleLabel(String migration) throws SQLException {
        runInit(PUBLIC_SALES);
        applyMigration(RENAME_LABEL + "|" + migration);

        assertThatThrownBy(() -> runInit(rules)).hasMessageContaining("is now visibility <> 'restricted'");
        assertThat(RulesRewriter.updateNames(
                        fixture.getConnection(), RulesFixture.parseRules(rules).getText(), installed.bindings()))
                .contains("restricted");
        runInit(rules.replace("internal", "restricted"));
        assertThat(listSelectedSales()).containsExactly("1");
    }

    @Test
    void pausesWhenOfficeColumnReferencesAnotherColumn() throws SQLException {
        fixture.executeScript(
                "ALTER TABLE branch ADD number int UNIQUE; ALTER TABLE sale ADD FOREIGN KEY (branch_id) REFERENCES branch");
        runInit(SALES);

        assertThatThrownBy(
                        () -> applyMigration(
                                "ALTER TABLE sale DROP CONSTRAINT sale_branch_id_fkey, ADD FOREIGN KEY (branch_id) REFERENCES branch (number)"))
                .hasMessageContainingAll("office_column", "[number]");
    }

    @Test
    void pausesWhenOfficeColumnReferencesAnotherColumnOfExcludedTable() throws SQLException {
        fixture.executeScript(
                "ALTER TABLE branch ADD number int UNIQUE; ALTER TABLE sale ADD FOREIGN KEY (branch_id) REFERENCES branch");
        runInit(SALES + "tables:\n  branch: {exclude: true}\n");

        assertThatThrownBy(() -> applyMigration("ALTER TABLE sale DROP CONSTRAINT sale_branch_id_fkey"
                        + " | ALTER TABLE sale ADD FOREIGN KEY (branch_id) REFERENCES branch (number)"))
                .hasMessageContainingAll("office_column", "[number]");

        runInit(rules);
        applyMigration("ALTER TABLE sale ADD note text");
        assertThat(getColumnNames("sale")).contains("note");
    }

    @Test
    void newColumnAwaitsInitWithItsParent() throws SQLException {
        applyMigration(
                "CREATE TABLE staff (id int PRIMARY KEY); ALTER TABLE sale ADD agent_id int REFERENCES staff, ADD note text |");
        assertThat(getColumnNames("sale")).contains("note").doesNotContain("agent_id");
        assertThat(installed.tablesAwaitingInit()).containsExactly("staff");

        runInit(rules);
        assertThat(getColumnNames("sale")).contains("agent_id");
        assertThat(getTableNames()).contains("staff");
    }

    @Test
    void deliveredColumnDoesNotReferenceTableThatAwaitsInit() throws SQLException {
        applyMigration("ALTER TABLE sale ADD agent_id int | CREATE TABLE staff (id int PRIMARY KEY);"
                + " ALTER TABLE sale ADD FOREIGN KEY (agent_id) REFERENCES staff");
        boolean lacksParent =
                getColumnNames("sale").contains("agent_id") && !getTableNames().contains("staff");

        KnownIssue.expectFailure(
                "A new foreign key on a delivered column has no parents until init",
                "Expecting value to be false but was true",
                () -> assertThat(lacksParent).isFalse());
    }

    @Test
    void followsBindingsVersion2() throws SQLException, JsonProcessingException {
        runInit(PUBLIC_SALES + "tables:\n  card: {exclude: true}");
        ObjectNode stored = (ObjectNode) new ObjectMapper().readTree(installed.bindings());
        stored.put("version", 2)
                .retain(
                        "version",
                        "catalogId",
                        "moneyFractionDigits",
                        "identities",
                        "approvedTableIds",
                        "keys",
                        "references",
                        "tables",
                        "labels",
                        "deliveredTables",
                        "maxRemovalPercents");
        stored.path("tables")
                .forEach(table -> ((ObjectNode) table)
                        .retain("id", "columns", "exclusions", "foreignKeys", "unfollowedKeyNames"));

        assertThat(RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(rules), stored.toString())
                        .definition()
                        .id())
                .isEqualTo(installed.definition().id());
        assertThat(RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(rules), stored.toString())
                        .bindings())
                .isEqualTo(installed.bindings());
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

    /** A restored dump has another catalog id. */
    private Compilation rebindAfterRestore() throws SQLException {
        return RulesCompiler.rebind(
                fixture.getConnection(),
                RulesFixture.parseRules(rules),
                installed.bindings().replaceFirst("\"catalogId\":-?\\d+", "\"catalogId\":1"));
    }

    private void assertFixedPoint() throws SQLException {
        Compilation repeated = compileInstalledRules();
        assertThat(repeated.definition().id()).isEqualTo(installed.definition().id());
        assertThat(repeated.bindings()).isEqualTo(installed.bindings());
    }

    private Compilation compileInstalledRules() throws SQLException {
        return RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(rules), installed.bindings());
    }

    private List<String> listSelectedSales() throws SQLException {
        return fixture.queryTexts("SELECT id FROM public.sale WHERE "
                + requireNonNull(installed.definition().rules().getFirst().filter())
                        .sql());
    }

    private List<String> getTableNames() {
        return installed.definition().getOfficeSchema().tables().stream()
                .map(Table::name)
                .toList();
    }

    private List<String> getColumnNames(String table) {
        Schema schema = installed.definition().schema();
        return schema.getTable(schema.resolveTable(table)).columns().stream()
                .map(Column::name)
                .toList();
    }
}
