package dev.slicerelay.office.apply.sqlite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;
import org.sqlite.core.NativeDB;

/**
 * Binds the parameters of a prepared statement through the driver's native methods. Not thread-safe.
 *
 * <p>The JDBC setters box each number, and convert UTF-8 to a String and back, which costs more than SQLite's own insert
 * (journal/large-deliveries.md). The native methods are package-private, hence the method handles. SQLite copies each
 * array before the call returns.
 */
final class NativeStatement {
    private static final MethodHandle BIND_NULL = findBindMethod("bind_null");
    private static final MethodHandle BIND_LONG = findBindMethod("bind_long", long.class);
    private static final MethodHandle BIND_DOUBLE = findBindMethod("bind_double", double.class);
    private static final MethodHandle BIND_TEXT = findBindMethod("bind_text_utf8", byte[].class);
    private static final MethodHandle BIND_BLOB = findBindMethod("bind_blob", byte[].class);

    private final CoreStatement statement;
    private final NativeDB database;
    private final long pointer;

    /** The instance must not be used after any method has thrown, or after {@code prepared} is closed. */
    NativeStatement(PreparedStatement prepared) throws SQLException {
        statement = (CoreStatement) prepared;
        database = (NativeDB) statement.getDatabase();
        pointer = statement.pointer.safeRunLong((_, address) -> address);
    }

    void bindNull(int parameter) throws SQLException {
        try {
            requireSuccess((int) BIND_NULL.invokeExact(database, pointer, parameter));
        } catch (Throwable e) {
            throw rethrowUnchecked(e);
        }
    }

    void bindLong(int parameter, long value) throws SQLException {
        try {
            requireSuccess((int) BIND_LONG.invokeExact(database, pointer, parameter, value));
        } catch (Throwable e) {
            throw rethrowUnchecked(e);
        }
    }

    void bindDouble(int parameter, double value) throws SQLException {
        try {
            requireSuccess((int) BIND_DOUBLE.invokeExact(database, pointer, parameter, value));
        } catch (Throwable e) {
            throw rethrowUnchecked(e);
        }
    }

    void bindText(int parameter, byte[] utf8) throws SQLException {
        try {
            requireSuccess((int) BIND_TEXT.invokeExact(database, pointer, parameter, utf8));
        } catch (Throwable e) {
            throw rethrowUnchecked(e);
        }
    }

    void bindBlob(int parameter, byte[] value) throws SQLException {
        try {
            requireSuccess((int) BIND_BLOB.invokeExact(database, pointer, parameter, value));
        } catch (Throwable e) {
            throw rethrowUnchecked(e);
        }
    }

    void bindObject(int parameter, @Nullable Object value) throws SQLException {
        switch (value) {
            case null -> bindNull(parameter);
            case Long number -> bindLong(parameter, number);
            case Double number -> bindDouble(parameter, number);
            case byte[] bytes -> bindBlob(parameter, bytes);
            default -> bindText(parameter, ((String) value).getBytes(UTF_8));
        }
    }

    /** Returns the number of affected rows. */
    int executeUpdate() throws SQLException {
        return (int) database.executeUpdate(statement, null);
    }

    /** Returns the value at {@code columnIndex}, from 0, of a query's only row. A result set would read the column names. */
    long queryLong(int columnIndex) throws SQLException {
        if (!database.execute(statement, null)) {
            throw new SQLException("the query returned no row");
        }
        long value = database.column_long(pointer, columnIndex);
        database.reset(pointer);
        return value;
    }

    private static MethodHandle findBindMethod(String name, Class<?>... valueType) {
        try {
            return MethodHandles.privateLookupIn(NativeDB.class, MethodHandles.lookup())
                    .findVirtual(
                            NativeDB.class,
                            name,
                            MethodType.methodType(int.class, long.class, int.class)
                                    .appendParameterTypes(valueType));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot access NativeDB." + name + "; put sqlite-jdbc on the class path", e);
        }
    }

    private static void requireSuccess(int resultCode) throws SQLException {
        if (resultCode != Codes.SQLITE_OK) {
            throw DB.newSQLException(resultCode, "cannot bind a parameter");
        }
    }

    /** Throws {@code cause} if it is unchecked. Otherwise it is a SQLException, which is returned. */
    private static SQLException rethrowUnchecked(Throwable cause) {
        return switch (cause) {
            case Error error -> throw error;
            case RuntimeException exception -> throw exception;
            default -> (SQLException) cause;
        };
    }
}
