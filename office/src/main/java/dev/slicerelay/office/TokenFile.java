package dev.slicerelay.office;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.HttpProxy;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The office's current token, its file, and a dialer for the certificate that it pins. Not thread-safe. */
final class TokenFile {
    private static final Logger LOG = LoggerFactory.getLogger(TokenFile.class);

    private final Path path;
    private final @Nullable HttpProxy proxy;
    private Token token;
    private @Nullable RelayDialer dialer;

    TokenFile(Path path, @Nullable HttpProxy proxy) {
        this.path = path;
        this.proxy = proxy;
        token = Token.readFile(path);
    }

    Token getToken() {
        return token;
    }

    RelayDialer getDialer() {
        if (dialer == null) {
            dialer = new RelayDialer(token.fingerprint(), proxy);
        }
        return dialer;
    }

    /** Implements {@link OfficeSession.Listener#storeToken}. */
    boolean storeToken(Token replacement) {
        if (!isSameOffice(replacement)) {
            throw new MalformedDataException("the replacement token is for another office or source");
        }
        try {
            replacement.writeFile(path);
        } catch (IOException e) {
            LOG.warn("Cannot replace token file {}, so the old token stays in use: {}", path, e.toString());
            return false;
        }
        LOG.info("Replaced token file {}", path);
        setToken(replacement);
        return true;
    }

    /** Reads the file again. Returns true if an operator has put another token for this office in it. */
    boolean reloadToken() {
        Token stored = Token.readFile(path);
        if (stored.equals(token) || !isSameOffice(stored)) {
            return false;
        }
        setToken(stored);
        return true;
    }

    private boolean isSameOffice(Token other) {
        return other.officeId().equals(token.officeId()) && other.installationId() == token.installationId();
    }

    private void setToken(Token replacement) {
        token = replacement;
        dialer = null;
    }
}
