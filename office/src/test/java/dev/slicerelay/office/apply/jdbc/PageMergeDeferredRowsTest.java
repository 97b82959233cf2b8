package dev.slicerelay.office.apply.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Message;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Long ascending sequences of rows, which a merge encodes in a second pass over the chunks. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class PageMergeDeferredRowsTest {
    private static final int ROW_COUNT = 8_000;

    private final TestOffice office;
    private final List<Message.Chunk> chunks = new ArrayList<>();
    private final Map<Integer, String> expectedProducts = new TreeMap<>();
    private int passCount;

    PageMergeDeferredRowsTest(@TempDir Path directory) throws SQLException {
        office = new TestOffice(
                TestOffice.Engine.SQLITE, directory.resolve("office.db").toString(), 0);
        office.deliverChanges("+kind|1|tools|null", "+kind|2|toys|null");
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    @Test
    void mergesParentsAndChildren() throws SQLException {
        putProducts("+", 1, 1);
        addChunks(IntStream.range(0, ROW_COUNT).mapToObj(id -> "+price|" + id + "|" + id + "|9.50"));

        assertMergedInTwoPasses();
        assertThat(office.queryRows("SELECT count(*) FROM price")).containsExactly(String.valueOf(ROW_COUNT));
    }

    @Test
    void lastChangeOfARepeatedKeyWins() throws SQLException {
        putProducts("+", 1, 1);
        putProducts("~", 2, 2);
        addChunks(Stream.of("-product|7001"));
        expectedProducts.remove(7001);

        assertMergedInTwoPasses();
    }

    @Test
    void updatesKeepLocalValues() throws SQLException {
        putProducts("+", 1, 1);
        assertMergedInTwoPasses();
        office.executeSql("ALTER TABLE product ADD COLUMN shelf DEFAULT 0", "UPDATE product SET shelf = id");
        putProducts("~", 1, 2);

        assertMergedInTwoPasses();
        assertThat(office.queryRows("SELECT id FROM product WHERE shelf <> id")).isEmpty();
    }

    @Test
    void missingParentDeclinesTheMerge() {
        putProducts("+", 1, 1);
        addChunks(Stream.of("+product|9000|z|saw|3"));

        office.deliverChunks(chunks);

        assertThat(office.listExceptions()).containsExactly("HELD product|9000");
    }

    private void putProducts(String operation, int idStep, int kindId) {
        List<String> changes = new ArrayList<>();
        for (int id = 0; id < ROW_COUNT; id += idStep) {
            String row = id + "|code" + id + "|" + "n".repeat(200 + id % 50) + "|" + kindId;
            expectedProducts.put(id, row);
            changes.add(operation + "product|" + row);
        }
        addChunks(changes.stream());
    }

    private void addChunks(Stream<String> changes) {
        changes.gather(Gatherers.windowFixed(500)).map(office::encodeChanges).forEachOrdered(chunks::addAll);
    }

    private void assertMergedInTwoPasses() throws SQLException {
        passCount = 0;
        office.deliverChunks(() -> {
            passCount++;
            return chunks.iterator();
        });
        chunks.clear();

        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(passCount).isEqualTo(2);
        assertThat(office.queryRows("SELECT id, code, name, kind_id FROM product ORDER BY id"))
                .isEqualTo(List.copyOf(expectedProducts.values()));
        assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
    }
}
