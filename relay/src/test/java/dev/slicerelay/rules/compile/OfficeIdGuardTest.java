package dev.slicerelay.rules.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.capture.install.Installer;
import dev.slicerelay.rules.Definition;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.security.TokenStore;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which changes of the offices table's key a token survives. */
final class OfficeIdGuardTest {
    private static final RulesFile RULES = RulesFixture.parseRules("- {table: unit, all_offices: true}");
    private static final String NUMBERED_BRANCHES = "INSERT INTO branch VALUES (2), (7)";
    private static final String LABELED_BRANCHES = """
            CREATE TYPE town AS ENUM ('leeds', 'york'); ALTER TABLE branch ALTER id TYPE town USING NULL;
            INSERT INTO branch VALUES ('leeds'), ('york')""";
    private static final String NAMED_BRANCHES =
            "ALTER TABLE branch ADD city text; INSERT INTO branch VALUES (1, 'Leeds, \"North\"'), (2, 'York'), (3, 'Hull')";
    private static final String SWAP_TABLE =
            "ALTER TABLE branch RENAME TO old; CREATE TABLE branch (LIKE old INCLUDING ALL); INSERT INTO branch ";
    private static final String COPY_KEY = "ALTER TABLE branch ADD wide_id bigint; UPDATE branch SET wide_id = id;";
    private static final String ADD_SURROGATE_KEY =
            "ALTER TABLE branch DROP CONSTRAINT branch_pkey, ADD number serial PRIMARY KEY";

    @AutoClose
    private final RulesFixture fixture = new RulesFixture();

    OfficeIdGuardTest() throws SQLException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                ADD_SURROGATE_KEY,
                ADD_SURROGATE_KEY + "; ALTER TABLE branch DROP id",
                "ALTER TABLE branch RENAME id TO code; ALTER TABLE branch DROP CONSTRAINT branch_pkey, ADD id serial PRIMARY KEY",
                "ALTER TABLE branch RENAME TO old; CREATE TABLE branch (number serial PRIMARY KEY, id int); INSERT INTO branch (id) TABLE old",
                "ALTER TABLE branch ALTER id TYPE uuid USING md5(id::text)::uuid"
            })
    void refusesKeyWithOtherValues(String migration) throws SQLException {
        createToken(NUMBERED_BRANCHES, "2");
        fixture.executeScript(migration);

        assertThatThrownBy(this::compileInstalledRules).hasMessageContaining("offices [2] may denote other rows");
        assertThatThrownBy(this::runInit).hasMessageContaining("offices [2] may denote other rows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                COPY_KEY + "ALTER TABLE branch DROP CONSTRAINT branch_pkey, ADD PRIMARY KEY (wide_id)",
                "ALTER TABLE branch ALTER id TYPE text",
                "ALTER TABLE branch RENAME id TO number",
                "ALTER TABLE branch RENAME TO old; CREATE TABLE branch (id bigint PRIMARY KEY); INSERT INTO branch TABLE old"
            })
    void followsKeyWithEqualValues(String migration) throws SQLException {
        createToken(NUMBERED_BRANCHES, "2");
        fixture.executeScript(migration);

        assertThatCode(this::compileInstalledRules).doesNotThrowAnyException();
    }

    @Test
    void initConfirmsReplacementOfDroppedKey() throws SQLException {
        createToken(NUMBERED_BRANCHES, "2");
        fixture.executeScript(COPY_KEY
                + "ALTER TABLE branch DROP id, ADD PRIMARY KEY (wide_id); ALTER TABLE branch RENAME wide_id TO id");

        assertThatThrownBy(this::compileInstalledRules).hasMessageContaining("If every id is unchanged");
        runInit();
        assertThat(compileInstalledRules().getOfficeIdColumn().sqlType()).isEqualTo("bigint");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TYPE town RENAME VALUE 'leeds' TO 'bradford'",
                "ALTER TYPE town RENAME VALUE 'leeds' TO 'bradford'; ALTER TYPE town RENAME VALUE 'york' TO 'leeds'",
                "ALTER TYPE town RENAME VALUE 'leeds' TO 'bradford'; ALTER TABLE branch ALTER id TYPE text; DROP TYPE town"
            })
    void refusesRenamedLabelOfToken(String migration) throws SQLException {
        createToken(LABELED_BRANCHES, "leeds");
        fixture.executeScript(migration);

        assertThatThrownBy(this::compileInstalledRules).hasMessageContaining("offices [leeds] may denote other rows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TYPE town RENAME VALUE 'york' TO 'hull'",
                "ALTER TYPE town ADD VALUE 'hull'",
                "CREATE TYPE city AS ENUM ('york', 'leeds'); ALTER TABLE branch ALTER id TYPE city USING id::text::city; DROP TYPE town"
            })
    void followsOtherChangesOfEnum(String migration) throws SQLException {
        createToken(LABELED_BRANCHES, "leeds");
        fixture.executeScript(migration);

        assertThatCode(this::compileInstalledRules).doesNotThrowAnyException();
    }

    @Test
    void acceptsKeyAfterRevocation() throws SQLException {
        createToken(NUMBERED_BRANCHES, "2");
        fixture.executeScript(ADD_SURROGATE_KEY);

        new TokenStore(fixture.getSource()).revokeOfficeTokens("2");

        assertThat(compileInstalledRules().getOfficeIdColumn().name()).isEqualTo("number");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE branch ALTER id TYPE bigint USING id + 0",
                "ALTER TABLE branch ALTER id TYPE bigint, ALTER city TYPE text USING upper(city)",
                "ALTER TABLE branch ALTER id TYPE int USING 4 - id; ALTER TABLE branch ALTER id TYPE int USING 4 - id",
                "CLUSTER branch USING branch_pkey",
                "TRUNCATE branch CASCADE",
                SWAP_TABLE + "SELECT * FROM old WHERE id < 3 UNION SELECT 4, 'Bath'"
            })
    void followsRewriteThatKeepsIds(String migration) throws SQLException {
        createToken(NAMED_BRANCHES, "1");
        fixture.executeScript(migration);

        assertThatCode(this::runInit).doesNotThrowAnyException();
    }

    private void createToken(String schema, String officeId) throws SQLException {
        fixture.resetSchema("CREATE TABLE unit (id int PRIMARY KEY);" + schema);
        runInit();
        new TokenStore(fixture.getSource()).createToken(compileInstalledRules().getOfficesTable(), officeId);
    }

    private void runInit() throws SQLException {
        new Installer(fixture.getSource()).install(RULES);
        new SecurityStore(fixture.getSource()).initialize();
    }

    private Definition compileInstalledRules() throws SQLException {
        return Installation.readDefinition(fixture.getSource());
    }
}
