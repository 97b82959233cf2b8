package dev.slicerelay.office.apply.sqlite.session;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.CoreStatement;

/** Executes a prepared statement through the public core of the driver, which has less overhead than its JDBC layer. */
public final class NativeStatement {
    private final CoreStatement statement;

    public NativeStatement(PreparedStatement prepared) {
        statement = (CoreStatement) prepared;
    }

    /** Returns the number of affected rows. */
    public int executeUpdate(@Nullable Object[] parameters) throws SQLException {
        return (int) statement.getDatabase().executeUpdate(statement, parameters);
    }

    /** Returns the value at {@code columnIndex}, from 0, of the query's only row. A result set would read the column names. */
    public long queryLong(int columnIndex) throws SQLException {
        if (!statement.getDatabase().execute(statement, null)) {
            throw new SQLException("the query returned no row");
        }
        return statement.pointer.safeRunLong((database, pointer) -> {
            long value = database.column_long(pointer, columnIndex);
            database.reset(pointer);
            return value;
        });
    }
}
