package dev.slicerelay.office;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.office.RelayDialer.RelayConnection;
import dev.slicerelay.protocol.HttpProxy;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The office's current token, its file, and a dialer for the certificate that it pins. Not thread-safe. */
final class TokenFile {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

    private final Path path;
    private final @Nullable HttpProxy proxy;
    private final Map<String, RelayDialer> dialers = new HashMap<>();
    private Token token;
    private @Nullable Token unstoredToken;

    TokenFile(Path path, @Nullable HttpProxy proxy) {
        this.path = path;
        this.proxy = proxy;
        token = Token.readFile(path);
    }

    Token getToken() {
        return token;
    }

    RelayDialer getDialer() {
        return getDialer(token);
    }

    private RelayDialer getDialer(Token pinning) {
        return dialers.computeIfAbsent(pinning.fingerprint(), fingerprint -> new RelayDialer(fingerprint, proxy));
    }

    /**
     * Connects with the current token's dialer. If that fails and an operator has installed a token for another certificate,
     * tries that one, and changes to it once a relay has that certificate.
     */
    Optional<RelayConnection> connect(Function<RelayDialer, Optional<RelayConnection>> attempt) {
        return attempt.apply(getDialer())
                .or(() -> findInstalledToken()
                        .filter(installed -> !installed.fingerprint().equals(token.fingerprint()))
                        .flatMap(
                                installed -> attempt.apply(getDialer(installed)).map(connection -> {
                                    token = installed;
                                    return connection;
                                })));
    }

    /** Implements {@link OfficeSession.Listener#storeToken}. */
    boolean storeToken(Token replacement) {
        if (!isSameOffice(replacement)) {
            throw new MalformedDataException("the replacement token is for another office or source");
        }
        try {
            if (Files.exists(path) && !List.of(token, replacement).contains(Token.readFile(path))) {
                throw new IOException(
                        "it has another token, which takes effect at a restart or once this one is revoked");
            }
            replacement.writeFile(path);
        } catch (IOException | ConfigurationException e) {
            // The name of a temporary file makes each message differ.
            if (!replacement.equals(unstoredToken)) {
                LOG.warn("Cannot replace token file {}, so the old token stays in use: {}", path, e.toString());
            }
            unstoredToken = replacement;
            return false;
        }
        LOG.info("Replaced token file {}", path);
        token = replacement;
        return true;
    }

    /** Reads the file again. Returns true if an operator has put another token for this office in it. */
    boolean reloadToken() {
        Optional<Token> installed = findInstalledToken();
        token = installed.orElse(token);
        return installed.isPresent();
    }

    private Optional<Token> findInstalledToken() {
        try {
            return Optional.of(Token.readFile(path)).filter(stored -> !stored.equals(token) && isSameOffice(stored));
        } catch (ConfigurationException e) {
            LOG.debug("The token file is unusable, so the current token stays in use", e);
            return Optional.empty();
        }
    }

    private boolean isSameOffice(Token other) {
        return other.officeId().equals(token.officeId()) && other.installationId() == token.installationId();
    }
}
