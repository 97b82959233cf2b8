package dev.slicerelay.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.testkit.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/** An office's SQLite database, as local programs and backups use it. It shares no code with the office's own reads. */
final class OfficeFile {
    private final Path directory;
    private @Nullable Connection connection;

    /** The content of each file, as a crash or a snapshot of the file system would leave it. */
    record Snapshot(Map<Path, byte[]> files) {
        static final Snapshot EMPTY = new Snapshot(Map.of());
    }

    OfficeFile(Path directory) {
        this.directory = FileTrees.createDirectory(directory);
    }

    String getPath() {
        return directory.resolve("office.db").toString();
    }

    OfficeState readState(Schema schema) {
        Map<RowId, byte[]> storedRows = new LinkedHashMap<>();
        for (Table table : schema.tables()) {
            for (Object[] values : queryRows("SELECT " + formatColumns(table.columns()) + " FROM " + table.name())) {
                byte[] image = Images.encodeImage(values.length, column -> values[column]);
                assertThat(storedRows.put(RowId.fromImage(table, image), image))
                        .as("a duplicate in %s", table.name())
                        .isNull();
            }
        }
        Map<RowId, byte[]> rows = new HashMap<>(storedRows);
        Map<RowId, ExceptionEntry.State> exceptions = new HashMap<>();
        // Higher indexes belong to tables that are no longer replicated.
        for (Object[] values : queryRows(
                "SELECT table_index, row_key, upper(state), image FROM _slicerelay_exception WHERE table_index < ?",
                schema.tables().size())) {
            RowId id = RowId.fromKey(schema.getTable((Integer) values[0]), (byte[]) values[1]);
            exceptions.put(id, ExceptionEntry.State.valueOf((String) values[2]));
            rows.compute(id, (_, _) -> (byte[]) values[3]);
        }
        return new OfficeState(readPosition(), schema, storedRows, rows, exceptions, readRetiredRows(schema));
    }

    private Set<RowId> readRetiredRows(Schema schema) {
        Set<RowId> rows = new HashSet<>();
        for (Object[] values : queryRows(
                "SELECT table_index, row_key, (SELECT local_definition FROM _slicerelay_schema)"
                        + " FROM _slicerelay_exception WHERE table_index >= ?",
                schema.tables().size())) {
            Table table = SchemaCodec.decodeSchema((byte[]) values[2]).getTable((Integer) values[0]);
            rows.add(RowId.fromKey(table, (byte[]) values[1]));
        }
        return rows;
    }

    private Position readPosition() {
        long[] values = Stream.of(queryRows("SELECT epoch, horizon, created_micros FROM _slicerelay_state")
                        .getFirst())
                .mapToLong(value -> ((Number) value).longValue())
                .toArray();
        return new Position(values[0], values[1], values[2]);
    }

    /** Returns the names of the tables or triggers that match the GLOB {@code pattern}. */
    List<String> listObjects(String type, String pattern) {
        return queryRows("SELECT name FROM sqlite_schema WHERE type = ? AND name GLOB ? ORDER BY 1", type, pattern)
                .stream()
                .map(values -> (String) values[0])
                .toList();
    }

    static String formatColumns(List<Column> columns) {
        return columns.stream().map(Column::name).collect(Collectors.joining(", "));
    }

    /** Runs any statement. One that a constraint or a trigger refuses has no effect. */
    List<Object[]> queryRows(String sql, @Nullable Object... parameters) {
        List<Object[]> rows = new ArrayList<>();
        try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            if (statement.execute()) {
                for (ResultSet result = statement.getResultSet(); result.next(); ) {
                    Object[] values = new Object[result.getMetaData().getColumnCount()];
                    for (int index = 0; index < values.length; index++) {
                        values[index] = result.getObject(index + 1);
                    }
                    rows.add(values);
                }
            }
        } catch (SQLException e) {
            if (e.getErrorCode() != SQLiteErrorCode.SQLITE_CONSTRAINT.code) {
                throw new AssertionError(sql + " failed: " + e.getMessage(), e);
            }
        }
        return rows;
    }

    private Connection getConnection() throws SQLException {
        if (connection == null) {
            connection = DriverManager.getConnection("jdbc:sqlite:" + getPath() + "?synchronous=OFF");
        }
        return connection;
    }

    Snapshot takeSnapshot() {
        Map<Path, byte[]> files = new HashMap<>();
        try {
            for (String suffix : List.of("", "-wal", "-verified")) {
                Path file = Path.of(getPath() + suffix);
                if (Files.exists(file)) {
                    files.put(file, Files.readAllBytes(file));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Snapshot(files);
    }

    /** The office must have closed the database. */
    void restoreSnapshot(Snapshot snapshot) {
        try {
            try (Connection _ = connection) {
                connection = null;
            }
            FileTrees.deleteTree(directory);
            Files.createDirectory(directory);
            for (Map.Entry<Path, byte[]> file : snapshot.files().entrySet()) {
                Files.write(file.getKey(), file.getValue());
            }
        } catch (IOException | SQLException e) {
            throw new IllegalStateException("cannot restore " + directory, e);
        }
    }
}
