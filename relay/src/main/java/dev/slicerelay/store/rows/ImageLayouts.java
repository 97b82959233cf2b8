package dev.slicerelay.store.rows;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.TableDiff;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The layouts that one table's images have had, by version. An image keeps the layout in which it was written, and each read
 * converts it to the latest in one step. That equals the successive conversions of {@link TableDiff}, because a field keeps the
 * initial value that it had when it was added. Immutable and thread-safe.
 */
final class ImageLayouts {
    private final List<List<Field>> versions;
    /** Filled on demand. Threads may race, because a converter has only final fields. */
    private final @Nullable ImageConverter[] converters;

    /**
     * A column, for as long as its values are kept.
     *
     * @param id the version that added the field in the high half, and its index there in the low half
     * @param initialValue its encoding within an image, which is empty for NULL
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Field(long id, boolean isLong, byte[] initialValue) {}

    private ImageLayouts(List<List<Field>> versions) {
        this.versions = versions;
        converters = new ImageConverter[versions.size()];
    }

    /** Returns the layouts whose only version is that of {@code table}. */
    static ImageLayouts startWith(Table table) {
        return new ImageLayouts(List.of(createFields(table, 0)));
    }

    /** Adds the layout of {@code next}. The latest one is that of {@code previous}. */
    ImageLayouts addVersion(Table previous, Table next) {
        int[] sourceColumns = TableDiff.between(previous, next).getSourceColumns();
        List<Field> newFields = createFields(next, versions.size());
        List<Field> fields = IntStream.range(0, sourceColumns.length)
                .mapToObj(column -> sourceColumns[column] == SchemaDiff.ABSENT
                        ? newFields.get(column)
                        : versions.getLast().get(sourceColumns[column]))
                .toList();
        return new ImageLayouts(
                Stream.concat(versions.stream(), Stream.of(fields)).toList());
    }

    private static List<Field> createFields(Table table, long version) {
        Row initialValues = PostgresText.parseInitialValues(table.columns());
        RowWriter writer = new RowWriter(1);
        return IntStream.range(0, table.columns().size())
                .mapToObj(column -> {
                    writer.addValue(initialValues, column);
                    byte[] image = writer.finishRow();
                    return new Field(
                            (version << 32) | column,
                            initialValues.isLong(column),
                            Arrays.copyOfRange(image, 1, image.length));
                })
                .toList();
    }

    int getLatestVersion() {
        return converters.length - 1;
    }

    /** Returns {@code image}, which has the layout {@code version}, in the latest layout. */
    byte[] convertImage(int version, byte[] image) {
        ImageConverter converter = converters[version];
        if (converter == null) {
            converter = new ImageConverter(versions.get(version), versions.getLast());
            converters[version] = converter;
        }
        return converter.convertImage(image);
    }

    void writeTo(ByteWriter output) {
        output.writeList(
                versions,
                fields -> output.writeList(fields, field -> {
                    output.writeVarint(field.id());
                    output.writeBoolean(field.isLong());
                    output.writeBytes(field.initialValue());
                }));
    }

    static ImageLayouts readFrom(ByteReader input) {
        return new ImageLayouts(input.readList(
                () -> input.readList(() -> new Field(input.readVarint(), input.readBoolean(), input.readBytes()))));
    }
}
