package dev.slicerelay.model;

import dev.slicerelay.io.KeepAliveSocketFactory;
import java.lang.reflect.InvocationTargetException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/**
 * Connects to the first suitable address of a URL's hosts, as libpq does. The driver tries only the first address of a name, looks up the
 * password file under the whole list of hosts, and reports only the last host's error, without its cause. Thread-safe.
 */
public final class PostgresConnector {

    private static final String SERVER_TYPE = "targetServerType";

    /** The start of the driver's message for a server that is reachable but has another type. */
    private static final String WRONG_TYPE_MESSAGE = "Could not find a server with specified " + SERVER_TYPE;

    private final PostgresUrl url;
    private final Function<String, List<String>> resolver;
    private final Map<String, Long> failureNanosByHost = new ConcurrentHashMap<>();

    /** Keeps the connections on one server while a name's addresses rotate, and skips an address that is down. */
    private final Map<String, String> lastAddressByHost = new ConcurrentHashMap<>();

    /** {@code host} has the port. The driver resolves it if {@code address} is null. */
    private record Candidate(String host, @Nullable String address) {
        @Override
        public String toString() {
            return address == null ? host : host + " (" + address + ")";
        }
    }

    public PostgresConnector(PostgresUrl url) {
        this(url, PostgresConnector::resolveAddresses);
    }

    /** {@code resolver} returns the IP addresses of a host name. */
    public PostgresConnector(PostgresUrl url, Function<String, List<String>> resolver) {
        this.url = url;
        this.resolver = resolver;
    }

    public Connection openConnection(Properties properties) throws SQLException {
        return openConnection(url.listHosts(), properties);
    }

    /** {@code hosts} are elements of {@link PostgresUrl#listHosts}, in the order of preference. */
    public Connection openConnection(List<String> hosts, Properties properties) throws SQLException {
        // A host that has failed is tried last for this long.
        Duration recheckInterval = Duration.ofSeconds(PGProperty.HOST_RECHECK_SECONDS.getInt(properties));
        List<Candidate> candidates = hosts.stream()
                .sorted(Comparator.comparing(host -> hasFailedRecently(host, recheckInterval)))
                .flatMap(host -> listCandidates(host, properties))
                .toList();
        if (candidates.size() == 1 || Boolean.parseBoolean(properties.getProperty("loadBalanceHosts"))) {
            Connection connection = connect(hosts, properties);
            hosts.forEach(failureNanosByHost::remove);
            return connection;
        }
        String serverType = properties.getProperty(SERVER_TYPE, "any");
        String preferredType = switch (serverType) {
            case "preferPrimary" -> "primary";
            case "preferSecondary" -> "secondary";
            default -> serverType;
        };
        Map<Candidate, SQLException> errors = new LinkedHashMap<>();
        Connection connection = tryCandidates(candidates, properties, preferredType, errors);
        if (connection == null && !preferredType.equals(serverType)) {
            List<Candidate> reachable = new ArrayList<>(candidates);
            reachable.removeIf(
                    candidate -> !String.valueOf(errors.get(candidate)).contains(WRONG_TYPE_MESSAGE));
            connection = tryCandidates(reachable, properties, "any", errors);
        }
        if (connection == null) {
            throw combineErrors(errors);
        }
        return connection;
    }

    private boolean hasFailedRecently(String host, Duration interval) {
        Long failureNanos = failureNanosByHost.get(host);
        return failureNanos != null && System.nanoTime() - failureNanos < interval.toNanos();
    }

    private Stream<Candidate> listCandidates(String host, Properties properties) {
        List<String> addresses = KeepAliveSocketFactory.isSelected(properties)
                ? resolver.apply(host.substring(0, host.lastIndexOf(':')))
                : List.<String>of();
        String lastAddress = lastAddressByHost.get(host);
        return addresses.size() < 2
                ? Stream.of(new Candidate(host, null))
                : addresses.stream()
                        .sorted(Comparator.comparing(address -> !address.equals(lastAddress)))
                        .map(address -> new Candidate(host, address));
    }

    private static List<String> resolveAddresses(String name) {
        try {
            return Stream.of(InetAddress.getAllByName(name))
                    .map(InetAddress::getHostAddress)
                    .distinct()
                    .toList();
        } catch (UnknownHostException _) {
            // The driver reports it, unless a proxy resolves the name.
            return List.of();
        }
    }

    private @Nullable Connection tryCandidates(
            List<Candidate> candidates, Properties properties, String serverType, Map<Candidate, SQLException> errors) {
        for (Candidate candidate : candidates) {
            Properties attempt = new Properties();
            attempt.putAll(properties);
            attempt.setProperty(SERVER_TYPE, serverType);
            if (candidate.address != null) {
                attempt.setProperty(KeepAliveSocketFactory.ADDRESS_PROPERTY, candidate.address);
            }
            try {
                Connection connection = connect(List.of(candidate.host), attempt);
                failureNanosByHost.remove(candidate.host);
                lastAddressByHost.compute(candidate.host, (_, _) -> candidate.address);
                return connection;
            } catch (SQLException e) {
                failureNanosByHost.put(candidate.host, System.nanoTime());
                errors.put(candidate, e);
            }
        }
        return null;
    }

    private Connection connect(List<String> hosts, Properties properties) throws SQLException {
        try {
            return DriverManager.getConnection(url.formatJdbcUrl(hosts), properties);
        } catch (SQLException e) {
            throw e.getCause() == null ? e : new SQLException(formatCauses(e), e.getSQLState(), e);
        }
    }

    private static String formatCauses(SQLException error) {
        StringBuilder text = new StringBuilder(String.valueOf(error.getMessage()));
        for (Throwable cause = error.getCause(); cause != null; cause = cause.getCause()) {
            if (cause instanceof InvocationTargetException) {
                // The preceding messages only name a factory's class.
                text.setLength(0);
            } else if (cause.getMessage() != null && text.indexOf(cause.getMessage()) < 0) {
                text.append(text.isEmpty() ? "" : " Cause: ")
                        .append(cause instanceof UnknownHostException ? "unknown host " : "")
                        .append(cause.getMessage());
            }
        }
        return text.isEmpty() ? String.valueOf(error.getMessage()) : text.toString();
    }

    /** The result has the state of a server that has answered, because that is the error which an operator can correct. */
    private static SQLException combineErrors(Map<Candidate, SQLException> errors) {
        SQLException cause = errors.values().stream()
                .min(Comparator.comparing(error -> "08001".equals(error.getSQLState())))
                .orElseThrow();
        return new SQLException(
                errors.entrySet().stream()
                        .map(entry -> entry.getKey() + ": " + entry.getValue().getMessage())
                        .collect(Collectors.joining("; ")),
                cause.getSQLState(),
                cause);
    }
}
