package dev.slicerelay.edge;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.RowColumns;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.SlotEdits;
import dev.slicerelay.store.sets.SlotRanks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * The binary form of the edits of one record: their {@link SlotEdits.Form}, each edit that a row uses, and each row's index among those. A bitmap of
 * ranks is a list of gaps if that is shorter. The edits and the indexes are compressed as the rows of two chunks.
 */
final class EditCodec {
    private static final int INDEX_TABLE = 0;
    private static final int EDIT_TABLE = 1;
    private static final Schema SCHEMA = new Schema(
            0, List.of(createTable(ValueKind.INTEGER), createTable(ValueKind.BYTES, ValueKind.BYTES)), List.of());

    private static final int BITMAP = 0;
    private static final int GAP_LIST = 1;
    private static final int BITS_PER_GAP = 12;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private EditCodec() {}

    private static Table createTable(ValueKind... kinds) {
        List<Column> columns = Stream.of(kinds)
                .map(kind -> new Column(0, "", kind, 0, "", true))
                .toList();
        return new Table(0, "", "", columns, List.of(0), List.of(), List.of());
    }

    /** {@code editNumbers} names the edit of each row. */
    static void writeEdits(SlotEdits edits, int[] editNumbers, ByteWriter output) {
        int[] indexesByNumber = new int[edits.size()];
        IntArrayList usedNumbers = new IntArrayList();
        RowColumns.Builder indexes = startChunk(INDEX_TABLE, editNumbers.length);
        for (int row = 0; row < editNumbers.length; row++) {
            if (indexesByNumber[editNumbers[row]] == 0) {
                usedNumbers.add(editNumbers[row]);
                indexesByNumber[editNumbers[row]] = usedNumbers.size();
            }
            indexes.setLong(0, row, indexesByNumber[editNumbers[row]] - 1L);
        }
        SlotEdits.Form form = edits.getForm();
        output.writeBoolean(form.replaces());
        RowColumns.Builder bitmaps = startChunk(EDIT_TABLE, usedNumbers.size());
        writeRanks(form.removed(), encodeBitmaps(edits, usedNumbers, 0, bitmaps), output);
        writeRanks(form.added(), encodeBitmaps(edits, usedNumbers, 1, bitmaps), output);
        output.writeVarint(usedNumbers.size());
        writeChunk(EDIT_TABLE, bitmaps, usedNumbers.size(), output);
        if (usedNumbers.size() > 1) {
            writeChunk(INDEX_TABLE, indexes, editNumbers.length, output);
        }
    }

    /** Sets {@code column} of {@code bitmaps} to the removed or else the added ranks of each edit, and returns whether there are any. */
    private static boolean encodeBitmaps(
            SlotEdits edits, IntArrayList numbers, int column, RowColumns.Builder bitmaps) {
        SlotEdits.Form form = edits.getForm();
        int offset = column * form.removed().getWordCount();
        int wordCount = (column == 0 ? form.removed() : form.added()).getWordCount();
        ByteWriter bytes = bitmaps.getByteStrings();
        int oldSize = bytes.size();
        for (int index = 0; index < numbers.size(); index++) {
            int start = bytes.size();
            encodeBitmap(edits.getWords(), numbers.getInt(index) * form.getLength() + offset, wordCount, bytes);
            bitmaps.setByteString(column, index, start, bytes.size() - start);
        }
        return bytes.size() > oldSize;
    }

    private static void writeRanks(SlotRanks ranks, boolean isUsed, ByteWriter output) {
        long[] words = isUsed ? ranks.getSlots().toLongArray() : new long[0];
        ByteWriter bytes = new ByteWriter();
        encodeBitmap(words, 0, words.length, bytes);
        output.writeVarint(words.length);
        output.writeBytes(bytes.toByteArray());
    }

    /** Returns the edits, and sets each of {@code editNumbers}. */
    static SlotEdits readEdits(ByteReader input, int[] editNumbers) {
        SlotEdits.Form form = new SlotEdits.Form(input.readBoolean(), readRanks(input), readRanks(input));
        SlotEdits edits = new SlotEdits(form);
        RowBlock bitmaps = readChunk(EDIT_TABLE, input.readInt(editNumbers.length), input);
        edits.reserveEdits(bitmaps.getRowCount());
        for (int index = 0; index < edits.size(); index++) {
            int offset = index * form.getLength();
            Row row = bitmaps.moveTo(index);
            decodeColumn(row, 0, form.removed(), edits.getWords(), offset);
            decodeColumn(
                    row,
                    1,
                    form.added(),
                    edits.getWords(),
                    offset + form.removed().getWordCount());
        }
        long[] indexes = edits.size() > 1
                ? readChunk(INDEX_TABLE, editNumbers.length, input).getValues(0)
                : new long[editNumbers.length];
        for (int row = 0; row < editNumbers.length; row++) {
            if (indexes[row] < 0 || indexes[row] >= edits.size()) {
                throw new MalformedDataException("a row names edit " + indexes[row] + " of " + edits.size());
            }
            editNumbers[row] = (int) indexes[row];
        }
        return edits;
    }

    private static SlotRanks readRanks(ByteReader input) {
        long[] words = new long[input.readInt(SetStore.MAX_SLOTS / Long.SIZE)];
        byte[] bytes = input.readBytes();
        decodeBitmap(bytes, 0, bytes.length, words.length * Long.SIZE, words, 0);
        return new SlotRanks(BitSet.valueOf(words));
    }

    private static void decodeColumn(Row row, int column, SlotRanks ranks, long[] words, int offset) {
        int start = row.getOffset(column);
        decodeBitmap(row.getArray(), start, start + row.getLength(column), ranks.size(), words, offset);
    }

    private static RowColumns.Builder startChunk(int table, int rowCount) {
        RowColumns.Builder builder = new RowColumns.Builder();
        builder.startRows(SCHEMA.getTable(table).columns(), rowCount);
        return builder;
    }

    private static void writeChunk(int table, RowColumns.Builder rows, int rowCount, ByteWriter output) {
        output.writeBytes(ChunkCodec.encodeSelections(
                        SCHEMA.getTable(table), table, Operation.INSERT, null, List.of(rows.selectFirstRows(rowCount)))
                .payload());
    }

    private static RowBlock readChunk(int table, int rowCount, ByteReader input) {
        return ChunkCodec.decodeChunk(
                SCHEMA, new Message.Chunk(table, Operation.INSERT, null, rowCount, input.readBytes()));
    }

    /** An empty bitmap has no bytes. */
    private static void encodeBitmap(long[] words, int offset, int wordCount, ByteWriter output) {
        int bitCount = 0;
        int usedCount = 0;
        for (int index = 0; index < wordCount; index++) {
            bitCount += Long.bitCount(words[offset + index]);
            usedCount = words[offset + index] != 0 ? index + 1 : usedCount;
        }
        if (bitCount == 0) {
            return;
        }
        int length = usedCount * Long.SIZE - Long.numberOfLeadingZeros(words[offset + usedCount - 1]);
        if ((long) bitCount * BITS_PER_GAP < length) {
            writeGaps(words, offset, usedCount, output);
            return;
        }
        output.writeByte(BITMAP);
        int start = output.allocateBytes(usedCount * Long.BYTES);
        for (int index = 0; index < usedCount; index++) {
            LONG_VIEW.set(output.getArray(), start + index * Long.BYTES, words[offset + index]);
        }
        output.truncateBytes(start + Math.ceilDiv(length, Byte.SIZE));
    }

    private static void writeGaps(long[] words, int offset, int wordCount, ByteWriter output) {
        output.writeByte(GAP_LIST);
        long previous = 0;
        for (int index = 0; index < wordCount; index++) {
            for (long word = words[offset + index]; word != 0; word &= word - 1) {
                long bit = (long) index * Long.SIZE + Long.numberOfTrailingZeros(word);
                output.writeVarint(bit - previous);
                previous = bit;
            }
        }
    }

    /** Decodes the bytes in [start, end) into an empty bitmap of {@code bitLimit} bits at {@code offset} of {@code words}. */
    private static void decodeBitmap(byte[] bytes, int start, int end, int bitLimit, long[] words, int offset) {
        if (start == end) {
            return;
        } else if (bytes[start] == GAP_LIST) {
            ByteReader input = new ByteReader(Arrays.copyOfRange(bytes, start + 1, end));
            for (int bit = 0; input.hasRemaining(); words[offset + bit / Long.SIZE] |= 1L << bit) {
                bit += input.readInt(bitLimit - 1 - bit);
            }
            return;
        }
        int byteCount = end - start - 1;
        if (bytes[start] != BITMAP || byteCount > Math.ceilDiv(bitLimit, Byte.SIZE)) {
            throw new MalformedDataException(
                    "a bitmap of " + bitLimit + " offices has form " + bytes[start] + " and " + byteCount + " bytes");
        }
        for (int index = 0; index < byteCount / Long.BYTES; index++) {
            words[offset + index] = (long) LONG_VIEW.get(bytes, start + 1 + index * Long.BYTES);
        }
        for (int index = byteCount - byteCount % Long.BYTES; index < byteCount; index++) {
            words[offset + index / Long.BYTES] |= Byte.toUnsignedLong(bytes[start + 1 + index]) << (index * Byte.SIZE);
        }
    }
}
