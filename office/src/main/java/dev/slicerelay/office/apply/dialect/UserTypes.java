package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.UserType;
import dev.slicerelay.model.Warning;
import java.sql.SQLException;
import java.util.List;

/**
 * Gives replicated columns their {@link UserType}s, in a database that has such types. A conversion keeps the text of every value,
 * so the relay need not know whether it has happened, and no delivery depends on it.
 */
public interface UserTypes {
    UserTypes NONE = new UserTypes() {};

    /** Lets the columns accept the values of {@code next}, in its own transaction. Precedes each migration from {@code stored}. */
    default void prepareTypes(Schema stored, Schema next) throws SQLException {}

    /** Completes {@link #prepareTypes} in the migration's transaction, between its changes of columns and its rows. */
    default void renameLabels() throws SQLException {}

    /** Converts the columns that lack their type, if an attempt is due, in its own transactions. Returns whether one was due. */
    default boolean convertColumns(Schema schema) throws SQLException {
        return false;
    }

    default List<Warning> listWarnings() {
        return List.of();
    }
}
