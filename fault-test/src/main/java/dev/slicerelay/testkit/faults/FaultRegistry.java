package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.AllowedWarnings;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The faults of a run, and the warnings that they have explained so far. */
record FaultRegistry(List<InjectableFault> faults, AllowedWarnings allowedWarnings) {
    FaultRegistry() {
        this(new ArrayList<>(), new AllowedWarnings());
    }

    /** Adds {@code newFaults}, each of which explains the warnings of {@code scopes} until nodes must have recovered from it. */
    void addFaults(List<InjectableFault> newFaults, WarningScope... scopes) {
        for (InjectableFault fault : newFaults) {
            Queue<Runnable> endActions = new ConcurrentLinkedQueue<>();
            faults.add(fault.withHooks(
                    () -> endActions.add(WarningScope.beginFault(allowedWarnings, scopes)),
                    () -> endActions.remove().run()));
        }
    }
}
