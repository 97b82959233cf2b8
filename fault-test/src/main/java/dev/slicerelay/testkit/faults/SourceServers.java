package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.PostgresServer;
import dev.slicerelay.testkit.history.SourceBranch;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** The successive primaries of a run, in the directories {@code source}, {@code source-1} and so on. */
final class SourceServers implements AutoCloseable {
    private final Path dataDirectory;
    private final List<PostgresServer> servers = new CopyOnWriteArrayList<>();

    /** Starts the servers that {@code dataDirectory} holds, or else a new one. */
    SourceServers(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        do {
            servers.add(PostgresServer.open(getDirectory(servers.size()), Map.of("track_commit_timestamp", "on")));
        } while (Files.exists(getDirectory(servers.size())));
    }

    static Database getDatabase(PostgresServer server) {
        return server.getDatabase("postgres");
    }

    PostgresServer getNewest() {
        return servers.getLast();
    }

    /** Starts a standby of the newest server. */
    PostgresServer addStandby() {
        servers.add(getNewest().openStandby(getDirectory(servers.size())));
        return getNewest();
    }

    /** Records that offices may from now on leave the history of the newest server's predecessor. */
    void recordAcceptance() {
        FileTrees.writeText(getSupersededFile(servers.size() - 2), Instant.now().toString());
    }

    /** Starts the former primaries again, and returns the commits of all servers. */
    List<SourceBranch> openBranches() {
        servers.subList(0, servers.size() - 1).forEach(PostgresServer::restart);
        List<SourceBranch> branches = new ArrayList<>();
        for (int index = 0; index < servers.size(); index++) {
            Path file = getSupersededFile(index);
            branches.add(new SourceBranch(
                    getDatabase(servers.get(index)),
                    Files.exists(file) ? Instant.parse(FileTrees.readText(file)) : Instant.MAX));
        }
        return branches;
    }

    private Path getDirectory(int index) {
        return dataDirectory.resolve(index == 0 ? "source" : "source-" + index);
    }

    private Path getSupersededFile(int index) {
        return getDirectory(index).resolve("superseded-at");
    }

    @Override
    public void close() {
        servers.forEach(PostgresServer::close);
    }
}
