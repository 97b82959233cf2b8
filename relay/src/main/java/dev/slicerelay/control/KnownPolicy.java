package dev.slicerelay.control;

import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The pauses and the latest rules in a relay's {@link ControlReplica}. Thread-safe. */
public final class KnownPolicy implements ControlReplica.Listener {
    private final ControlReplica replica;
    private final Map<String, ControlEntry> entries = new HashMap<>();
    private @Nullable String earlierRulesText;

    /** The value of a {@link ControlEntry#PAUSE} entry. A resume is not durable, because a restore may bring back what the pause withheld. */
    public record Pause(boolean paused) {}

    /** The value of the {@link ControlEntry#RULES} entry, which each {@code init} replaces. */
    public record Rules(String text) {}

    /** {@code offices} has the commands for single offices that followed the one for all. */
    public record Pauses(boolean allPaused, Map<String, Boolean> offices) {}

    private KnownPolicy(ControlReplica replica) {
        this.replica = replica;
    }

    /** Must precede the start of {@code replica}. */
    public static KnownPolicy follow(ControlReplica replica) {
        KnownPolicy policy = new KnownPolicy(replica);
        replica.addListener(policy);
        return policy;
    }

    @Override
    public synchronized void applyChanges(
            long installationId, Collection<ControlEntry> removed, Collection<ControlEntry> added) {
        removed.forEach(entry -> entries.remove(entry.key()));
        added.stream()
                .filter(entry -> entry.hasKind(ControlEntry.PAUSE) || entry.hasKind(ControlEntry.RULES))
                .forEach(entry -> entries.put(entry.key(), entry));
    }

    @Override
    public synchronized void onCompleteRead(Collection<ControlEntry> superseded) {
        superseded.stream()
                .filter(entry -> entry.hasKind(ControlEntry.RULES))
                .forEach(entry ->
                        earlierRulesText = entry.parseValue(Rules.class).text());
    }

    /** Returns the rules that were the latest before the relay lost track of the log, until {@link #clearEarlierRules}. */
    public synchronized Optional<String> findEarlierRulesText() {
        return Optional.ofNullable(earlierRulesText);
    }

    public synchronized void clearEarlierRules() {
        earlierRulesText = null;
    }

    /** Returns once this has every entry that the source had before the call, and the source has every entry that it had lost. */
    public void refreshEntries() throws SQLException {
        if (!replica.awaitRefresh()) {
            throw new SQLException("cannot read the control log", "40001");
        }
    }

    public synchronized Optional<String> findRulesText() {
        return Optional.ofNullable(entries.get(ControlEntry.RULES))
                .map(entry -> entry.parseValue(Rules.class).text());
    }

    public synchronized Pauses getPauses() {
        ControlEntry fleet = entries.get(ControlEntry.PAUSE);
        return new Pauses(
                fleet != null && isPaused(fleet),
                entries.values().stream()
                        .filter(entry -> entry.hasKind(ControlEntry.PAUSE)
                                && entry.officeId() != null
                                && (fleet == null || entry.version() > fleet.version()))
                        .collect(Collectors.toMap(ControlEntry::officeId, KnownPolicy::isPaused)));
    }

    private static boolean isPaused(ControlEntry entry) {
        return entry.parseValue(Pause.class).paused();
    }
}
