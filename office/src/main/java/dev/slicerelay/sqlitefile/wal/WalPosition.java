package dev.slicerelay.sqlitefile.wal;

/** The end of a commit in a WAL, or the start of an empty WAL. Each restart increments the high half of {@code salt}. */
public record WalPosition(long salt, int frameCount, long frameChecksum) {
    public static WalPosition fromHeader(WalIndexHeader header) {
        WalChecksum checksum = header.getFrameChecksum();
        return new WalPosition(
                header.getSalt(),
                header.getFrameCount(),
                ((long) checksum.getFirst() << Integer.SIZE) | Integer.toUnsignedLong(checksum.getSecond()));
    }
}
