package dev.slicerelay.writes;

import static dev.slicerelay.writes.WriteFixture.GAPLESS_KEYS;
import static dev.slicerelay.writes.WriteFixture.SHOP_RULES;
import static dev.slicerelay.writes.WriteFixture.SHOP_SCHEMA;
import static dev.slicerelay.writes.WriteFixture.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.Settlement;
import dev.slicerelay.testkit.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ExactlyOnceTest {
    private static final String TAKE_STOCK =
            "{'update': 'stock', 'key': {'branch_id': 1, 'product_id': 1}, 'add': {'quantity': -1}}";

    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    private final Database source = fixture.database;

    private static String formatEvent(Object kind) {
        return "[{'insert': 'till_event', 'values': {'kind': '" + kind + "'}}]";
    }

    private List<String> listEvents() {
        return source.queryRows("SELECT kind FROM till_event ORDER BY id");
    }

    @Test
    void racingRelaysAndCopiedFilesApplyEachWriteOnceAndInOrder() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        List<OfficeWrite> writes = IntStream.range(0, 500)
                .mapToObj(index -> fixture.createWrite(formatEvent(index)))
                .toList();

        IntStream.range(0, 3)
                .mapToObj(relay -> fixture.submitWrites(relay, "1", relay == 2 ? "copy" : "", writes))
                .toList()
                .forEach(WriteFixture::awaitResult);

        assertThat(listEvents())
                .isEqualTo(IntStream.range(0, 500).mapToObj(String::valueOf).toList());
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.receipt WHERE state = 'applied'"))
                .isEqualTo(500);
    }

    @Test
    void sameIdRepeatsTheOutcomeOrIsRejectedForOtherContent() throws Exception {
        fixture.install(SHOP_SCHEMA + GAPLESS_KEYS, SHOP_RULES);
        OfficeWrite reuse = fixture.createWrite("17", formatEvent("after the reinstall"));
        String dependent =
                "[{'insert': 'till_event', 'values': {'kind': {'from': 0, 'column': 'id', 'write_id': '17'}}}]";

        assertThat(fixture.decideWrites(
                        "1",
                        fixture.createWrite("17", formatEvent("sale")),
                        fixture.createWrite("17", formatEvent("sale")),
                        reuse,
                        fixture.createWrite(dependent)))
                .satisfiesExactly(
                        receipt -> assertThat(receipt).isEqualTo("applied [{'id':1}]"),
                        receipt -> assertThat(receipt).isEqualTo("applied [{'id':1}]"),
                        receipt -> assertThat(receipt).startsWith("rejected reused_write_id"),
                        receipt -> assertThat(receipt).contains("missing_input", "used twice"));
        assertThat(fixture.decideWrites("2", fixture.createWrite("17", formatEvent("other office"))))
                .containsExactly("applied [{'id':2}]");

        RejectedWrite listed = fixture.findRejectedWrite(reuse);
        try (RejectedWrites writes = new RejectedWrites(fixture.source)) {
            assertThat(writes.retryWrite(listed)).isEmpty();
            assertThat(writes.retryWrite(listed)).isEmpty();
            assertThat(writes.discardWrite(listed)).isFalse();
        }
        assertThat(fixture.decideWrites("1", reuse)).containsExactly("applied [{'id':3}]");
        assertThat(listEvents()).containsExactly("sale", "other office", "after the reinstall");
    }

    @Test
    void rejectedOrDiscardedWriteIsNotAppliedWhenItIsSentAgain() throws Exception {
        fixture.install(SHOP_SCHEMA + "UPDATE stock SET quantity = 0", SHOP_RULES);
        OfficeWrite write = fixture.createWrite("w", "[" + TAKE_STOCK + "]");
        OfficeWrite repetition = fixture.createWrite("w", "[" + TAKE_STOCK + "]");
        assertThat(fixture.decideWrites("1", write).getFirst()).startsWith("rejected");
        source.execute("UPDATE stock SET quantity = 5");

        assertThat(fixture.decideWrites("1", write, repetition)).allMatch(receipt -> receipt.startsWith("rejected"));
        try (RejectedWrites writes = new RejectedWrites(fixture.source)) {
            assertThat(writes.discardWrite(fixture.findRejectedWrite(write))).isTrue();
        }

        assertThat(fixture.readReceipt(repetition)).startsWith("discarded");
        assertThat(fixture.decideWrites("1", write).getFirst()).startsWith("discarded");
        assertThat(fixture.listRejectedWrites()).isEmpty();
        assertThat(source.queryLong("SELECT min(quantity) FROM stock")).isEqualTo(5);
    }

    @Test
    void settledReceiptsLeaveTheSliceAndReturnForADuplicate() throws SQLException {
        fixture.install(SHOP_SCHEMA + GAPLESS_KEYS, SHOP_RULES);
        List<OfficeWrite> writes = IntStream.range(0, 100)
                .mapToObj(index -> fixture.createWrite(formatEvent(index)))
                .toList();
        awaitResult(fixture.submitWrites(0, "1", "", writes));
        awaitResult(fixture.submitWrites(0, "2", "", List.of(fixture.createWrite(formatEvent("other")))));

        fixture.settleReceipts(
                "1",
                source.queryLong("SELECT number FROM slicerelay.receipt WHERE nonce = "
                        + writes.get(9).nonce()));
        fixture.awaitCondition("SELECT count(*) = 91 FROM slicerelay.receipt");
        fixture.settleReceipts("1", Long.MAX_VALUE);
        fixture.awaitCondition(
                "SELECT count(*) = " + (WriteMaintenance.KEPT_RECEIPT_COUNT + 1) + " FROM slicerelay.receipt");

        assertThat(fixture.decideWrites("1", writes.getFirst())).containsExactly("applied [{'id':1}]");
        assertThat(listEvents()).hasSize(101);
    }

    @Test
    void receiptsThatWereSettledInALostHistoryStayInTheSlice() throws SQLException {
        fixture.install(SHOP_SCHEMA + GAPLESS_KEYS, SHOP_RULES);
        for (String officeId : List.of("1", "2")) {
            awaitResult(fixture.submitWrites(
                    0,
                    officeId,
                    "",
                    IntStream.range(0, 100)
                            .mapToObj(index -> fixture.createWrite(formatEvent(index)))
                            .toList()));
        }

        fixture.settleReceiptsAtLostPosition("1");
        // Every device has a turn between two deletions for office 2.
        fixture.settleReceipts(
                "2", source.queryLong("SELECT min(number) FROM slicerelay.receipt WHERE office_id = '2'"));
        fixture.awaitCondition("SELECT count(*) = 99 FROM slicerelay.receipt WHERE office_id = '2'");
        fixture.settleReceipts("2", Long.MAX_VALUE);
        fixture.awaitCondition("SELECT count(*) < 99 FROM slicerelay.receipt WHERE office_id = '2'");
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.receipt WHERE office_id = '1'"))
                .isEqualTo(100);
    }

    @Test
    void writeOlderThanItsDecisionAwaitsAnOperator() throws Exception {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        OfficeWrite recent = fixture.createWrite("recent", formatEvent("89 days"), subtractDays(89));
        OfficeWrite old = fixture.createWrite("old", formatEvent("91 days"), subtractDays(91));

        assertThat(fixture.decideWrites("1", recent, old))
                .satisfiesExactly(
                        receipt -> assertThat(receipt).startsWith("applied"),
                        receipt -> assertThat(receipt).startsWith("rejected expired"));

        source.execute("UPDATE slicerelay.write_log SET decided_at = now() - interval '89 days'");
        deleteExpiredRows();
        assertThat(source.queryLong("SELECT count(*) FROM slicerelay.write_log"))
                .isEqualTo(2);
        source.execute("UPDATE slicerelay.write_log SET decided_at = now() - interval '92 days'");
        deleteExpiredRows();
        assertThat(source.queryRows("SELECT state FROM slicerelay.write_log")).containsExactly("rejected");
        assertThat(fixture.retryWrite(old)).startsWith("applied");
        assertThat(listEvents()).containsExactly("89 days", "91 days");
    }

    private void deleteExpiredRows() throws SQLException {
        try (Connection connection = fixture.source.getConnection()) {
            var _ = WriteMaintenance.deleteExpiredRows(connection);
        }
    }

    private Position subtractDays(int dayCount) {
        Position position = fixture.getPosition();
        return new Position(
                position.epoch(), position.horizon(), position.createdMicros() - TimeUnit.DAYS.toMicros(dayCount));
    }

    @Test
    void lockedAndSlowWritesDelayOnlyTheirOwnDevices() throws SQLException {
        fixture.install(SHOP_SCHEMA + """
                CREATE SEQUENCE gate;
                CREATE FUNCTION wait_for_gate(office integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                    WHILE (SELECT last_value FROM gate) < 2 LOOP PERFORM pg_sleep(0.01); END LOOP;
                END $$""", SHOP_RULES + "  - {function: wait_for_gate}");
        try (Connection headOffice = fixture.beginTransaction("UPDATE stock SET quantity = 100")) {
            List<CompletableFuture<Void>> waiting = IntStream.range(0, 10)
                    .mapToObj(till -> fixture.submitWrites(
                            0,
                            "1",
                            "till-" + till,
                            List.of(
                                    fixture.createWrite(
                                            till < 7 ? "[" + TAKE_STOCK + "]" : "[{'call': 'wait_for_gate'}]"),
                                    fixture.createWrite(formatEvent("after")))))
                    .toList();

            for (int index = 0; index < 5; index++) {
                assertThat(fixture.decideWrite("2", formatEvent("other"))).startsWith("applied");
            }
            assertThat(waiting).noneMatch(CompletableFuture::isDone);
            assertThat(listEvents()).containsOnly("other");

            headOffice.commit();
            source.execute("SELECT setval('gate', 2)");
            waiting.forEach(WriteFixture::awaitResult);
        }
        assertThat(source.queryLong("SELECT min(quantity) FROM stock")).isEqualTo(93);
        assertThat(listEvents()).hasSize(15);
    }

    @Test
    void transientErrorsAndLostConnectionsRepeatTheWrite() throws SQLException {
        fixture.install(SHOP_SCHEMA + """
                CREATE SEQUENCE attempt;
                CREATE FUNCTION fail_at_first(office integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                    CASE nextval('attempt')
                        WHEN 1 THEN RAISE serialization_failure;
                        WHEN 2 THEN RAISE deadlock_detected;
                        WHEN 3 THEN PERFORM pg_terminate_backend(pg_backend_pid());
                        ELSE NULL;
                    END CASE;
                END $$""", SHOP_RULES + "  - {function: fail_at_first}");

        assertThat(fixture.decideWrites(
                        "1",
                        fixture.createWrite(formatEvent("first")),
                        fixture.createWrite("[" + TAKE_STOCK + ", {'call': 'fail_at_first'}]"),
                        fixture.createWrite(formatEvent("last"))))
                .allMatch(receipt -> receipt.startsWith("applied"));
        assertThat(listEvents()).containsExactly("first", "last");
        assertThat(source.queryLong("SELECT min(quantity) FROM stock")).isEqualTo(9);
    }

    @Test
    void writeKeepsItsMeaningThroughRenames() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        assertThat(fixture.decideWrites(
                        "1",
                        fixture.createWrite(
                                "order", "[{'insert': 'sales_order', 'values': {'id': 100, 'customer_id': 1}}]")))
                .containsExactly("applied [{'id':100}]");
        String operations = """
                [{'insert': 'sales_order', 'values': {'customer_id': 1, 'note': 'NOTE', 'state': 'STATE'}},
                 {'insert': 'till_event', 'values': {'kind': 'k'}}, {'call': 'cancel_order', 'arguments': {'order_id': 1}}]""";
        OfficeWrite beforeRelays = fixture.createWrite(operations);
        OfficeWrite afterInit = fixture.createWrite(operations.replaceFirst(", \\{'call.*", "]"));
        source.execute("""
                ALTER TABLE sales_order RENAME state TO swapped; ALTER TABLE sales_order RENAME customer_id TO buyer_id;
                ALTER TABLE sales_order RENAME id TO number; ALTER TABLE sales_order RENAME TO sale;
                ALTER TABLE sale ADD state text;
                ALTER TABLE till_event RENAME kind TO type; ALTER TABLE till_event RENAME TO event;
                CREATE OR REPLACE FUNCTION cancel_order(office integer, order_id bigint, note text DEFAULT 'none') RETURNS integer
                    LANGUAGE sql AS 'SELECT 0';
                ALTER FUNCTION cancel_order RENAME TO void_order""");

        assertThat(fixture.decideWrites("1", beforeRelays).getFirst().replaceAll("\\d+", "N"))
                .isEqualTo("applied [{'id':N},{'id':N},{'result':N}]");
        fixture.installRules(Installation.findRulesText(fixture.source, false).orElseThrow());
        assertThat(fixture.decideWrites("1", afterInit).getFirst()).startsWith("applied");
        assertThat(fixture.decideWrite("1", """
                [{'insert': 'order_line', 'values': {'order_id': {'from': 0, 'column': 'number', 'write_id': 'order'}, 'product_id': 1, 'quantity': 1}},
                 {'call': 'void_order', 'arguments': {'order_id': 1}}]""")).startsWith("applied");

        assertThat(source.queryRows("""
                SELECT ROW(buyer_id, swapped, note, state)::text FROM sale WHERE number < 100
                UNION ALL SELECT type FROM event UNION ALL SELECT order_id::text FROM order_line""")).containsExactly("(1,STATE,NOTE,)", "(1,STATE,NOTE,)", "k", "k", "100");
    }

    @Test
    void pendingValueDoesNotFollowItsNameToAnotherColumn() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        OfficeWrite order =
                fixture.createWrite("[{'insert': 'sales_order', 'values': {'customer_id': 1, 'note': 'gift'}}]");
        OfficeWrite event = fixture.createWrite(formatEvent("before"));
        source.execute("ALTER TABLE till_event RENAME kind TO type; ALTER TABLE till_event ADD kind text");
        fixture.installRules(SHOP_RULES);

        assertThat(fixture.decideWrites("1", event, fixture.createWrite(formatEvent("after"))))
                .allMatch(receipt -> receipt.startsWith("applied"));
        assertThat(source.queryRows("SELECT ROW(type, kind)::text FROM till_event ORDER BY id"))
                .containsExactly("(before,)", "(,after)");

        source.execute("ALTER TABLE sales_order DROP note");
        fixture.installRules(SHOP_RULES.replace("note, ", ""));
        source.execute("ALTER TABLE sales_order ADD note text");
        fixture.installRules(SHOP_RULES);

        assertThat(fixture.decideWrites("1", order).getFirst()).startsWith("rejected dropped_column");
    }

    @Test
    void valueForADroppedColumnAwaitsAnOperator() throws Exception {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        OfficeWrite write =
                fixture.createWrite("[{'insert': 'sales_order', 'values': {'customer_id': 1, 'note': 'gift'}}]");
        source.execute("ALTER TABLE sales_order DROP note");

        assertThat(fixture.decideWrites("1", write).getFirst()).startsWith("rejected dropped_column");
        assertThat(fixture.retryWrite(write)).startsWith("applied");
    }

    @Test
    void officeOrRelayInALostHistorySendsNoNewWriteAheadOfTheLostOnes() throws SQLException {
        fixture.install(SHOP_SCHEMA, SHOP_RULES);
        Position fork = fixture.getPosition();
        Position lost = new Position(fork.epoch(), fork.horizon() + 100, fork.createdMicros() + 1);
        fixture.acceptHistory();
        List<OfficeWrite> writes = List.of(fixture.createWrite("new", formatEvent("new"), lost));
        SliceHistory lostLedger = new SliceHistory() {
            @Override
            public Answer findAnswer(Question question, boolean maySearch) {
                return Answer.UNKNOWN;
            }

            @Override
            public Position getHead() {
                return lost;
            }
        };

        try (WriteService lostRelay = new WriteService(fixture.source, lostLedger, () -> true, _ -> 0)) {
            for (CompletableFuture<Void> result : List.of(
                    lostRelay.submitWrites("1", "a", writes, Settlement.NONE),
                    fixture.getRelay(0).submitWrites("1", "b", writes, new Settlement(0, lost)))) {
                assertThat(result)
                        .failsWithin(WriteFixture.TIMEOUT)
                        .withThrowableThat()
                        .withMessageContaining("has lost earlier writes");
            }
        }
        assertThat(listEvents()).isEmpty();
        assertThat(fixture.decideWrites("1", writes.getFirst()).getFirst()).startsWith("applied");
    }

    @Test
    void keysOfALostHistoryAreRemappedOrRejected() throws Exception {
        fixture.install(SHOP_SCHEMA + "INSERT INTO sales_order (customer_id) VALUES (1)", SHOP_RULES);
        var _ = fixture.getRelay(0);
        fixture.awaitCondition("SELECT count(*) = 2 FROM slicerelay.key_watermark");
        Position backup = fixture.getPosition();
        Position lost = new Position(backup.epoch(), backup.horizon() + 100, backup.createdMicros() + 1);
        OfficeWrite sentAgain =
                fixture.createWrite("order", "[{'insert': 'sales_order', 'values': {'customer_id': 1}}]", backup);
        fixture.acceptHistory();
        // The restored source gives the keys 2 and 3 to other orders.
        source.execute("INSERT INTO sales_order (customer_id) VALUES (1), (1)");
        String line = "[{'insert': 'order_line', 'values': {'order_id': KEY, 'product_id': 1, 'quantity': KEY}}]";
        OfficeWrite doubtful = fixture.createWrite("c", line.replace("KEY", "3"), lost);

        assertThat(fixture.decideWrites(
                        "1",
                        new OfficeWrite(
                                "order",
                                sentAgain.nonce(),
                                backup,
                                sentAgain.namesId(),
                                sentAgain.operations(),
                                sentAgain.byteCount(),
                                "[{\"id\":2}]"),
                        fixture.createWrite("a", line.replace("KEY", "1"), lost),
                        fixture.createWrite("b", line.replace("KEY", "2"), lost),
                        doubtful,
                        fixture.createWrite("d", "[{'call': 'cancel_order', 'arguments': {'order_id': 2}}]", lost)))
                .map(receipt -> receipt.replaceFirst("(:| \\[).*", ""))
                .containsExactly("applied", "applied", "applied", "rejected lost_key", "rejected lost_key");
        assertThat(source.queryRows("SELECT quantity || ' at ' || order_id FROM order_line ORDER BY id"))
                .containsExactly("1 at 1", "2 at " + source.queryLong("SELECT id FROM sales_order WHERE id > 3"));
        assertThat(fixture.retryWrite(doubtful)).startsWith("applied");
    }

    @Test
    void writeUnderNamesThatARestoreHasLostWaitsForAnOperator() throws Exception {
        fixture.install(SHOP_SCHEMA + "INSERT INTO sales_order (customer_id) VALUES (1)", SHOP_RULES);
        var _ = fixture.getRelay(0);
        fixture.awaitCondition("SELECT count(*) = 2 FROM slicerelay.key_watermark");
        Position backup = fixture.getPosition();
        Position lost = new Position(backup.epoch(), backup.horizon() + 100, backup.createdMicros() + 1);
        fixture.acceptHistory();
        OfficeWrite known =
                fixture.createWrite("known", "[{'insert': 'sales_order', 'values': {'customer_id': 1}}]", lost);
        OfficeWrite unknown = new OfficeWrite("unknown", -1, lost, known.namesId() + 1, known.operations());

        assertThat(fixture.decideWrites("1", known, unknown))
                .map(receipt -> receipt.replaceFirst("(:| \\[).*", ""))
                .containsExactly("applied", "rejected lost_schema");
        assertThat(fixture.retryWrite(unknown)).startsWith("applied");
    }
}
