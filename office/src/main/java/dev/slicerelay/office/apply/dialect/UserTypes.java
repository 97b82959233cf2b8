package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.UserType;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.BoundSchema;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * Gives replicated columns their {@link UserType}s, in a database that has such types. A conversion keeps the text of every value,
 * so the relay need not know whether it has happened, and no delivery depends on it. After a rename of labels, the relay compares.
 */
public interface UserTypes {
    UserTypes NONE = new UserTypes() {};

    /** Lets the columns accept the values of {@code next}, in its own transaction. Precedes each migration from {@code stored}. */
    default void prepareTypes(Schema stored, Schema next) throws SQLException {}

    /** Completes {@link #prepareTypes} in the migration's transaction, between its changes of columns and its rows. */
    default void renameLabels(BoundSchema schema) throws SQLException {}

    /** Returns whether the last {@link #renameLabels} has changed the values of columns with {@code localType}. */
    default boolean hasRenamedLabels(String localType) {
        return false;
    }

    /**
     * Returns a function from the name and local type of a column to the expression of its values after {@link #renameLabels}.
     * It writes nothing.
     */
    default BinaryOperator<String> predictRenames(Schema stored, Schema next) throws SQLException {
        return (name, _) -> SqlText.quoteName(name);
    }

    default DeferredTypes getDeferredTypes() {
        return DeferredTypes.NONE;
    }

    /** Converts the columns that lack their type, if an attempt is due, in its own transactions. Returns whether one was due. */
    default boolean convertColumns(Schema schema) throws SQLException {
        return false;
    }

    default List<Warning> listWarnings() {
        return List.of();
    }
}
