package dev.slicerelay.office.apply.rows;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.UserType;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Foreign keys to citext columns, which an office enforces without a constraint. */
@ParameterizedClass
@CsvSource({"SQLITE,false", "POSTGRES,false", "POSTGRES,true"})
class CaseFoldedKeyTest {
    /** It does not fold X, which the citext of an office does. */
    private static final CaseFolding FOLDING = new CaseFolding("Aa Bb Cc Éé", false);

    private static final UserType CITEXT = new UserType("public", "citext", "citext", "", false, List.of());
    private static final Schema SCHEMA = parseSchema(
            "account: id text; alias text unique",
            "post: id bigint; account_id text > account.id",
            "reply: id bigint; post_id bigint > post.id",
            "mention: id bigint; alias text > account.alias",
            "topic: id text; parent_id text > topic.id");

    @Parameter(0)
    Engine engine = Engine.SQLITE;

    @Parameter(1)
    boolean hasExtension;

    private TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        // SQLite attempts a page merge for every delivery.
        office = engine == Engine.SQLITE
                ? new TestOffice(engine, directory.resolve("office.db").toString(), 0)
                : new TestOffice(engine, directory);
        if (hasExtension) {
            office.executeSql("CREATE EXTENSION citext");
        }
        office.setSchema(SCHEMA);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void holdsAChildUntilItsParentArrivesInAnyCase() throws SQLException {
        office.deliverChanges(
                "+account|Aé|c",
                "+account|x|null",
                "+post|1|Aé",
                "+post|2|aÉ",
                "+post|3|Bb",
                "+post|4|X",
                "+post|5|null",
                "+reply|1|3",
                "+mention|1|C",
                "+mention|2|Ab",
                "+topic|a|B",
                "+topic|b|A",
                "+topic|c|Cc",
                "+topic|é|C");
        assertThat(office.listExceptions())
                .containsExactlyInAnyOrder(
                        "HELD post|3", "HELD post|4", "HELD reply|1", "HELD mention|2", "HELD topic|c", "HELD topic|é");
        assertThat(office.queryRows("SELECT id FROM post ORDER BY id")).containsExactly("1", "2", "5");
        if (hasExtension) {
            assertThat(office.queryRows("SELECT DISTINCT pg_typeof(id)::text FROM account"))
                    .containsExactly("citext");
        }

        office.restartOffice();
        office.retryExceptions();
        office.deliverChanges("+account|bB|null", "~account|x|aB", "+topic|cC|null", "~post|1|ab");
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("HELD post|1", "HELD post|4");
        assertThat(office.queryRows("SELECT * FROM post ORDER BY id"))
                .containsExactly("1|Aé", "2|aÉ", "3|Bb", "5|null");
    }

    @Test
    void retainsAParentThatIsReferencedInAnotherCase() throws SQLException {
        office.deliverChanges(
                "+account|a|null",
                "+account|b|c",
                "+account|c|null",
                "+post|1|A",
                "+mention|1|C",
                "+topic|a|null",
                "+topic|b|A",
                "+topic|c|B",
                "+topic|é|É");
        office.deliverChanges("-account|a", "~account|b|é", "-account|c", "-topic|a", "-topic|b", "-topic|é");
        office.retryExceptions();
        assertThat(office.readEntries())
                .map(entry -> entry.state() + " " + entry.table() + entry.key() + " " + entry.blocker())
                .containsExactlyInAnyOrder(
                        "RETAINED account[a] post(1)",
                        "RETAINED account[b] mention(1)",
                        "RETAINED topic[a] topic(b)",
                        "RETAINED topic[b] topic(c)");
        assertThat(office.queryRows("SELECT * FROM account ORDER BY id")).containsExactly("a|null", "b|c");

        office.deliverChanges("-post|1", "-mention|1", "-topic|c");
        office.retryExceptions();
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.computeDifference(List.of("account|b|é"))).isEmpty();
    }

    @Test
    void changesTheCaseOfAReferencedValue() {
        office.deliverChanges(
                "+account|ab|null", "+account|b|cc", "+post|1|Ab", "+mention|1|Cc", "+topic|a|null", "+topic|b|a");
        office.deliverChanges(
                "+account|AB|null",
                "-account|ab",
                "~account|b|CC",
                "+post|2|aB",
                "+topic|A|null",
                "-topic|a",
                "+topic|B|a",
                "-topic|b",
                "+topic|c|b");
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.computeDifference(List.of(
                        "account|AB|null",
                        "account|b|CC",
                        "post|1|Ab",
                        "post|2|aB",
                        "mention|1|Cc",
                        "topic|A|null",
                        "topic|B|a",
                        "topic|c|b")))
                .isEmpty();
    }

    @Test
    void evictsStoredOrphansWhileTheKeyExists() throws SQLException {
        Schema withoutKeys = new Schema(SCHEMA.catalogId(), SCHEMA.tables(), List.of());
        office.setSchema(withoutKeys);
        office.deliverChanges("+account|a|null", "+account|x|null", "+post|1|A", "+post|2|X", "+reply|1|2");
        office.setSchema(SCHEMA);
        office.deliverChanges();
        assertThat(office.listExceptions()).containsExactlyInAnyOrder("HELD post|2", "HELD reply|1");
        assertThat(office.queryRows("SELECT id FROM post")).containsExactly("1");

        office.setSchema(withoutKeys);
        office.deliverChanges();
        assertThat(office.listExceptions()).isEmpty();
        assertThat(office.queryRows("SELECT id FROM post ORDER BY id")).containsExactly("1", "2");
    }

    /** Each row is a chunk, so the searches switch to an index, which the later writes to its table outdate. */
    @Test
    void findsRowsAcrossTheChunksOfALargeDelivery() throws SQLException {
        office.deliverChanges();
        office.setLargeDeliveries(true);
        office.deliverChunks(encodeNumberedChunks(
                "+account|a#|null", "+post|1#|A#", "+account|b#|null", "+post|2#|B#", "+post|3#|C#"));
        assertThat(office.listExceptions()).hasSize(10).allMatch(entry -> entry.startsWith("HELD post|3"));

        office.deliverChunks(encodeNumberedChunks("-post|3#", "-post|1#", "-account|b#", "-account|a#"));
        assertThat(office.listExceptions()).hasSize(10).allMatch(entry -> entry.startsWith("RETAINED account|b"));
        assertThat(office.queryRows("SELECT id FROM account")).hasSize(10);
    }

    /** Returns ten chunks for each of {@code changes}, with a digit in place of {@code #}. */
    private List<Message.Chunk> encodeNumberedChunks(String... changes) {
        List<Message.Chunk> chunks = new ArrayList<>();
        for (String change : changes) {
            IntStream.range(0, 10)
                    .forEach(digit ->
                            chunks.addAll(office.encodeChanges(List.of(change.replace("#", Integer.toString(digit))))));
        }
        return chunks;
    }

    /** Every text column of the result is citext at the source. */
    private static Schema parseSchema(String... definitions) {
        Schema schema = TestSchemas.parseSchema(definitions);
        List<Table> tables = schema.tables().stream()
                .map(table -> new Table(
                        table.id(),
                        table.namespace(),
                        table.name(),
                        table.columns().stream()
                                .map(CaseFoldedKeyTest::addCaseFolding)
                                .toList(),
                        table.keyColumns(),
                        table.uniqueKeys(),
                        List.of()))
                .toList();
        return new Schema(schema.catalogId(), tables, schema.foreignKeys());
    }

    private static Column addCaseFolding(Column column) {
        return column.sqlType().equals("text") ? column.withCaseFolding(FOLDING).withUserType(CITEXT) : column;
    }
}
