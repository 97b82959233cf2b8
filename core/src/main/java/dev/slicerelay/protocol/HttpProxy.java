package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.ConfigurationException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An HTTP proxy that opens tunnels with CONNECT. No message of this class contains its credentials. The JDK's own tunnel is not
 * used, because its credentials and schemes are global to the process, which may be an application's.
 */
public final class HttpProxy {
    private static final Pattern URL = Pattern.compile("(?is)http://(?:(.*)@)?([^@/]+?)(:\\d+)?/?");
    private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.\\d (\\d{3})\\s");
    private static final int MAX_RESPONSE_BYTES = 64 * 1024;

    private final Endpoint endpoint;
    private final String authorizationHeader;

    private HttpProxy(Endpoint endpoint, String authorizationHeader) {
        this.endpoint = endpoint;
        this.authorizationHeader = authorizationHeader;
    }

    /** Parses {@code http://[USER:PASSWORD@]HOST[:PORT]}, or throws {@link ConfigurationException}. */
    public static HttpProxy parse(String url) {
        Matcher matcher = URL.matcher(url.strip());
        if (!matcher.matches()) {
            throw createSyntaxError();
        }

        try {
            return new HttpProxy(
                    Endpoint.parse(matcher.group(2) + Objects.requireNonNullElse(matcher.group(3), ":80")),
                    matcher.group(1) == null ? "" : formatAuthorization(matcher.group(1)));
        } catch (ConfigurationException | IllegalArgumentException _) {
            // The cause's message may quote the password.
            throw createSyntaxError();
        }
    }

    private static ConfigurationException createSyntaxError() {
        return new ConfigurationException(
                "invalid proxy URL: expected http://[USER:PASSWORD@]HOST:PORT, with percent-encoded credentials");
    }

    private static String formatAuthorization(String userInfo) {
        String credentials =
                URLDecoder.decode(userInfo.replace("+", "%2B"), UTF_8) + (userInfo.contains(":") ? "" : ":");
        return "Proxy-Authorization: Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)) + "\r\n";
    }

    Endpoint getEndpoint() {
        return endpoint;
    }

    /** Makes {@code socket}, which is connected to the proxy, a tunnel to {@code target}. The proxy resolves its name. */
    void openTunnel(Socket socket, Endpoint target) throws IOException {
        String request = "CONNECT " + target + " HTTP/1.1\r\nHost: " + target + "\r\n" + authorizationHeader + "\r\n";
        socket.getOutputStream().write(request.getBytes(UTF_8));

        Matcher statusLine = STATUS_LINE.matcher(readHeaders(socket.getInputStream()));
        if (!statusLine.lookingAt()) {
            throw new IOException("the response to CONNECT is not HTTP");
        }
        String status = statusLine.group(1);
        if (!status.startsWith("2")) {
            throw new IOException("CONNECT failed with HTTP status " + status
                    + (status.equals("407") ? "; check the user and password in the proxy URL" : ""));
        }
    }

    /** Reads single bytes, because those after the empty line belong to the tunnel. */
    private static String readHeaders(InputStream input) throws IOException {
        StringBuilder headers = new StringBuilder();
        for (int byteCount = 0; byteCount < MAX_RESPONSE_BYTES; byteCount++) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException("the connection ended before the response to CONNECT");
            }
            if (next != '\r' && headers.append((char) next).indexOf("\n\n", headers.length() - 2) >= 0) {
                return headers.toString();
            }
        }
        throw new IOException("the response to CONNECT exceeds " + MAX_RESPONSE_BYTES + " bytes");
    }

    @Override
    public String toString() {
        return endpoint.toString();
    }
}
