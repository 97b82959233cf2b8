package dev.slicerelay.closure;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.PostgresText;
import dev.slicerelay.model.ReferenceKey;
import dev.slicerelay.model.Row;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.store.sets.SetStore;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gives a slot to each office that has ever existed in this store. A deleted office keeps its slot and stays in the office
 * sets, so recreating it changes no set. Only {@link #findSlot} and {@link #getSlots} may run concurrently with the writer.
 */
final class OfficeDirectory {
    private final SetStore sets;
    private Table table;

    /** In slot order, by the hexadecimal form of the office's {@link ReferenceKey}. */
    private final Map<String, Integer> slotsByKey = new LinkedHashMap<>();

    private final Map<String, Integer> slotsById = new HashMap<>();

    /** Compares ids as the source does, because a token keeps its spelling when that of a citext id changes. */
    private volatile Map<String, Integer> committedSlotsById = Map.of();

    private final BitSet toggledSlots = new BitSet();
    private final IntOpenHashSet resolvedMarkers = new IntOpenHashSet();

    OfficeDirectory(Table table, SetStore sets) {
        this.table = table;
        this.sets = sets;
    }

    /** Switches to another version of the offices table, with the same key. */
    void bindTable(Table next) {
        table = next;
    }

    ReferenceKey createEncoder(Table referencingTable, int column) {
        return ReferenceKey.forOfficeColumn(referencingTable, column, table);
    }

    int findSlot(String officeId) {
        return committedSlotsById.getOrDefault(officeId, Slices.NOT_FOUND);
    }

    Map<String, Integer> getSlots() {
        return committedSlotsById;
    }

    int getSlotLimit() {
        return slotsByKey.size();
    }

    /** Returns the set of the office with this reference key or, if it has no slot, a negative marker: the key's hash. */
    int findSet(byte[] key) {
        Integer slot = slotsByKey.get(HexFormat.of().formatHex(key));
        return slot != null ? SetStore.getSingleton(slot) : computeMarker(key);
    }

    private static int computeMarker(byte[] key) {
        return (int) Hashing.hashBytes(key) | Integer.MIN_VALUE;
    }

    /** Returns the markers of the offices that got their slots in this batch. */
    IntOpenHashSet getResolvedMarkers() {
        return resolvedMarkers;
    }

    /** Records the insertion or deletion of a row of the offices table. */
    void toggleOffice(byte[] image) {
        int column = table.keyColumns().getFirst();
        Row row = new RowReader(table.columns()).wrap(image);
        String text = PostgresText.formatValue(table.columns().get(column), row, column);
        // An office id is the key cast to text, which removes the padding of a character(n).
        String id = table.columns().get(column).kind() == ValueKind.PADDED_TEXT ? text.replaceFirst(" +\\z", "") : text;
        byte[] key = requireNonNull(createEncoder(table, column).encodeParent(row));
        int slot = slotsByKey.computeIfAbsent(HexFormat.of().formatHex(key), _ -> allocateSlot(key));
        if (slotsById.remove(id) == null) {
            slotsById.put(id, slot);
        }
        toggledSlots.set(slot);
    }

    private int allocateSlot(byte[] key) {
        int slot = getSlotLimit();
        if (slot == SetStore.MAX_SLOTS) {
            throw new IllegalStateException(
                    "table " + table.getDisplayName() + " exceeds the limit of " + slot + " offices");
        }
        sets.setSlotLimit(slot + 1);
        resolvedMarkers.add(computeMarker(key));
        return slot;
    }

    /** Publishes the batch's changes and returns the slots of the created and deleted offices. */
    int[] commitBatch() {
        if (toggledSlots.isEmpty()) {
            return new int[0];
        }
        publishSlots();
        int[] slots = toggledSlots.stream().toArray();
        toggledSlots.clear();
        resolvedMarkers.clear();
        return slots;
    }

    private void publishSlots() {
        CaseFolding folding = table.getColumns(table.keyColumns()).getFirst().caseFolding();
        if (folding == null) {
            committedSlotsById = Map.copyOf(slotsById);
        } else {
            Map<String, Integer> slots = new TreeMap<>(Comparator.comparing(folding.createFunction()));
            slots.putAll(slotsById);
            committedSlotsById = Collections.unmodifiableMap(slots);
        }
    }

    void writeState(ByteWriter output) {
        output.writeList(slotsByKey.keySet(), output::writeString);
        output.writeList(slotsById.entrySet(), office -> {
            output.writeString(office.getKey());
            output.writeVarint(office.getValue());
        });
    }

    void readState(ByteReader input) {
        input.readList(input::readString).forEach(key -> slotsByKey.put(key, getSlotLimit()));
        for (int remaining = input.readLength(); remaining > 0; remaining--) {
            slotsById.put(input.readString(), input.readInt(getSlotLimit() - 1));
        }
        publishSlots();
    }
}
