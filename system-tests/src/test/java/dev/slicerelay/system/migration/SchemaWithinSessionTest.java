package dev.slicerelay.system.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.protocol.Message;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.system.RecordingOffice;
import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Office 1 keeps one connection while the schema changes in each phase of its session. Office 2 shows when the relay has switched. */
class SchemaWithinSessionTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final LocalCluster cluster = fixture.getCluster();

    @Test
    void connectionSurvivesChangesDuringReconciliationTransferAuditAndRepair() throws Exception {
        fixture.allowWarning("Office 1 differs from its slice in 1 rows");
        DocumentSchema.installSchema(fixture);
        RelayProcess relay = cluster.startRelay();
        cluster.startOffice("2", DatabaseKind.SQLITE);
        fixture.awaitExactSlices();
        try (RecordingOffice office = new RecordingOffice(cluster)) {
            office.connectTo(relay);
            changeSchemaAt(office, Message.ComparisonRequest.class, "ALTER TABLE document ADD tier int DEFAULT 1");
            changeSchemaAt(office, Message.Chunk.class, "ALTER TABLE document DROP version, ADD note text");
            assertThat(office.receiveChunks(Integer.MAX_VALUE)).isTrue();
            assertThat(office.getDatabase().queryRows("SELECT name FROM pragma_table_info('document')"))
                    .as("the columns of the transfer that had begun")
                    .contains("tier", "version");
            changeSchemaAt(office, Message.Commit.class, "ALTER TABLE document RENAME note TO remark");

            office.getDatabase().execute("UPDATE document SET tier = 9 WHERE id = (SELECT min(id) FROM document)");
            changeSchemaAt(office, Message.ComparisonRequest.class, "ALTER TABLE document DROP remark");
            while (!relay.readLog().contains("Office 1 differs")) {
                Message message = office.readMessage();
                if (relay.readLog().contains("Office 1 differs")) {
                    changeSchema(office, "ALTER TABLE customer ADD note text");
                }
                office.handleMessage(message);
            }

            CompletableFuture<CommandResult> verification =
                    CompletableFuture.supplyAsync(() -> cluster.runCommand("verify", "--office", "1"));
            while (!verification.isDone()) {
                office.receiveMessage();
            }
            verification.join().requireSuccess();
            assertThat(office.getDatabase().queryRows("SELECT DISTINCT tier FROM document"))
                    .containsExactly("1");
        }
        assertThat(cluster.getOffices().getFirst().readLog()).containsOnlyOnce("connected to relay");
    }

    /** Changes the schema between the relay's sending and the office's handling of the next message of {@code type}. */
    private void changeSchemaAt(RecordingOffice office, Class<? extends Message> type, String sql)
            throws IOException, InterruptedException {
        Message message;
        do {
            message = office.readMessage();
            if (type.isInstance(message)) {
                changeSchema(office, sql);
            }
            office.handleMessage(message);
        } while (!type.isInstance(message));
    }

    private void changeSchema(RecordingOffice office, String sql) throws IOException, InterruptedException {
        CompletableFuture<Void> change = CompletableFuture.runAsync(() -> {
            fixture.commitSql(sql);
            fixture.awaitExactSlices();
        });
        while (!change.isDone()) {
            office.sendHeartbeat();
            Thread.sleep(100);
        }
        change.join();
    }
}
