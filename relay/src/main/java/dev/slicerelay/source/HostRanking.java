package dev.slicerelay.source;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.PostgresConnector;
import dev.slicerelay.model.PostgresUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the hosts of a source's URL, of which a connection uses the first writable one. A former primary can be writable too, so the
 * latest {@code accept-history} decides, and then the host that was preferred so far. Thread-safe.
 */
final class HostRanking {
    private static final Logger LOG = LoggerFactory.getLogger(HostRanking.class);

    /** Each command waits this long for a host that is down. */
    private static final String CONNECT_TIMEOUT_SECONDS = "3";

    private static final String SOCKET_TIMEOUT_SECONDS = "10";

    private final PostgresUrl url;
    private final PostgresConnector connector;
    private final Properties properties = new Properties();
    private volatile @Nullable List<Host> rankedHosts;

    /** The first installation that was seen. A copy that has become another installation is not its successor. */
    private volatile String installationId = "";

    private final Comparator<Host> preference = Comparator.comparing(
                    (Host host) -> host.acceptance().installationId().equals(installationId))
            .thenComparingLong(host -> host.acceptance().micros())
            .thenComparing(Host::isWritable)
            .reversed();

    /** {@code acceptance} is the last one that could be read. */
    private record Host(String address, String serverId, boolean isWritable, Acceptance acceptance) {}

    /** {@code micros} is the time of the last {@code accept-history}, or 0. */
    private record Acceptance(String installationId, long micros) {}

    HostRanking(PostgresUrl url, PostgresConnector connector, Properties driverProperties) {
        this.connector = connector;
        this.url = url;
        properties.putAll(driverProperties);
        properties.setProperty("targetServerType", "preferPrimary");
        properties.setProperty("connectTimeout", CONNECT_TIMEOUT_SECONDS);
        properties.setProperty("socketTimeout", SOCKET_TIMEOUT_SECONDS);
    }

    /** Returns the preferred host first. The first call connects to each host. */
    List<String> listHosts() {
        return getHosts().stream().map(Host::address).toList();
    }

    /** Throws {@link ConfigurationException} if two writable hosts rank equally. */
    void requireOnePrimary() {
        List<Host> hosts = getHosts().stream().filter(Host::isWritable).toList();
        if (hosts.size() > 1
                && preference.compare(hosts.get(0), hosts.get(1)) == 0
                && !hosts.get(0).serverId().equals(hosts.get(1).serverId())) {
            throw new ConfigurationException("both " + hosts.get(0).address() + " and "
                    + hosts.get(1).address() + " are writable; give --source only the server that applications use");
        }
    }

    /** Connects to each host, unless there is only one. */
    void updateRanking() {
        var _ = rankHosts();
    }

    private List<Host> getHosts() {
        List<Host> hosts = rankedHosts;
        return hosts == null ? rankHosts() : hosts;
    }

    private List<Host> rankHosts() {
        List<Host> hosts = rankedHosts;
        if (hosts == null) {
            hosts = url.listHosts().stream()
                    .map(address -> new Host(address, "", false, new Acceptance("", 0)))
                    .toList();
        }
        if (hosts.size() > 1) {
            hosts = hosts.stream()
                    .gather(Gatherers.mapConcurrent(hosts.size(), this::readHost))
                    .toList();
            if (installationId.isEmpty()) {
                installationId = hosts.stream()
                        .filter(Host::isWritable)
                        .map(host -> host.acceptance().installationId())
                        .findFirst()
                        .orElse("");
            }
            hosts = hosts.stream().sorted(preference).toList();
        }
        rankedHosts = hosts;
        return hosts;
    }

    private Host readHost(Host previous) {
        Host host = new Host(previous.address(), "", false, previous.acceptance());
        try (Connection connection = connector.openConnection(List.of(previous.address()), properties)) {
            host = Sql.queryOneRow(
                    connection,
                    Sql.getResource(HostRanking.class, "read-server-identity.sql"),
                    row -> new Host(previous.address(), row.getString(1), !row.getBoolean(2), previous.acceptance()));
            Acceptance acceptance = Sql.queryOneRow(
                    connection,
                    Sql.getResource(HostRanking.class, "read-acceptance.sql"),
                    row -> new Acceptance(row.getString(1), row.getLong(2)));
            return new Host(host.address(), host.serverId(), host.isWritable(), acceptance);
        } catch (SQLException e) {
            LOG.debug("Host {} of the source is unreachable or has no installation", previous.address(), e);
            return host;
        }
    }
}
