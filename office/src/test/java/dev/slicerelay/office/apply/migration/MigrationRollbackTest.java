package dev.slicerelay.office.apply.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.jdbc.TestOffice;
import dev.slicerelay.office.apply.jdbc.TestSchemas;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationRollbackTest {
    /** One of these counts gives SQLite's schema the version number that the abandoned migration had. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void localDdlAfterRollbackTakesEffect(int statementCount, @TempDir Path directory) throws SQLException {
        try (TestOffice office = new TestOffice(TestOffice.Engine.SQLITE, directory)) {
            office.setSchema(TestSchemas.parseSchema("kind: id bigint", "item: id bigint; kind_id bigint"));
            office.reconcileRows("kind|1");
            Schema next = TestSchemas.parseSchema("kind: id bigint", "item: id bigint; kind_id bigint > kind.id");
            Position position = office.getDatabase().getReport().position();
            assertThatThrownBy(() -> office.getDatabase()
                            .applyDelivery(next, position, MigrationRollbackTest::failCommit, List.of(), 0))
                    .hasMessage("the disk is full");

            office.executeSql("CREATE TRIGGER refusal BEFORE INSERT ON item BEGIN SELECT RAISE(ABORT, 'no'); END");
            for (int index = 1; index < statementCount; index++) {
                office.executeSql("CREATE INDEX local_" + index + " ON item (kind_id, id)");
            }
            office.setSchema(next);
            office.deliverChanges("+item|1|1");

            assertThat(office.queryRows("PRAGMA integrity_check")).containsExactly("ok");
            assertThat(office.queryRows("SELECT id FROM item")).isEmpty();
        }
    }

    private static Position failCommit() {
        throw new OfficeDatabaseException("the disk is full");
    }
}
