package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test of a subclass on a new SQLite office and on a new PostgreSQL office. */
@ParameterizedClass
@EnumSource(Engine.class)
abstract class OfficeTestBase {
    @Parameter
    Engine engine = Engine.SQLITE;

    TestOffice office;

    @BeforeEach
    void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(engine, directory);
    }

    @AfterEach
    void closeOffice() throws SQLException {
        office.close();
    }

    /** Scans the office for a comparison, after which it uses its bulk path again in spite of earlier local writes. */
    void auditOffice() {
        office.computeDifference(List.of());
    }
}
