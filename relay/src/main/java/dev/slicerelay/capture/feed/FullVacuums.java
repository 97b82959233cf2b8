package dev.slicerelay.capture.feed;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The VACUUM FULL statements that a relay has seen running. They explain a new file without a probe of its rows, which would
 * wait for seconds: such a statement keeps its lock after its commit, until it has deleted the old files. Thread-safe.
 */
final class FullVacuums {
    /**
     * The columns of one sample are not read atomically. In three equal ones, the second command lies between two reads of the
     * transaction id, and the third file node is read after that command has got its lock.
     */
    private static final int SAMPLE_COUNT = 3;

    private final Map<Long, Vacuum> latestByRelation = new ConcurrentHashMap<>();

    private record Vacuum(long relationId, long oldFileNode, String transaction) {}

    void observeVacuums(Connection autocommitted) throws SQLException {
        List<Vacuum> vacuums = new ArrayList<>(readVacuums(autocommitted));
        for (int sample = 1; sample < SAMPLE_COUNT && !vacuums.isEmpty(); sample++) {
            vacuums.retainAll(readVacuums(autocommitted));
        }
        vacuums.forEach(vacuum -> latestByRelation.put(vacuum.relationId, vacuum));
    }

    private static List<Vacuum> readVacuums(Connection connection) throws SQLException {
        return Sql.queryRows(
                connection,
                Sql.getResource(FullVacuums.class, "read-full-vacuums.sql"),
                row -> new Vacuum(row.getLong(1), row.getLong(2), row.getString(3)));
    }

    /** Returns whether one VACUUM FULL is all that has replaced the file {@code oldFileNode} of a relation until now. */
    boolean explainsNewFile(Connection connection, long relationId, long oldFileNode) throws SQLException {
        Vacuum vacuum = latestByRelation.get(relationId);
        return vacuum != null
                && vacuum.oldFileNode == oldFileNode
                && Sql.queryRows(
                                connection,
                                Sql.getResource(FullVacuums.class, "read-relation-writer.sql"),
                                row -> row.getString(1),
                                relationId)
                        .contains(vacuum.transaction);
    }
}
