package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.Token;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The token of one office connection, through revocation and rotation. Not thread-safe.
 *
 * <p>A rotation has three durable steps: the source stores the hash of the next secret, the office stores the new token,
 * and the source drops the old hash. After a failure at any point, the token that the office holds is valid. The next
 * secret is derived from the old one, so that every relay offers the same one although the source stores neither.
 */
public final class OfficeAccess {
    private static final String MAC_ALGORITHM = "HmacSHA256";

    private final Authenticator authenticator;
    private Token token;
    private @Nullable Token offeredToken;

    OfficeAccess(Authenticator authenticator, Token token) {
        this.authenticator = authenticator;
        this.token = token;
        recordTokenUse();
    }

    /** Returns whether the token is valid for its office, according to the latest copy of the credentials. */
    public boolean isValid() {
        return findCredential(authenticator.getCredentials()) != null;
    }

    /** Returns a token to send to the office, once. Call it again after a confirmation and after any change. */
    public Optional<Token> pollReplacementToken() {
        Credentials credentials = authenticator.getCredentials();
        Credentials.Credential credential = findCredential(credentials);
        if (credential == null || offeredToken != null) {
            return Optional.empty();
        }
        String secret = token.secret();
        if (credential.rotationNonce() != null && !hashSecret().equals(credential.nextSecretHash())) {
            byte[] nextSecret = deriveNextSecret(credential.rotationNonce());
            if (!Token.computeDigest(nextSecret).equals(credential.nextSecretHash())) {
                authenticator.queueOffer(hashSecret(), Token.computeDigest(nextSecret));
                return Optional.empty();
            }
            secret = HexFormat.of().formatHex(nextSecret);
        }
        Token replacement = new Token(
                token.officeId(),
                token.installationId(),
                secret,
                credentials.settings().getFingerprint());
        offeredToken = replacement.equals(token) ? null : replacement;
        return Optional.ofNullable(offeredToken);
    }

    /** Accepts the office's confirmation that it has stored the offered token. */
    public void confirmToken(String line) {
        if (offeredToken == null || !offeredToken.formatLine().equals(line)) {
            throw new MalformedDataException("the office confirmed a token that the relay did not offer");
        }
        token = offeredToken;
        offeredToken = null;
        recordTokenUse();
    }

    private void recordTokenUse() {
        Credentials.Credential credential = findCredential(authenticator.getCredentials());
        if (credential != null
                && (hashSecret().equals(credential.nextSecretHash())
                        || !credential.fingerprint().equals(token.fingerprint()))) {
            authenticator.queueConfirmation(hashSecret(), token.fingerprint());
        }
    }

    private Credentials.@Nullable Credential findCredential(Credentials credentials) {
        Credentials.Credential credential = credentials.bySecretHash().get(hashSecret());
        return credential != null && credential.officeId().equals(token.officeId()) ? credential : null;
    }

    private String hashSecret() {
        return Token.computeDigest(token.getSecretBytes());
    }

    private byte[] deriveNextSecret(String nonce) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(token.getSecretBytes(), MAC_ALGORITHM));
            return mac.doFinal(nonce.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
