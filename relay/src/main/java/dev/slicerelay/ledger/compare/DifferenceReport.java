package dev.slicerelay.ledger.compare;

import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Counts a difference and keeps the keys of its first rows, for operators. */
public final class DifferenceReport implements DifferenceSink {
    private static final int MAX_SAMPLE_COUNT = 1000;

    private final Schema schema;
    private final RowImages images;
    private final List<Sample> samples = new ArrayList<>();
    private final BitSet tables = new BitSet();
    private long differenceCount;

    /** A differing row, and the operation that would repair it. */
    public record Sample(String table, List<String> key, Operation operation) {}

    public DifferenceReport(SliceView view) {
        schema = view.getSchema();
        images = view.getImages();
    }

    public long getDifferenceCount() {
        return differenceCount;
    }

    /** Returns the indexes of the tables that differ. */
    public BitSet getTables() {
        return tables;
    }

    public List<Sample> getSamples() {
        return samples;
    }

    @Override
    public void insertRow(int table, int row, long address) {
        addDifference(table, Operation.INSERT, () -> readKey(table, address));
    }

    @Override
    public void updateRow(int table, int row, long oldAddress, long newAddress) {
        addDifference(table, Operation.UPDATE, () -> readKey(table, newAddress));
    }

    @Override
    public void deleteKey(int table, byte[] key) {
        addDifference(table, Operation.DELETE, () -> key);
    }

    private void addDifference(int table, Operation operation, Supplier<byte[]> key) {
        tables.set(table);
        if (differenceCount++ < MAX_SAMPLE_COUNT) {
            Table definition = schema.getTable(table);
            samples.add(
                    new Sample(definition.getDisplayName(), PostgresText.formatKey(definition, key.get()), operation));
        }
    }

    private byte[] readKey(int table, long address) {
        return RowWriter.extractKey(schema.getTable(table), images.readImage(address));
    }
}
