package dev.slicerelay.office.apply.sqlite.values;

import dev.slicerelay.office.apply.sql.SqlSession;
import java.sql.SQLException;

/** The SQL functions that each of the office's connections has. */
public final class SqliteFunctions {
    private SqliteFunctions() {}

    public static void registerFunctions(SqlSession session) throws SQLException {
        ExactNumberFunction.registerFunction(session.getConnection());
        DigitsFunctions.registerFunctions(session.getConnection());
        OfficeConnectionFunction.registerFunction(session.getConnection());
    }
}
