package dev.slicerelay.rules.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.Rule;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class RulesCompilerTest {
    private static final String RULES = """
            - {table: account, office_column: branch_id, where: "closed_on IS NULL"}
            - {table: invoice, child_of: account}
            tables:
              product: {exclude_columns: [cost]}
            """;

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private Compilation installed;

    RulesCompilerTest() throws SQLException {}

    @BeforeEach
    void installRules() throws SQLException {
        fixture.resetSchema("""
                DROP SCHEMA IF EXISTS sales CASCADE;
                CREATE TABLE product (code text PRIMARY KEY, cost int, price int);
                CREATE TABLE account (id int PRIMARY KEY, branch_id int, closed_on date);
                CREATE TABLE invoice (id int PRIMARY KEY, account_id int REFERENCES account, code text REFERENCES product)
                  PARTITION BY RANGE (id);
                CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES FROM (0) TO (100);
                CREATE TABLE audit (message text)
                """);
        installed = fixture.compileRules(RULES);
    }

    private Definition recompileAfter(String script) throws SQLException {
        fixture.executeScript(script);
        installed =
                RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(RULES), installed.bindings());
        return installed.definition();
    }

    private static Table getTable(Definition definition, String name) {
        return definition.schema().tables().stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void includesOnlyReachedTablesWithParentsFirst() {
        Definition definition = installed.definition();
        assertThat(definition.getOfficeSchema().tables())
                .extracting(Table::name)
                .containsExactly("account", "product", "invoice");
        assertThat(definition.officesTableReplicated()).isFalse();
        assertThat(getTable(definition, "product").columns())
                .extracting(Column::name)
                .containsExactly("code", "price");
    }

    @Test
    void resolvesNamesExactlyOrElseIgnoringCase() throws SQLException {
        String rules = RULES.replace("table: account", "table: Public.ACCOUNT").replace("branch_id", "Branch_Id");
        assertThat(fixture.compileRules(rules).definition().id())
                .isEqualTo(installed.definition().id());
        fixture.executeScript("CREATE TABLE \"Account\" (id int PRIMARY KEY)");
        assertThat(fixture.compileRules(RULES).definition().id())
                .isEqualTo(installed.definition().id());
        assertThatThrownBy(() -> fixture.compileRules(rules)).hasMessageContainingAll("line 3", "ambiguous");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE INDEX ON account (branch_id); CREATE UNIQUE INDEX ON product (price); ANALYZE",
                "CREATE TABLE invoice_2 PARTITION OF invoice DEFAULT",
                "CREATE TABLE invoice_2 (code text REFERENCES product, id int NOT NULL, account_id int); ALTER TABLE invoice ATTACH PARTITION invoice_2 DEFAULT",
                "ALTER TABLE invoice DETACH PARTITION invoice_1",
                "TRUNCATE invoice; DROP TABLE audit",
                "ALTER TABLE product ALTER price SET DEFAULT 1, ADD CHECK (price > 0)",
                "ALTER TABLE product RENAME cost TO purchase_cost",
                "ALTER TABLE product DROP cost",
                "ALTER TABLE branch ADD name text"
            })
    void keepsDefinitionId(String script) throws SQLException {
        long originalId = installed.definition().id();
        assertThat(recompileAfter(script).id()).isEqualTo(originalId);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE account RENAME TO customer",
                "CREATE SCHEMA sales; ALTER TABLE account SET SCHEMA sales",
                "ALTER TABLE account RENAME branch_id TO office_id; ALTER TABLE account ADD branch_id int",
                "ALTER TABLE account RENAME closed_on TO ended_on",
                "ALTER TABLE account ALTER branch_id TYPE bigint",
                "ALTER TABLE invoice ADD payer_id int REFERENCES account"
            })
    void keepsSelectorsUnderNewDefinitionId(String script) throws SQLException {
        long originalId = installed.definition().id();
        Definition definition = recompileAfter(script);
        assertThat(definition.id()).isNotEqualTo(originalId);
        assertThat(definition.rules())
                .extracting(Rule::selector)
                .containsExactly(new Rule.OfficeColumn(1), new Rule.ChildOf(0));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE product RENAME cost TO old_cost; ALTER TABLE product ADD cost numeric",
                "ALTER TABLE product DROP cost; ALTER TABLE product ADD cost numeric",
                "DROP TABLE product CASCADE; CREATE TABLE product (code text PRIMARY KEY, cost int, price int); ALTER TABLE invoice ADD FOREIGN KEY (code) REFERENCES product",
                "ALTER TABLE product RENAME TO old; CREATE TABLE product (LIKE old INCLUDING ALL); ALTER TABLE invoice ADD FOREIGN KEY (code) REFERENCES product"
            })
    void keepsColumnExcluded(String script) throws SQLException {
        assertThat(getTable(recompileAfter(script), "product").columns())
                .extracting(Column::name)
                .containsExactly("code", "price");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE product CASCADE", "ALTER TABLE product RENAME TO old"})
    void refusesUnboundExclusionAfterRename(String removal) {
        assertThatThrownBy(() -> recompileAfter(removal + """
                ; CREATE TABLE product (code text PRIMARY KEY, cost int, price int);
                ALTER TABLE invoice ADD FOREIGN KEY (code) REFERENCES product;
                ALTER TABLE product RENAME cost TO purchase_cost
                """))
                .hasMessageContainingAll("line 6", "exclude_columns may be stale", "slicerelay init");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE item (LIKE product INCLUDING ALL) PARTITION BY LIST (code); ALTER TABLE item ATTACH PARTITION product DEFAULT",
                """
    CREATE TABLE item (LIKE product INCLUDING ALL); DROP TABLE product CASCADE; CREATE VIEW product AS TABLE item;
    ALTER TABLE invoice ADD FOREIGN KEY (code) REFERENCES item
    """
            })
    void refusesExclusionOnViewOrPartition(String script) {
        assertThatThrownBy(() -> recompileAfter(script))
                .hasMessageContainingAll("line 6", "is a view or a partition", "slicerelay init");
        assertThatThrownBy(() -> fixture.compileRules(RULES)).hasMessageContaining("is a view or a partition");
    }

    @Test
    void omitsFormerDefaultFromSchema() throws SQLException {
        fixture.executeScript("""
        ALTER TABLE product ADD kept varchar(9) DEFAULT 'it''s', ADD offset_count int DEFAULT -7, ADD size int DEFAULT 7,
            ADD dropped text DEFAULT 'secret', ADD replaced int DEFAULT 1234, ADD zero int DEFAULT 0,
            ADD stamp timestamptz DEFAULT '2001-02-03';
        ALTER TABLE product ALTER stamp SET DEFAULT now();
        ALTER TABLE product ALTER dropped DROP DEFAULT, ALTER replaced SET DEFAULT 12345, ALTER zero DROP DEFAULT
        """);

        assertThat(getTable(fixture.compileRules(RULES).definition(), "product").columns())
                .extracting(Column::initialValue)
                .containsExactly(null, null, "it's", "-7", "7", null, null, "0", null);
    }

    @Test
    void refusesStaleExcludedTableNameAtInit() throws SQLException {
        fixture.executeScript("ALTER TABLE product RENAME TO item; CREATE TABLE product (LIKE item)");

        assertThatThrownBy(() -> RulesCompiler.rebind(
                        fixture.getConnection(), RulesFixture.parseRules(RULES), installed.bindings()))
                .hasMessageContainingAll("line 6", "renamed to item");
    }

    @Test
    void keepsColumnOfRenamedReplacementExcluded() throws SQLException {
        recompileAfter("""
        ALTER TABLE product RENAME TO old; CREATE TABLE product (LIKE old INCLUDING ALL);
        ALTER TABLE invoice DROP CONSTRAINT invoice_code_fkey, ADD FOREIGN KEY (code) REFERENCES product
        """);
        Compilation rebound =
                RulesCompiler.rebind(fixture.getConnection(), RulesFixture.parseRules(RULES), installed.bindings());

        assertThat(rebound.definition().id()).isEqualTo(installed.definition().id());
        assertThat(getTable(recompileAfter("ALTER TABLE product RENAME TO item"), "item")
                        .columns())
                .extracting(Column::name)
                .containsExactly("code", "price");
    }

    @Test
    void refusesInheritanceChildThatWouldSendExcludedColumn() throws SQLException {
        fixture.executeScript(
                "CREATE TABLE food () INHERITS (product); CREATE TABLE fruit (PRIMARY KEY (code)) INHERITS (food)");
        String rules = "  - {table: fruit, all_offices: true}\ntables:\n  product: {exclude_columns: [cost]}\n";

        assertThatThrownBy(() -> fixture.compileRules(rules))
                .hasMessageContainingAll("line 5", "table fruit inherits the excluded column cost from table product");
        assertThat(getTable(
                                fixture.compileRules(rules + "  fruit: {exclude_columns: [cost]}")
                                        .definition(),
                                "fruit")
                        .columns())
                .extracting(Column::name)
                .containsExactly("code", "price");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "ALTER TABLE product ADD cost int"})
    void refusesStaleExcludedNameAtInit(String script) throws SQLException {
        fixture.executeScript("ALTER TABLE product RENAME cost TO old_cost;" + script);
        assertThatThrownBy(() -> RulesCompiler.rebind(
                        fixture.getConnection(), RulesFixture.parseRules(RULES), installed.bindings()))
                .hasMessageContainingAll("line 6", "renamed to \"old_cost\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            table: account    | table: acount                | 3 | the nearest valid name is "account"
            branch_id         | branchid                     | 3 | the nearest valid name is "branch_id"
            branch_id         | closed_on                    | 3 | give both columns the same type
            child_of: account | parent_of: account           | 4 | exchange child_of and parent_of
            child_of: account | child_of: account, via: [id] | 4 | select one with via: [account_id]
            table: invoice    | table: invoice_1             | 4 | name its partitioned table invoice
            [cost]            | [costs]                      | 6 | the nearest valid name is "cost"
            [cost]            | [code]                       | 6 | foreign key invoice_code_fkey needs it
            product: {exclude_columns: [cost] | invoice: {exclude_columns: [id]        | 6 | key needs it
            product: {exclude_columns: [cost] | account: {exclude_columns: [branch_id] | 6 | the rule on line 3 needs it
            product: {exclude_columns: [cost] | account: {exclude_columns: [closed_on] | 6 | the rule on line 3 needs it
            """)
    void refusesWrongRules(String original, String replacement, int line, String cause) {
        assertThatThrownBy(() -> fixture.compileRules(RULES.replace(original, replacement)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("line " + line + ":", cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ALTER TABLE account DROP closed_on | has no column "closed_on"
            ALTER TABLE branch ALTER id TYPE numeric | cannot be an office id
            DROP TABLE invoice | update the rules file and run "slicerelay init"
            ALTER TABLE invoice DROP CONSTRAINT invoice_account_id_fkey | there is no foreign key from table invoice to table account
            DROP TABLE invoice; CREATE VIEW invoice AS SELECT 1 | table invoice is a view
            ALTER TABLE invoice_1 SET UNLOGGED | has the partition invoice_1, which is unlogged
            CREATE TABLE old_account () INHERITS (account) | table account has inheritance children
            ALTER TABLE product ADD "Price" int | the columns price and Price
            ALTER TABLE product ADD origin regclass | has the column origin of type regclass
            ALTER TABLE product ADD owners regrole[] | has the column owners of type regrole[]
            CREATE TYPE link AS (label text, target regclass); ALTER TABLE product ADD origin link | has the column origin of type public.link
            CREATE DOMAIN owner AS regrole; ALTER TABLE product ADD owners owner[] | has the column owners of type public.owner[]
            CREATE TYPE type_range AS RANGE (subtype = regtype); ALTER TABLE product ADD types type_multirange | has the column types of type public.type_multirange
            CREATE TABLE acl (items aclitem[]); CREATE TYPE history AS (versions acl[]); CREATE DOMAIN acl_log AS history; ALTER TABLE product ADD log acl_log | has the column log of type public.history
            ALTER TABLE product RENAME TO sqlite_product | which office databases reserve
            ALTER TABLE product ADD a interval UNIQUE, ADD b interval REFERENCES product (a) | has type interval
            CREATE COLLATION folded (provider = icu, locale = 'und', deterministic = false); ALTER TABLE product ADD a text COLLATE folded UNIQUE, ADD b text COLLATE folded REFERENCES product (a) | nondeterministic collation folded
            """)
    void refusesInexactSchemas(String script, String cause) throws SQLException {
        // A new column of a table with exclusions would await init.
        String rules = RULES.substring(0, RULES.indexOf("tables:"));
        String bindings = fixture.compileRules(rules).bindings();
        fixture.executeScript(script);

        assertThatThrownBy(
                        () -> RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(rules), bindings))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void tableWithoutKeyNeedsItsPartitionColumns() throws SQLException {
        fixture.executeScript("""
                CREATE TABLE visit (day int, hour int, note text) PARTITION BY LIST (day);
                CREATE TABLE visit_1 PARTITION OF visit DEFAULT PARTITION BY LIST ((hour / 2))
                """);
        String rules = "- {table: visit, all_offices: true}\ntables: {visit: {exclude_columns: [note]}}";
        assertThat(getTable(fixture.compileRules(rules).definition(), "visit").hasSyntheticKey())
                .isTrue();
        assertThatThrownBy(() -> fixture.compileRules(rules.replace("note", "hour")))
                .hasMessageContaining("column hour of table visit cannot be excluded");
    }

    @Test
    void keepsBindingsOfUnchangedCatalog() throws SQLException {
        String original = installed.bindings();
        recompileAfter("");
        assertThat(installed.bindings()).isEqualTo(original);
    }

    @Test
    void excludesEveryColumnThatHadTheName() throws SQLException {
        recompileAfter("ALTER TABLE product RENAME cost TO first_cost; ALTER TABLE product ADD cost int");
        Definition definition = recompileAfter("ALTER TABLE product RENAME cost TO second_cost");
        assertThat(getTable(definition, "product").columns())
                .extracting(Column::name)
                .containsExactly("code", "price");
    }

    @Test
    void followsRenamesIntoRestoredDatabase() throws SQLException {
        recompileAfter("""
        ALTER TABLE product RENAME cost TO old_cost; ALTER TABLE product RENAME price TO label; ALTER TABLE product ADD cost int;
        ALTER TABLE account RENAME branch_id TO office_id; ALTER TABLE account RENAME TO customer
        """);
        try (RulesFixture restored = new RulesFixture()) {
            restored.resetSchema("""
        CREATE TABLE product (code text PRIMARY KEY, old_cost int, cost int, label text);
        CREATE TABLE customer (id int PRIMARY KEY, office_id int, closed_on date);
        CREATE TABLE invoice (id int PRIMARY KEY, account_id int REFERENCES customer, code text REFERENCES product)
        """);
            Definition definition = RulesCompiler.compile(
                            restored.getConnection(), RulesFixture.parseRules(RULES), installed.bindings())
                    .definition();
            assertThat(getTable(definition, "product").columns())
                    .extracting(Column::name)
                    .containsExactly("code", "label");
        }
    }

    @Test
    void refusesTemporalForeignKey() throws SQLException {
        Assumptions.assumeTrue(fixture.getConnection().getMetaData().getDatabaseMajorVersion() >= 18);
        assertThatThrownBy(() -> recompileAfter("""
                CREATE TABLE contract (id int4range, validity daterange, PRIMARY KEY (id, validity WITHOUT OVERLAPS));
                ALTER TABLE account ADD contract_id int4range, ADD validity daterange,
                  ADD FOREIGN KEY (contract_id, PERIOD validity) REFERENCES contract
                """)).hasMessageContainingAll("table account", "PERIOD");
    }

    @Test
    void replicatesOnlyPlainIndexes() throws SQLException {
        fixture.executeScript("""
                CREATE TABLE region (nullable int UNIQUE, code int NOT NULL, name text, UNIQUE (code) INCLUDE (name));
                CREATE INDEX ON region (name text_pattern_ops, code DESC);
                CREATE INDEX ON region USING hash (name);
                CREATE UNIQUE INDEX ON region (lower(name));
                CREATE UNIQUE INDEX ON region (name) WHERE code > 0;
                ALTER TABLE account ADD region_code int REFERENCES region (code)
                """);
        Table table = getTable(fixture.compileRules(RULES).definition(), "region");
        assertThat(table.keyColumns()).containsExactly(1);
        assertThat(table.uniqueKeys()).containsExactly(List.of(0));
        assertThat(table.indexes()).containsExactly(List.of(2, 1));
    }
}
