package dev.slicerelay.system.recovery;

import static dev.slicerelay.system.RestoreFixture.RULES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.RestoreFixture;
import dev.slicerelay.system.RestoreFixture.BackupKind;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A copy of the source on the same server has the published state of the original's running nodes. */
class StagingCopyTest {
    @RegisterExtension
    final RestoreFixture fixture = new RestoreFixture();

    @Test
    void copyReportsNoNodeOfTheOriginal() throws IOException {
        fixture.startCluster(DatabaseKind.SQLITE, RULES);
        fixture.createBackup(BackupKind.LOGICAL);
        fixture.getBase().awaitExactSlices();
        Database copy = fixture.getLogicalBackup();
        // A template must have no connection, so this adds what a dump of the running installation would have.
        for (String table : List.of("slicerelay.relay_state", "slicerelay.office_state")) {
            String rows = fixture.getBase()
                    .getSource()
                    .queryRows("SELECT json_agg(t) FROM " + table + " t")
                    .getFirst();
            copy.execute("DELETE FROM " + table + "; INSERT INTO " + table
                    + " SELECT * FROM json_populate_recordset(NULL::" + table + ", $json$" + rows + "$json$)");
        }
        assertThat(readStatus(copy).at("/relays/0/state").asText()).isEqualTo("down");

        ClusterFixture.runInProcess(List.of("accept-history", "--new-installation", "--source", copy.getTarget()))
                .requireSuccess();

        assertThat(readStatus(copy).path("relays")).isEmpty();
        assertThat(readStatus(copy).path("offices")).isEmpty();
    }

    private static JsonNode readStatus(Database database) throws IOException {
        return new ObjectMapper()
                .readTree(ClusterFixture.runInProcess(List.of("status", "--json", "--source", database.getTarget()))
                        .stdout());
    }
}
