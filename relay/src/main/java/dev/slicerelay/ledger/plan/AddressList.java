package dev.slicerelay.ledger.plan;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;

/**
 * Encodes a sequence of addresses as <em>spans</em>. A span is a first address and a mask, in which bit n stands for that address plus n, so
 * the rows of one block take at most 12 bytes. Not thread-safe.
 */
final class AddressList {
    private final ByteWriter output;
    private long previousAddress;
    private long firstAddress;
    private long mask;

    AddressList(ByteWriter output) {
        this.output = output;
    }

    /** Appends {@code address} plus the index of each bit of {@code addedMask}, whose lowest bit is set. */
    void addSpan(long address, long addedMask) {
        long shift = address - firstAddress;
        if (addedMask == 1 && mask != 0 && shift >>> 6 == 0 && mask >>> shift == 0) {
            mask |= 1L << shift;
            return;
        }
        writeSpan();
        firstAddress = address;
        mask = addedMask;
    }

    /** Completes the output, and starts another list. */
    void finishList() {
        writeSpan();
        previousAddress = 0;
    }

    private void writeSpan() {
        if (mask != 0) {
            output.writeSigned(2 * (firstAddress - previousAddress) + (mask == 1 ? 0 : 1));
            if (mask != 1) {
                output.writeFixedLong(mask);
            }
            previousAddress = firstAddress;
            mask = 0;
        }
    }

    /** Returns the addresses with indexes in [fromIndex, toIndex) of an encoded list. */
    static long[] readAddresses(byte[] data, int fromIndex, int toIndex) {
        ByteReader input = new ByteReader(data);
        long[] addresses = new long[toIndex - fromIndex];
        long address = 0;
        for (int index = -fromIndex; index < addresses.length; ) {
            long header = input.readSigned();
            address += header >> 1;
            for (long bits = (header & 1) == 0 ? 1 : input.readFixedLong();
                    bits != 0 && index < addresses.length;
                    bits &= bits - 1, index++) {
                if (index >= 0) {
                    addresses[index] = address + Long.numberOfTrailingZeros(bits);
                }
            }
        }
        return addresses;
    }
}
