package dev.slicerelay.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The address and credentials of a PostgreSQL database, from a libpq URI or a JDBC URL.
 *
 * <p>The variables in {@link LibpqParameter} supply what the URL omits. A protection that libpq would apply is applied or
 * refused, never ignored. Without a password, the driver reads PGPASSFILE or {@code ~/.pgpass}.
 */
public final class PostgresUrl {
    private static final String DEFAULT_PORT = "5432";
    private static final Pattern SCHEME = Pattern.compile("(?<jdbc>jdbc:)?postgres(?:ql)?:");
    private static final Pattern URL = Pattern.compile(SCHEME.pattern()
            + "(?://(?:(?<user>[^:/?]*)(?::(?<password>[^/?]*))?@)?(?<hosts>[^/?@]*)(?:/|(?=\\?)|$)|(?!//))"
            + "(?<dbname>[^?@]*)(?:\\?(?<query>.*))?");
    /** A password parameter that does not start a parameter of the query would become part of a value that is printed. */
    private static final Pattern MISPLACED_PASSWORD = Pattern.compile("(?i)password\\s*=");

    private static final Pattern HOST = Pattern.compile("(?<name>\\[[\\w:.%]+]|[\\w.-]*)(?::(?<port>\\d{0,5}))?");

    /** Outside the authority of a URI, an IPv6 address has no brackets. */
    private static final Pattern BARE_IPV6_ADDRESS = Pattern.compile("\\p{XDigit}*:\\p{XDigit}*:[\\w:.%]*");

    /** The libpq parameters whose protection the driver cannot give, each with the value that requests none. */
    private static final Map<String, String> UNENFORCEABLE_DEFAULTS = Map.of(
            "hostaddr", "",
            "min_protocol_version", "3.0",
            "requirepeer", "",
            "requiressl", "0",
            "service", "",
            "sslcertmode", "allow",
            "sslsni", "1");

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

    /** As {@link #parse(String)}, with {@code environment} instead of the variables of this process. */
    public static PostgresUrl parse(String url, Map<String, String> environment) {
        Matcher matcher = URL.matcher(url);
        if (!matcher.matches()) {
            throw createSyntaxError();
        }
        refuseMisplacedPassword(matcher.group("user"));
        refuseMisplacedPassword(matcher.group("dbname"));
        boolean jdbc = matcher.group("jdbc") != null;
        Map<String, String> parameters = new HashMap<>(
                Map.of("host", "localhost", "port", DEFAULT_PORT, "user", System.getProperty("user.name")));
        putEnvironment(parameters, environment);
        for (String name : List.of("user", "password", "dbname")) {
            putNonEmpty(parameters, name, decodeComponent(matcher.group(name), jdbc));
        }
        putNonEmpty(parameters, "host", decodeComponent(matcher.group("hosts"), jdbc));
        parameters.putAll(parseQuery(Objects.requireNonNullElse(matcher.group("query"), ""), jdbc));
        // Any order of the hosts satisfies it.
        parameters.remove("load_balance_hosts");
        refuseUnenforceable(parameters);
        TlsParameters.translateParameters(parameters, environment);
        parameters.computeIfPresent("targetServerType", (_, value) -> translateServerType(value));
        String hosts =
                formatHosts(requireNonNull(parameters.remove("host")), requireNonNull(parameters.remove("port")));
        String database = Objects.requireNonNullElse(parameters.remove("dbname"), parameters.get("user"));
        return new PostgresUrl(hosts + "/" + encodeComponent(database), parameters);
    }

    /** Returns the hosts and database as a JDBC URL. All other settings are in {@link #properties}. */
    public String jdbcUrl() {
        return formatJdbcUrl(listHosts());
    }

    /** Returns {@link #jdbcUrl} with {@code hosts}, which are elements of {@link #listHosts}. */
    public String formatJdbcUrl(List<String> hosts) {
        return "jdbc:postgresql://" + String.join(",", hosts) + location.substring(location.indexOf('/'));
    }

    /** Returns each host with its port. */
    public List<String> listHosts() {
        return List.of(location.substring(0, location.indexOf('/')).split(",", -1));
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

    private static String formatHosts(String hosts, String defaultPorts) {
        if (hosts.startsWith("/")) {
            throw new ConfigurationException("Unix-domain sockets are not supported; use a TCP host such as localhost");
        }
        StringJoiner result = new StringJoiner(",");
        String[] names = hosts.split(",", -1);
        String[] ports = defaultPorts.split(",", -1);
        for (int index = 0; index < names.length; index++) {
            String host = names[index];
            Matcher matcher = HOST.matcher(BARE_IPV6_ADDRESS.matcher(host).matches() ? "[" + host + "]" : host);
            if (!matcher.matches()) {
                throw createSyntaxError();
            }
            String port = Objects.requireNonNullElse(matcher.group("port"), "");
            if (port.isEmpty() && ports.length > 1 && ports.length != names.length) {
                throw new ConfigurationException("a PostgreSQL URL with " + names.length + " hosts needs one port or "
                        + names.length + ", not " + ports.length);
            }
            port = port.isEmpty() ? ports[ports.length == 1 ? 0 : index] : port;
            port = port.isEmpty() ? DEFAULT_PORT : port;
            if (!port.matches("[1-9]\\d{0,4}") || Integer.parseInt(port) > 65_535) {
                throw new ConfigurationException("the port in a PostgreSQL URL must be from 1 to 65535");
            }
            result.add((matcher.group("name").isEmpty() ? "localhost" : matcher.group("name")) + ":" + port);
        }
        return result.toString();
    }

    private static void putEnvironment(Map<String, String> parameters, Map<String, String> environment) {
        if (environment.getOrDefault("PGREQUIRESSL", "").startsWith("1")) {
            parameters.put("sslmode", "require");
        }
        for (LibpqParameter parameter : LibpqParameter.ALL) {
            putNonEmpty(parameters, parameter.driverName(), environment.get(parameter.variable()));
        }
    }

    private static Map<String, String> parseQuery(String query, boolean jdbc) {
        Map<String, String> parameters = new HashMap<>();
        for (String pair : query.split("&", -1)) {
            String[] parts = pair.split("=", 2);
            String value = parts.length == 2 ? decodeComponent(parts[1], jdbc) : "";
            if (!parts[0].matches("(ssl)?password")) {
                refuseMisplacedPassword(pair);
            }
            if (!pair.isEmpty()) {
                parameters.put(translateParameter(decodeComponent(parts[0], jdbc), jdbc), value);
            }
        }
        // The driver would let an sslmode from the environment override ssl=true.
        if (parameters.getOrDefault("ssl", "false").matches("(?i)(true)?")) {
            parameters.putIfAbsent("sslmode", "verify-full");
        }
        return parameters;
    }

    private static void refuseMisplacedPassword(@Nullable String component) {
        if (component != null && MISPLACED_PASSWORD.matcher(component).find()) {
            throw new ConfigurationException(
                    "invalid PostgreSQL URL: expected ?password= as the first parameter, or &password= after another");
        }
    }

    private static String translateParameter(String name, boolean jdbc) {
        Optional<LibpqParameter> parameter = LibpqParameter.findParameter(name);
        if (parameter.isEmpty() && !jdbc) {
            List<String> names = LibpqParameter.ALL.stream()
                    .map(LibpqParameter::name)
                    .filter(known -> !UNENFORCEABLE_DEFAULTS.containsKey(known))
                    .toList();
            throw new ConfigurationException("the PostgreSQL URI has an unsupported parameter; use one of " + names
                    + ", or a JDBC URL for other driver settings");
        }
        return parameter.map(LibpqParameter::driverName).orElse(name);
    }

    private static void refuseUnenforceable(Map<String, String> parameters) {
        for (LibpqParameter parameter : LibpqParameter.ALL) {
            String defaultValue = UNENFORCEABLE_DEFAULTS.get(parameter.name());
            String value = defaultValue == null ? null : parameters.remove(parameter.name());
            if (value != null && !value.equals(defaultValue)) {
                throw new ConfigurationException("the PostgreSQL parameter " + parameter.name()
                        + " is not supported, and ignoring it could weaken the connection; remove it from the URL"
                        + (parameter.variable().isEmpty() ? "" : " and unset " + parameter.variable()));
            }
        }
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
