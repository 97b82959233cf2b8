package dev.slicerelay.office.apply.dialect;

import java.sql.SQLException;

/** One office database, which can be connected to repeatedly. Thread-safe. */
public interface Backend extends AutoCloseable {
    /** Opens the only connection that applies deliveries. */
    Dialect openWriter() throws SQLException;

    /** Opens a connection in a read transaction, whose snapshot is fixed by its first query. */
    Dialect openReader() throws SQLException;

    /** Erases deleted values from the files, if the office process owns them. No transaction of the office may be open. */
    default void eraseRemovedValues() throws SQLException {}

    @Override
    default void close() {}
}
