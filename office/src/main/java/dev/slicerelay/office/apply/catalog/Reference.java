package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One foreign key of the schema, with an encoding of its values that is equal at both ends. Not thread-safe. */
public final class Reference {
    private final ForeignKey foreignKey;
    private final ReferenceKey encoder;
    /** Identifies the referenced table and columns, which several foreign keys may share. */
    private final int target;

    private final long targetHash;
    private final int longColumn;

    private final RowReader childReader;
    private final RowReader parentReader;
    private final String parentName;

    private Reference(Schema schema, int index, Map<List<Object>, Integer> targets) {

        foreignKey = schema.foreignKeys().get(index);
        encoder = ReferenceKey.forForeignKey(schema, foreignKey);
        childReader = new RowReader(schema.getTable(foreignKey.childTable()).columns());
        parentReader = new RowReader(schema.getTable(foreignKey.parentTable()).columns());
        parentName = schema.getTable(foreignKey.parentTable()).getDisplayName();
        target = targets.computeIfAbsent(
                List.of(foreignKey.parentTable(), Set.copyOf(foreignKey.parentColumns())), _ -> index);
        targetHash = Hashing.addLong(0, target);
        longColumn = encoder.findLongColumn();
    }

    public static List<Reference> listReferences(Schema schema) {
        Map<List<Object>, Integer> targets = new HashMap<>();
        return IntStream.range(0, schema.foreignKeys().size())
                .mapToObj(index -> new Reference(schema, index, targets))
                .toList();
    }

    public ForeignKey getForeignKey() {
        return foreignKey;
    }

    /** Returns whether a child may spell the value in another case, so that SQL does not find it. */
    public boolean foldsCase() {
        return encoder.foldsCase();
    }

    /** Returns whether the key is enforced and {@link #foldsCase}, so that no constraint or index can check it. */
    public boolean needsCaseFoldedSearch() {
        return foreignKey.enforced() && foldsCase();
    }

    /** Returns the label of a result of {@link #encodeChild} or {@link #encodeParent}, which is equal for all spellings. */
    public String formatLabel(byte[] value) {
        List<Column> columns = encoder.getParentColumns();
        Row row = new RowReader(columns).wrap(Arrays.copyOfRange(value, Integer.BYTES, value.length));
        return Labels.formatLabel(
                parentName,
                IntStream.range(0, columns.size())
                        .mapToObj(index -> ValueCodec.formatValue(columns.get(index), row, index))
                        .toList());
    }

    /** Returns the value that a child row references, or null if it references nothing. */
    public byte @Nullable [] encodeChild(byte[] image) {
        return encodeChild(childReader.wrap(image));
    }

    public byte @Nullable [] encodeChild(Row row) {
        return addTarget(encoder.encodeChild(row));
    }

    /** Returns the value by which a parent row is referenced, or null if it cannot be. */
    public byte @Nullable [] encodeParent(byte[] image) {
        return addTarget(encoder.encodeParent(parentReader.wrap(image)));
    }

    /** Returns 0 if a child row references nothing. Otherwise the result equals {@link #hashParent} of no row but its parent. */
    public long hashChild(Row row) {
        return longColumn < 0 ? hashValue(encoder.encodeChild(row)) : hashLong(row, longColumn);
    }

    /** Returns a 64-bit hash of the value by which a parent row is referenced, or 0 if it cannot be. */
    public long hashParent(Row row) {
        return longColumn < 0
                ? hashValue(encoder.encodeParent(row))
                : hashLong(row, foreignKey.parentColumns().getFirst());
    }

    private long hashValue(byte @Nullable [] value) {
        return value == null ? 0 : Hashing.addBytes(targetHash, value, 0, value.length) | Long.MIN_VALUE;
    }

    private long hashLong(Row row, int column) {
        return row.isNull(column) ? 0 : Hashing.addLong(targetHash, row.getLong(column)) | Long.MIN_VALUE;
    }

    private byte @Nullable [] addTarget(byte @Nullable [] value) {
        return value == null
                ? null
                : ByteBuffer.allocate(Integer.BYTES + value.length)
                        .putInt(target)
                        .put(value)
                        .array();
    }
}
