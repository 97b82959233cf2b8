package dev.slicerelay.office.apply.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.office.outbox.Outbox;
import dev.slicerelay.office.outbox.Write;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class OutboxApiTest extends OutboxTestBase {
    @Test
    void sharesTheApplicationsTransactionAndReportsTheOutcome() throws SQLException, InterruptedException {
        deliverChanges("+customer|1|Ann|100");
        Write write = new Write("a");
        String note = "\"'\\\n\uD83D\uDE00";
        Write.Reference saleId = write.insertRow("sale")
                .setValue("customer_id", 1)
                .setValue("note", note)
                .getReference("id");
        try (Connection connection = openConnection()) {
            Outbox outbox = new Outbox(connection);
            connection.setAutoCommit(false);
            outbox.insertWrite(write);
            assertThatThrownBy(() -> outbox.awaitOutcome("a", Duration.ZERO)).isInstanceOf(IllegalStateException.class);
            connection.rollback();
            connection.setAutoCommit(true);
            assertThat(outbox.findOutcome("a")).isEmpty();

            outbox.insertWrite(write);
            assertThat(outbox.awaitOutcome("a", Duration.ofMillis(20)).state()).isEqualTo(Outbox.State.PENDING);
            assertThat(outbox.findValue(saleId)).isEmpty();
            assertThat(office.queryRows("SELECT note FROM sale_merged")).containsExactly(note);

            deliverChanges(formatReceipt("a", "applied", "null", "[{'id': 8}]"));
            assertThat(outbox.listOutcomes(Outbox.State.APPLIED))
                    .containsExactly(outbox.awaitOutcome("a", Duration.ofDays(1)));
            assertThat(outbox.listOutcomes(Outbox.State.PENDING)).isEmpty();
            assertThat(outbox.findValue(saleId)).contains("8");
        }
    }

    @Test
    void formatsEveryKindOfOperationAndValue() {
        Write write = new Write("b");
        Write.Operation insert = write.insertRow("t");
        write.updateRow("t")
                .setKey("id", insert.getReference("id"))
                .setValue("day", LocalDate.of(2024, 2, 29))
                .addAmount("price", new BigDecimal("1E+2"))
                .expectValue("note", null);
        write.deleteRow("t").setKey("id", new Write.Reference("a", 3, "id"));
        write.callFunction("f")
                .setValue("data", new byte[] {0, -1})
                .setValue("list", Arrays.asList(true, null, 1.5, 2L));

        assertThat(write.formatOperations().replace('"', '\''))
                .isEqualTo("[{'insert':'t','values':{}},"
                        + "{'update':'t','key':{'id':{'from':0,'column':'id'}},'set':{'day':'2024-02-29'},'add':{'price':'100'},'expect':{'note':null}},"
                        + "{'delete':'t','key':{'id':{'from':3,'column':'id','write_id':'a'}}},"
                        + "{'call':'f','arguments':{'data':'00ff','list':[true,null,'1.5',2]}}]");
    }
}
