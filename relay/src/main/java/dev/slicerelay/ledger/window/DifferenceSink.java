package dev.slicerelay.ledger.window;

/** Receives the difference between what an office holds and its slice. Each key is named once. */
public interface DifferenceSink {
    /** The office lacks the row. */
    void insertRow(int table, int row, long address);

    /** The office holds another version, at {@code oldAddress}, or an unknown one if that is {@link RowImages#ABSENT}. */
    void updateRow(int table, int row, long oldAddress, long newAddress);

    /** The office holds a row that is not in its slice. */
    void deleteKey(int table, byte[] key);
}
