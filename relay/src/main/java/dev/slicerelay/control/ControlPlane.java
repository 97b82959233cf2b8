package dev.slicerelay.control;

import dev.slicerelay.model.Position;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/** The copy of the control log that a relay follows. One thread uses it, and repeats a call that has failed. */
public interface ControlPlane extends AutoCloseable {
    /** A point in one copy of the log. The {@code stamp} tells that copy from a restored one that has reached the same number. */
    record Cursor(long batchNumber, String stamp) {
        public static final Cursor NONE = new Cursor(-1, "");
    }

    /**
     * The result of one read.
     *
     * @param isComplete whether {@code entries} are the whole log, because it does not continue from the caller's cursor
     * @param provesRevocations whether each new revocation of a token has its hashes
     * @param sourceMicros the clock of the source after the entries were read
     */
    record Changes(
            long installationId,
            Cursor cursor,
            boolean isComplete,
            boolean provesRevocations,
            long sourceMicros,
            List<ControlEntry> entries) {}

    /** Returns the entries that were committed after {@code cursor} and before this call. */
    Changes readChanges(Cursor cursor) throws SQLException;

    /** Merges {@code entries}, whose keys are distinct, into the log of the last {@link #readChanges}. A pause among them takes effect. */
    void appendEntries(List<ControlEntry> entries) throws SQLException;

    /** Reports that the tokens with {@code keys} have opened a connection. */
    void recordUses(Collection<String> keys) throws SQLException;

    /** Reports the ids in the offices table at {@code position}, which a source of format 6 does not track itself. */
    void recordOffices(Position position, Set<String> officeIds) throws SQLException;

    @Override
    void close();
}
