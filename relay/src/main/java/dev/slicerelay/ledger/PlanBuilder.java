package dev.slicerelay.ledger;

import dev.slicerelay.io.SpillBuffer;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.RowImages;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects a difference, in any order, into a {@link Plan}.
 *
 * <p>A group ends only where the row id crosses a multiple of {@code groupRowCount}. The groups of two offices that receive
 * the same run of rows therefore align after the first, and can share their encoded chunks.
 */
public final class PlanBuilder implements DifferenceSink, AutoCloseable {
    private final int groupRowCount;
    private final SpillBuffer storage;
    private final Int2ObjectOpenHashMap<OpenGroup> openGroups = new Int2ObjectOpenHashMap<>();
    private final List<Plan.StoredGroup> groups = new ArrayList<>();
    private @Nullable OpenGroup lastGroup;
    private boolean built;

    PlanBuilder(Path spillDirectory, LedgerOptions options) {
        groupRowCount = options.groupRowCount();
        storage = new SpillBuffer(spillDirectory, options.planHeapBytes());
    }

    @Override
    public void insertRow(int table, int row, long address) {
        getGroup(table, Operation.INSERT, false).addAddress(row, address);
    }

    @Override
    public void updateRow(int table, int row, long oldAddress, long newAddress) {
        OpenGroup group = getGroup(table, Operation.UPDATE, false);
        group.addAddress(row, newAddress);
        group.data.writeVarint(oldAddress);
    }

    @Override
    public void deleteKey(int table, byte[] key) {
        OpenGroup group = getGroup(table, Operation.DELETE, true);
        group.data.writeBytes(key);
        if (++group.rowCount == groupRowCount) {
            group.storeRows();
        }
    }

    /** Adds the operation, if any, that turns one version into another. Either may be {@link RowImages#ABSENT}. */
    void changeRow(int table, int row, long oldAddress, long newAddress) {
        if (oldAddress == newAddress) {
            return;
        }
        if (oldAddress == RowImages.ABSENT) {
            insertRow(table, row, newAddress);
        } else if (newAddress == RowImages.ABSENT) {
            getGroup(table, Operation.DELETE, false).addAddress(row, oldAddress);
        } else {
            updateRow(table, row, oldAddress, newAddress);
        }
    }

    /** Returns the plan that leads to {@code view}, and transfers this builder's resources to it. */
    public Plan buildPlan(SliceView view) {
        return buildPlan(view.getPosition(), view.getSlot(), view.getPin());
    }

    Plan buildPlan(Position target, int slot, BatchWindow.Pin pin) {
        openGroups.values().forEach(OpenGroup::storeRows);
        groups.sort(Comparator.comparingInt(PlanBuilder::getDeliveryOrder));
        built = true;
        return new Plan(target, slot, groups, storage, pin.retainImages());
    }

    @Override
    public void close() {
        if (!built) {
            storage.close();
        }
    }

    /** Orders a table's updates before its inserts, because an update may free a unique value. */
    private static int getDeliveryOrder(Plan.StoredGroup group) {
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
        int rowCount;
        int lastRow;
        long lastAddress;

        OpenGroup(int table, Operation operation, boolean byKey) {
            this.table = table;
            this.operation = operation;
            this.byKey = byKey;
        }

        void addAddress(int row, long address) {
            if (2 * rowCount >= groupRowCount && (row ^ lastRow) >= groupRowCount) {
                storeRows();
            }
            data.writeSigned(address - lastAddress);
            lastAddress = address;
            lastRow = row;
            rowCount++;
        }

        void storeRows() {
            if (rowCount > 0) {
                groups.add(new Plan.StoredGroup(
                        table, operation, byKey, rowCount, storage.writeBytes(data.toByteArray())));
                data.clear();
                rowCount = 0;
                lastAddress = RowImages.ABSENT;
            }
        }
    }
}
