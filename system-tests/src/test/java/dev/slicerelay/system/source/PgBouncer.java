package dev.slicerelay.system.source;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.OptionalPrograms;
import dev.slicerelay.system.OwnedSource;
import dev.slicerelay.testkit.ChildProcess;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Ports;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.awaitility.Awaitility;

/** A PgBouncer process in front of one source. */
record PgBouncer(ChildProcess process, Database access) implements AutoCloseable {
    /** Starts a pooler with the lines {@code settings} in its configuration, or skips the test if none is installed. */
    static PgBouncer start(OwnedSource source, Path directory, String settings) {
        List<String> command = new ArrayList<>(List.of(OptionalPrograms.findProgram("pgbouncer")));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--user=nobody");
        }
        int port = Ports.allocatePort();
        String configuration =
                String.format(Locale.ROOT, """
                [databases]
                pooled = host=127.0.0.1 port=%1$d dbname=%2$s user=%2$s
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %3$d
                unix_socket_dir =
                auth_type = any
                ignore_startup_parameters = extra_float_digits
                %4$s
                """, source.server().getPort(), source.name(), port, settings);
        command.add(FileTrees.writeText(directory.resolve("pgbouncer.ini"), configuration)
                .toString());
        ChildProcess process = ChildProcess.start(command, directory.resolve("pgbouncer.log"), "KILL");
        Database access = new Database("jdbc:postgresql://127.0.0.1:" + port + "/pooled?user=" + source.name());
        Awaitility.await()
                .atMost(ClusterFixture.TIMEOUT)
                .dontCatchUncaughtExceptions()
                .ignoreExceptions()
                .until(() -> access.queryLong("SELECT 1") == 1);
        return new PgBouncer(process, access);
    }

    @Override
    public void close() {
        process.kill();
    }
}
