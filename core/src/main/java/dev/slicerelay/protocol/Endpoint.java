package dev.slicerelay.protocol;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Secrets;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and TCP port. The host is resolved at each use, so a relay may change its IP address. */
public record Endpoint(String host, int port) {
    private static final Pattern SYNTAX = Pattern.compile("(?:\\[([\\w:.%]+)]|([\\w.-]+)):(\\d{1,5})");

    /** Parses {@code HOST:PORT}, with an IPv6 address in brackets, or throws {@link ConfigurationException}. */
    public static Endpoint parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 65_535) {
            throw new ConfigurationException(
                    "invalid address '" + Secrets.redactValue(text) + "': expected HOST:PORT with a port up to 65535");
        }
        return new Endpoint(
                Objects.requireNonNullElse(matcher.group(1), matcher.group(2)), Integer.parseInt(matcher.group(3)));
    }

    @SuppressWarnings("AddressSelection") // A server binds one address.
    public InetSocketAddress resolveAddress() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
