package dev.slicerelay.console;

import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.OfficeExceptions;
import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.source.Source;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * The first of an office's exceptions, each with the rows that it holds back. Its size is bounded.
 *
 * @param entryCount the number of all exceptions, including those that are omitted here
 * @param roots the parked rows, and the rows whose blocker is not an exception itself
 */
record ExceptionSummary(long entryCount, List<Root> roots) {
    private static final int MAX_ROOT_COUNT = 100;
    private static final int MAX_DEPENDENT_COUNT = 20;

    /** Rows beyond this number are counted but not linked to their blockers. */
    private static final int MAX_LINKED_COUNT = 500_000;

    /** An exception, and the first of the {@code dependentCount} rows that wait for it, directly or transitively. */
    record Root(
            String table,
            String key,
            ExceptionEntry.State state,
            String reason,
            long dependentCount,
            List<String> dependents) {}

    static ExceptionSummary read(Source source, String officeId) throws SQLException {
        Map<String, List<String>> dependents = new HashMap<>();
        Set<String> labels = new HashSet<>();
        OfficeExceptions.scanEntries(source, officeId, (_, entry) -> {
            String label = entry.formatLabel();
            if (labels.size() < MAX_LINKED_COUNT && labels.add(label)) {
                dependents
                        .computeIfAbsent(entry.blocker(), _ -> new ArrayList<>())
                        .add(label);
            }
        });
        List<Root> parked = new ArrayList<>();
        List<Root> others = new ArrayList<>();
        AtomicLong entryCount = new AtomicLong();
        OfficeExceptions.scanEntries(source, officeId, (_, entry) -> {
            entryCount.incrementAndGet();
            List<Root> roots = entry.state() == ExceptionEntry.State.PARKED ? parked : others;
            if (roots.size() < MAX_ROOT_COUNT && !labels.contains(entry.blocker())) {
                roots.add(createRoot(entry, dependents));
            }
        });
        return new ExceptionSummary(
                entryCount.get(),
                Stream.concat(parked.stream(), others.stream()).toList());
    }

    private static Root createRoot(ExceptionEntry entry, Map<String, List<String>> dependents) {
        List<String> reached = new ArrayList<>(List.of(entry.formatLabel()));
        for (int index = 0; index < reached.size(); index++) {
            reached.addAll(Objects.requireNonNullElse(dependents.remove(reached.get(index)), List.of()));
        }
        return new Root(
                entry.table(),
                KeyText.formatKey(entry.key()),
                entry.state(),
                entry.reason(),
                reached.size() - 1,
                reached.stream().skip(1).limit(MAX_DEPENDENT_COUNT).toList());
    }
}
