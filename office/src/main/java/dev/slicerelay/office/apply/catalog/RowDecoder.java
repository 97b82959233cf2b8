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
import org.jspecify.annotations.Nullable;

/** Converts stored values of some columns of a table to images of these columns. Not thread-safe. */
public final class RowDecoder implements RowMapper<byte[]> {
    private final ValueCodec codec;
    private final Surrogates surrogates;
    private final List<Column> definitions;
    private final boolean[] inKey;
    private final boolean[] isCompared;

    /** The values of one row, as {@link ValueCodec#readValue} returns them. */
    @FunctionalInterface
    public interface ValueSource {
        @Nullable
        Object getValue(int index) throws SQLException;
    }

    RowDecoder(ValueCodec codec, Surrogates surrogates, Schema schema, int tableIndex, List<Integer> columns) {
        this.codec = codec;
        this.surrogates = surrogates;
        Table table = schema.getTable(tableIndex);
        definitions = table.getColumns(columns);
        inKey = new boolean[columns.size()];
        isCompared = new boolean[columns.size()];
        Set<Integer> comparedColumns = schema.listComparedColumns(tableIndex);
        for (int index = 0; index < inKey.length; index++) {
            Integer column = columns.get(index);
            inKey[index] = table.keyColumns().contains(column);
            isCompared[index] = comparedColumns.contains(column);
        }
    }

    @Override
    public byte[] mapRow(ResultSet result) throws SQLException {
        return decodeValues(index -> codec.readValue(result, index + 1));
    }

    public byte[] decodeValues(ValueSource values) throws SQLException {
        RowWriter output = new RowWriter(inKey.length);
        for (int index = 0; index < inKey.length; index++) {
            Object value = values.getValue(index);
            if (value == null) {
                output.addNull();
                continue;
            }
            try {
                codec.decodeNonNull(definitions.get(index), isCompared[index], value, output);
            } catch (MalformedDataException e) {
                surrogates.addSurrogate(definitions.get(index), value, inKey[index], output);
            }
        }
        return output.finishRow();
    }
}
