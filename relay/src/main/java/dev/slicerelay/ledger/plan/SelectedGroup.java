package dev.slicerelay.ledger.plan;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * A group that selects from {@link SharedRows}. Equal groups encode to equal chunks, whichever office they were planned for.
 *
 * @param ranks the selected ranks, minus {@code firstRank}
 */
record SelectedGroup(SharedRows rows, Operation operation, int firstRank, BitSet ranks) implements RowGroup {
    /** Reads the result of {@link #toByteArray}. */
    static SelectedGroup fromByteArray(SharedRows rows, Operation operation, byte[] data) {
        ByteReader input = new ByteReader(data);
        return new SelectedGroup(rows, operation, (int) input.readVarint(), BitSet.valueOf(input.readBytes()));
    }

    byte[] toByteArray() {
        ByteWriter output = new ByteWriter();
        output.writeVarint(firstRank);
        output.writeBytes(ranks.toByteArray());
        return output.toByteArray();
    }

    @Override
    public int table() {
        return rows.getRange().table();
    }

    @Override
    public boolean byKey() {
        return false;
    }

    @Override
    public int rowCount() {
        return ranks.cardinality();
    }

    int[] listRanks() {
        int[] list = new int[rowCount()];
        int count = 0;
        long[] words = ranks.toLongArray();
        for (int index = 0; index < words.length; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                list[count++] = firstRank + index * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
        return list;
    }

    @Override
    public List<Reference> readReferences(int firstRow) {
        SortedEntries entries = rows.getEntries();
        int[] list = listRanks();
        List<Reference> references = new ArrayList<>();
        for (int row = firstRow; row < list.length; row++) {
            long oldAddress = operation == Operation.UPDATE ? entries.getOldAddress(list[row]) : RowImages.ABSENT;
            references.add(new Reference(null, entries.getAddress(list[row]), oldAddress));
        }
        return references;
    }

    @Override
    public int[] readRowIds(RowImages images, int firstRow, int maxBytes) {
        int[] list = listRanks();
        SortedEntries entries = rows.getEntries();
        long[] addresses = Arrays.stream(list, firstRow, list.length)
                .mapToLong(entries::getAddress)
                .toArray();
        return Arrays.stream(list, firstRow, firstRow + RowGroup.countRowsWithin(images, addresses, maxBytes))
                .map(entries::getRowId)
                .toArray();
    }

    @Override
    public Optional<Chunk> gatherRows(Schema schema, RowImages images, int[] rowIndexes, int maxBytes) {
        int[] list = listRanks();
        BitSet subset = new BitSet(ranks.length());
        for (int row : rowIndexes) {
            subset.set(list[row] - firstRank);
        }
        return new SelectedGroup(rows, operation, firstRank, subset).gatherChunk(schema, images, 0, maxBytes);
    }

    @Override
    public int getStoredBytes(RowImages images, int rowIndex) {
        return 0;
    }

    @Override
    public Optional<Chunk> gatherChunk(Schema schema, RowImages images, int firstRow, int maxBytes) {
        return Optional.of(rows.getEncoder().encodeChunk(this, firstRow, maxBytes));
    }
}
