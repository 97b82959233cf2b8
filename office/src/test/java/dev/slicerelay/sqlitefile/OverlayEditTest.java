package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.overlay.OverlayFile;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class OverlayEditTest {
    private static final int PAGE_SIZE = 1024;

    @TempDir
    Path directory;

    private TestDatabase database;

    @BeforeEach
    void createDatabase() throws SQLException {
        database = new TestDatabase(directory.resolve("test.db"), PAGE_SIZE);
        database.executeSql("CREATE TABLE item (id INTEGER PRIMARY KEY, body); CREATE TABLE copy (id, body)");
        database.insertSeries("item", 2000, "n, zeroblob(n)");
    }

    @Test
    void statementsSeeTheMergeAndCommitWithIt() throws IOException, SQLException {
        try (FileTransaction transaction = new FileTransaction(database.file(), PAGE_SIZE)) {
            InPlaceEditor editor = new InPlaceEditor(transaction);
            deleteItems(editor, 1, 500);
            try (OverlayEdit edit = editor.openOverlay(directory)) {
                executeSql(
                        edit,
                        "INSERT INTO copy SELECT * FROM item",
                        "BEGIN",
                        "INSERT INTO copy SELECT * FROM item",
                        "PRAGMA cache_size = 1",
                        "DELETE FROM item",
                        "ROLLBACK",
                        "DELETE FROM item WHERE id > 1900",
                        "CREATE INDEX copy_id ON copy (id)");
                assertThat(editor.tryAdoptOverlay(edit)).isTrue();
                editor.commitChanges();
            }
        }

        database.assertIntegrity();
        assertThat(database.queryRows("SELECT min(id), max(id) FROM item")).containsExactly(List.of(501L, 1900L));
        assertThat(database.queryLong("SELECT count(*) FROM copy INDEXED BY copy_id WHERE id > 0"))
                .isEqualTo(1500);
    }

    @Test
    void editIsInvalidAfterAChangeOfAPageThatItHasRead() throws IOException, SQLException {
        try (FileTransaction transaction = new FileTransaction(database.file(), PAGE_SIZE)) {
            InPlaceEditor editor = new InPlaceEditor(transaction);
            try (OverlayEdit edit = editor.openOverlay(directory)) {
                executeSql(edit, "INSERT INTO copy SELECT * FROM item WHERE id = 1");
                deleteItems(editor, 1, 1);
                assertThat(editor.tryAdoptOverlay(edit)).isFalse();
                editor.commitChanges();
            }
        }

        database.assertIntegrity();
        assertThat(database.queryLong("SELECT count(*) FROM copy")).isZero();
    }

    private void deleteItems(DatabaseEditor editor, int firstId, int lastId) throws IOException {
        try (SortSpace space = new SortSpace(directory, 1 << 20)) {
            ChangeSorter changes = new ChangeSorter(space, KeyOrder.ROWID);
            for (int id = firstId; id <= lastId; id++) {
                changes.addRowDelete(id);
            }
            editor.mergeChanges(2, KeyOrder.ROWID, changes.openCursor(), 0, null);
        }
    }

    private static void executeSql(OverlayEdit edit, String... statements) throws IOException, SQLException {
        try (OverlayFile file = new OverlayFile(edit.getVersion());
                SqlSession session = file.openSession()) {
            for (String sql : statements) {
                session.executeSql(sql);
            }
        }
    }
}
