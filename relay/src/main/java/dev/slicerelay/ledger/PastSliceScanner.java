package dev.slicerelay.ledger;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Table;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Lists an office's slice at an earlier horizon: the current slice with the catch-up from that horizon undone. */
public final class PastSliceScanner implements DifferenceSink {
    private static final int BLOCK_BYTES = 32 << 10;

    private final Int2ObjectOpenHashMap<RoaringBitmap> notHeld = new Int2ObjectOpenHashMap<>();
    private final KeyConsumer consumer;

    /** Holds the keys of the lost rows until the view is detached, because the consumer may block. */
    private final SpillBuffer storage;

    private final List<SpillBuffer.Handle> lostKeyBlocks = new ArrayList<>();
    private final ByteWriter lostKeys = new ByteWriter();

    /** Receives a held row. Its key is read only on demand. */
    @FunctionalInterface
    public interface KeyConsumer {
        void accept(int table, Supplier<byte[]> key);
    }

    private PastSliceScanner(KeyConsumer consumer, SpillBuffer storage) {
        this.storage = storage;
        this.consumer = consumer;
    }

    /** Visits the slice at {@code horizon}, or returns false if the ledger does not reach back that far. */
    public static boolean scanKeys(Ledger ledger, String officeId, long horizon, KeyConsumer consumer) {
        try (SliceView view = ledger.openView(officeId);
                SpillBuffer storage = ledger.createSpillBuffer()) {
            PastSliceScanner scanner = new PastSliceScanner(consumer, storage);
            BitSet laterTables = new BitSet();
            IntStream.range(0, view.getSchema().tables().size())
                    .filter(table -> !ledger.hadTable(table, horizon))
                    .forEach(laterTables::set);
            if (horizon < view.getPosition().horizon()
                    && !ledger.writeCatchUp(view, horizon, laterTables, List.of(), scanner)) {
                return false;
            }
            ledger.detachView(view);
            scanner.scanLostKeys();
            for (int table = 0; table < view.getSchema().tables().size(); table++) {
                if (!laterTables.get(table)) {
                    scanner.scanTable(view, table);
                }
            }
            return true;
        }
    }

    @Override
    public void insertRow(int table, int row, long address) {
        getNotHeld(table).add(row);
    }

    @Override
    public void updateRow(int table, int row, long oldAddress, long newAddress) {}

    @Override
    public void deleteKey(int table, byte[] key) {
        lostKeys.writeVarint(table);
        lostKeys.writeBytes(key);
        if (lostKeys.size() >= BLOCK_BYTES) {
            storeLostKeys();
        }
    }

    private void storeLostKeys() {
        lostKeyBlocks.add(storage.writeBytes(lostKeys.toByteArray()));
        lostKeys.clear();
    }

    private void scanLostKeys() {
        storeLostKeys();
        for (SpillBuffer.Handle block : lostKeyBlocks) {
            ByteReader input = new ByteReader(storage.readBytes(block));
            while (input.hasRemaining()) {
                int table = (int) input.readVarint();
                byte[] key = input.readBytes();
                consumer.accept(table, () -> key);
            }
        }
    }

    private void scanTable(SliceView view, int table) {
        Table definition = view.getSchema().getTable(table);
        RowReader reader = new RowReader(definition.columns());
        RoaringBitmap excluded = getNotHeld(table);
        view.scanRows(table, -1, (row, address) -> {
            if (!excluded.contains(row)) {
                consumer.accept(
                        table,
                        () -> RowWriter.encodeKey(
                                definition, reader.wrap(view.getImages().readImage(address))));
            }
        });
    }

    private RoaringBitmap getNotHeld(int table) {
        return notHeld.computeIfAbsent(table, _ -> new RoaringBitmap());
    }
}
