package dev.slicerelay.office.apply.merge;

import dev.slicerelay.sqlitefile.ConcurrentChanges;
import dev.slicerelay.sqlitefile.DatabaseEditor;
import dev.slicerelay.sqlitefile.ShadowEditor;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;

/**
 * A change to the b-trees of the office's database, which {@link PageCommitter} commits. Each instance is used for one attempt.
 *
 * @param <T> the result of the edit
 */
interface PageEdit<T> extends Closeable {
    /** Returns about how many rows the edit changes. */
    long getRowCount();

    /** Queries see the version that {@code editor} is based on. */
    T writePages(DatabaseEditor editor) throws IOException, SQLException;

    /** Accounts for the commits of other connections, which queries now see, and calls {@link ShadowEditor#rebaseChanges}.
     * Returns whether it has repeated slow work. */
    boolean rebasePages(ShadowEditor editor, ConcurrentChanges changes) throws IOException, SQLException;

    /** Runs under the write lock, directly before the commit. It may replace the {@code result} of {@link #writePages}. */
    default T completePages(DatabaseEditor editor, T result) throws IOException, SQLException {
        return result;
    }

    /** Follows the commit or the failure. */
    @Override
    default void close() throws IOException {}
}
