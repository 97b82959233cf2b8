package dev.slicerelay.office.apply.sqlite;

import dev.slicerelay.office.apply.catalog.Surrogates;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sqlite.storage.WriteAheadLog;
import java.sql.SQLException;

/** Gives the tests of subpackages access to {@link SqliteDialect}. */
public final class SqliteDialects {
    private SqliteDialects() {}

    public static Dialect createReader(SqlSession session) throws SQLException {
        return new SqliteDialect(session, new Surrogates(), null);
    }

    public static WriteAheadLog getLog(Dialect writer) {
        return ((SqliteDialect) writer).getLog();
    }
}
