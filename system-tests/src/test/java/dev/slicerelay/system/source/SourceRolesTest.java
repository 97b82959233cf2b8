package dev.slicerelay.system.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the source's other roles can and cannot do with an installation. */
class SourceRolesTest {
    private final OwnedSource source = OwnedSource.create(PostgresServer.getShared());
    private final Database owner = source.getOwnerAccess();

    @Test
    void readerCannotAttachTriggerFunctionOrPreventUninstall() {
        Database reader = source.createRole("reader", "IN ROLE pg_read_all_data");
        owner.execute("GRANT CREATE ON SCHEMA public TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO "
                + source.getRoleName("reader"));
        source.runInit().requireSuccess();
        reader.execute("CREATE TABLE note (id integer)");
        String attachment = "CREATE TRIGGER attached AFTER INSERT ON note FOR EACH ROW EXECUTE FUNCTION slicerelay.";

        for (String function : List.of("capture_1()", "capture_2()", "capture_3()")) {
            assertThatThrownBy(() -> reader.execute(attachment + function)).hasMessageContaining("permission denied");
        }

        source.getSuperuserAccess().execute(attachment + "capture_1()");
        source.runInit().requireSuccess();
        reader.execute("INSERT INTO note VALUES (1)");
        owner.execute("INSERT INTO customer VALUES (3, 1, 'Cyd')");
        assertThat(owner.queryRows("SELECT new_row FROM slicerelay.journal")).containsExactly("(3,1,Cyd)");
        assertThatThrownBy(() -> reader.execute(attachment.replace("attached", "second") + "capture_1()"))
                .hasMessageContaining("permission denied");

        OwnedSource.runCommand(owner, "uninstall").requireSuccess();
        assertThat(owner.queryRows("SELECT tgname FROM pg_trigger")).isEmpty();
    }

    @Test
    void ownerCreatesPartitionsAfterSuperuserHasInstalled() {
        owner.execute("""
                DROP TABLE customer;
                CREATE TABLE customer (id integer PRIMARY KEY, branch_id integer) PARTITION BY RANGE (id)""");
        OwnedSource.runWithRules(source.getSuperuserAccess(), "init").requireSuccess();

        owner.execute("CREATE TABLE customer_0 PARTITION OF customer DEFAULT; INSERT INTO customer VALUES (1, 1)");

        assertThat(source.getSuperuserAccess().queryRows("SELECT new_row FROM slicerelay.journal"))
                .containsExactly("(1,1)");
        assertThatThrownBy(() -> owner.queryRows("TABLE slicerelay.control_entry"))
                .hasMessageContaining("permission denied");
    }

    @Test
    void everyMemberOfOwningRoleUsesInstallationOfOneMember() {
        Database first = source.createRole("first", "IN ROLE " + source.name());
        Database second = source.createRole("second", "IN ROLE " + source.name());

        OwnedSource.runWithRules(first, "init").requireSuccess();

        OwnedSource.runCommand(second, "token", "create", "--office", "1").requireSuccess();
        OwnedSource.runWithRules(second, "init").requireSuccess();
        source.getSuperuserAccess().execute("DROP ROLE " + source.getRoleName("first"));
        owner.execute("DELETE FROM customer WHERE id = 1");
        assertThat(second.queryRows("SELECT old_row FROM slicerelay.journal")).containsExactly("(1,1,Ada)");
        OwnedSource.runCommand(owner, "uninstall").requireSuccess();
    }
}
