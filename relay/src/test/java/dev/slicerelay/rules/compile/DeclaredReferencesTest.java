package dev.slicerelay.rules.compile;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.rules.syntax.RulesFile;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class DeclaredReferencesTest {
    private static final String RULES = """
              - {table: orders, office_column: branch_id}
              - {table: note, child_of: orders}
            references:
              - {table: note, columns: [subject_id], parent: orders, where: "subject_type = 'Order'"}
              - {table: orders, columns: [sku], parent: product, parent_columns: [sku]}
              - {table: orders, columns: [created_by], follow: false}
            """;

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    private Compilation installed;

    DeclaredReferencesTest() throws SQLException {}

    @BeforeEach
    void installRules() throws SQLException {
        fixture.resetSchema("""
                CREATE TABLE staff (id int PRIMARY KEY);
                CREATE TABLE product (id int PRIMARY KEY, sku text UNIQUE, name text, owner_id int REFERENCES staff);
                CREATE TABLE orders (id int PRIMARY KEY, branch_id int, sku text, created_by int REFERENCES staff);
                CREATE TABLE note (id int PRIMARY KEY, subject_type text, subject_id bigint)
                """);
        installed = fixture.compileRules(RULES);
    }

    private Schema recompileAfter(String script) throws SQLException {
        fixture.executeScript(script);
        installed =
                RulesCompiler.compile(fixture.getConnection(), RulesFixture.parseRules(RULES), installed.bindings());
        return installed.definition().schema();
    }

    private static List<String> listKeyNames(Schema schema) {
        return schema.foreignKeys().stream().map(ForeignKey::name).toList();
    }

    @Test
    void declaredReferencesAreUnenforcedAndSurviveEncoding() {
        Schema schema = installed.definition().schema();
        assertThat(listKeyNames(schema))
                .containsExactly(
                        "product_owner_id_fkey", "declared reference (sku)", "declared reference (subject_id)");
        assertThat(schema.foreignKeys()).extracting(ForeignKey::enforced).containsExactly(true, false, false);
        assertThat(SchemaCodec.decodeSchema(SchemaCodec.encodeSchema(schema))).isEqualTo(schema);
    }

    @Test
    void followsRenamesAndEndsWithItsColumn() throws SQLException {
        Schema original = installed.definition().schema();
        Schema renamed = recompileAfter(
                "ALTER TABLE note RENAME subject_type TO kind; ALTER TABLE note RENAME subject_id TO target");
        ForeignKey key = renamed.foreignKeys().getLast();
        assertThat(requireNonNull(key.where()).sql()).isEqualTo("\"kind\" = 'Order'");
        assertThat(key.computeSignature(renamed))
                .isEqualTo(original.foreignKeys().getLast().computeSignature(original));
        assertThat(listKeyNames(recompileAfter("ALTER TABLE orders DROP sku")))
                .containsExactly("declared reference (subject_id)");
        assertThatThrownBy(() -> recompileAfter("ALTER TABLE note DROP kind"))
                .hasMessageContaining("has no column \"subject_type\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADD PRIMARY KEY (branch_id)", "ALTER branch_id SET NOT NULL, ADD UNIQUE (branch_id)"})
    void pausesWhenAnotherColumnBecomesTheDefaultParentColumn(String newKey) throws SQLException {
        assertThatThrownBy(() -> recompileAfter("ALTER TABLE orders DROP CONSTRAINT orders_pkey, " + newKey))
                .hasMessageContainingAll("line 6", "the key of table orders has changed to [branch_id]");
        Schema schema = recompileAfter(
                "ALTER TABLE orders DROP CONSTRAINT IF EXISTS orders_pkey; ALTER TABLE orders RENAME id TO old_id; ALTER TABLE orders ADD id bigint PRIMARY KEY");
        ForeignKey key = schema.foreignKeys().getLast();
        assertThat(schema.getTable(key.parentTable()).getColumns(key.parentColumns()))
                .map(Column::name)
                .containsExactly("id");
    }

    @Test
    void equalForeignKeyReplacesTheDeclaration() throws SQLException {
        assertThat(listKeyNames(recompileAfter("ALTER TABLE orders ADD FOREIGN KEY (sku) REFERENCES product (sku)")))
                .contains("orders_sku_fkey")
                .hasSize(3);
    }

    @Test
    void unfollowedKeyStaysSoWhenAnotherColumnTakesItsName() throws SQLException {
        recompileAfter(
                "ALTER TABLE orders RENAME created_by TO former_creator; ALTER TABLE orders ADD created_by bigint REFERENCES staff");
        assertThat(listKeyNames(recompileAfter(""))).noneMatch(name -> name.contains("created_by"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            parent: product       | parent: produkt            | 7 | the nearest valid name is "product"
            parent_columns: [sku] | parent_columns: [name]     | 7 | are not unique
            parent_columns: [sku] | parent_columns: [id]       | 7 | give both columns the same type, or name other columns or parent_columns
            parent_columns: [sku] | parent_columns: [id, sku]  | 7 | differ in number
            [subject_id]          | [id, id]                   | 6 | names a column twice
            subject_type =        | subject_typ =              | 6 | the nearest valid name is "subject_type"
            [created_by]          | [branch_id]                | 8 | has no foreign key on [branch_id]
            table: note, child_of | table: staff, parent_of    | 8 | the rule on line 4 needs it
            parent: orders        | parent: staff              | 4 | - {table: note, columns: [subject_id], parent: orders, where: "subject_type = 'TYPE'"}
            """)
    void refusesWrongEntry(String original, String replacement, int line, String cause) {
        assertThatThrownBy(() -> fixture.compileRules(RULES.replace(original, replacement)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("line " + line + ":", cause);
    }

    @Test
    void exclusionsEndDeclaredReferences() throws SQLException {
        for (String entry : List.of(
                "product: {exclude: true}",
                "orders: {include_columns: [id, branch_id]}",
                "orders: {exclude_columns: [sku]}")) {
            assertThat(fixture.compileRules(RULES + "tables:\n  " + entry)
                            .definition()
                            .getOfficeSchema()
                            .tables())
                    .extracting(Table::name)
                    .containsExactly("orders", "note");
        }
        assertThatThrownBy(() -> fixture.compileRules(RULES + "tables: {note: {exclude_columns: [subject_type]}}"))
                .hasMessageContaining("the reference on line 6 needs it");
    }

    @Test
    void reportsEveryRefusalOfOneTransaction() throws SQLException {
        fixture.executeScript(
                "ALTER TABLE staff ADD origin regclass, ADD owner regrole; CREATE VIEW report AS SELECT 1");
        RulesFile file = RulesFixture.parseRules("""
                  - {table: orders, office_column: branch, where: "id = 'x'"}
                  - {table: notes, child_of: orders}
                  - {table: report, all_offices: true}
                  - {table: product, all_offices: true, where: "id = 'y'"}
                tables:
                  product: {include_columns: [sku, nme]}
                """);
        try (Connection connection = fixture.getSource().openConnection()) {
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> RulesCompiler.rebind(connection, file, null))
                    .isInstanceOf(ConfigurationException.class)
                    .hasMessageContainingAll(
                            "9 errors",
                            "no column \"branch\"",
                            "integer: \"x\"",
                            "table \"notes\" does not exist",
                            "report is a view",
                            "regclass",
                            "regrole",
                            "no column \"nme\"",
                            "the table's key needs it",
                            "the rule on line 6 needs it");
        }
    }
}
