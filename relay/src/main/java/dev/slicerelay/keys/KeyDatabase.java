package dev.slicerelay.keys;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.io.RowMapper;
import dev.slicerelay.io.Statements;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** A connection to a SQLite file of this package. Each failure is an {@link UncheckedIOException}. Not thread-safe. */
final class KeyDatabase implements AutoCloseable {
    private final Path file;
    private final Connection connection;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    KeyDatabase(Path file) {
        this.file = file;
        SQLiteConfig config = new SQLiteConfig();
        config.setGetGeneratedKeys(false);
        try {
            FileOperations.createPrivateDirectories(requireNonNull(file.getParent()));
            connection = config.createConnection("jdbc:sqlite:" + file.toUri());
        } catch (SQLException | IOException e) {
            throw createFailure(e);
        }
    }

    /** Deletes the file with its WAL. */
    static void deleteFiles(Path file) {
        try {
            for (String suffix : List.of("-wal", "-shm", "")) {
                Files.deleteIfExists(file.resolveSibling(file.getFileName() + suffix));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + file, e);
        }
    }

    /** Executes the statements of {@code script}. */
    void executeScript(String script) {
        try (Statement statement = connection.createStatement()) {
            statement.executeUpdate(script);
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    void executeResource(String name) {
        executeScript(FileOperations.readResource(KeyDatabase.class, name));
    }

    int executeUpdate(String sql, @Nullable Object... parameters) {
        try {
            PreparedStatement statement = prepareStatement(sql);
            Statements.bindParameters(statement, parameters);
            return statement.executeUpdate();
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    <T> List<T> queryRows(String sql, RowMapper<T> mapper, @Nullable Object... parameters) {
        try {
            return Statements.queryRows(prepareStatement(sql), mapper, parameters);
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    /** Returns 0 for NULL. */
    long queryLong(String sql, @Nullable Object... parameters) {
        return queryRows(sql, result -> result.getLong(1), parameters).getFirst();
    }

    /** Streams a result whose two columns are keys. */
    void scanPairs(String sql, BiConsumer<byte[], byte[]> consumer) {
        try (ResultSet result = prepareStatement(sql).executeQuery()) {
            while (result.next()) {
                consumer.accept(result.getBytes(1), result.getBytes(2));
            }
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }

    private PreparedStatement prepareStatement(String sql) throws SQLException {
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statements.put(sql, statement);
        }
        return statement;
    }

    private UncheckedIOException createFailure(Exception cause) {
        return new UncheckedIOException("cannot use " + file + ": " + cause.getMessage(), new IOException(cause));
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw createFailure(e);
        }
    }
}
