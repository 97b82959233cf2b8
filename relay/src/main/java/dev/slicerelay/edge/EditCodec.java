package dev.slicerelay.edge;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.SlotEdit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The binary form of the edits of one record. Each distinct edit is written once, and the rows refer to it by index. Its sets have
 * a bit only for the slots that occur in the record, so a move costs a row at most one bit for each office that moves. The edits and
 * the indexes are compressed as the rows of two chunks.
 */
final class EditCodec {
    private static final int INDEX_TABLE = 0;
    private static final int EDIT_TABLE = 1;
    private static final Schema SCHEMA = new Schema(
            0,
            List.of(createTable(ValueKind.INTEGER), createTable(ValueKind.INTEGER, ValueKind.BYTES, ValueKind.BYTES)),
            List.of());

    private static final int BITMAP = 0;
    private static final int SLOT_LIST = 1;

    private EditCodec() {}

    private static Table createTable(ValueKind... kinds) {
        List<Column> columns = Stream.of(kinds)
                .map(kind -> new Column(0, "", kind, 0, "", true))
                .toList();
        return new Table(0, "", "", columns, List.of(0), List.of(), List.of());
    }

    static void writeEdits(List<SlotEdit> edits, ByteWriter output) {
        Map<SlotEdit, Integer> indexesByEdit = new LinkedHashMap<>();
        List<byte[]> indexRows = new ArrayList<>(edits.size());
        RowWriter indexWriter = new RowWriter(1);
        for (int row = 0; row < edits.size(); row++) {
            if (row > 0 && edits.get(row).equals(edits.get(row - 1))) {
                indexRows.add(indexRows.getLast());
            } else {
                indexWriter.addLong(indexesByEdit.computeIfAbsent(edits.get(row), _ -> indexesByEdit.size()));
                indexRows.add(indexWriter.finishRow());
            }
        }
        BitSet usedSlots = new BitSet();
        for (SlotEdit edit : indexesByEdit.keySet()) {
            usedSlots.or(edit.removed());
            usedSlots.or(edit.added());
        }
        long[] usedWords = usedSlots.toLongArray();
        List<byte[]> editRows = new ArrayList<>();
        RowWriter editWriter = new RowWriter(3);
        for (SlotEdit edit : indexesByEdit.keySet()) {
            editWriter.addLong(edit.replaces() ? 1 : 0);
            for (BitSet slots : List.of(edit.removed(), edit.added())) {
                byte[] bytes = encodeSlots(compressSlots(slots, usedWords));
                editWriter.addBytes(bytes, 0, bytes.length);
            }
            editRows.add(editWriter.finishRow());
        }
        output.writeBytes(encodeSlots(usedSlots));
        output.writeVarint(editRows.size());
        writeChunk(EDIT_TABLE, editRows, output);
        if (editRows.size() > 1) {
            writeChunk(INDEX_TABLE, indexRows, output);
        }
    }

    static List<SlotEdit> readEdits(ByteReader input, int rowCount) {
        long[] usedWords = decodeSlots(input.readBytes()).toLongArray();
        RowBlock editRows = readChunk(EDIT_TABLE, input.readInt(rowCount), input);
        List<SlotEdit> distinctEdits = new ArrayList<>();
        for (int index = 0; index < editRows.getRowCount(); index++) {
            Row row = editRows.moveTo(index);
            distinctEdits.add(new SlotEdit(
                    row.getLong(0) != 0,
                    expandSlots(decodeSlots(row.getBytes(1)), usedWords),
                    expandSlots(decodeSlots(row.getBytes(2)), usedWords)));
        }
        long[] indexes = distinctEdits.size() > 1
                ? readChunk(INDEX_TABLE, rowCount, input).getValues(0)
                : new long[rowCount];
        List<SlotEdit> edits = new ArrayList<>(rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (indexes[row] < 0 || indexes[row] >= distinctEdits.size()) {
                throw new MalformedDataException("a row names edit " + indexes[row] + " of " + distinctEdits.size());
            }
            edits.add(distinctEdits.get((int) indexes[row]));
        }
        return edits;
    }

    private static void writeChunk(int table, List<byte[]> rows, ByteWriter output) {
        output.writeBytes(ChunkCodec.encodeChunk(SCHEMA, table, Operation.INSERT, null, rows)
                .payload());
    }

    private static RowBlock readChunk(int table, int rowCount, ByteReader input) {
        return ChunkCodec.decodeChunk(
                SCHEMA, new Message.Chunk(table, Operation.INSERT, null, rowCount, input.readBytes()));
    }

    /** Replaces each slot by its rank in {@code usedWords}. */
    private static BitSet compressSlots(BitSet slots, long[] usedWords) {
        long[] words = slots.toLongArray();
        long[] ranks = new long[words.length + 1];
        int rank = 0;
        for (int index = 0; index < words.length; index++) {
            long bits = Long.compress(words[index], usedWords[index]);
            ranks[rank / Long.SIZE] |= bits << rank;
            ranks[rank / Long.SIZE + 1] |= bits >>> 1 >>> ~rank;
            rank += Long.bitCount(usedWords[index]);
        }
        return BitSet.valueOf(ranks);
    }

    private static BitSet expandSlots(BitSet rankSet, long[] usedWords) {
        if (rankSet.isEmpty()) {
            return rankSet;
        }
        long[] ranks = Arrays.copyOf(rankSet.toLongArray(), usedWords.length + 1);
        long[] words = new long[usedWords.length];
        int rank = 0;
        for (int index = 0; index < words.length; index++) {
            long bits = (ranks[rank / Long.SIZE] >>> rank) | (ranks[rank / Long.SIZE + 1] << 1 << ~rank);
            words[index] = Long.expand(bits, usedWords[index]);
            rank += Long.bitCount(usedWords[index]);
        }
        return BitSet.valueOf(words);
    }

    /** The empty set has no bytes. */
    private static byte[] encodeSlots(BitSet slots) {
        ByteWriter output = new ByteWriter();
        if (slots.cardinality() * 12L < slots.length()) {
            output.writeByte(SLOT_LIST);
            for (int slot = slots.nextSetBit(0), previous = 0;
                    slot >= 0;
                    previous = slot, slot = slots.nextSetBit(slot + 1)) {
                output.writeVarint((long) slot - previous);
            }
        } else if (!slots.isEmpty()) {
            byte[] bitmap = slots.toByteArray();
            output.writeByte(BITMAP);
            output.writeRaw(bitmap, 0, bitmap.length);
        }
        return output.toByteArray();
    }

    private static BitSet decodeSlots(byte[] bytes) {
        if (bytes.length > SetStore.MAX_SLOTS / Byte.SIZE + 1) {
            throw new MalformedDataException("a set of offices has " + bytes.length + " bytes");
        }
        ByteReader input = new ByteReader(bytes);
        if (bytes.length > 0 && input.readInt(SLOT_LIST) == BITMAP) {
            return BitSet.valueOf(Arrays.copyOfRange(bytes, 1, bytes.length));
        }
        BitSet slots = new BitSet();
        for (int slot = 0; input.hasRemaining(); slots.set(slot)) {
            slot += input.readInt(SetStore.MAX_SLOTS - 1 - slot);
        }
        return slots;
    }
}
