package dev.slicerelay.office.apply.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.ReceiptTable;
import dev.slicerelay.office.apply.OutboxReader;
import dev.slicerelay.office.apply.jdbc.TestOffice.Engine;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import dev.slicerelay.office.outbox.OutboxSession;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.WriteSigner;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutboxTest extends OutboxTestBase {
    @Test
    void recordsThePositionAndNamesOfAWrite() throws SQLException {
        deliverChanges();
        Position position = office.getDatabase().getReport().position();
        office.executeSql("INSERT INTO slicerelay_outbox (operations) VALUES ('[\"ü\"]'), ('[]')");
        deliverChanges();

        List<OfficeWrite> writes = readPendingWrites();
        assertThat(writes).extracting(OfficeWrite::operations).containsExactly("[\"ü\"]", "[]");
        assertThat(writes).extracting(OfficeWrite::byteCount).containsExactly(6L, 2L);
        assertThat(writes).extracting(OfficeWrite::writeId).doesNotHaveDuplicates();
        assertThat(writes).extracting(OfficeWrite::position).containsOnly(position);
        assertThat(writes).extracting(OfficeWrite::namesId).containsOnly(ReceiptTable.hashNames(schema));
    }

    @Test
    void derivesTheOutcomeFromTheReceiptAndKeepsItAfterwards() throws SQLException {
        deliverChanges();
        for (String writeId : List.of("a", "b", "c", "d")) {
            insertWrite(writeId, "[]");
        }
        deliverChanges(
                formatReceipt("a", "applied", "null", "[{}]"),
                formatReceipt("b", "rejected", "forbidden", "null"),
                formatReceipt("c", "rejected", "forbidden", "null"));
        List<String> expected = List.of(
                "a|applied|null|[{}]", "b|rejected|forbidden|null", "c|rejected|forbidden|null", "d|pending|null|null");
        assertThat(listStates()).isEqualTo(expected);

        assertThat(office.getDatabase().settleWrites().number()).isEqualTo(3);
        deliverChanges("-" + formatReceiptKey("a"), "-" + formatReceiptKey("b"), "-" + formatReceiptKey("c"));
        assertThat(listStates()).isEqualTo(expected);
        assertThat(readPendingWrites()).extracting(OfficeWrite::writeId).containsExactly("d");

        deliverChanges(
                formatReceipt("b", "applied", "null", "[]"), formatReceipt("c", "discarded", "forbidden", "null"));
        expected = List.of("a|applied|null|[{}]", "b|applied|null|[]", "d|pending|null|null");
        assertThat(listStates()).isEqualTo(expected);
        assertThat(office.getDatabase().settleWrites().number()).isEqualTo(5);
        deliverChanges("-" + formatReceiptKey("b"), "-" + formatReceiptKey("c"));
        assertThat(listStates()).isEqualTo(expected);
    }

    @Test
    void refusesInsertsAndEditsThatWouldLoseAWrite() throws SQLException {
        deliverChanges();
        insertWrite("a", "[1]");
        String ignoring = engine == Engine.SQLITE
                ? formatInsert("a", "%s").replace("INSERT", "INSERT OR IGNORE")
                : formatInsert("a", "%s") + " ON CONFLICT DO NOTHING";
        office.executeSql(ignoring.replace("%s", "[1]"));

        for (String sql : List.of(
                formatInsert("a", "[1]"),
                ignoring.replace("%s", "[2]"),
                formatInsert("", "[]"),
                formatInsert("x".repeat(OfficeWrite.MAX_ID_LENGTH + 1), "[]"),
                "INSERT INTO slicerelay_outbox (write_id) VALUES ('b')",
                "INSERT INTO slicerelay_outbox (operations, state) VALUES ('[]', 'applied')",
                "UPDATE slicerelay_outbox SET operations = '[]'",
                "DELETE FROM slicerelay_outbox")) {
            assertThatThrownBy(() -> office.executeSql(sql), "%s", sql).isInstanceOf(SQLException.class);
        }
        assertThat(office.queryRows("SELECT write_id, operations FROM slicerelay_outbox"))
                .containsExactly("a|[1]");
    }

    @Test
    void sendsOnlyThePrefixOfAnOversizedWrite() throws SQLException {
        deliverChanges();
        int limit = OfficeWrite.MAX_OPERATIONS_BYTES;
        try (Connection connection = openConnection();
                PreparedStatement insert =
                        connection.prepareStatement("INSERT INTO slicerelay_outbox (operations) VALUES (?)")) {
            for (String text : List.of("ü".repeat(limit / 2), "ü".repeat(limit / 2) + "x", "x".repeat(3 * limit))) {
                insert.setString(1, text);
                insert.executeUpdate();
            }
        }

        List<OfficeWrite> writes = readPendingWrites();
        assertThat(writes).extracting(OfficeWrite::byteCount).containsExactly((long) limit, limit + 1L, 3L * limit);
        assertThat(writes).extracting(write -> write.operations().length()).containsExactly(limit / 2, 1000, 1000);
    }

    @Test
    void makesInvalidTextMalformed() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "PostgreSQL refuses invalid text");
        deliverChanges();
        office.executeSql("INSERT INTO slicerelay_outbox (operations) VALUES (x'5B22E9225D'), ('[\"\uFFFD\"]')");

        assertThat(readPendingWrites())
                .extracting(OfficeWrite::operations)
                .containsExactly("[\"\u0001\"]", "[\"\uFFFD\"]");
    }

    @Test
    void listsAWriteThatCommitsAfterALaterOne() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has one writer");
        deliverChanges();
        try (Connection slow = openConnection();
                Statement statement = slow.createStatement();
                OutboxReader reader = office.getDatabase().openOutbox()) {
            slow.setAutoCommit(false);
            statement.execute(formatInsert("first", "[]"));
            insertWrite("second", "[]");
            deliverChanges(formatReceipt("second", "applied", "null", "[]"));
            office.getDatabase().settleWrites();
            long version = reader.readVersion();
            assertThat(reader.listPendingNonces(10)).isEmpty();

            slow.commit();
            assertThat(reader.readVersion()).isNotEqualTo(version);
            assertThat(reader.listPendingNonces(10)).containsExactly(readNonce("first"));
        }
    }

    @Test
    void letsAnotherRoleWriteWithGrantsOnTheViewsAlone() throws SQLException {
        assumeTrue(engine == Engine.POSTGRES, "SQLite has no roles");
        deliverChanges();
        office.executeSql(
                "GRANT SELECT, INSERT ON slicerelay_outbox TO pg_monitor",
                "GRANT SELECT ON customer_merged TO pg_monitor");
        schema = createSchema("customer: id bigint; name text", STOCK, SALE, LINE);
        deliverChanges();

        office.executeSql("SET ROLE pg_monitor");
        assertThat(office.queryRows(formatInsert("a", "[{'insert': 'customer', 'values': {'id': 1}}]")
                        + " RETURNING write_id, state"))
                .containsExactly("a|pending");
        assertThat(office.queryRows("SELECT * FROM customer_merged")).containsExactly("1|null");
    }

    @Test
    void mergesDeliveriesAndRequestsNoAudit() throws SQLException {
        assumeTrue(engine == Engine.SQLITE, "only SQLite merges pages");
        List<String> rows = IntStream.range(0, 100)
                .mapToObj(id -> "+customer|" + id + "|n|p")
                .toList();
        deliverChanges(7, 1_000_000, rows);
        auditOffice();
        insertWrite("a", "[{'delete': 'customer', 'key': {'id': 1}}]");
        assertThat(office.queryRows("SELECT count(*) FROM customer_merged")).containsExactly("99");
        deliverChanges(7, 1_000_000, List.of("-customer|1", formatReceipt("a", "applied", "null", "[{}]")));
        insertWrite("b", "[]");
        office.getDatabase().settleWrites();
        insertWrite("c", "[]");

        assertThat(office.findMergeWarning()).isEmpty();
        assertThat(office.getDatabase().getReport().auditRequested()).isFalse();
        assertThat(listStates()).containsExactly("a|applied|null|[{}]", "b|pending|null|null", "c|pending|null|null");
        assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
    }

    @Test
    void sendsLostWritesAgainOnceTheirRowsAreGone() throws SQLException {
        deliverChanges();
        insertWrite("kept", "[]");
        deliverChanges(formatReceipt("kept", "applied", "null", "[]"));
        office.getDatabase().settleWrites();
        Position restorePoint = office.getDatabase().getReport().position();
        insertWrite("settled", "[{'insert': 'customer', 'values': {'name': 'Ann'}}]");
        deliverChanges("+customer|5|Ann|null", formatReceipt("settled", "applied", "null", "[{'id': 5}]"));
        office.getDatabase().settleWrites();
        insertWrite("unsettled", "[]");
        deliverChanges("-" + formatReceiptKey("settled"), formatReceipt("unsettled", "applied", "null", "[]"));
        insertWrite("new", "[]");

        office.getDatabase().markLostWrites(List.of(restorePoint, new Position(8, Long.MAX_VALUE, 0)));
        office.restartOffice();
        office.getDatabase().settleWrites();
        assertThat(readPendingWrites()).isEmpty();
        assertThat(office.queryRows("SELECT id, name FROM customer_merged")).containsExactly("5|Ann");
        assertThat(listStates()).contains("settled|applied|null|[{\"id\": 5}]");

        deliverChanges(8, 0, List.of("-customer|5", "-" + formatReceiptKey("unsettled")));
        assertThat(office.queryRows("SELECT id, name FROM customer_merged")).containsExactly("null|Ann");
        assertThat(listStates())
                .containsExactly(
                        "kept|applied|null|[]",
                        "settled|pending|null|null",
                        "unsettled|pending|null|null",
                        "new|pending|null|null");
        List<OfficeWrite> writes = readPendingWrites();
        assertThat(writes).extracting(OfficeWrite::lostResult).containsExactly("[{\"id\": 5}]", "[]", null);
        assertThat(writes.getFirst().position()).isEqualTo(restorePoint);
    }

    /** A relay refuses a batch whose position the source has lost, and with it the receipts of the writes that the batch omits. */
    @Test
    void batchHasAPositionThatIncludesTheReceiptsOfEarlierWrites() throws SQLException {
        deliverChanges();
        insertWrite("first", "[]");
        deliverChanges(formatReceipt("first", "applied", "null", "[]"));
        insertWrite("second", "[]");
        List<Message.WriteBatch> batches = new ArrayList<>();
        List<IntSupplier> tasks = new ArrayList<>();
        AtomicLong clockMillis = new AtomicLong();
        OutboxSession session = new OutboxSession(
                office.getDatabase(),
                new OutboxSession.Environment(
                        () -> clockMillis.addAndGet(1_000),
                        () -> 1,
                        () -> new WriteSigner("A", "ab".repeat(32)),
                        (task, cleanup) -> {
                            tasks.add(task);
                            return new OutboxSession.Poller.Handle() {
                                @Override
                                public void stopPolling() {
                                    cleanup.run();
                                }
                            };
                        }));
        session.onWelcome(new Message.Welcome(null), message -> batches.add((Message.WriteBatch) message));
        try {
            // The uploader runs before the connection's first settlement.
            var _ = tasks.getFirst().getAsInt();
            Position firstPosition = office.getDatabase().getReport().position();

            // A receipt arrives after the latest settlement.
            session.settleIfDue();
            deliverChanges(formatReceipt("second", "applied", "null", "[]"));
            insertWrite("third", "[]");
            var _ = tasks.getFirst().getAsInt();

            assertThat(batches)
                    .flatExtracting(Message.WriteBatch::writes)
                    .extracting(OfficeWrite::writeId)
                    .containsExactly("second", "third");
            assertThat(batches)
                    .extracting(batch -> batch.settlement().position())
                    .containsExactly(
                            firstPosition, office.getDatabase().getReport().position());
        } finally {
            session.onDisconnected();
        }
    }

    @Test
    void prunesOldAppliedWritesAndKeepsTheOthers() throws SQLException {
        deliverChanges();
        for (String writeId : List.of("pending", "rejected", "old", "recent", "new")) {
            insertWrite(writeId, "[]");
        }
        deliverChanges(
                formatReceipt("rejected", "rejected", "no", "null"), formatReceipt("old", "applied", "null", "[]"));
        office.getDatabase().settleWrites();
        sourceMicros += TimeUnit.DAYS.toMicros(2);
        deliverChanges(formatReceipt("recent", "applied", "null", "[]"));
        office.getDatabase().settleWrites();
        sourceMicros += TimeUnit.DAYS.toMicros(29);
        deliverChanges(formatReceipt("new", "applied", "null", "[]"));
        office.getDatabase().settleWrites();

        assertThat(office.queryRows("SELECT write_id FROM slicerelay_outbox ORDER BY sequence"))
                .containsExactly("pending", "rejected", "recent", "new");
    }

    @Test
    void keepsWritesWhileTheSchemaLacksReceipts() throws SQLException {
        schema = TestSchemas.parseSchema(CUSTOMER);
        deliverChanges("+customer|1|Ann|null");
        assertThatThrownBy(() -> insertWrite("a", "[]")).hasMessageContaining("slicerelay_outbox");
        schema = createSchema(CUSTOMER);
        deliverChanges();
        insertWrite("a", "[{'delete': 'customer', 'key': {'id': 1}}]");

        schema = TestSchemas.parseSchema(CUSTOMER);
        deliverChanges();
        assertThat(listStates()).containsExactly("a|pending|null|null");
        assertThatThrownBy(() -> office.queryRows("SELECT * FROM customer_merged"))
                .isInstanceOf(SQLException.class);

        schema = createSchema(CUSTOMER);
        deliverChanges();
        assertThat(office.queryRows("SELECT * FROM customer_merged")).isEmpty();
        deliverChanges(formatReceipt("a", "rejected", "no", "null"));
        assertThat(listStates()).containsExactly("a|rejected|no|null");
    }

    private List<OfficeWrite> readPendingWrites() {
        try (OutboxReader reader = office.getDatabase().openOutbox()) {
            List<OfficeWrite> writes = new ArrayList<>();
            reader.listPendingNonces(100)
                    .forEach(nonce -> writes.add(reader.findWrite(nonce).orElseThrow()));
            return writes;
        }
    }
}
