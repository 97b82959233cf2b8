package dev.slicerelay.ledger.plan;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.ledger.window.BatchWindow;
import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.ledger.window.SliceView;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Collects a difference, in any order, into a {@link Plan}.
 *
 * <p>A run of one table and operation has the groups of its {@link SharedSelection}s first, and then the listed rows. A {@link
 * KeySorter} sorts those if they are many, or if the plan has selections.
 */
public final class PlanBuilder implements DifferenceSink, AutoCloseable {
    private static final long GROUP_OVERHEAD_BYTES = 80;

    /** Slightly above the 100,000 rows from which a SQLite office stores a table in arrival order. */
    private static final int MAX_SORTED_UUID_GROUP_COUNT = 32;

    private final Path spillDirectory;
    private final Schema schema;
    private final RowImages images;
    private final int heapBytes;
    private final int groupRowCount;
    private final SpillBuffer storage;
    private final Int2ObjectOpenHashMap<OpenGroup> openGroups = new Int2ObjectOpenHashMap<>();

    private final List<SharedSelection> selections = new ArrayList<>();
    private @Nullable OpenGroup lastGroup;
    private @Nullable Runnable imageRelease;
    private boolean built;

    public PlanBuilder(Path spillDirectory, LedgerOptions options, Schema schema, RowImages images) {
        this.spillDirectory = spillDirectory;
        this.schema = schema;
        this.images = images;
        heapBytes = options.planHeapBytes();
        groupRowCount = options.groupRowCount();
        storage = SpillBuffer.createWithDiskReserve(spillDirectory, heapBytes);
    }

    @Override
    public void insertRow(int table, int row, long address) {
        getGroup(table, Operation.INSERT, false).addAddress(address, RowImages.ABSENT);
    }

    @Override
    public void updateRow(int table, int row, long oldAddress, long newAddress) {
        getGroup(table, Operation.UPDATE, false).addAddress(newAddress, oldAddress);
    }

    @Override
    public void deleteKey(int table, byte[] key) {
        OpenGroup group = getGroup(table, Operation.DELETE, true);
        group.data.writeBytes(key);
        group.finishRow();
    }

    /** Adds the operation, if any, that turns one version into another. Either may be {@link RowImages#ABSENT}. */
    void changeRow(int table, int row, long oldAddress, long newAddress) {
        if (oldAddress == newAddress) {
            return;
        }
        if (oldAddress == RowImages.ABSENT) {
            insertRow(table, row, newAddress);
        } else if (newAddress == RowImages.ABSENT) {
            getGroup(table, Operation.DELETE, false).addAddress(oldAddress, RowImages.ABSENT);
        } else {
            updateRow(table, row, oldAddress, newAddress);
        }
    }

    /** Adds the entries that are still in {@code added} when the plan is built, and takes over their release. */
    void addSelections(List<SharedSelection> added) {
        selections.addAll(added);
    }

    /** Keeps the images readable from the first pin that it is given, and returns the action that releases them. */
    public Runnable retainImages(BatchWindow.Pin pin) {
        if (imageRelease == null) {
            imageRelease = pin.retainImages();
        }
        return imageRelease;
    }

    /** Returns the plan that leads to {@code view}, and transfers this builder's resources to it. */
    public Plan buildPlan(SliceView view) {
        return buildPlan(view.getPosition(), view.getSlot(), view.getPin());
    }

    public Plan buildPlan(Position target, int slot, BatchWindow.Pin pin) {
        List<Plan.StoredGroup> groups = new ArrayList<>();
        for (SharedSelection selection : selections) {
            selection.scanGroups(
                    groupRowCount,
                    group -> groups.add(new Plan.StoredGroup(
                            group.table(),
                            group.operation(),
                            false,
                            group.rowCount(),
                            storage,
                            storage.writeBytes(group.toByteArray()),
                            group.rows())));
        }
        for (OpenGroup group : openGroups.values()) {
            group.storeRows();
            if (!selections.isEmpty() || (group.stored.size() > 2 && !prefersStorageOrder(group))) {
                sortRows(group);
            }
            groups.addAll(group.stored);
        }
        groups.sort(Comparator.comparingInt(PlanBuilder::getDeliveryOrder));
        List<Runnable> releaseActions = new ArrayList<>(List.of(
                retainImages(pin), pin.reserveBytes(storage.getHeapBytes() + GROUP_OVERHEAD_BYTES * groups.size())));
        selections.forEach(selection -> releaseActions.add(selection.release()));
        releaseActions.add(storage::close);
        built = true;
        return new Plan(target, slot, groups, releaseActions);
    }

    @Override
    public void close() {
        if (!built) {
            selections.forEach(selection -> selection.release().run());
            selections.clear();
            if (imageRelease != null) {
                imageRelease.run();
                imageRelease = null;
            }
            storage.close();
        }
    }

    /**
     * In the order of random keys, each row would cost the read of a block. An office appends so many of them as they arrive, and storage
     * order keeps together the rows that later leave together.
     */
    private boolean prefersStorageOrder(OpenGroup group) {
        Table table = schema.getTable(group.table);
        return group.operation == Operation.INSERT
                && group.stored.size() > MAX_SORTED_UUID_GROUP_COUNT
                && table.columns().get(table.keyColumns().getFirst()).sqlType().equals("uuid");
    }

    private void sortRows(OpenGroup group) {
        List<Plan.StoredGroup> unsorted = List.copyOf(group.stored);
        IntFunction<RowGroup> reader = index -> unsorted.get(index).readGroup();
        Table table = schema.getTable(group.table);
        group.stored.clear();
        try (SpillBuffer runStorage = SpillBuffer.createWithDiskReserve(spillDirectory, heapBytes)) {
            if (!group.byKey && group.operation != Operation.UPDATE && SpanSorter.hasIntegerKey(table)) {
                new SpanSorter(table, images).sortRows(unsorted.size(), reader, runStorage, group::addSpan);
            } else {
                new KeySorter(table, images).sortRows(unsorted.size(), reader, runStorage, group::addSortedRow);
            }
        }
        group.storeRows();
    }

    /** Orders a table's updates before its inserts, because an update may free a unique value. */
    static int getDeliveryOrder(Plan.Group group) {
        return switch (group.operation()) {
            case UPDATE -> 2 * group.table();
            case INSERT -> 2 * group.table() + 1;
            case DELETE -> Integer.MAX_VALUE - group.table();
        };
    }

    private OpenGroup getGroup(int table, Operation operation, boolean byKey) {
        if (lastGroup == null
                || lastGroup.table != table
                || lastGroup.operation != operation
                || lastGroup.byKey != byKey) {
            lastGroup = openGroups.computeIfAbsent(
                    4 * table + (byKey ? 3 : operation.ordinal()), _ -> new OpenGroup(table, operation, byKey));
        }
        return lastGroup;
    }

    private final class OpenGroup {
        final int table;
        final Operation operation;
        final boolean byKey;
        final ByteWriter data = new ByteWriter();
        final AddressList addresses = new AddressList(data);
        final List<Plan.StoredGroup> stored = new ArrayList<>(1);
        int rowCount;

        long lastAddress;

        OpenGroup(int table, Operation operation, boolean byKey) {
            this.table = table;
            this.operation = operation;
            this.byKey = byKey;
        }

        void addSortedRow(RowGroup.Reference row) {
            if (row.key() != null) {
                deleteKey(table, row.key());
            } else {
                addAddress(row.address(), row.oldAddress());
            }
        }

        void addAddress(long address, long oldAddress) {
            if (operation == Operation.UPDATE) {
                data.writeSigned(address - lastAddress);
                data.writeVarint(oldAddress);
                lastAddress = address;
            } else {
                addresses.addSpan(address, 1);
            }
            finishRow();
        }

        void addSpan(long address, long mask) {
            if (rowCount + Long.bitCount(mask) < groupRowCount) {
                addresses.addSpan(address, mask);
                rowCount += Long.bitCount(mask);
                return;
            }
            for (long rows = mask; rows != 0; rows &= rows - 1) {
                addAddress(address + Long.numberOfTrailingZeros(rows), RowImages.ABSENT);
            }
        }

        void finishRow() {
            if (++rowCount == groupRowCount) {
                storeRows();
            }
        }

        void storeRows() {
            if (rowCount > 0) {
                addresses.finishList();
                stored.add(new Plan.StoredGroup(
                        table, operation, byKey, rowCount, storage, storage.writeBytes(data.toByteArray()), null));
                data.clear();
                rowCount = 0;
                lastAddress = RowImages.ABSENT;
            }
        }
    }
}
