package dev.slicerelay.protocol;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The current token of an office or an edge, and its file. Not thread-safe. */
public final class TokenFile {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

    private final Path path;

    private volatile Token token;
    private @Nullable Token unstoredToken;

    /** Reads {@code path}, or throws {@link ConfigurationException}. */
    public TokenFile(Path path) {
        this.path = path;
        token = Token.readFile(path);
    }

    public Token getToken() {
        return token;
    }

    /** Reads what is known about edges, which is saved beside the token or, if that directory is read-only, in {@code otherDirectory}. */
    public EdgeTrust openEdgeTrust(Path otherDirectory) {
        return new EdgeTrust(
                token, List.of(requireNonNull(path.toAbsolutePath().getParent()), otherDirectory.toAbsolutePath()));
    }

    /**
     * Runs {@code attempt} with the fingerprint that the current token pins. If that fails and an operator has installed a token for another
     * certificate, tries that one, and changes to it once a relay has that certificate.
     */
    public <T> Optional<T> connect(Function<String, Optional<T>> attempt) {
        return attempt.apply(token.fingerprint())
                .or(() -> findInstalledToken()
                        .filter(installed -> !installed.fingerprint().equals(token.fingerprint()))
                        .flatMap(installed -> attempt.apply(installed.fingerprint())
                                .map(connection -> {
                                    token = installed;
                                    return connection;
                                })));
    }

    /** Stores {@code replacement}, and returns true only if it is durable, since the old token then ends. */
    public boolean storeToken(Token replacement) {
        if (!token.hasSameHolder(replacement)) {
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

    /** Reads the file again. Returns true if an operator has put another token for the same holder in it. */
    public boolean reloadToken() {
        Optional<Token> installed = findInstalledToken();
        token = installed.orElse(token);
        return installed.isPresent();
    }

    private Optional<Token> findInstalledToken() {
        try {
            return Optional.of(Token.readFile(path))
                    .filter(stored -> !stored.equals(token) && token.hasSameHolder(stored));
        } catch (ConfigurationException e) {
            LOG.debug("The token file is unusable, so the current token stays in use", e);
            return Optional.empty();
        }
    }
}
