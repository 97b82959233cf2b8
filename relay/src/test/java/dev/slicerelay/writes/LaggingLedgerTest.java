package dev.slicerelay.writes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.Polling;
import dev.slicerelay.testkit.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Proofs of a ledger that lacks the source's last commits. Office 1 had customer 2 and product 1 at its position. */
class LaggingLedgerTest {
    private static final String RULES = """
            offices: branch
            rules:
              - {table: customer, office_column: branch_id}
              - {table: invoice, child_of: customer}
              - {table: invoice, office_column: branch_id}
              - {table: line, office_column: branch_id}
            writes:
              - {table: invoice, insert: true}
              - {table: line, insert: true, update: [product_id]}
              - {table: customer, insert: true, delete: true}
            """;
    private static final String INVOICE = "[{'insert': 'invoice', 'values': {'customer_id': 2, 'branch_id': 1}}]";
    private static final String REUSE =
            "DELETE FROM customer WHERE id = 2; INSERT INTO customer VALUES (2, 2, 'foreign')";

    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    private final Database source = fixture.database;
    private final FakeLedger ledger = new FakeLedger();

    private static final class FakeLedger implements SliceHistory {
        final AtomicInteger searchCount = new AtomicInteger();
        volatile boolean isCurrent;
        volatile boolean isKeyReused;
        volatile boolean hasLeftSlice;

        @Override
        public Answer findAnswer(Question question, boolean maySearch) {
            searchCount.addAndGet(maySearch ? 1 : 0);
            return isCurrent && isKeyReused ? Answer.UNKNOWN : Answer.YES;
        }

        @Override
        public Answer findAnswerAtHead(Question question) {
            searchCount.incrementAndGet();
            return isCurrent && hasLeftSlice ? Answer.NO : Answer.YES;
        }

        @Override
        public boolean isSameRow(Question question) {
            return !isCurrent || !isKeyReused;
        }

        @Override
        public long getConfirmedNanos() {
            return System.nanoTime() - (isCurrent ? 0 : Duration.ofHours(1).toNanos());
        }
    }

    @BeforeEach
    void installRules() throws SQLException {
        fixture.install("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                CREATE TABLE customer (dropped integer, id integer PRIMARY KEY, branch_id integer, name text);
                ALTER TABLE customer DROP dropped;
                CREATE TABLE invoice (id serial PRIMARY KEY, branch_id integer, customer_id integer REFERENCES customer);
                CREATE TABLE product (id integer PRIMARY KEY);
                CREATE TABLE line (id serial PRIMARY KEY, branch_id integer, product_id integer REFERENCES product);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (2, 2, 'reassigned');
                INSERT INTO product VALUES (1);
                INSERT INTO line (branch_id, product_id) SELECT 2, 1 FROM generate_series(1, 100);
                INSERT INTO line VALUES (0, 1)""", RULES);
        fixture.history = ledger;
        fixture.hasHead = true;
    }

    /** Checks that the write stays undecided while the ledger lags, and returns its receipt once that has caught up. */
    private String decideAfterLag(String operations) {
        OfficeWrite write = fixture.createWrite(operations);
        CompletableFuture<Void> result = fixture.submitWrites("1", write);
        Polling.waitUntil(
                "the write is attempted again",
                WriteFixture.TIMEOUT,
                () -> result.isDone() || ledger.searchCount.get() >= 2);
        assertThat(fixture.readReceipt(write)).isEmpty();
        ledger.isCurrent = true;
        WriteFixture.awaitResult(result);
        return fixture.readReceipt(write);
    }

    @Test
    void proofAboutAnUnchangedRowNeedsNoCurrentLedger() throws SQLException {
        try (Connection _ = fixture.beginTransaction("INSERT INTO product VALUES (2)")) {
            source.execute("INSERT INTO product VALUES (3); ALTER TABLE branch ADD name text");
            fixture.installRules(RULES);

            assertThat(fixture.decideWrite("1", INVOICE)).startsWith("applied");
            assertThat(fixture.decideWrite("1", "[{'insert': 'line', 'values': {'product_id': 1}}]"))
                    .startsWith("applied");
        }
    }

    @Test
    void keyThatWasJustReusedNamesAnotherRow() {
        ledger.isKeyReused = true;
        source.execute(REUSE);

        assertThat(decideAfterLag(INVOICE)).startsWith("rejected unproven_reference");
        assertThat(source.queryLong("SELECT count(*) FROM invoice")).isZero();
    }

    @Test
    void subtransactionThatPrecedesTheHorizonReusesAKeyAfterIt() throws SQLException {
        ledger.isKeyReused = true;
        try (Connection headOffice = fixture.beginTransaction("SAVEPOINT inner_part")) {
            Queries.execute(headOffice, REUSE + "; RELEASE inner_part");
            source.execute("ALTER TABLE branch ADD name text");
            fixture.installRules(RULES);
            headOffice.commit();
        }

        assertThat(decideAfterLag(INVOICE)).startsWith("rejected unproven_reference");
    }

    @Test
    void updatesAndOtherDeletesNeedNoCurrentLedger() {
        source.execute(
                "UPDATE customer SET name = 'renamed'; INSERT INTO customer VALUES (3, 2); DELETE FROM customer WHERE id = 3");

        assertThat(fixture.decideWrite("1", INVOICE)).startsWith("applied");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE customer SET id = 4; INSERT INTO customer VALUES (3, 2); UPDATE customer SET id = 2 WHERE id = 3",
                "SET session_replication_role = replica; " + REUSE,
                "ALTER TABLE customer DISABLE TRIGGER USER; " + REUSE + "; ALTER TABLE customer ENABLE TRIGGER USER",
                "INSERT INTO line (branch_id) SELECT 2 FROM generate_series(1, 50001); " + REUSE
            })
    void journalMissesNoReuse(String statements) {
        ledger.isKeyReused = true;
        source.execute(statements);

        assertThat(decideAfterLag(INVOICE)).startsWith("rejected unproven_reference");
    }

    @Test
    void referenceToARowWithFewChildrenIsRejectedWithoutACurrentLedger() {
        source.execute("INSERT INTO product VALUES (2); INSERT INTO line (branch_id, product_id) VALUES (2, 2)");

        assertThat(fixture.decideWrite("1", "[{'update': 'line', 'key': {'id': 0}, 'set': {'product_id': 2}}]"))
                .startsWith("rejected forbidden_reference");
    }

    @Test
    void updateCannotNameARowThatHasJustLeftTheSlice() {
        ledger.hasLeftSlice = true;

        assertThat(decideAfterLag("[{'update': 'line', 'key': {'id': 0}, 'set': {'product_id': 1}}]"))
                .startsWith("rejected forbidden_reference");
    }

    @Test
    void reuseThatTheLedgerReadsBeforeTheCommitUndoesTheWrite() {
        source.execute(REUSE);
        fixture.history = new SliceHistory() {
            private volatile boolean hasReadReuse;

            @Override
            public Answer findAnswer(Question question, boolean maySearch) {
                return hasReadReuse ? Answer.UNKNOWN : Answer.YES;
            }

            @Override
            public boolean isSameRow(Question question) {
                hasReadReuse = true;
                return false;
            }
        };

        assertThat(fixture.decideWrite("1", INVOICE)).startsWith("rejected unproven_reference");
        assertThat(source.queryLong("SELECT count(*) FROM invoice")).isZero();
    }

    @Test
    void keyThatAnotherOfficeReusesInTheSameTransactionNamesAnotherRow() throws Exception {
        ledger.isCurrent = true;
        List<DeviceBatch> batches = List.of(
                createBatch(
                        "2", "[{'delete': 'customer', 'key': {'id': 2}}, {'insert': 'customer', 'values': {'id': 2}}]"),
                createBatch("1", INVOICE));
        try (WriteSession session =
                new WriteSession(fixture.source, new SourceRules.Cache(fixture.source), ledger, Lane.SLOW)) {
            assertThat(session.decideWrites(batches)).isNotNull();
        }

        assertThat(batches.getLast().decidedCount).isZero();
        assertThat(source.queryLong("SELECT count(*) FROM invoice")).isZero();
    }

    private DeviceBatch createBatch(String officeId, String operations) {
        return new DeviceBatch(new Device(officeId, ""), List.of(fixture.createWrite(operations)), 0);
    }
}
