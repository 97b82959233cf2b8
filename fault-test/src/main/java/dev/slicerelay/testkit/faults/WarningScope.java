package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.AllowedWarnings;
import dev.slicerelay.testkit.FaultWarnings;
import dev.slicerelay.testkit.NodeProcess;
import dev.slicerelay.testkit.OfficeProcess;
import dev.slicerelay.testkit.RelayProcess;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The warnings that a fault explains, and the nodes that may log them. */
record WarningScope(Predicate<NodeProcess> nodes, String regex) {
    static final WarningScope RELAY_OUTAGE = forRelayConnection(node -> !(node instanceof RelayProcess));
    static final WarningScope SOURCE_OUTAGE = forDatabaseConnection(RelayProcess.class::isInstance);
    static final WarningScope FOREIGN_HISTORY =
            new WarningScope(OfficeProcess.class::isInstance, FaultWarnings.FOREIGN_HISTORY);

    /** The time within which nodes must recover from a fault that has healed. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

    static WarningScope forRelayConnection(Predicate<NodeProcess> nodes) {
        return new WarningScope(nodes, FaultWarnings.RELAY_NOT_READY + "|" + FaultWarnings.LOST_RELAY);
    }

    static WarningScope forDatabaseConnection(Predicate<NodeProcess> nodes) {
        return new WarningScope(nodes, FaultWarnings.LOST_DATABASE);
    }

    static boolean isPostgresOffice(NodeProcess node) {
        return node instanceof OfficeProcess office && !office.getDatabase().isSqlite();
    }

    /** Allows {@code scopes} for a fault that begins now. The caller runs the result when the fault has healed. */
    static Runnable beginFault(AllowedWarnings warnings, WarningScope... scopes) {
        List<AllowedWarnings.Allowance> allowances = Stream.of(scopes)
                .map(scope -> warnings.allowFromNow(scope.nodes, scope.regex))
                .toList();
        return () -> allowances.forEach(allowance -> allowance.endAfter(RECOVERY_TIMEOUT));
    }

    /** Returns the warnings of a role whose faults another program injects, at unknown times. */
    static AllowedWarnings allowExternalFaults() {
        AllowedWarnings warnings = new AllowedWarnings();
        Stream.of(RELAY_OUTAGE, SOURCE_OUTAGE, forDatabaseConnection(WarningScope::isPostgresOffice))
                .forEach(scope -> warnings.allowAlways(scope.nodes, scope.regex));
        return warnings;
    }
}
