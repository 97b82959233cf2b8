package dev.slicerelay.store.sets;

import static dev.slicerelay.store.memory.Prefetcher.GROUP_SIZE;
import static dev.slicerelay.store.sets.SetStore.FIRST_STORED_SET;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Derives the new sets of a group of rows from their old sets and the changes of their inputs, for one thread, in a store without
 * unions.
 *
 * <p>A row gains what any input has gained. An office that an input has lost is <em>unsupported</em> until it is found in one of the
 * row's present inputs, and the row loses those that stay so. The search usually ends after a few inputs, however many the row
 * has, and reads only the words of the unsupported offices. It advances all rows in rounds, so that their cache misses overlap.
 */
public final class SetUpdater {
    private static final int UNFINISHED = -1;
    private static final int MIN_INPUTS_PER_ROUND = 2;

    /** With fewer words of lost offices, testing an input is as fast as finding its projection. */
    private static final int MIN_PROJECTED_WORD_COUNT = 3;

    private final SetStore sets;
    private final SetDelta delta;
    private final SetUnion union;
    private final RowState[] rows = new RowState[GROUP_SIZE];

    /** The rows whose search continues. */
    private final RowState[] searchedRows = new RowState[GROUP_SIZE];

    /** The stored sets among the inputs of the searched rows. */
    private final IntArrayList inputs = new IntArrayList();

    private final SlotWords mergedSlots = new SlotWords();
    private int[] prefetchedWords = {};
    private int rowCount;
    private int searchedRowCount;
    private int lastOldSet;
    private int lastNewSet;

    private static final class RowState {
        final SlotWords unsupportedSlots = new SlotWords();
        long[] words = {};
        int oldSet;
        int newSet;
        int firstInput;
        boolean hasGains;

        /** Whether its one change equals the last one of the row before it. */
        boolean hasRepeatedChange;

        int changeCount;

        // The range of its inputs that remain to be searched.
        int nextInputIndex;
        int endInputIndex;
    }

    SetUpdater(SetStore sets, SetDelta delta, SetUnion union) {
        this.sets = sets;
        this.delta = delta;
        this.union = union;
        Arrays.setAll(rows, _ -> new RowState());
    }

    /** Starts a group of at most {@link dev.slicerelay.store.memory.Prefetcher#GROUP_SIZE} rows. */
    public void startGroup() {
        rowCount = 0;
        searchedRowCount = 0;
        inputs.clear();
    }

    /** Starts the group's next row, whose set is the union of its inputs before their changes. */
    public void startRow(int oldSet) {
        RowState row = rows[rowCount++];
        row.oldSet = oldSet;
        row.newSet = UNFINISHED;
        row.firstInput = OfficeSets.EMPTY;
        row.hasGains = false;
        row.changeCount = 0;
        row.unsupportedSlots.reset(sets.getWordCount());
        row.words = sets.clearBitmap(row.words);
        sets.addWords(oldSet, row.words);
    }

    /** States that an input of the current row has replaced its set. Neither is {@link OfficeSets#ALL}, and a negative one is empty. */
    public void addChange(int oldSet, int newSet) {
        RowState row = rows[rowCount - 1];
        row.hasRepeatedChange = row.changeCount++ == 0 && oldSet == lastOldSet && newSet == lastNewSet;
        lastOldSet = oldSet;
        lastNewSet = newSet;
        delta.compareSets(oldSet, newSet);
        row.hasGains |= delta.getGainedSlots().addTo(row.words);
        row.unsupportedSlots.addSlots(delta.getLostSlots(), mergedSlots);
    }

    /** Returns whether the caller must add all inputs of the current row to the worker's union, and then call {@link #takeInputs}. */
    public boolean needsInputs() {
        RowState row = rows[rowCount - 1];
        // A row with the empty set may be absent, and one with a single input shares its id.
        return row.oldSet <= OfficeSets.ALL || row.unsupportedSlots.size() > 0;
    }

    public void takeInputs() {
        RowState row = rows[rowCount - 1];
        IntArrayList parts = union.getParts();
        if (row.oldSet <= OfficeSets.ALL || !union.hasOnlyParts() || parts.size() <= 1) {
            row.newSet = union.finishUnion(row.oldSet);
            return;
        }
        row.firstInput = parts.getInt(0);
        if (row.hasRepeatedChange && row.unsupportedSlots.size() >= MIN_PROJECTED_WORD_COUNT) {
            delta.findUnsupportedSlots(parts, row.unsupportedSlots);
        } else {
            startSearch(row, parts);
        }
        union.discardInputs();
    }

    private void startSearch(RowState row, IntArrayList parts) {
        row.nextInputIndex = inputs.size();
        for (int index = 0; index < parts.size(); index++) {
            int part = parts.getInt(index);
            if (part >= FIRST_STORED_SET) {
                inputs.add(part);
            } else {
                row.unsupportedSlots.removeSlot(SetStore.getSlot(part));
            }
        }
        row.endInputIndex = inputs.size();
        continueSearch(row);
    }

    private void continueSearch(RowState row) {
        if (row.nextInputIndex < row.endInputIndex && row.unsupportedSlots.size() > 0) {
            searchedRows[searchedRowCount++] = row;
        }
    }

    /** Writes the new set of each row of the group to {@code newSets}, from {@code offset} on. The caller must retain those that differ. */
    public void finishGroup(int[] newSets, int offset) {
        for (int round = 0; searchedRowCount > 0; round++) {
            // A row that many inputs have not helped will probably need all.
            int inputCount = MIN_INPUTS_PER_ROUND << Math.min(round / 3, 8);
            prefetchInputs(inputCount);
            searchInputs(inputCount);
        }
        for (int index = 0; index < rowCount; index++) {
            newSets[offset + index] = finishRow(rows[index]);
        }
    }

    private void prefetchInputs(int inputCount) {
        int count = 0;
        for (int index = 0; index < searchedRowCount; index++) {
            RowState row = searchedRows[index];
            int end = Math.min(row.endInputIndex, row.nextInputIndex + inputCount);
            prefetchedWords = IntArrays.grow(
                    prefetchedWords, count + (end - row.nextInputIndex) * (1 + row.unsupportedSlots.size()));
            for (int input = row.nextInputIndex; input < end; input++) {
                count = SetStore.listCacheLines(inputs.getInt(input), row.unsupportedSlots, prefetchedWords, count);
            }
        }
        sets.getHeap().prefetchWords(prefetchedWords, count);
    }

    private void searchInputs(int inputCount) {
        int count = searchedRowCount;
        searchedRowCount = 0;
        for (int index = 0; index < count; index++) {
            RowState row = searchedRows[index];
            for (int end = Math.min(row.endInputIndex, row.nextInputIndex + inputCount);
                    row.nextInputIndex < end && row.unsupportedSlots.size() > 0;
                    row.nextInputIndex++) {
                sets.removeMembers(inputs.getInt(row.nextInputIndex), row.unsupportedSlots);
            }
            continueSearch(row);
        }
    }

    private int finishRow(RowState row) {
        if (row.newSet != UNFINISHED) {
            return row.newSet;
        }
        if (!row.hasGains && row.unsupportedSlots.size() == 0) {
            return row.oldSet;
        }
        row.unsupportedSlots.removeFrom(row.words);
        return union.getInterner().internBitmap(row.words, row.oldSet, row.firstInput);
    }
}
