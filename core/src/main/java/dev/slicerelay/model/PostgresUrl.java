package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The address and credentials of a PostgreSQL database, from a libpq URI or a JDBC URL.
 *
 * <p>PGHOST, PGPORT, PGDATABASE, PGUSER, PGPASSWORD, PGSSLMODE and PGSSLROOTCERT supply what the URL omits. Without a
 * password, the driver reads PGPASSFILE or {@code ~/.pgpass}.
 */
public final class PostgresUrl {
    private static final Pattern SCHEME = Pattern.compile("(?<jdbc>jdbc:)?postgres(?:ql)?:");
    private static final Pattern URL = Pattern.compile(SCHEME.pattern()
            + "(?://(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?(?<hosts>[^/?@]*)(?:/|(?=\\?)|$)|(?!//))"
            + "(?<dbname>[^?@]*)(?:\\?(?<query>.*))?");
    private static final Pattern HOST = Pattern.compile("(?<name>\\[[\\w:.%]+]|[\\w.-]*)(?::(?<port>\\d{1,5}))?");

    /** The driver's name for each libpq parameter. */
    private static final Map<String, String> DRIVER_PARAMETERS = Map.of(
            "application_name", "ApplicationName",
            "channel_binding", "channelBinding",
            "connect_timeout", "connectTimeout",
            "gssencmode", "gssEncMode",
            "sslnegotiation", "sslNegotiation",
            "target_session_attrs", "targetServerType");

    private static final Set<String> COMMON_PARAMETERS = Set.of(
            "host",
            "port",
            "dbname",
            "user",
            "password",
            "options",
            "sslmode",
            "sslcert",
            "sslkey",
            "sslrootcert",
            "sslpassword");

    private static final Map<String, String> ENVIRONMENT_PARAMETERS = Map.of(
            "PGHOST", "host",
            "PGPORT", "port",
            "PGDATABASE", "dbname",
            "PGUSER", "user",
            "PGPASSWORD", "password",
            "PGSSLMODE", "sslmode",
            "PGSSLROOTCERT", "sslrootcert");

    private final String location;
    private final Map<String, String> parameters;

    private PostgresUrl(String location, Map<String, String> parameters) {
        this.location = location;
        this.parameters = Map.copyOf(parameters);
    }

    /** Returns whether {@code text} starts with a scheme that {@link #parse} accepts. */
    public static boolean hasScheme(String text) {
        return SCHEME.matcher(text).lookingAt();
    }

    /** Parses {@code url}, or throws a {@link ConfigurationException} whose message does not repeat it. */
    public static PostgresUrl parse(String url) {
        return parse(url, System.getenv());
    }

    static PostgresUrl parse(String url, Map<String, String> environment) {
        Matcher matcher = URL.matcher(url);
        if (!matcher.matches()) {
            throw createSyntaxError();
        }
        boolean jdbc = matcher.group("jdbc") != null;
        Map<String, String> parameters =
                new HashMap<>(Map.of("host", "localhost", "port", "5432", "user", System.getProperty("user.name")));
        ENVIRONMENT_PARAMETERS.forEach((variable, name) -> putNonEmpty(parameters, name, environment.get(variable)));
        for (String name : List.of("user", "password", "dbname")) {
            putNonEmpty(parameters, name, decodeComponent(matcher.group(name), jdbc));
        }
        putNonEmpty(parameters, "host", decodeComponent(matcher.group("hosts"), jdbc));
        for (String pair :
                Objects.requireNonNullElse(matcher.group("query"), "").split("&", -1)) {
            String[] parts = pair.split("=", 2);
            String value = parts.length == 2 ? decodeComponent(parts[1], jdbc) : "";
            if (!pair.isEmpty()) {
                parameters.put(jdbc ? parts[0] : translateParameter(parts[0]), value);
            }
        }
        parameters.computeIfPresent("targetServerType", (_, value) -> translateServerType(value));
        String hosts =
                formatHosts(requireNonNull(parameters.remove("host")), requireNonNull(parameters.remove("port")));
        String database = Objects.requireNonNullElse(parameters.remove("dbname"), parameters.get("user"));
        return new PostgresUrl(hosts + "/" + encodeComponent(database), parameters);
    }

    /** Returns the hosts and database as a JDBC URL. All other settings are in {@link #properties}. */
    public String jdbcUrl() {
        return "jdbc:postgresql://" + location;
    }

    /** Returns a new copy of the driver properties, including the user and password. */
    public Properties properties() {
        Properties properties = new Properties();
        parameters.forEach(properties::setProperty);
        return properties;
    }

    /** Returns a URI without the password or parameters. */
    @Override
    public String toString() {
        return "postgresql://" + encodeComponent(requireNonNull(parameters.get("user"))) + "@" + location;
    }

    private static String formatHosts(String hosts, String defaultPort) {
        if (hosts.startsWith("/")) {
            throw new ConfigurationException("Unix-domain sockets are not supported; use a TCP host such as localhost");
        }
        StringJoiner result = new StringJoiner(",");
        for (String host : hosts.split(",", -1)) {
            Matcher matcher = HOST.matcher(host);
            if (!matcher.matches()) {
                throw createSyntaxError();
            }
            String port = Objects.requireNonNullElse(matcher.group("port"), defaultPort);
            if (!port.matches("[1-9]\\d{0,4}") || Integer.parseInt(port) > 65_535) {
                throw new ConfigurationException("the port in a PostgreSQL URL must be from 1 to 65535");
            }
            result.add((matcher.group("name").isEmpty() ? "localhost" : matcher.group("name")) + ":" + port);
        }
        return result.toString();
    }

    private static String translateParameter(String name) {
        if (!COMMON_PARAMETERS.contains(name) && !DRIVER_PARAMETERS.containsKey(name)) {
            Set<String> names = new TreeSet<>(COMMON_PARAMETERS);
            names.addAll(DRIVER_PARAMETERS.keySet());
            throw new ConfigurationException("the PostgreSQL URI has an unsupported parameter; use one of " + names
                    + ", or a JDBC URL for other driver settings");
        }
        return DRIVER_PARAMETERS.getOrDefault(name, name);
    }

    private static String translateServerType(String value) {
        return switch (value) {
            case "read-write" -> "primary";
            case "read-only", "standby" -> "secondary";
            case "prefer-standby" -> "preferSecondary";
            default -> value;
        };
    }

    private static void putNonEmpty(Map<String, String> parameters, String name, @Nullable String value) {
        if (value != null && !value.isEmpty()) {
            parameters.put(name, value);
        }
    }

    /** A plus sign is a space in a JDBC URL and a literal in a libpq URI. */
    private static String decodeComponent(@Nullable String text, boolean jdbc) {
        try {
            return text == null ? "" : URLDecoder.decode(jdbc ? text : text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            throw createSyntaxError();
        }
    }

    private static String encodeComponent(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    private static ConfigurationException createSyntaxError() {
        return new ConfigurationException("invalid PostgreSQL URL: expected"
                + " postgresql://user:password@host:port/database or jdbc:postgresql://host:port/database?user=...,"
                + " with the characters % / ? @ percent-encoded inside values");
    }
}
