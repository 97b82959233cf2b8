package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.sql.SqlSession.SqlAction;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * Postpones the change of a column's type, so that neither a local object nor an outdated row stops deliveries or loses a value.
 * The column has a provisional type until {@link UserTypes#convertColumns} succeeds, and rows that do not fit it are parked.
 */
public interface DeferredTypes {
    /** Defers nothing. */
    DeferredTypes NONE = new DeferredTypes() {};

    /** Throws if {@link SchemaStatements#prepareRetype} has found a transaction to which a rewritten table would look wrong. */
    default void requireNoOlderSnapshot() throws SQLException {}

    /**
     * Leaves the type of {@code column} unchanged, because its change has failed with {@code cause}.
     *
     * @param convertsValues whether the relay assumes that the stored values have been converted
     * @return whether some value differs from what the relay assumes
     */
    default boolean keepType(TableName table, Column column, boolean convertsValues, SQLException cause)
            throws SQLException {
        throw cause;
    }

    /** Runs {@code retype} without the views and policies on {@code columns}, one of which has failed alone with {@code cause}. */
    default void retypeTogether(List<Map.Entry<TableName, String>> columns, SqlAction retype, SQLException cause)
            throws SQLException {
        throw cause;
    }

    /** Asks the next attempt of this migration to {@link #widenType}. Returns false if that is impossible or already asked for. */
    default boolean requestWiderType(Table table, Column column) {
        return false;
    }

    default boolean needsWiderType(Table table, Column column) {
        return false;
    }

    /**
     * Gives a column, already named as {@code to}, a type that holds both its values and those of {@code to}.
     *
     * @param isConvertible the result of {@link SchemaStatements#canConvert}
     */
    default void widenType(TableName table, Column from, Column to, boolean isConvertible) throws SQLException {}
}
