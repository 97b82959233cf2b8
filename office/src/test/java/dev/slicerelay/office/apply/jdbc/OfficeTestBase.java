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
public abstract class OfficeTestBase {
    @Parameter
    public Engine engine = Engine.SQLITE;

    public TestOffice office;

    @BeforeEach
    public void openOffice(@TempDir Path directory) throws SQLException {
        office = new TestOffice(engine, directory);
    }

    @AfterEach
    public void closeOffice() throws SQLException {
        office.close();
    }

    /** Scans the office for a comparison, after which it uses its bulk path again in spite of earlier local writes. */
    public void auditOffice() {
        office.computeDifference(List.of());
    }
}
