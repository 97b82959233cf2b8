package dev.slicerelay.office.apply.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What happens to local objects when text columns become enums, as after an upgrade, and when labels change. */
class PostgresUserTypeTest {
    private static final Schema TEXT_SCHEMA = TestSchemas.parseSchema("item: id integer; level text; other text");
    private static final Schema KEY_SCHEMA =
            TestSchemas.parseSchema("quota: level text", "item: id integer; level text > quota.level");
    private static final String TYPE_QUERY = "SELECT DISTINCT pg_typeof(level), pg_typeof(other) FROM item";

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.POSTGRES, directory);
        office.setSchema(TEXT_SCHEMA);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void keepsViewsGrantsLocalValuesAndOpenSnapshots() throws SQLException {
        office.deliverChanges("+item|1|low|low", "+item|2|high|low");
        office.executeSql(
                "ALTER TABLE item ADD note text; UPDATE item SET note = 'local' WHERE id = 1",
                "CREATE VIEW whole AS SELECT * FROM item; GRANT SELECT ON whole TO pg_monitor",
                "CREATE VIEW low AS SELECT id, upper(w.level) FROM whole w JOIN item \"i.\"\"\" USING (id) WHERE \"i.\"\"\".level = 'low'");
        office.executeSql("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT 1");
        office.setSchema(createEnumSchema(TEXT_SCHEMA, "low", "high"));
        office.deliverChanges("+item|3|high|high");

        assertThat(office.queryRows("SELECT id FROM whole")).containsExactlyInAnyOrder("1", "2");
        office.executeSql("COMMIT");
        restartAndConvert();
        assertThat(office.queryRows("SELECT max(level), max(note) FROM item")).containsExactly("high|local");
        assertThat(office.queryRows("SELECT *, has_table_privilege('pg_monitor', 'whole', 'SELECT') FROM low"))
                .containsExactly("1|LOW|t");
    }

    @Test
    void columnThatALocalObjectBlocksStaysTextAndIsReported() throws SQLException {
        office.deliverChanges("+item|1|low|low");
        office.executeSql("ALTER TABLE item ADD length integer GENERATED ALWAYS AS (length(level)) STORED");
        office.setSchema(createEnumSchema(TEXT_SCHEMA, "low", "high"));

        assertThat(office.reconcileRows("item|1|low|low", "item|2|high|high")).isEqualTo(1);
        assertThat(office.queryRows(TYPE_QUERY)).containsExactly("text|level");
        assertThat(listWarningKinds()).containsExactly(Warning.Kind.TYPE_NOT_CONVERTED);

        office.executeSql("ALTER TABLE item DROP length");
        restartAndConvert();
        assertThat(office.queryRows(TYPE_QUERY)).containsExactly("level|level");
        assertThat(listWarningKinds()).isEmpty();
    }

    @Test
    void keepsALocalCheck() throws SQLException {
        office.deliverChanges("+item|1|low|low");
        office.executeSql("ALTER TABLE item ADD CHECK (level <> 'high')");
        office.setSchema(createEnumSchema(TEXT_SCHEMA, "low", "high"));
        office.deliverChanges();
        office.deliverChanges("+item|2|high|high");

        assertThat(office.queryRows(TYPE_QUERY)).containsExactly("level|level");
        assertThat(office.listExceptions()).containsExactly("PARKED item|2");
    }

    @Test
    void convertsBothEndsOfAForeignKeyInBothDirections() throws SQLException {
        office.setSchema(KEY_SCHEMA);
        office.deliverChanges("+quota|low", "+item|1|low");
        String query = "SELECT pg_typeof(level) FROM item, pg_constraint WHERE contype = 'f'";

        office.setSchema(createEnumSchema(KEY_SCHEMA, "low", "high"));
        office.deliverChanges();
        assertThat(office.queryRows(query)).containsExactly("level");

        office.setSchema(KEY_SCHEMA);
        office.deliverChanges("+quota|any", "~item|1|any");
        assertThat(office.queryRows(query)).containsExactly("text");
    }

    @Test
    void adoptsAnEqualEnumAndReferencesAUsersTextKey() throws SQLException {
        office.executeSql("CREATE TYPE level AS ENUM ('low'); CREATE TABLE quota (level text PRIMARY KEY)");
        office.setSchema(createEnumSchema(KEY_SCHEMA, "low"));
        office.deliverChanges("+item|1|low");
        office.setSchema(createEnumSchema(KEY_SCHEMA, "low", "high"));
        office.deliverChanges("+quota|high", "+item|2|high");

        assertThat(office.queryRows("SELECT id FROM item WHERE level = 'high'::level"))
                .containsExactly("2");
        assertThat(office.listExceptions()).containsExactly("HELD item|1");
    }

    @Test
    void failedDeliveryRenamesNoLabel() throws SQLException {
        office.setSchema(createEnumSchema(TEXT_SCHEMA, "low"));
        office.deliverChanges("+item|1|low|low");
        office.setSchema(createEnumSchema(TEXT_SCHEMA, "minor"));

        assertThatThrownBy(() -> office.deliverChunks(() -> {
                    throw new IllegalStateException("lost connection");
                }))
                .hasMessage("lost connection");
        assertThat(office.queryRows("SELECT level FROM item")).containsExactly("low");
        assertThat(office.reconcileRows("item|1|minor|minor")).isZero();
        assertThat(office.queryRows("SELECT level FROM item")).containsExactly("minor");
    }

    private void restartAndConvert() {
        office.restartOffice();
        office.getDatabase().storeFreshness(Instant.EPOCH);
    }

    private List<Warning.Kind> listWarningKinds() {
        return office.getDatabase().getReport().warnings().stream()
                .map(Warning::kind)
                .toList();
    }

    /** Gives every text column of {@code schema} the enum {@code level}. */
    private static Schema createEnumSchema(Schema schema, String... labels) {
        UserType type = new UserType(
                "public",
                "level",
                null,
                "",
                false,
                IntStream.range(0, labels.length)
                        .mapToObj(index -> new UserType.Label(index, labels[index]))
                        .toList());
        List<Table> tables = schema.tables().stream()
                .map(table -> new Table(
                        table.id(),
                        table.namespace(),
                        table.name(),
                        table.columns().stream()
                                .map(column ->
                                        column.withUserType(column.sqlType().equals("text") ? type : null))
                                .toList(),
                        table.keyColumns(),
                        table.uniqueKeys(),
                        table.indexes()))
                .toList();
        return new Schema(schema.catalogId(), tables, schema.foreignKeys());
    }
}
