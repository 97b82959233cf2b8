package dev.slicerelay.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The union of the entries that a relay has seen of one installation, compacted by key. Not thread-safe.
 *
 * <p>For each key it holds the source's entry, unless it knows a durable one of a higher version, or the source has none. Such an entry is
 * <em>lost</em>: a restore or a failover has taken it from the source. A merge costs as much as its input, and never depends on a clock.
 */
final class ControlState {
    private final Map<String, ControlEntry> entries = new HashMap<>();
    private final Set<String> lostKeys = new HashSet<>();

    /** One key's change. A null entry is absent. */
    record Change(@Nullable ControlEntry previous, @Nullable ControlEntry current) {}

    /** Starts with {@code saved}, of whose entries with one key and version the last counts. The first merge must be complete. */
    ControlState(Collection<ControlEntry> saved) {
        saved.forEach(entry -> entries.merge(
                entry.key(), entry, (earlier, later) -> later.version() >= earlier.version() ? later : earlier));
    }

    Collection<ControlEntry> getEntries() {
        return entries.values();
    }

    /** Returns the lost entries in the order of their versions, with revocations first, so that no part of the list permits too much. */
    List<ControlEntry> listLostEntries() {
        return lostKeys.stream()
                .map(entries::get)
                .sorted(Comparator.comparing((ControlEntry entry) -> entry.version() != ControlEntry.FINAL_VERSION)
                        .thenComparing(entry -> entry.hasKind(ControlEntry.TOKEN))
                        .thenComparingLong(ControlEntry::version)
                        .thenComparing(ControlEntry::key))
                .toList();
    }

    /** Merges entries of the source, which are all that it has if {@code isComplete}. */
    List<Change> mergeEntries(List<ControlEntry> stored, boolean isComplete) {
        List<Change> changes = new ArrayList<>();
        Set<String> missingKeys = isComplete ? new HashSet<>(entries.keySet()) : new HashSet<>(lostKeys);
        Set<String> revokedOfficeIds = new HashSet<>();
        for (ControlEntry entry : stored) {
            missingKeys.remove(entry.key());
            ControlEntry known = entries.get(entry.key());
            if (known != null && known.durable() && known.version() > entry.version()) {
                lostKeys.add(entry.key());
                continue;
            }
            lostKeys.remove(entry.key());
            if (known == null && entry.hasKind(ControlEntry.OFFICE_REVOCATION)) {
                revokedOfficeIds.add(entry.officeId());
            }
            if (!entry.equals(known)) {
                putEntry(entry, changes);
            }
        }
        for (String key : missingKeys) {
            ControlEntry known = entries.get(key);
            if (known == null || !known.durable() || isOverriddenPause(known)) {
                lostKeys.remove(key);
                changes.add(new Change(entries.remove(key), null));
                continue;
            }
            lostKeys.add(key);
            if (known.hasKind(ControlEntry.TOKEN) && revokedOfficeIds.contains(known.officeId())) {
                putEntry(known.createRevocation(), changes);
            }
        }
        return changes;
    }

    /** Format 6 deletes the pause of an office when a later command names all offices. */
    private boolean isOverriddenPause(ControlEntry entry) {
        ControlEntry fleet = entries.get(ControlEntry.PAUSE);
        return entry.hasKind(ControlEntry.PAUSE) && fleet != null && fleet.version() > entry.version();
    }

    private void putEntry(ControlEntry entry, List<Change> changes) {
        changes.add(new Change(entries.put(entry.key(), entry), entry));
    }
}
