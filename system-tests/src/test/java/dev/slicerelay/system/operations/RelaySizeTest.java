package dev.slicerelay.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.Queries;
import dev.slicerelay.testkit.RelayProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code plan} and a relay state the size that the store needs. Edited statistics stand for a source that no machine can hold. */
class RelaySizeTest {
    private static final String NEEDS =
            "needs about \\d+\\.\\d TiB of memory and \\d+\\.\\d TiB of disk space for 1,099,51\\d,\\d+,\\d+ rows";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void planLogAndStatusStateNeededSize(@TempDir Path directory) throws IOException {
        ShopSchema.install(fixture);
        String rules = Files.writeString(
                        directory.resolve("rules.yaml"), Queries.loadResource(ShopSchema.class, "shop.yaml"))
                .toString();
        fixture.commitSql(ShopSchema.formatCustomerInsert(1, 10_000));
        fixture.getSource().execute("ANALYZE");
        JsonNode size = fixture.readJson("plan", "--rules", rules).path("relaySize");
        // The inserting session may report its rows to the statistics after ANALYZE has counted them.
        assertThat(size.path("rowCount").asLong()).isBetween(10_000L, 21_000L);
        assertThat(size.path("diskBytes").asLong() / size.path("rowCount").asLong())
                .isBetween(25L, 50L);

        fixture.getSource().execute("""
            ALTER TABLE customer SET (autovacuum_enabled = false);
            UPDATE pg_class SET reltuples = 2 ^ 40 WHERE oid = 'customer'::regclass
            """);
        assertThat(fixture.getCluster()
                        .runHelperCommand("plan", "--rules", rules)
                        .requireSuccess())
                .containsPattern(NEEDS);

        fixture.allowWarning("The store may not fit");
        RelayProcess relay = fixture.getCluster().startRelay();
        String warning = NEEDS + ", and relay \\S+ has only \\S+ .iB of memory and \\S+ .iB of disk space";
        await().atMost(ClusterFixture.TIMEOUT)
                .untilAsserted(() -> assertThat(readWarnings()).containsPattern(warning));
        assertThat(relay.readLog()).containsPattern(warning);
        relay.stop();
        assertThat(readWarnings()).contains("store_too_large");
    }

    private String readWarnings() {
        return fixture.readJson("status").path("warnings").toString();
    }
}
