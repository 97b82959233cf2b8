package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Table;
import java.sql.SQLException;
import java.util.List;

/** One office database, which can be connected to repeatedly. Thread-safe. */
public interface Backend extends AutoCloseable {
    /** Opens the only connection that applies deliveries. */
    Dialect openWriter() throws SQLException;

    /** Opens a connection in a read transaction, whose snapshot is fixed by its first query. */
    Dialect openReader() throws SQLException;

    /** Erases deleted values from the files, if the office process owns them. No transaction of the office may be open. */
    default void eraseRemovedValues() throws SQLException {}

    /** Makes the writer's next transaction compile local functions again. Only the writer's thread may call it. */
    default void invalidateFunctions() {}

    /** Turns the operating system's read-ahead for the writer off, or on again. Only the writer's thread may call it. */
    default void setReadAhead(boolean isEnabled) {}

    /** Starts to read what a large delivery of {@code rowCount} rows to {@code tables} may need, and stops what would delay it. Only the writer's thread may call it. */
    default void prepareLargeDelivery(List<Table> tables, long rowCount) {}

    /** Reports that a call on the writer has returned, so that the office is not blocked on the database. */
    default void recordProgress() {}

    @Override
    default void close() {}
}
