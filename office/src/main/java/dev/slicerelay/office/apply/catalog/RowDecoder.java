package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.io.RowMapper;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Converts stored values of some columns of a table to images of these columns. Not thread-safe. */
public final class RowDecoder implements RowMapper<byte[]> {
    private final ValueCodec codec;
    private final Surrogates surrogates;
    private final List<Column> definitions;
    private final boolean[] inKey;
    private final Schema schema;
    private final int tableIndex;
    private final List<Integer> columns;

    /** Computed at first use, because it visits every foreign key and a binding creates decoders for every table. */
    private boolean @Nullable [] isCompared;

    /** The values of one row, as the driver returns them. */
    @FunctionalInterface
    public interface ValueSource {
        @Nullable
        Object getValue(int index) throws SQLException;

        /** Throws {@link MalformedDataException} if no write of {@code column} would have stored {@code value} in this form. */
        default void checkStorageClass(int index, Column column, Object value) throws SQLException {}
    }

    RowDecoder(ValueCodec codec, Surrogates surrogates, Schema schema, int tableIndex, List<Integer> columns) {
        this.codec = codec;
        this.surrogates = surrogates;
        this.schema = schema;
        this.tableIndex = tableIndex;
        this.columns = columns;
        Table table = schema.getTable(tableIndex);
        definitions = table.getColumns(columns);
        inKey = new boolean[columns.size()];
        for (int index = 0; index < inKey.length; index++) {
            inKey[index] = table.keyColumns().contains(columns.get(index));
        }
    }

    /** Lets invalid values of the columns that match {@code filter} be bound again, as those of the key can. Returns this decoder. */
    RowDecoder rememberInvalidValues(Predicate<Column> filter) {
        for (int index = 0; index < inKey.length; index++) {
            inKey[index] |= filter.test(definitions.get(index));
        }
        return this;
    }

    private boolean[] findComparedColumns() {
        Set<Integer> comparedColumns = schema.listComparedColumns(tableIndex);
        boolean[] result = new boolean[columns.size()];
        for (int index = 0; index < result.length; index++) {
            result[index] = comparedColumns.contains(columns.get(index));
        }
        return result;
    }

    @Override
    public byte[] mapRow(ResultSet result) throws SQLException {
        return decodeValues(codec.createValueSource(result));
    }

    public byte[] decodeValues(ValueSource values) throws SQLException {
        if (isCompared == null) {
            isCompared = findComparedColumns();
        }
        RowWriter output = new RowWriter(inKey.length);
        for (int index = 0; index < inKey.length; index++) {
            Object value = values.getValue(index);
            if (value == null) {
                output.addNull();
                continue;
            }
            try {
                values.checkStorageClass(index, definitions.get(index), value);
                codec.decodeNonNull(definitions.get(index), isCompared[index], value, output);
            } catch (MalformedDataException e) {
                surrogates.addSurrogate(definitions.get(index), value, inKey[index], output);
            }
        }
        return output.finishRow();
    }
}
