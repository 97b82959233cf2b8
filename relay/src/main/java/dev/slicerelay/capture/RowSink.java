package dev.slicerelay.capture;

/** Receives the changes of rows. The last call for a key decides. */
public interface RowSink {
    /** Inserts or replaces a row. An image equal to the stored one has no effect. */
    void upsertRow(int table, byte[] image);

    /** Deletes a row, if it exists. */
    void deleteRow(int table, byte[] key);
}
