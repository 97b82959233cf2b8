package dev.slicerelay.model;

/** The 64-bit hash of keys and rows. It is part of the protocol, and is not cryptographic. */
public final class Hashing {
    private Hashing() {}

    public static long hashBytes(byte[] bytes) {
        return addBytes(0, bytes, 0, bytes.length);
    }

    /** Combines {@code hash} with {@code value} through the SplitMix64 finalizer, a bijection in each argument. */
    public static long addLong(long hash, long value) {
        long mixed = (hash + 1) * 0x9E3779B97F4A7C15L + value;
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }

    public static long addBytes(long hash, byte[] bytes, int offset, int length) {
        long result = addLong(hash, length);
        int index = offset;
        int end = offset + length;
        for (; index + Long.BYTES <= end; index += Long.BYTES) {
            result = addLong(result, (long) ByteWriter.LONG_VIEW.get(bytes, index));
        }
        long tail = 0;
        for (; index < end; index++) {
            tail = (tail << 8) | (bytes[index] & 0xFF);
        }
        return addLong(result, tail);
    }
}
