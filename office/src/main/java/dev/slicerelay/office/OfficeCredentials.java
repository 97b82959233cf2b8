package dev.slicerelay.office;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.office.RelayDialer.RelayConnection;
import dev.slicerelay.protocol.EdgeTrust;
import dev.slicerelay.protocol.FrameSocket;
import dev.slicerelay.protocol.HttpProxy;
import dev.slicerelay.protocol.ProofExchange;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The office's token, the edges that it trusts, and a dialer for the certificate that it pins. Not thread-safe. */
final class OfficeCredentials {
    /** An edge may have to ask a central relay about the token. */
    private static final int PROOF_TIMEOUT_MILLIS = 10_000;

    private final TokenFile tokenFile;
    private final EdgeTrust trust;
    private final @Nullable HttpProxy proxy;
    private final Map<String, RelayDialer> dialers = new HashMap<>();

    OfficeCredentials(Path tokenPath, Path spoolDirectory, @Nullable HttpProxy proxy) {
        this.proxy = proxy;
        tokenFile = new TokenFile(tokenPath);
        Token token = tokenFile.getToken();
        if (token.kind() != Token.Kind.OFFICE) {
            throw new ConfigurationException(
                    tokenPath + " has the token of an edge for " + token.kind().describeScope(token.officeId())
                            + "; use it with 'slicerelay edge', and create an office's with 'slicerelay token create --office ID'");
        }
        trust = tokenFile.openEdgeTrust(spoolDirectory);
    }

    Token getToken() {
        return tokenFile.getToken();
    }

    TokenFile getTokenFile() {
        return tokenFile;
    }

    RelayDialer getDialer() {
        return getDialer(getToken().fingerprint());
    }

    /** See {@link TokenFile#connect}. */
    Optional<RelayConnection> connect(Function<RelayDialer, Optional<RelayConnection>> attempt) {
        return tokenFile.connect(fingerprint -> attempt.apply(getDialer(fingerprint)));
    }

    /** Does what must precede Hello on {@code socket}. Throws {@link RejectedException} if either side refuses the other. */
    ProofExchange startExchange(FrameSocket socket, boolean hasPosition) throws IOException {
        ProofExchange exchange = new ProofExchange(socket.getServer(), trust, getToken(), hasPosition);
        exchange.proveToken(socket, PROOF_TIMEOUT_MILLIS).ifPresent(rejection -> {
            throw new RejectedException(rejection);
        });
        return exchange;
    }

    private RelayDialer getDialer(String fingerprint) {
        return dialers.computeIfAbsent(fingerprint, _ -> new RelayDialer(fingerprint, proxy, trust));
    }
}
