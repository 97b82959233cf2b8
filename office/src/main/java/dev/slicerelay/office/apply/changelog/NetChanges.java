package dev.slicerelay.office.apply.changelog;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.protocol.Operation;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The net effect of a sequence of writes on each key, in the order of the keys' first writes. */
final class NetChanges {
    private static final Operation[] OPERATIONS = Operation.values();

    private final byte[] writes;
    private final int[] keyOffsets;
    private final int[] keyEnds;
    private final @Nullable Operation[] operations;
    private int size;

    /** {@code writes} starts with {@code writeCount} pairs of an operation's ordinal and a key with its length. */
    NetChanges(byte[] writes, int writeCount) {
        this.writes = writes;
        keyOffsets = new int[writeCount];
        keyEnds = new int[writeCount];
        operations = new Operation[writeCount];
        // Each slot has an index plus one.
        int[] slots = new int[4 * Integer.highestOneBit(writeCount + 1)];
        ByteReader input = new ByteReader(writes);
        for (int write = 0; write < writeCount; write++) {
            Operation operation = input.readEnum(OPERATIONS);
            int length = input.readLength();
            keyOffsets[size] = input.skip(length);
            keyEnds[size] = keyOffsets[size] + length;
            int slot = (int) Hashing.addBytes(0, writes, keyOffsets[size], length) & (slots.length - 1);
            while (slots[slot] != 0 && !hasEqualKeys(slots[slot] - 1, size)) {
                slot = (slot + 1) & (slots.length - 1);
            }
            if (slots[slot] == 0) {
                slots[slot] = ++size;
            }
            operations[slots[slot] - 1] = combineOperations(operations[slots[slot] - 1], operation);
        }
        removeUnchangedKeys();
    }

    private boolean hasEqualKeys(int first, int second) {
        return Arrays.equals(writes, keyOffsets[first], keyEnds[first], writes, keyOffsets[second], keyEnds[second]);
    }

    private static @Nullable Operation combineOperations(@Nullable Operation first, Operation second) {
        return switch (first) {
            case null -> second;
            case INSERT -> second == Operation.DELETE ? null : first;
            case UPDATE -> second;
            case DELETE -> second == Operation.DELETE ? first : Operation.UPDATE;
        };
    }

    private void removeUnchangedKeys() {
        int keyCount = size;
        size = 0;
        for (int index = 0; index < keyCount; index++) {
            if (operations[index] != null) {
                keyOffsets[size] = keyOffsets[index];
                keyEnds[size] = keyEnds[index];
                operations[size++] = operations[index];
            }
        }
    }

    int size() {
        return size;
    }

    byte[] getKey(int index) {
        return Arrays.copyOfRange(writes, keyOffsets[index], keyEnds[index]);
    }

    /** Returns the operation as {@code slicerelay_change} has it. */
    String getOperationName(int index) {
        return switch (Objects.requireNonNull(operations[index])) {
            case INSERT -> "insert";
            case UPDATE -> "update";
            case DELETE -> "delete";
        };
    }
}
