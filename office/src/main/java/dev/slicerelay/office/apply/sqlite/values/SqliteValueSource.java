package dev.slicerelay.office.apply.sqlite.values;

import dev.slicerelay.model.Column;
import dev.slicerelay.office.apply.catalog.RowDecoder;
import dev.slicerelay.office.apply.sqlite.syntax.SqliteAffinity;
import java.nio.charset.Charset;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;

/** Reads the current row of a query. {@link ResultSet#getObject} is several times slower, because it wraps each text in a direct buffer. */
final class SqliteValueSource implements RowDecoder.ValueSource {
    private final DB database;
    private final long statement;
    private final Charset encoding;
    private final Map<Integer, Optional<SqliteAffinity>> affinitiesByIndex = new HashMap<>();

    SqliteValueSource(CoreStatement query, Charset encoding) throws SQLException {
        database = query.getDatabase();
        statement = query.pointer.safeRunLong((_, pointer) -> pointer);
        this.encoding = encoding;
    }

    @Override
    public @Nullable Object getValue(int index) throws SQLException {
        return switch (database.column_type(statement, index)) {
            case Codes.SQLITE_INTEGER -> database.column_long(statement, index);
            case Codes.SQLITE_FLOAT -> database.column_double(statement, index);
            case Codes.SQLITE_TEXT -> new String(database.column_blob(statement, index), encoding);
            case Codes.SQLITE_BLOB -> database.column_blob(statement, index);
            default -> null;
        };
    }

    /** Text neither sorts nor compares like the number that it spells, so only the column's affinity may have converted either. */
    @Override
    public void checkStorageClass(int index, Column column, Object value) throws SQLException {
        boolean isBoundAsNumber = switch (column.kind()) {
            case INTEGER, BOOLEAN, REAL, DOUBLE, DECIMAL, AMOUNT -> true;
            default -> false;
        };
        if (isBoundAsNumber
                ? value instanceof String && !value.equals(SqliteValueCodec.NAN)
                : value instanceof Number) {
            SqliteValueCodec.requireValid(
                    column,
                    findAffinity(index)
                            .map(affinity ->
                                    isBoundAsNumber ? affinity == SqliteAffinity.TEXT : affinity != SqliteAffinity.BLOB)
                            .orElse(true));
        }
    }

    /** Returns nothing for an expression, whose value a migration has yet to store. */
    private Optional<SqliteAffinity> findAffinity(int index) throws SQLException {
        if (!affinitiesByIndex.containsKey(index)) {
            affinitiesByIndex.put(
                    index,
                    database.column_table_name(statement, index) == null
                            ? Optional.empty()
                            : Optional.of(SqliteAffinity.fromType(
                                    Objects.requireNonNullElse(database.column_decltype(statement, index), ""))));
        }
        return Objects.requireNonNull(affinitiesByIndex.get(index));
    }
}
