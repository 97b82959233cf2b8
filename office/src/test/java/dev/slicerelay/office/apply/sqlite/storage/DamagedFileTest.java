package dev.slicerelay.office.apply.sqlite.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.apply.merge.PageAudit;
import dev.slicerelay.office.apply.sqlite.SqliteDialects;
import dev.slicerelay.office.apply.sqlite.session.SqliteSessions;
import dev.slicerelay.testkit.KnownIssue;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.Collation;
import org.sqlite.Function;

/** An office neither calls a damaged SQLite file exact, nor spreads its damage. */
class DamagedFileTest {
    private static final Schema SCHEMA = TestSchemas.parseSchema("item: id integer; name text");
    private static final int FIRST_TRUNK_OFFSET = 32;
    private static final int FIRST_LEAF_OFFSET = 8;

    private TestOffice office;
    private int pageSize;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(TestOffice.Engine.SQLITE, directory);
        office.setSchema(SCHEMA);
        office.deliverChanges("+item|1|apple");
        office.executeSql(
                "CREATE INDEX by_name ON item (name)",
                "CREATE TABLE receipt AS SELECT 'local' AS body",
                "CREATE TABLE padding AS SELECT zeroblob(20000)",
                "DROP TABLE padding");
        pageSize = queryInt("PRAGMA page_size");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void comparisonFailsOnADamagedIndex(boolean isZeroed) throws Exception {
        int end = findRootPage("by_name") * pageSize;
        editFile(file -> Arrays.fill(file.array(), end - (isZeroed ? pageSize : 1), end, (byte) 0));

        assertThatThrownBy(() -> office.computeDifference(List.of("item|1|apple")))
                .hasMessageContaining("table item")
                .hasMessageContaining("damaged");
    }

    @Test
    void comparisonFailsOnAWrongEntryBesideAnExpressionIndex() throws Exception {
        office.executeSql("CREATE INDEX by_length ON item (length(name))");
        int end = findRootPage("by_name") * pageSize;
        editFile(file -> file.put(end - 1, (byte) 0));

        assertThatThrownBy(() -> office.computeDifference(List.of("item|1|apple")))
                .hasMessageContaining("damaged");
    }

    /** The index has no condition, so its checksum comes from the pages, of which the WAL has the last ones. */
    @Test
    @EnabledOnOs(value = OS.LINUX, architectures = "amd64")
    void pageAuditAcceptsOnlyIndexesThatMatchTheirRows() throws Exception {
        office.executeSql(
                "WITH RECURSIVE ids (id) AS (SELECT 2 UNION ALL SELECT id + 1 FROM ids LIMIT 5000)"
                        + " INSERT INTO item SELECT id, nullif(printf('%.*c', id % 300, 'x'), 'xx') FROM ids",
                "ALTER TABLE item ADD weight",
                "UPDATE item SET weight = iif(id % 3, id, id / 7.0) WHERE id % 2",
                "CREATE INDEX by_weight ON item (weight DESC, name COLLATE NOCASE)");
        assertThat(isProvedIntact()).isTrue();

        // The end of a page is then a cell, and not a free block.
        office.executeSql("VACUUM");
        int end = queryInt("SELECT min(pageno) FROM dbstat WHERE name = 'by_name'  AND pagetype = 'leaf'") * pageSize;
        editFile(file -> {});
        assertThat(isProvedIntact()).isTrue();
        editFile(file -> file.put(end - 1, (byte) (file.get(end - 1) ^ 1)));
        assertThat(office.queryRows("PRAGMA integrity_check")).doesNotContain("ok");
        assertThat(isProvedIntact()).isFalse();

        editFile(file -> file.put(end - 1, (byte) (file.get(end - 1) ^ 1)));
        assertThat(isProvedIntact()).isTrue();
        office.executeSql("CREATE INDEX by_length ON item (length(name))");
        assertThat(isProvedIntact()).isFalse();
    }

    private boolean isProvedIntact() throws SQLException {
        try (Dialect reader = SqliteDialects.createReader(SqliteSessions.openSession(office.getTarget(), "BEGIN"))) {
            return new PageAudit(reader, reader.readCatalog(), () -> {})
                    .isProvedIntact(reader.getTableName(SCHEMA.getTable(0)));
        }
    }

    @Test
    void comparisonOfALargeSliceFailsOnAWrongIndexEntry() throws Exception {
        office.executeSql(
                "DROP INDEX by_name",
                "CREATE INDEX by_name ON item (name) WHERE name NOTNULL",
                "WITH RECURSIVE ids (id) AS (SELECT 2 UNION ALL SELECT id + 1 FROM ids LIMIT 500000) INSERT INTO item SELECT id, NULL FROM ids");
        int end = findRootPage("by_name") * pageSize;
        editFile(file -> file.put(end - 1, (byte) 0));

        try (OfficeDatabase.ComparisonSnapshot snapshot = office.getDatabase().openComparison(SCHEMA)) {
            Throwable error = catchThrowable(() -> snapshot.scanTable(0, _ -> {}));
            assertThat(error).hasMessageContaining("damaged");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"(name COLLATE NOCASE)", "(length(name), name)", "(name) WHERE id IN (1, 2) AND NOT (name = '')"
            })
    void comparisonFailsOnAWrongEntryOfAComputedIndex(String definition) throws Exception {
        office.executeSql("CREATE INDEX local_index ON item " + definition);
        assertThat(office.computeDifference(List.of("item|1|apple"))).isEmpty();
        int end = findRootPage("local_index") * pageSize;
        editFile(file -> file.put(end - 1, (byte) 'x'));

        assertThatThrownBy(() -> office.computeDifference(List.of("item|1|apple")))
                .hasMessageContaining("damaged");
    }

    @Test
    void comparisonFailsOnAWrongEntryOfATableWithoutRowid() throws Exception {
        Schema schema = TestSchemas.parseSchema("item: id integer; name text", "tag: name text; rank integer");
        office.setSchema(schema);
        office.deliverChanges("+tag|fresh|5");
        office.executeSql("CREATE INDEX by_rank ON tag (rank) WHERE rank > 0");
        List<String> rows = List.of("item|1|apple", "tag|fresh|5");
        assertThat(office.computeDifference(rows)).isEmpty();
        int end = findRootPage("by_rank") * pageSize;
        editFile(file -> file.put(end - 1, (byte) 'x'));
        office.setSchema(schema);

        assertThatThrownBy(() -> office.computeDifference(rows)).hasMessageContaining("damaged");
    }

    @Test
    void comparisonFailsOnAWrongValueOfAnExpression() throws Exception {
        office.executeSql("CREATE INDEX by_upper ON item (upper(name))");
        int end = findRootPage("by_upper") * pageSize;
        editFile(file -> file.put(end - 1, (byte) 'X'));

        Throwable error = catchThrowable(() -> office.computeDifference(List.of("item|1|apple")));
        KnownIssue.expectFailure(
                "An audit can overlook a damaged SQLite index",
                "Expecting actual not to be null",
                () -> assertThat(error).isNotNull());
    }

    /** The application overrides lower and NOCASE. Another version of SQLite has the same effect on round and printf. */
    @ParameterizedTest
    @ValueSource(strings = {"(lower(name))", "(folded)", "(name) WHERE lower(name) = name", "(name COLLATE reversed)"})
    void comparisonAcceptsAnIndexThatTheApplicationComputesDifferently(String indexDefinition) throws SQLException {
        office.deliverChanges("+item|2|banana", "+item|3|cherry");
        try (Connection application = DriverManager.getConnection("jdbc:sqlite:" + office.getTarget());
                Statement statement = application.createStatement()) {
            Function constantFunction = new Function() {
                @Override
                protected void xFunc() throws SQLException {
                    result("constant");
                }
            };
            Function.create(application, "lower", constantFunction, 1, Function.FLAG_DETERMINISTIC);
            Collation.create(application, "reversed", new Collation() {
                @Override
                protected int xCompare(String first, String second) {
                    return second.compareTo(first);
                }
            });
            statement.execute("BEGIN IMMEDIATE");
            statement.execute("ALTER TABLE item ADD folded AS (lower(name))");
            statement.execute("CREATE INDEX local_index ON item " + indexDefinition);
            // The driver cannot override a built-in collation.
            statement.execute("PRAGMA writable_schema = ON");
            statement.execute("UPDATE sqlite_schema SET sql = replace(sql, 'reversed', 'NOCASE')");
            statement.execute("COMMIT");
        }
        assertThat(office.queryRows("SELECT name FROM sqlite_schema")).contains("local_index");
        assertThat(office.queryRows("PRAGMA integrity_check")).doesNotContain("ok");

        assertThat(office.computeDifference(List.of("item|1|apple", "item|2|banana", "item|3|cherry")))
                .isEmpty();
    }

    @Test
    void comparisonFailsOnADamagedPageOfAnExpressionIndex() throws Exception {
        office.executeSql("CREATE INDEX by_length ON item (length(name))");
        int end = findRootPage("by_length") * pageSize;
        editFile(file -> Arrays.fill(file.array(), end - pageSize, end, (byte) 0));

        assertThatThrownBy(() -> office.computeDifference(List.of("item|1|apple")))
                .hasMessageContaining("damaged");
    }

    @Test
    void comparisonAcceptsARowThatViolatesALocalCheck() throws SQLException {
        office.executeSql(
                "ALTER TABLE item ADD size CHECK (size > 0)",
                "PRAGMA ignore_check_constraints = ON",
                "UPDATE item SET size = 0");

        assertThat(office.computeDifference(List.of("item|1|apple"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliveryOverwritesNoPageThatIsBothFreeAndInUse(boolean isLarge) throws Exception {
        int page = findRootPage("receipt");
        editFile(file -> file.putInt((file.getInt(FIRST_TRUNK_OFFSET) - 1) * pageSize + FIRST_LEAF_OFFSET, page));
        office.setLargeDeliveries(isLarge);
        String change = "+item|2|" + "x".repeat(40_000);

        assertThatThrownBy(() -> office.deliverChanges(change)).hasMessageContaining("damaged");

        office.executeSql("VACUUM");
        office.deliverChanges(change);
        assertThat(office.queryRows("SELECT body FROM receipt, item WHERE id = 2"))
                .containsExactly("local");
    }

    private void editFile(Consumer<ByteBuffer> edit) throws Exception {
        office.getDatabase().close();
        office.executeSql("PRAGMA wal_checkpoint(TRUNCATE)");
        office.close();
        Path path = Path.of(office.getTarget());
        byte[] bytes = Files.readAllBytes(path);
        edit.accept(ByteBuffer.wrap(bytes));
        Files.write(path, bytes);
        office = new TestOffice(TestOffice.Engine.SQLITE, office.getTarget());
        office.setSchema(SCHEMA);
    }

    private int findRootPage(String name) throws SQLException {
        return queryInt("SELECT rootpage FROM sqlite_schema WHERE name = '" + name + "'");
    }

    private int queryInt(String sql) throws SQLException {
        return Integer.parseInt(office.queryRows(sql).getFirst());
    }
}
