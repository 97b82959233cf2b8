package dev.slicerelay.writes;

import static dev.slicerelay.writes.WriteFixture.SHOP_RULES;
import static dev.slicerelay.writes.WriteFixture.SHOP_SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.testkit.Database;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Source triggers that raise transient errors forever, or change the session. */
class TriggerEffectTest {
    @RegisterExtension
    private final WriteFixture fixture = new WriteFixture();

    private final Database source = fixture.database;

    @BeforeEach
    void installRules() throws SQLException {
        fixture.install(SHOP_SCHEMA + """
                ALTER TABLE till_event ADD occurred_at timestamptz;
                ALTER TABLE stock ALTER quantity TYPE numeric;
                CREATE SEQUENCE attempt;
                CREATE FUNCTION check_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    IF NEW.kind ~ '^\\d' THEN
                        PERFORM nextval('attempt');
                        RAISE USING ERRCODE = NEW.kind;
                    END IF;
                    SET TimeZone = 'Asia/Tokyo';
                    SET DateStyle = 'ISO, DMY';
                    RETURN NEW;
                END $$;
                CREATE TRIGGER check_event BEFORE INSERT ON till_event FOR EACH ROW EXECUTE FUNCTION check_event()""", SHOP_RULES);
    }

    private OfficeWrite createEvent(String kind) {
        return fixture.createWrite(
                "[{'insert': 'till_event', 'values': {'kind': '" + kind + "', 'occurred_at': '01/02/03 12:00'}}]");
    }

    @Test
    void persistentErrorRejectsAWriteThatTheOfficeKeepsSending() {
        OfficeWrite failing = createEvent("40001");
        OfficeWrite next = createEvent("next");
        CompletableFuture<Void> first = fixture.submitWrites("1", failing, next);
        fixture.awaitCondition("SELECT last_value >= 7 FROM attempt");
        first.cancel(false);

        List<String> receipts = fixture.decideWrites("1", failing, next);

        assertThat(receipts.getFirst()).startsWith("rejected source_error").contains("40001");
        assertThat(receipts.getLast()).startsWith("applied");
        // Without the count of the first submission, there would be 17.
        assertThat(source.queryLong("SELECT last_value FROM attempt")).isLessThan(17);
    }

    @Test
    void persistentLockErrorIsReportedAndRejectsNothing() {
        OfficeWrite write = createEvent("55P03");

        assertThat(fixture.submitWrites("1", write))
                .failsWithin(WriteFixture.TIMEOUT)
                .withThrowableOfType(ExecutionException.class)
                .withMessageContaining("waiting for a lock");
        assertThat(fixture.readReceipt(write)).isEmpty();
    }

    @Test
    void settingOfATriggerDoesNotChangeTheValuesOfLaterWrites() {
        fixture.decideWrites("1", createEvent("first"), createEvent("second"));

        assertThat(source.queryRows("SELECT (occurred_at AT TIME ZONE 'UTC')::text FROM till_event"))
                .containsExactly("2001-02-03 12:00:00", "2001-02-03 12:00:00");
    }

    @Test
    void additionMustBeFinite() {
        for (String number : List.of("NaN", " -Infinity", "inf")) {
            assertThat(fixture.decideWrite(
                            "1",
                            "[{'update': 'stock', 'key': {'branch_id': 1, 'product_id': 1}, 'add': {'quantity': '"
                                    + number + "'}}]"))
                    .startsWith("rejected malformed");
        }
    }
}
