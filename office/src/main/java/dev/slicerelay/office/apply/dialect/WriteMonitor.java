package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Schema;
import java.sql.SQLException;

/** Notices when another connection writes replicated tables. Only the writer's thread uses it. */
public interface WriteMonitor {
    /**
     * Returns whether another connection may have written a table of {@code schema} since the last call. The first call covers
     * the time since an earlier writer's last {@link #saveVerifiedState}.
     */
    boolean pollWrites(Schema schema) throws SQLException;

    /** Follows each commit of rows. If the database has one write lock, that transaction must have begun with a poll. */
    void recordCommit();

    /** Records that the tables had no unrepaired edit at the last poll, so that a restart needs no audit. */
    default void saveVerifiedState() {}

    /** As {@link #recordCommit}, for a commit that has changed the definition of a replicated table but not the schema. */
    default void recordSchemaCommit() {
        recordCommit();
    }
}
