package dev.slicerelay.testkit.tills;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the record of the tills with the changes that the source's triggers have recorded, once no write is pending. */
public final class WriteChecker {
    private static final Pattern WRITE_ID = Pattern.compile("(?<=\"writeId\" ?: ?\")" + TillWrite.ID_PREFIX + "\\d+");

    /** The further causes for which a write from a lost history may be rejected. */
    private static final Set<String> LOST_HISTORY_CAUSES = Set.of("lost_key", "lost_schema", "unproven_reference");

    private final WriteRecord record;
    private final Map<Long, List<Effect>> effectsBySerial;
    private final Set<Long> keptRejections;
    private final SortedMap<String, Long> counts = new TreeMap<>();

    /** One changed row. {@code owner} is the office that had the row's customer when the change committed. */
    record Effect(
            long number,
            String transactionId,
            long serial,
            String description,
            @Nullable String rowId,
            @Nullable String owner) {}

    WriteChecker(WriteRecord record, List<Effect> effects, Set<Long> keptRejections) {
        this.record = record;
        this.keptRejections = keptRejections;
        effectsBySerial = effects.stream().collect(Collectors.groupingBy(Effect::serial));
    }

    /**
     * Reports each violation to {@code record}, and returns the number of writes of each kind and outcome.
     *
     * @param rejectedWritesJson the output of {@code writes list --json}
     */
    public static SortedMap<String, Long> checkWrites(
            WriteRecord record, List<Till> tills, Database source, String rejectedWritesJson) {
        List<Effect> effects;
        try (Connection connection = source.connect()) {
            effects = Queries.queryRows(
                    connection,
                    Queries.loadResource(WriteChecker.class, "read-effects.sql"),
                    row -> new Effect(
                            row.getLong(1),
                            row.getString(2),
                            row.getLong(3),
                            row.getString(4),
                            row.getString(5),
                            row.getString(6)));
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot read the effects of writes: " + e.getMessage(), e);
        }
        if (source.queryLong("SELECT count(DISTINCT (note_a, note_b)) FROM fault_test_till_marker") != 1) {
            record.reportViolation("A write has put its values in the wrong columns after a rename");
        }
        Set<Long> keptRejections = WRITE_ID.matcher(rejectedWritesJson)
                .results()
                .map(MatchResult::group)
                .map(TillWrite::parseSerial)
                .collect(Collectors.toSet());
        return new WriteChecker(record, effects, keptRejections)
                .checkOutboxes(tills.stream().collect(Collectors.toMap(Till::getName, Till::getOutbox)));
    }

    SortedMap<String, Long> checkOutboxes(Map<String, Map<Long, OutboxRow>> outboxesByTill) {
        Map<Long, List<OutboxRow>> outcomes = new HashMap<>();
        outboxesByTill
                .values()
                .forEach(outbox -> outbox.forEach((serial, row) ->
                        outcomes.computeIfAbsent(serial, _ -> new ArrayList<>()).add(row)));
        Map<Long, List<Effect>> unexplained = new HashMap<>(effectsBySerial);
        for (WriteRecord.Entry entry : record.listEntries()) {
            unexplained.remove(entry.write().serial());
            List<OutboxRow> rows =
                    new ArrayList<>(outcomes.getOrDefault(entry.write().serial(), List.of()));
            if (entry.decision() != null) {
                rows.add(entry.decision());
            }
            checkEffects(entry);
            rows.stream().distinct().forEach(row -> checkOutcome(entry, row));
            String outcome = rows.isEmpty()
                    ? "in no outbox"
                    : (rows.getFirst().state() + " " + rows.getFirst().getCause()).strip();
            counts.merge(
                    entry.write().kind() + ": " + outcome
                            + (hasForeignEffect(entry.write()) ? " after a reassignment" : ""),
                    1L,
                    Long::sum);
        }
        unexplained
                .values()
                .forEach(effects -> record.reportViolation("No committed write explains the changes " + effects));
        return counts;
    }

    private List<Effect> getEffects(long serial) {
        return effectsBySerial.getOrDefault(serial, List.of());
    }

    private boolean hasForeignEffect(TillWrite write) {
        return getEffects(write.serial()).stream()
                .anyMatch(effect -> effect.owner() != null && !effect.owner().equals(write.officeId()));
    }

    /** Whatever any outbox shows, a write is applied at most once, whole, in order and within its permissions. */
    private void checkEffects(WriteRecord.Entry entry) {
        TillWrite write = entry.write();
        List<Effect> effects = getEffects(write.serial());
        if (effects.isEmpty()) {
            return;
        }
        List<String> descriptions = effects.stream().map(Effect::description).toList();
        if (!descriptions.equals(write.effects())) {
            record.reportViolation(write + " made the changes " + descriptions + ", instead of " + write.effects());
        } else if (effects.stream().map(Effect::transactionId).distinct().count() > 1) {
            record.reportViolation(write + " was applied in several transactions: " + effects);
        }
        if (write.needsSelection() && hasForeignEffect(write)) {
            record.reportViolation(write + " committed while its customer belonged to another office: " + effects);
        }
        long previous = entry.previousSerial();
        while (previous != 0 && getEffects(previous).isEmpty()) {
            previous = record.getEntry(previous).previousSerial();
        }
        if (previous != 0
                && getEffects(previous).getLast().number() > effects.getFirst().number()) {
            record.reportViolation(write + " was applied before the earlier "
                    + record.getEntry(previous).write());
        }
    }

    private void checkOutcome(WriteRecord.Entry entry, OutboxRow row) {
        TillWrite write = entry.write();
        List<Effect> effects = getEffects(write.serial());
        if (row.isPending() || row.isApplied() == effects.isEmpty()) {
            record.reportViolation(write + " is " + row + ", and the source has the changes " + effects);
        } else if (row.isApplied() == keptRejections.contains(write.serial())) {
            record.reportViolation(
                    write + " is " + row + ", but `writes list` " + (row.isApplied() ? "has" : "lacks") + " it");
        } else if (!row.isApplied() && !allowsCause(entry, row.getCause())) {
            record.reportViolation(write + " was rejected for no valid cause: " + row.reason());
        } else if (row.reason().contains("Failing row") || row.reason().contains("violates check constraint")) {
            record.reportViolation("The reason of " + write + " has the server's text: " + row.reason());
        } else if (row.isApplied()
                && write.counterNumber() == TillWrite.MARKED_COUNTER
                && !ResolvedRules.parseYaml(row.result())
                        .at("/0/id")
                        .asText()
                        .equals(effects.getFirst().rowId())) {
            record.reportViolation(write + " has the result " + row.result() + ", but inserted " + effects.getFirst());
        }
    }

    private boolean allowsCause(WriteRecord.Entry entry, String cause) {
        TillWrite write = entry.write();
        if (cause.equals("missing_input") && write.inputSerial() != 0) {
            return getEffects(write.inputSerial()).isEmpty()
                    || record.mayBeCopied(write.officeId(), write.inputSerial());
        }
        return write.allowedCauses().contains(cause) || (entry.mayBeLost() && LOST_HISTORY_CAUSES.contains(cause));
    }
}
