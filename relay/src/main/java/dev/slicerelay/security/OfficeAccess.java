package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.AccessMessage;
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
    private boolean heldTokenRecorded;
    private AccessMessage.@Nullable Permit sentPermit;

    OfficeAccess(Authenticator authenticator, Token token) {
        this.authenticator = authenticator;
        this.token = token;
    }

    /** Returns nothing unless the token is valid for its office, according to the latest copy of the credentials. */
    public Optional<Grant> findGrant() {
        return authenticator.findCredential(token).map(CredentialIndex.Credential::grant);
    }

    /** Returns a permit to send to the office, unless it names the same edges as the last. Call it again after any change. */
    public Optional<AccessMessage.Permit> pollPermit() {
        Optional<AccessMessage.Permit> permit =
                authenticator.findPermit(token.officeId()).filter(found -> !found.namesSameEdges(sentPermit));
        sentPermit = permit.orElse(sentPermit);
        return permit;
    }

    /** Returns a token to send to the office, once. Call it again after a confirmation and after any change. */
    public Optional<Token> pollReplacementToken() {
        CredentialIndex.Credential credential =
                authenticator.findCredential(token).orElse(null);
        if (credential == null || offeredToken != null) {
            return Optional.empty();
        }
        StoredToken stored = credential.token();
        recordHeldToken(stored);
        String secret = token.secret();
        StoredToken.Rotation rotation = credential.rotation();
        if (rotation != null && !hashSecret().equals(stored.nextHash())) {
            byte[] nextSecret = deriveNextSecret(rotation.nonce());
            String nextHash = Token.computeDigest(nextSecret);
            if (!nextHash.equals(stored.nextHash())) {
                String heldHash = hashSecret();
                authenticator.queueUpdate(
                        token,
                        latest ->
                                latest.hash().equals(heldHash) ? latest.withOffer(nextHash, rotation.nonce()) : latest);
                return Optional.empty();
            }
            secret = HexFormat.of().formatHex(nextSecret);
        }
        Token replacement = new Token(
                token.kind(),
                token.officeId(),
                token.installationId(),
                secret,
                authenticator.getSettings().getFingerprint());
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
        heldTokenRecorded = false;
    }

    private void recordHeldToken(StoredToken stored) {
        if (!heldTokenRecorded
                && (hashSecret().equals(stored.nextHash())
                        || !stored.fingerprint().equals(token.fingerprint()))) {
            String heldHash = hashSecret();
            String pinned = token.fingerprint();
            authenticator.queueUpdate(token, latest -> latest.withHeldSecret(heldHash, pinned));
        }
        heldTokenRecorded = true;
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
