package dev.slicerelay.benchmark.deploy;

import java.util.List;

/** Acts on office processes and their databases, on whichever machines they are. */
@FunctionalInterface
public interface OfficeControl {
    /** The offices must be stopped for each action on a database. */
    enum Action {
        START,
        STOP,
        BACK_UP_DATABASE,
        RESTORE_DATABASE,
        DELETE_DATABASE
    }

    /** Returns when {@code action} is complete for all of {@code offices}. */
    void applyAction(Action action, List<Integer> offices) throws Exception;
}
