package dev.slicerelay.closure;

import static dev.slicerelay.closure.Slices.NOT_FOUND;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.store.StoreResources;
import dev.slicerelay.store.memory.Prefetcher;
import dev.slicerelay.store.rows.RowImages;
import dev.slicerelay.store.sets.OfficeSets;
import dev.slicerelay.store.sets.SetEditor;
import dev.slicerelay.store.sets.SetStore;
import dev.slicerelay.store.sets.SlotEdits;
import dev.slicerelay.store.sets.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Edits the office sets of an {@link AssignedStore}'s rows, on several threads if they are many. The workers first compute all new sets, and
 * only then store them, so that none reads a set while another replaces it. The writer thread calls it.
 */
final class SetAssigner {
    private static final int EXEMPLAR_BITS = 14;
    private static final int ROWS_PER_TASK = 8 * Prefetcher.GROUP_SIZE;

    private final StoreResources resources;
    private final SetStore sets;
    private final RowSet distinctRows = new RowSet();

    /** By the hash of a set's members, a row that had them. Later rows share its set, as all prices of one list should. */
    private AtomicLongArray exemplars = new AtomicLongArray(1 << EXEMPLAR_BITS);

    /** For each of some rows, the number of its edit among the edits at the same index. */
    @SuppressWarnings("ArrayRecordComponent")
    record RowEdits(SlotEdits[] edits, int[] numbers) {
        static RowEdits concatenateParts(List<AssignedRows> parts) {
            int rowCount =
                    parts.stream().mapToInt(part -> part.editNumbers().length).sum();
            RowEdits result = new RowEdits(new SlotEdits[rowCount], new int[rowCount]);
            int start = 0;
            for (AssignedRows part : parts) {
                Arrays.fill(result.edits, start, start + part.editNumbers().length, part.edits());
                System.arraycopy(part.editNumbers(), 0, result.numbers, start, part.editNumbers().length);
                start += part.editNumbers().length;
            }
            return result;
        }

        /** Gives each row the first of {@code edits}. */
        static RowEdits repeatEdit(SlotEdits edits, int rowCount) {
            RowEdits result = new RowEdits(new SlotEdits[rowCount], new int[rowCount]);
            Arrays.fill(result.edits, edits);
            return result;
        }

        private RowEdits copyRange(int start, int end) {
            return end - start == numbers.length
                    ? this
                    : new RowEdits(Arrays.copyOfRange(edits, start, end), Arrays.copyOfRange(numbers, start, end));
        }
    }

    SetAssigner(StoreResources resources) {
        this.resources = resources;
        sets = resources.getSets();
    }

    /** Must follow a change of the tables' indexes. */
    void clearExemplars() {
        exemplars = new AtomicLongArray(exemplars.length());
    }

    /** Assigns the sets of rows that have just been loaded, and have distinct ids. */
    void loadSets(List<TableGraph> tables, int table, int[] rows, RowEdits edits) {
        new Group(tables, table, rows, edits).replaceSets();
    }

    /** Applies {@code edits} in order, and records the changes. Only an edit that adds no office may name an absent row, or {@link Slices#NOT_FOUND}. */
    void editSets(List<TableGraph> tables, int table, int[] rows, RowEdits edits) {
        for (int start = 0; start < rows.length; ) {
            int end = start;
            while (end < rows.length && (rows[end] == NOT_FOUND || distinctRows.add(rows[end]))) {
                end++;
            }
            distinctRows.clear();
            new Group(tables, table, Arrays.copyOfRange(rows, start, end), edits.copyRange(start, end))
                    .editStoredRows();
            start = end;
        }
    }

    /** Distinct rows of one table. */
    private final class Group {
        private final List<TableGraph> tables;
        private final int table;
        private final TableGraph target;
        private final int[] rows;
        private final SlotEdits[] edits;
        private final int[] editNumbers;
        private final int[] oldSets;
        private final int[] newSets;

        Group(List<TableGraph> tables, int table, int[] rows, RowEdits edits) {
            this.tables = tables;
            this.table = table;
            this.rows = rows;
            this.edits = edits.edits;
            editNumbers = edits.numbers;
            target = tables.get(table);
            oldSets = new int[rows.length];
            newSets = new int[rows.length];
        }

        void editStoredRows() {
            long[] addresses = new long[rows.length];
            resources.getWorkers().processRanges(rows.length, Prefetcher.GROUP_SIZE, (worker, start, end) -> {
                target.index.prefetchAddresses(worker.prefetcher().startAt(rows, start, end));
                for (int index = start; index < end; index++) {
                    addresses[index] = findAddress(index);
                    rows[index] = addresses[index] == RowImages.ABSENT ? NOT_FOUND : rows[index];
                }
            });
            replaceSets();
            for (int index = 0; index < rows.length; index++) {
                if (newSets[index] != oldSets[index]) {
                    target.changes.recordRow(rows[index], addresses[index], oldSets[index]);
                }
            }
        }

        private long findAddress(int index) {
            long address = rows[index] == NOT_FOUND ? RowImages.ABSENT : target.index.getAddress(rows[index]);
            if (address == RowImages.ABSENT && edits[index].addsSlots(editNumbers[index])) {
                throw new MalformedDataException("an office gains a row of table " + target.rows.table.getDisplayName()
                        + " that the store lacks");
            }
            return address;
        }

        void replaceSets() {
            int slotLimit = 0;
            int lastRow = 0;
            for (int index = 0; index < rows.length; index++) {
                slotLimit = Math.max(
                        slotLimit, edits[index].getForm().added().getSlots().length());
                lastRow = Math.max(lastRow, rows[index]);
            }
            sets.setSlotLimit(slotLimit);
            target.rows.sliceSets.reserveLength(lastRow + 1);
            resources.getWorkers().processRanges(rows.length, ROWS_PER_TASK, this::computeSets);
            resources.getWorkers().processRanges(rows.length, ROWS_PER_TASK, (_, start, end) -> {
                for (int index = start; index < end; index++) {
                    if (newSets[index] != oldSets[index]) {
                        target.rows.sliceSets.setInt(rows[index], newSets[index]);
                    }
                }
                sets.replaceReferences(oldSets, newSets, start, end);
            });
        }

        private void computeSets(Worker worker, int start, int end) {
            SetEditor editor = new SetEditor(sets, worker);
            for (int index = start; index < end; index++) {
                if ((index - start) % Prefetcher.GROUP_SIZE == 0) {
                    sets.prefetchSets(worker.prefetcher()
                            .startAt(rows, index, Math.min(end, index + Prefetcher.GROUP_SIZE))
                            .followValues(target.rows.sliceSets));
                }
                int row = rows[index];
                oldSets[index] = row == NOT_FOUND ? OfficeSets.EMPTY : target.rows.getSet(row);
                boolean repeatsEdit = index > start
                        && oldSets[index] == oldSets[index - 1]
                        && editNumbers[index] == editNumbers[index - 1]
                        && edits[index].equals(edits[index - 1]);
                newSets[index] = repeatsEdit ? newSets[index - 1] : editSet(editor, index);
            }
        }

        private int editSet(SetEditor editor, int index) {
            int exemplarIndex = editor.applyEdit(oldSets[index], edits[index], editNumbers[index]) >>> -EXEMPLAR_BITS;
            long exemplar = exemplars.getOpaque(exemplarIndex);
            int candidate = exemplarIndex == 0
                    ? OfficeSets.EMPTY
                    : tables.get((int) (exemplar >>> Integer.SIZE)).rows.getSet((int) exemplar);
            int set = editor.internResult(oldSets[index], candidate);
            if (set != candidate && exemplarIndex != 0) {
                exemplars.setOpaque(exemplarIndex, ChangeSet.packRow(table, rows[index]));
            }
            return set;
        }
    }
}
