package dev.slicerelay.system;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.TemporaryDirectory;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/** A small source whose database and tables belong to the role {@code name}, which is no superuser. */
public record OwnedSource(PostgresServer server, String name) {
    public static final String RULES = "{offices: branch, rules: [{table: customer, office_column: branch_id}]}";

    public static OwnedSource create(PostgresServer server) {
        OwnedSource source =
                new OwnedSource(server, "owner_" + UUID.randomUUID().toString().replace("-", ""));
        server.createDatabase(source.name)
                .execute("CREATE ROLE " + source.name + " LOGIN; ALTER DATABASE " + source.name + " OWNER TO "
                        + source.name);
        source.getOwnerAccess().execute("""
                CREATE TABLE branch (id integer PRIMARY KEY);
                CREATE TABLE customer (id integer PRIMARY KEY, branch_id integer, name text);
                INSERT INTO branch VALUES (1), (2);
                INSERT INTO customer VALUES (1, 1, 'Ada'), (2, 2, 'Ben')""");
        return source;
    }

    public static CommandResult runCommand(Database access, String... arguments) {
        return ClusterFixture.runInProcess(Stream.concat(Stream.of(arguments), Stream.of("--source", access.jdbcUrl()))
                .toList());
    }

    public static CommandResult runWithRules(Database access, String... arguments) {
        try (TemporaryDirectory directory = TemporaryDirectory.create("rules")) {
            Path rulesFile = FileTrees.writeText(directory.path().resolve("rules.yaml"), RULES);
            return runCommand(
                    access,
                    Stream.concat(Stream.of(arguments), Stream.of("--rules", rulesFile.toString()))
                            .toArray(String[]::new));
        }
    }

    public CommandResult runInit() {
        return runWithRules(getOwnerAccess(), "init");
    }

    public Database getOwnerAccess() {
        return server.getDatabase(name, name);
    }

    public Database getSuperuserAccess() {
        return server.getDatabase(name);
    }

    public String getRoleName(String prefix) {
        return prefix + "_" + name;
    }

    /** Creates the login role {@link #getRoleName} with {@code options}, and returns its access to the database. */
    public Database createRole(String prefix, String options) {
        getSuperuserAccess().execute("CREATE ROLE " + getRoleName(prefix) + " LOGIN " + options);
        return server.getDatabase(name, getRoleName(prefix));
    }
}
