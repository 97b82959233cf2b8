package dev.slicerelay.office.apply.sqlite.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.office.apply.sql.SqlSession;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryFilesTest {
    /** The setting is global, so it needs a process of its own. */
    @Test
    void usesTheFallbackWithoutAWritableDirectory(@TempDir Path directory) throws Exception {
        Path fallback = directory.resolve("o'dd volume");
        Process child = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + directory.resolve("missing"),
                        "-Dorg.sqlite.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        TemporaryFilesTest.class.getName(),
                        fallback.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(new String(child.getInputStream().readAllBytes(), UTF_8).lines())
                .containsExactly(fallback.toString(), fallback.toString());
        assertThat(child.waitFor()).isZero();
    }

    /** Prints the temporary directories of the office and of SQLite. */
    @SuppressWarnings("SystemOut")
    public static void main(String[] arguments) throws SQLException {
        TemporaryFiles.registerFallback(Path.of(arguments[0]), false);
        System.out.println(TemporaryFiles.getDirectory());
        try (SqlSession session = SqliteSessions.openSession(":memory:")) {
            session.scanRows("PRAGMA temp_store_directory", result -> System.out.println(result.getString(1)));
        }
    }
}
