package dev.slicerelay.keys;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.KeyFormat;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a table before a change of its key, and the change records since. Both go to a temporary file. Not thread-safe. */
public final class MigrationEvidence implements AutoCloseable {
    private static final int MAX_HEAP_BYTES = 4 << 20;
    private static final int BLOCK_BYTES = 256 << 10;

    private final MigrationColumns columns;
    private final SpillBuffer storage;
    private final Blocks records = new Blocks();
    private final Blocks ambiguousContents = new Blocks();
    private final Blocks previousRows = new Blocks();
    private final Function<byte[], RowVersion> previousRowParser;
    private boolean hasAllRecords = true;
    private long insertCount;
    private long deleteCount;
    private long previousRowCount;

    /**
     * One way to read a change record.
     *
     * @param isCertain false if the record fits several layouts of the table, and this is only one of them
     */
    public record Write(
            @Nullable RowVersion oldVersion, @Nullable RowVersion newVersion, boolean isCertain) {
        public boolean isEquivalent(Write other) {
            return IntStream.range(0, listVersions().size())
                    .allMatch(index -> listVersions()
                            .get(index)
                            .isEquivalent(other.listVersions().get(index)));
        }

        public Write withCertainty(boolean value) {
            return new Write(oldVersion, newVersion, value);
        }

        public Write withoutPreviousKey() {
            return new Write(removePreviousKey(oldVersion), removePreviousKey(newVersion), isCertain);
        }

        private static @Nullable RowVersion removePreviousKey(@Nullable RowVersion version) {
            return version == null ? null : new RowVersion(null, version.key(), version.contentHash());
        }

        /** Returns -1 if the version at {@code index} of {@link #listVersions} is the old one, and else 1. */
        int getCount(int index) {
            return index == 0 && oldVersion != null ? -1 : 1;
        }

        List<RowVersion> listVersions() {
            return Stream.concat(Stream.ofNullable(oldVersion), Stream.ofNullable(newVersion))
                    .toList();
        }
    }

    public MigrationEvidence(MigrationColumns columns, Path spillDirectory) {
        this.columns = columns;
        storage = new SpillBuffer(spillDirectory, MAX_HEAP_BYTES);
        previousRowParser = createParser(columns.previous());
    }

    public MigrationColumns getColumns() {
        return columns;
    }

    /** Adds a record with all the ways to read it, of which there must be one. */
    public void addRecord(List<Write> writes) {
        insertCount += writes.getFirst().oldVersion() == null ? 1 : 0;
        deleteCount += writes.getFirst().newVersion() == null ? 1 : 0;
        for (Write write : writes) {
            records.addEntry(output -> {
                RowVersion.writeVersion(write.oldVersion(), output);
                RowVersion.writeVersion(write.newVersion(), output);
                output.writeBoolean(write.isCertain());
            });
            for (RowVersion version : writes.size() > 1 ? write.listVersions() : List.<RowVersion>of()) {
                ambiguousContents.addEntry(output -> output.writeFixedLong(version.contentHash()));
            }
        }
    }

    /** States that a row may have been written without a record, or with one that cannot be read. */
    public void recordMissingRecord() {
        hasAllRecords = false;
    }

    void addPreviousRow(byte[] image) {
        previousRowCount++;
        previousRows.addEntry(output -> RowVersion.writeVersion(previousRowParser.apply(image), output));
    }

    /** Returns the function from an image of {@code side}, one of the two definitions, to its version. */
    Function<byte[], RowVersion> createParser(Table side) {
        boolean isPrevious = side.equals(columns.previous());
        KeyFormat otherFormat = isPrevious ? columns.getFormat() : columns.getPreviousFormat();
        List<Integer> otherIndexes = columns.findIndexes(side, otherFormat.columns());
        KeyFormat storedFormat = new KeyFormat(side.getColumns(otherIndexes));
        List<Integer> contentIndexes = columns.findIndexes(side, columns.listContentColumns());
        RowReader row = new RowReader(side.columns());
        return image -> {
            byte[] ownKey = RowWriter.encodeKey(side, row.wrap(image));
            byte[] otherKey = otherIndexes.isEmpty() || otherIndexes.stream().anyMatch(row::isNull)
                    ? null
                    : storedFormat.convertKey(RowWriter.encodeColumns(row, otherIndexes), otherFormat);
            long contentHash = MigrationColumns.hashContent(row, contentIndexes);
            return isPrevious
                    ? new RowVersion(ownKey, otherKey, contentHash)
                    : new RowVersion(otherKey, ownKey, contentHash);
        };
    }

    boolean hasAllRecords() {
        return hasAllRecords;
    }

    long getInsertCount() {
        return insertCount;
    }

    long getDeleteCount() {
        return deleteCount;
    }

    long getPreviousRowCount() {
        return previousRowCount;
    }

    Stream<Write> streamWrites() {
        return records.streamEntries(
                input -> new Write(RowVersion.readVersion(input), RowVersion.readVersion(input), input.readBoolean()));
    }

    /** Returns the content hashes in the records that have several readings. */
    Stream<Long> streamAmbiguousContents() {
        return ambiguousContents.streamEntries(ByteReader::readFixedLong);
    }

    Stream<RowVersion> streamPreviousRows() {
        return previousRows.streamEntries(input -> requireNonNull(RowVersion.readVersion(input)));
    }

    @Override
    public void close() {
        storage.close();
    }

    /** A sequence of encoded entries. */
    private final class Blocks {
        private final List<SpillBuffer.Handle> handles = new ArrayList<>();
        private final ByteWriter openBlock = new ByteWriter();

        void addEntry(Consumer<ByteWriter> writer) {
            writer.accept(openBlock);
            if (openBlock.size() >= BLOCK_BYTES) {
                handles.add(storage.writeBytes(openBlock.toByteArray()));
                openBlock.clear();
            }
        }

        <T> Stream<T> streamEntries(Function<ByteReader, T> reader) {
            return Stream.concat(handles.stream().map(storage::readBytes), Stream.of(openBlock.toByteArray()))
                    .mapMulti((block, consumer) -> {
                        for (ByteReader input = new ByteReader(block); input.hasRemaining(); ) {
                            consumer.accept(reader.apply(input));
                        }
                    });
        }
    }
}
