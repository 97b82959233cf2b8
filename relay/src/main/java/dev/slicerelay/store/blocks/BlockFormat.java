package dev.slicerelay.store.blocks;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the blocks of one table share: the layout of their rows, and a symbol table for each column of text. Immutable. */
public final class BlockFormat {
    private static final int MIN_COLUMN_SAMPLE_BYTES = 1 << 10;
    private static final int MAX_COLUMN_SAMPLE_BYTES = 24 << 10;

    final int[] allColumns;
    final boolean[] longColumns;
    final @Nullable SymbolTable[] symbolTables;

    private final int id;
    private final int owner;
    private final int layoutVersion;

    private BlockFormat(int id, int owner, int layoutVersion, int columnCount) {
        this.id = id;
        this.owner = owner;
        this.layoutVersion = layoutVersion;

        allColumns = IntStream.range(0, columnCount).toArray();
        longColumns = new boolean[columnCount];
        symbolTables = new SymbolTable[columnCount];
    }

    /** Returns a format for images like those of {@code sample}. {@code owner} and {@code layoutVersion} identify their layout. */
    public static BlockFormat trainFormat(
            int id, int owner, int layoutVersion, List<Column> columns, List<byte[]> sample) {
        BlockFormat format = new BlockFormat(id, owner, layoutVersion, columns.size());
        List<RowReader> rows =
                sample.stream().map(image -> new RowReader(columns).wrap(image)).toList();
        for (int column = 0; column < columns.size(); column++) {
            format.longColumns[column] = columns.get(column).kind().isLong();
            if (!format.longColumns[column] && !columns.get(column).sqlType().equals("uuid")) {
                format.symbolTables[column] = trainColumn(rows, column);
            }
        }
        return format;
    }

    private static @Nullable SymbolTable trainColumn(List<RowReader> rows, int column) {
        int byteCount = rows.stream().mapToInt(row -> row.getLength(column)).sum();
        if (byteCount < MIN_COLUMN_SAMPLE_BYTES) {
            return null;
        }
        List<byte[]> values = new ArrayList<>();
        for (int index = 0; index < rows.size(); index += Math.ceilDiv(byteCount, MAX_COLUMN_SAMPLE_BYTES)) {
            RowReader row = rows.get(index);
            int offset = row.getOffset(column);
            values.add(Arrays.copyOfRange(
                    row.getArray(), offset, offset + row.getLength(column) + SymbolTable.MAX_SYMBOL_BYTES));
        }
        return SymbolTable.trainTable(values);
    }

    public int getId() {
        return id;
    }

    public int getOwner() {
        return owner;
    }

    public int getLayoutVersion() {
        return layoutVersion;
    }

    public void writeTo(ByteWriter output) {
        IntStream.of(id, owner, layoutVersion, longColumns.length).forEach(output::writeVarint);
        for (int column = 0; column < longColumns.length; column++) {
            SymbolTable symbols = symbolTables[column];
            output.writeBoolean(longColumns[column]);
            output.writeBoolean(symbols != null);
            if (symbols != null) {
                symbols.writeTo(output);
            }
        }
    }

    public static BlockFormat readFrom(ByteReader input) {
        BlockFormat format = new BlockFormat(
                (int) input.readVarint(), (int) input.readVarint(), (int) input.readVarint(), input.readLength());
        for (int column = 0; column < format.longColumns.length; column++) {
            format.longColumns[column] = input.readBoolean();
            format.symbolTables[column] = input.readBoolean() ? SymbolTable.readFrom(input) : null;
        }
        return format;
    }
}
