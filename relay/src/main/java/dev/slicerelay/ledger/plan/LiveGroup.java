package dev.slicerelay.ledger.plan;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.Schema;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.Message.Chunk;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A group of a small live delivery. It is encoded from its {@link LiveRow}s if all of them have their images. */
final class LiveGroup implements RowGroup, Plan.Group {
    private final int table;
    private final Operation operation;
    private final List<Reference> references = new ArrayList<>();
    private final List<byte[]> rowImages = new ArrayList<>();
    private final BitSet changedColumns = new BitSet();
    private long byteCount;

    LiveGroup(int table, Operation operation) {
        this.table = table;
        this.operation = operation;
    }

    /** Adds a row. {@code decoded} has the version at {@code address}, or is null if the row must be read from the store. */
    void addRow(long address, long oldAddress, @Nullable LiveRow decoded) {
        references.add(new Reference(null, address, oldAddress));
        if (decoded != null) {
            byte[] image = requireNonNull(decoded.image());
            rowImages.add(image);
            byteCount += image.length;
        }
    }

    void addChangedColumns(BitSet columns) {
        changedColumns.or(columns);
    }

    long getByteCount() {
        return byteCount;
    }

    @Override
    public RowGroup readGroup() {
        return this;
    }

    @Override
    public int table() {
        return table;
    }

    @Override
    public Operation operation() {
        return operation;
    }

    @Override
    public boolean byKey() {
        return false;
    }

    @Override
    public int rowCount() {
        return references.size();
    }

    @Override
    public List<Reference> readReferences(int firstRow) {
        return references.subList(firstRow, references.size());
    }

    @Override
    public int getStoredBytes(RowImages images, int rowIndex) {
        return isDecoded() ? 0 : references.get(rowIndex).getStoredBytes(images);
    }

    private boolean isDecoded() {
        return rowImages.size() == references.size();
    }

    @Override
    public Optional<Chunk> gatherChunk(Schema schema, RowImages images, int firstRow, int maxBytes) {
        if (!isDecoded() || firstRow > 0 || byteCount > maxBytes) {
            return Optional.empty();
        }
        return Optional.of(ChunkCodec.encodeChunk(
                schema, table, operation, operation == Operation.UPDATE ? changedColumns : null, rowImages));
    }
}
