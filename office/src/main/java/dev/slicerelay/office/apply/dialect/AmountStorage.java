package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.RowBatch;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maintains the {@linkplain LocalTable#findDigitsColumn digits columns} of a database whose numbers cannot hold every amount. */
public interface AmountStorage {
    AmountStorage NONE = new AmountStorage() {};

    /** A write needs a digits column. The caller rolls back, calls {@link #requestColumns}, and repeats its work with a migration. */
    final class MissingDigitsColumnException extends RuntimeException {
        public MissingDigitsColumnException(String table, String column) {
            super("column " + column + " of table " + table + " has no digits column");
        }
    }

    /** Precedes a page merge of {@code rows}, and may throw {@link MissingDigitsColumnException}. */
    default void inspectMergedRows(Table table, LocalTable local, RowBatch rows) {}

    /** Makes the next migration add each digits column that {@code chunks} need, so that their delivery is repeated only once. */
    default void requestColumns(Schema schema, Iterable<Message.Chunk> chunks) {}

    /** Precedes a migration's changes. Returns whether it has changed the catalog. */
    default boolean prepareMigration(LocalCatalog catalog, @Nullable Schema stored, Schema schema) throws SQLException {
        return false;
    }

    /** Follows a migration's changes of tables and columns. Returns whether it has changed the catalog. */
    default boolean completeMigration(Schema schema) throws SQLException {
        return false;
    }

    /** Converts the amounts of a database from before format version 3. */
    default void upgradeValues(Schema schema) throws SQLException {}

    /** Returns warnings about the stored values of {@code schema}. No transaction may be open. */
    default List<Warning> listWarnings(Schema schema) throws SQLException {
        return List.of();
    }
}
