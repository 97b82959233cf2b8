package dev.slicerelay.testkit.tills;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.testkit.tills.WriteChecker.Effect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test changes one fact of a valid record, which has two applied writes and a rejected one between them. */
class WriteCheckerTest {
    private static final OutboxRow APPLIED = new OutboxRow("applied", "", "[{\"id\": 7}]");
    private static final OutboxRow REJECTED = new OutboxRow("rejected", "not_selected: operation 0", "");

    private final List<String> violations = new ArrayList<>();
    private final List<Effect> effects = new ArrayList<>(List.of(
            new Effect(1, "100", 1, "order", "7", null),
            new Effect(2, "100", 1, "line", "8", null),
            new Effect(3, "101", 3, "update", "9", "north")));
    private final Map<Long, OutboxRow> outbox = new HashMap<>(Map.of(1L, APPLIED, 2L, REJECTED, 3L, APPLIED));
    private final Set<Long> keptRejections = new HashSet<>(Set.of(2L));
    private WriteRecord record;

    @BeforeEach
    void recordWrites(@TempDir Path directory) {
        record = new WriteRecord(directory.resolve("writes.log"), violations::add);
        addWrite(List.of("order", "line"), Set.of(), TillWrite.MARKED_COUNTER, 0);
        addWrite(List.of(), Set.of("not_selected"), 0, 0);
        addWrite(List.of("update"), Set.of("missing_input"), 0, 1);
    }

    private void addWrite(List<String> expectedEffects, Set<String> causes, int counterNumber, long inputSerial) {
        long serial = record.allocateSerial();
        record.addWrite(
                "till",
                new TillWrite(serial, "north", "test", "[]", expectedEffects, causes, counterNumber, true, inputSerial),
                serial - 1);
    }

    private List<String> findViolations() {
        var _ = new WriteChecker(record, effects, keptRejections).checkOutboxes(Map.of("till", outbox));
        return violations;
    }

    private void assertViolation(String text) {
        assertThat(findViolations()).singleElement().asString().contains(text);
    }

    private void rejectLastWrite(String reason) {
        effects.removeLast();
        outbox.put(3L, new OutboxRow("rejected", reason, ""));
        keptRejections.add(3L);
    }

    @Test
    void acceptsAValidRecord() {
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void findsADuplicateEvenIfNoOutboxHasTheWrite() {
        outbox.remove(3L);
        effects.add(new Effect(4, "102", 3, "update", "9", "north"));
        assertViolation("made the changes [update, update]");
    }

    @Test
    void findsAPartialWrite() {
        effects.remove(1);
        assertViolation("made the changes [order]");
    }

    @Test
    void findsAWriteInTwoTransactions() {
        effects.set(1, new Effect(2, "101", 1, "line", "8", null));
        assertViolation("several transactions");
    }

    @Test
    void findsALostWrite() {
        effects.removeLast();
        assertViolation("the source has the changes []");
    }

    @Test
    void findsALostWriteThatARestoreHasRemovedFromItsOutbox() {
        record.addOutcome("till", 3, APPLIED);
        outbox.remove(3L);
        effects.removeLast();
        assertViolation("the source has the changes []");
    }

    @Test
    void findsAWriteThatOvertakesAnEarlierOneAcrossARejection() {
        effects.set(2, new Effect(0, "99", 3, "update", "9", "north"));
        assertViolation("before the earlier write-1");
    }

    @Test
    void findsAChangeToTheRowOfAnotherOffice() {
        effects.set(2, new Effect(3, "101", 3, "update", "9", "south"));
        assertViolation("belonged to another office");
    }

    @Test
    void findsAnAppliedWriteThatIsForbidden() {
        outbox.remove(2L);
        effects.set(2, new Effect(4, "101", 3, "update", "9", "north"));
        effects.add(new Effect(3, "101", 2, "event", "1", null));
        assertViolation("made the changes [event], instead of []");
    }

    @Test
    void findsAWriteWhoseLocalTransactionRolledBack() {
        record.addRollback("till", 3);
        outbox.remove(3L);
        assertViolation("No committed write explains");
    }

    @Test
    void findsARejectionThatTheSourceHasNotKept() {
        keptRejections.clear();
        assertViolation("`writes list` lacks it");
    }

    @Test
    void findsARejectionWithoutAValidCause() {
        rejectLastWrite("missing_input: the write was rejected");
        assertViolation("no valid cause");
    }

    @Test
    void allowsALostKeyOnlyIfAFailoverPrecedesTheDecision() {
        rejectLastWrite("lost_key: operation 0");
        assertViolation("no valid cause");
        violations.clear();
        record.runLossOfHistory(() -> {});
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void findsTheServersTextInAReason() {
        outbox.put(2L, new OutboxRow("rejected", "not_selected: Failing row contains (1)", ""));
        assertViolation("the server's text");
    }

    @Test
    void findsAWrongGeneratedKey() {
        outbox.put(1L, new OutboxRow("applied", "", "[{\"id\": 6}]"));
        assertViolation("has the result");
    }

    @Test
    void findsADecisionThatChanges() {
        record.addOutcome("till", 2, REJECTED);
        record.runLossOfHistory(() -> {});
        record.addOutcome("other till", 2, APPLIED);
        assertViolation("other till shows write-2");
    }
}
