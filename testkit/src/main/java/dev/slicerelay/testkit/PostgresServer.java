package dev.slicerelay.testkit;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A temporary PostgreSQL server with trust authentication and the superuser {@code postgres}. It listens on loopback
 * unless the setting {@code listen_addresses} says otherwise. Under root it runs as {@code nobody}.
 */
public final class PostgresServer implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final int NOBODY_ID = 65534;
    private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");

    private final Path directory;
    private final boolean isTemporary;
    private final Path binDirectory;
    private final Map<String, String> settings = new LinkedHashMap<>();
    private final int port;
    private final AtomicInteger databaseCount = new AtomicInteger();
    private @Nullable ChildProcess postmaster;
    private boolean closed;

    private PostgresServer(Path directory, boolean isTemporary, Map<String, String> overrides) throws IOException {
        binDirectory = PostgresBinaries.getBinDirectory();
        this.directory = directory;
        this.isTemporary = isTemporary;
        settings.put("listen_addresses", "127.0.0.1");
        settings.put("unix_socket_directories", "");
        settings.put("max_connections", "200");
        settings.put("dynamic_shared_memory_type", "mmap");
        settings.putAll(overrides);
        port = Integer.parseInt(settings.computeIfAbsent("port", _ -> Integer.toString(Ports.allocatePort())));
    }

    /** Starts a server for tests: {@code fsync} is off, which survives {@link #crash} but not a power loss. */
    public static PostgresServer start() {
        return start(Map.of("fsync", "off"));
    }

    /** Starts a server with PostgreSQL's default durability and the given {@code postgresql.conf} settings. */
    public static PostgresServer start(Map<String, String> settings) {
        return start(Path.of(System.getProperty("java.io.tmpdir")), settings);
    }

    /** Starts a server in a new subdirectory of {@code parentDirectory}, which the server's user must be able to enter. */
    public static PostgresServer start(Path parentDirectory, Map<String, String> settings) {
        return launchServer(
                TemporaryDirectory.create(parentDirectory, "postgres").path(), true, settings);
    }

    /** Starts a server on the data in {@code directory}, which is initialized if needed and remains after {@link #close}. */
    public static PostgresServer open(Path directory, Map<String, String> settings) {
        return launchServer(FileTrees.createDirectory(directory.toAbsolutePath()), false, settings);
    }

    private static PostgresServer launchServer(Path directory, boolean isTemporary, Map<String, String> settings) {
        try {
            PostgresServer server = new PostgresServer(directory, isTemporary, settings);
            Runtime.getRuntime().addShutdownHook(new Thread(server::close));
            if (!Files.exists(server.getDataDirectory())) {
                server.initializeDataDirectory();
            }
            server.restart();
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Starts an asynchronous streaming standby from an online backup of this server. It has this server's settings and
     * another port.
     */
    public PostgresServer startStandby() {
        return launchStandby(
                TemporaryDirectory.create(requireNonNull(directory.getParent()), "postgres")
                        .path(),
                true);
    }

    /** As {@link #startStandby}, in a new {@code standbyDirectory} that remains after {@link #close}. */
    public PostgresServer openStandby(Path standbyDirectory) {
        return launchStandby(FileTrees.createDirectory(standbyDirectory.toAbsolutePath()), false);
    }

    private PostgresServer launchStandby(Path standbyDirectory, boolean isStandbyTemporary) {
        Map<String, String> standbySettings = new LinkedHashMap<>(settings);
        standbySettings.remove("port");
        Path data = standbyDirectory.resolve("data");
        try (Connection connection = getDatabase("postgres").connect()) {
            // The temporary slot keeps the backup's WAL until the standby has replayed it.
            Queries.execute(
                    connection,
                    "SELECT pg_create_physical_replication_slot('backup_' || pg_backend_pid(), true, true),"
                            + " pg_backup_start('standby', true)");
            FileTrees.copyTree(getDataDirectory(), data);
            String label = Queries.queryStrings(connection, "SELECT labelfile FROM pg_backup_stop(false)")
                    .getFirst();
            Files.delete(data.resolve("postmaster.pid"));
            FileTrees.deleteTree(data.resolve("pg_replslot"));
            assignToServerUser(standbyDirectory);
            assignToServerUser(Files.createDirectory(data.resolve("pg_replslot")));
            assignToServerUser(Files.writeString(data.resolve("backup_label"), label));
            assignToServerUser(Files.writeString(data.resolve("standby.signal"), ""));
            FileTrees.appendLine(
                    data.resolve("postgresql.auto.conf"),
                    "primary_conninfo = 'host=127.0.0.1 user=postgres port=" + port + "'");
            return launchServer(standbyDirectory, isStandbyTemporary, standbySettings);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (SQLException e) {
            throw new IllegalStateException("Cannot back up the server on port " + port, e);
        }
    }

    /** Waits until this standby has replayed every transaction that {@code primary} has committed. */
    public void awaitReplay(PostgresServer primary) {
        // The synchronous commit of a message also flushes earlier asynchronous commits.
        String location = primary.getDatabase("postgres")
                .queryRows("SELECT pg_logical_emit_message(true, 'testkit', '')")
                .getFirst();
        awaitCondition("pg_last_wal_replay_lsn() >= '" + location + "'");
    }

    /** Disconnects this standby from its primary, whose later transactions it then lacks. */
    public void stopReplication() {
        getDatabase("postgres").execute("ALTER SYSTEM SET primary_conninfo = ''");
        getDatabase("postgres").execute("SELECT pg_reload_conf()");
        awaitCondition("current_setting('primary_conninfo') = '' AND NOT EXISTS (TABLE pg_stat_wal_receiver)");
    }

    /** Makes this standby a primary. Its former primary stays writable. */
    public void promote() {
        getDatabase("postgres").execute("SELECT pg_promote(false)");
        awaitCondition("NOT pg_is_in_recovery()");
    }

    private void awaitCondition(String condition) {
        Polling.waitUntil(
                condition + " on port " + port,
                TIMEOUT,
                () -> getDatabase("postgres").queryLong("SELECT count(*) WHERE " + condition) == 1);
    }

    /** Returns this JVM's shared test server, which ends with the JVM. Callers must not stop, crash or close it. */
    public static PostgresServer getShared() {
        return SharedHolder.SERVER;
    }

    private static final class SharedHolder {
        static final PostgresServer SERVER = start(Map.of("fsync", "off", "max_connections", "500"));
    }

    private void initializeDataDirectory() throws IOException {
        assignToServerUser(directory);
        CommandResult.run(buildCommand(
                        "initdb", List.of("-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync")))
                .requireSuccess();
        Files.writeString(
                getDataDirectory().resolve("pg_hba.conf"), "host all all samenet trust\n", StandardOpenOption.APPEND);
        if (!isTemporary) {
            CommandResult.run(buildCommand("initdb", List.of("--sync-only"))).requireSuccess();
        }
    }

    private static void assignToServerUser(Path path) throws IOException {
        if (IS_ROOT) {
            Files.setAttribute(path, "unix:uid", NOBODY_ID);
        }
    }

    private List<String> buildCommand(String program, List<String> arguments) {
        List<String> command = new ArrayList<>();
        if (IS_ROOT) {
            command.addAll(List.of("setpriv", "--reuid=" + NOBODY_ID, "--regid=" + NOBODY_ID, "--clear-groups"));
        }
        if (Files.exists(getLocaleDirectory())) {
            command.addAll(List.of("env", "LOCPATH=" + getLocaleDirectory()));
        }
        command.addAll(List.of(
                binDirectory.resolve(program).toString(),
                "-D",
                getDataDirectory().toString()));
        command.addAll(arguments);
        return command;
    }

    public int getPort() {
        return port;
    }

    public synchronized long getPid() {
        return requireNonNull(postmaster, "The server is stopped").getPid();
    }

    public Path getDataDirectory() {
        return directory.resolve("data");
    }

    public Path getLogFile() {
        return directory.resolve("postgres.log");
    }

    /** Returns the existing database {@code name}, accessed as the superuser. */
    public Database getDatabase(String name) {
        return getDatabase(name, "postgres");
    }

    public Database getDatabase(String name, String user) {
        return new Database("jdbc:postgresql://127.0.0.1:" + port + "/" + name + "?user=" + user);
    }

    /** Creates an empty database with a generated name. */
    public Database createDatabase() {
        return createDatabase("test_" + databaseCount.incrementAndGet());
    }

    public Database createDatabase(String name) {
        getDatabase("postgres").execute("CREATE DATABASE \"" + name + "\"");
        return getDatabase(name);
    }

    /** Creates the tablespace {@code name} and returns that name. {@link #close} does not delete {@code location}. */
    public String createTablespace(String name, Path location) {
        try {
            assignToServerUser(FileTrees.createDirectory(location));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        getDatabase("postgres")
                .execute("CREATE TABLESPACE " + Queries.quoteIdentifier(name) + " LOCATION "
                        + Queries.quoteLiteral(location.toAbsolutePath().toString()));
        return name;
    }

    /** Compiles the locale {@code name}.UTF-8 with {@code localedef}, and restarts the server. Returns false if that is unavailable. */
    public boolean addLocale(String name) {
        Path locale = FileTrees.createDirectory(getLocaleDirectory()).resolve(name + ".UTF-8");
        if (CommandResult.run(List.of("env", "localedef", "-i", name, "-f", "UTF-8", locale.toString()))
                        .exitStatus()
                != 0) {
            return false;
        }
        restart();
        return true;
    }

    private Path getLocaleDirectory() {
        return directory.resolve("locales");
    }

    /** Ends every server process with no checkpoint, so that {@link #restart} runs crash recovery. */
    public void crash() {
        terminate("QUIT");
    }

    /** Shuts the server down cleanly and keeps its data. */
    public void stop() {
        terminate("INT");
    }

    private synchronized void terminate(String signal) {
        if (postmaster != null) {
            postmaster.sendSignal(signal);
            postmaster.awaitExit(TIMEOUT);
            postmaster = null;
        }
    }

    /** Stops the server if it runs, starts it on the same port and waits until it accepts connections. */
    public synchronized void restart() {
        stop();
        List<String> arguments = new ArrayList<>();
        settings.forEach((name, value) -> arguments.addAll(List.of("-c", name + "=" + value)));
        ChildProcess process = ChildProcess.start(buildCommand("postgres", arguments), getLogFile(), "QUIT");
        postmaster = process;
        Polling.waitUntil("PostgreSQL accepts connections on port " + port, TIMEOUT, () -> acceptsConnections(process));
    }

    private boolean acceptsConnections(ChildProcess process) {
        try (Connection _ = getDatabase("postgres").connect()) {
            return true;
        } catch (SQLException e) {
            if (!process.isAlive()) {
                throw new IllegalStateException("PostgreSQL exited:\n" + FileTrees.readText(getLogFile()), e);
            }
            return false;
        }
    }

    /** Ends the server and, unless {@link #open} started it, deletes its data. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            if (isTemporary) {
                crash();
                FileTrees.deleteTree(directory);
            } else {
                stop();
            }
            Ports.releasePort(port);
        }
    }
}
