package dev.slicerelay.source;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LockWatchdogTest {
    @ParameterizedTest
    @ValueSource(strings = {"INHERIT", "NOINHERIT", "SUPERUSER"})
    void endsReadOfLoginRoleWithAnotherDefaultRole(String attribute) throws SQLException {
        String name = "watchdog_" + UUID.randomUUID().toString().replace('-', '_');
        Database database = PostgresServer.getShared().createDatabase(name);
        database.execute(String.format(Locale.ROOT, """
                CREATE ROLE %1$s_owner; CREATE ROLE %1$s LOGIN %2$s IN ROLE %1$s_owner; ALTER ROLE %1$s SET role = %1$s_owner;
                CREATE TABLE item (id int); ALTER TABLE item OWNER TO %1$s_owner""", name, attribute));
        try (Source source = Source.open(
                        PostgresServer.getShared().getDatabase(name, name).jdbcUrl());
                Connection reader = source.openConnection()) {
            reader.setAutoCommit(false);

            LockWatchdog.runWatched(source, reader, LockWatchdog.DEFAULT_WAIT_LIMIT, _ -> {
                Sql.executeScript(reader, "LOCK public.item IN ACCESS SHARE MODE");
                database.execute("SET lock_timeout = '20s'; ALTER TABLE item ADD name text");
                return assertThatThrownBy(() -> Sql.queryLong(reader, "SELECT 1"))
                        .isInstanceOf(SQLException.class);
            });
        }
    }
}
