package dev.slicerelay.testkit;

import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Saves what explains a timeout: thread dumps of a cluster's nodes and of this JVM, the nodes' logs and the source's sessions. */
public final class Diagnostics {
    private static final Duration DUMP_TIMEOUT = Duration.ofSeconds(30);
    private static final String ACTIVITY_QUERY = "SELECT row_to_json(activity) FROM"
            + " (SELECT clock_timestamp(), pg_blocking_pids(pid), * FROM pg_stat_activity ORDER BY datname, pid) activity";

    /** Tests run concurrently, and a dump would disturb the nodes of another one. */
    private static final ThreadLocal<LocalCluster> CURRENT_CLUSTER = new InheritableThreadLocal<>();

    private Diagnostics() {}

    static void setCurrentCluster(LocalCluster cluster) {
        CURRENT_CLUSTER.set(cluster);
    }

    /** As {@link #saveState}, for the last cluster that this thread or its parent has created, if it has nodes. */
    static String saveCurrentState() {
        LocalCluster cluster = CURRENT_CLUSTER.get();
        return cluster == null || cluster.getNodes().isEmpty() ? "" : saveState(cluster);
    }

    /** Writes a new directory that outlasts {@code cluster}, and returns a line that names it, for a failure message. */
    public static String saveState(LocalCluster cluster) {
        Path directory = cluster.getDiagnosticsDirectory().resolve(Instant.now().toString());
        try {
            FileTrees.createDirectory(directory);
            List<ChildProcess> dumps = new ArrayList<>();
            dumps.add(startThreadDump(ProcessHandle.current().pid(), directory.resolve("test.threads")));
            for (NodeProcess node : cluster.getNodes()) {
                Path file = directory.resolve(node.getName() + ".threads");
                node.findPid().ifPresent(pid -> dumps.add(startThreadDump(pid, file)));
                FileTrees.writeText(directory.resolve(node.getName() + ".log"), node.readLog());
            }
            FileTrees.writeText(directory.resolve("pg_stat_activity.jsonl"), readActivity(cluster.getSource()));
            dumps.forEach(dump -> dump.awaitExit(DUMP_TIMEOUT));
        } catch (UncheckedIOException e) {
            return "\nCannot save diagnostics in " + directory + ": " + e.getMessage();
        }
        return "\nThread dumps and pg_stat_activity are in " + directory + "; the load average is "
                + Math.round(ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    }

    private static ChildProcess startThreadDump(long pid, Path file) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        return ChildProcess.start(List.of(jcmd, Long.toString(pid), "Thread.print", "-l"), file, "KILL");
    }

    private static String readActivity(Database source) {
        try (Connection connection = new Database(source.jdbcUrl() + "&loginTimeout=10&socketTimeout=10").connect()) {
            return String.join("\n", Queries.queryStrings(connection, ACTIVITY_QUERY)) + "\n";
        } catch (SQLException e) {
            return "Cannot read pg_stat_activity: " + e.getMessage() + "\n";
        }
    }
}
