package dev.slicerelay.benchmark.deploy;

import java.util.List;

/** Acts on relays, edges, offices and office databases, on whichever machines they are. */
@FunctionalInterface
public interface NodeControl {
    /** The offices must be stopped to back up, restore or delete their databases. */
    enum Action {
        START,
        STOP,
        BACK_UP_DATABASE,
        RESTORE_DATABASE,
        DELETE_DATABASE,
        /** Starts a local writer at each office process that has none. */
        START_WRITER,
        /** Starts to send writes up from each office process that sends none. */
        START_OUTBOX_WRITER,
        /** Stops those writes, and waits until all are decided. */
        STOP_OUTBOX_WRITER,
        /** Removes the databases of running office processes from the page cache. It needs GNU dd. */
        EVICT_DATABASE,
        ADD_LOCAL_INDEXES,
        ADD_LOCAL_TRIGGER,
        /** Replaces running office processes with {@link SpoolProbe} processes, until they are stopped. */
        REPLACE_WITH_PROBE,
        /** Stops and starts every relay. It ignores the list of offices. */
        RESTART_RELAYS,
        KILL_FIRST_RELAY,
        START_FIRST_RELAY,
        KILL_FIRST_EDGE,
        START_FIRST_EDGE,
        /** Kills every edge and starts it again, without waiting until it is ready. */
        RESTART_EDGES
    }

    /** Returns when {@code action} is complete for all of {@code offices}. */
    void applyAction(Action action, List<Integer> offices) throws Exception;
}
