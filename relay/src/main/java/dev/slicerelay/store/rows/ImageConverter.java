package dev.slicerelay.store.rows;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.UnreadableRows;
import dev.slicerelay.store.rows.ImageLayouts.Field;
import java.util.List;

/** Converts images from one layout to another without decoding their values. One of {@link UnreadableRows} stays marked while its cause remains. */
final class ImageConverter {
    private final boolean[] longSourceFields;
    /** For each target field, its index in the source layout, or -1. */
    private final int[] sourceFields;

    private final byte[][] initialValues;

    ImageConverter(List<Field> source, List<Field> target) {
        longSourceFields = new boolean[source.size()];
        for (int field = 0; field < longSourceFields.length; field++) {
            longSourceFields[field] = source.get(field).isLong();
        }
        List<Long> sourceIds = source.stream().map(Field::id).toList();
        sourceFields =
                target.stream().mapToInt(field -> sourceIds.indexOf(field.id())).toArray();
        initialValues = target.stream().map(Field::initialValue).toArray(byte[][]::new);
    }

    byte[] convertImage(byte[] image) {
        int[] offsets = findOffsets(image);
        int markerLength = image.length - offsets[longSourceFields.length];
        int position = (sourceFields.length + 7) >>> 3;
        int size = position + markerLength;
        for (int field = 0; field < sourceFields.length; field++) {
            int source = sourceFields[field];
            size += source < 0 ? initialValues[field].length : offsets[source + 1] - offsets[source];
        }
        byte[] converted = new byte[size];
        // Adjacent source values are copied together.
        int runStart = 0;
        int runEnd = 0;
        for (int field = 0; field < sourceFields.length; field++) {
            int source = sourceFields[field];
            int length = source < 0 ? initialValues[field].length : offsets[source + 1] - offsets[source];
            if (length == 0) {
                converted[field >>> 3] |= (byte) (1 << (field & 7));
            } else if (source >= 0 && offsets[source] == runEnd) {
                runEnd += length;
            } else {
                System.arraycopy(image, runStart, converted, position, runEnd - runStart);
                position += runEnd - runStart;
                if (source < 0) {
                    System.arraycopy(initialValues[field], 0, converted, position, length);
                    position += length;
                    runStart = runEnd;
                } else {
                    runStart = offsets[source];
                    runEnd = runStart + length;
                }
            }
        }
        System.arraycopy(image, runStart, converted, position, runEnd - runStart);
        System.arraycopy(image, image.length - markerLength, converted, size - markerLength, markerLength);
        return UnreadableRows.removeStaleMark(converted, markerLength);
    }

    /** Returns the offset of each value, and the end of the last one. Only NULL has no bytes. */
    private int[] findOffsets(byte[] image) {
        int[] offsets = new int[longSourceFields.length + 1];
        ByteReader input = new ByteReader(image);
        input.skip((longSourceFields.length + 7) >>> 3);
        for (int field = 0; field < longSourceFields.length; field++) {
            offsets[field] = input.skip(0);
            if ((image[field >>> 3] & (1 << (field & 7))) == 0) {
                long value = input.readVarint();
                input.skip(longSourceFields[field] ? 0 : (int) value);
            }
        }
        offsets[longSourceFields.length] = input.skip(0);
        return offsets;
    }
}
