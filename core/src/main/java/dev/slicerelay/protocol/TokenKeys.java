package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * The keys that a token's holder shares with the central relays. HKDF derives each from the hash of the secret, which the source stores
 * and no edge receives. An edge gets only the id and the public half of the signing key. Thread-safe.
 */
public final class TokenKeys {
    private static final String SIGNATURE_ALGORITHM = "Ed25519";
    private static final int KEY_BYTES = 32;
    private static final int NONCE_BYTES = 12;
    private static final int GCM_TAG_BITS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] secretHash;

    /** What a key protects. Each has its own key, so no value is valid in place of another. The names are part of the protocol. */
    public enum Purpose {
        KEY_ID,
        PROOF,
        PERMIT,
        CLAIM,
        REPLACEMENT,
        CERTIFICATE
    }

    /** {@code secretHash} is a result of {@link Token#computeSecretHash}. */
    public TokenKeys(String secretHash) {
        this.secretHash = HexFormat.of().parseHex(secretHash);
    }

    public static TokenKeys fromToken(Token token) {
        return new TokenKeys(token.computeSecretHash());
    }

    /** Returns a public name of the secret. */
    public long deriveKeyId() {
        return ByteBuffer.wrap(deriveKey(Purpose.KEY_ID)).getLong();
    }

    /** Returns the key of {@code purpose}. That of {@link Purpose#PROOF} is an Ed25519 private key. */
    public byte[] deriveKey(Purpose purpose) {
        try {
            return KDF.getInstance("HKDF-SHA256")
                    .deriveData(HKDFParameterSpec.ofExtract()
                            .addIKM(secretHash)
                            .thenExpand(("slicerelay " + purpose.name()).getBytes(UTF_8), KEY_BYTES));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    byte[] signProof(byte[] content) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(KeyFactory.getInstance(SIGNATURE_ALGORITHM)
                    .generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, deriveKey(Purpose.PROOF))));
            signature.update(content);
            return signature.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the key that checks a result of {@link #signProof}. The JDK derives no public key from a private one. */
    public byte[] derivePublicKey() {
        byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
        Ed25519.generatePublicKey(deriveKey(Purpose.PROOF), 0, publicKey, 0);
        return publicKey;
    }

    /** Checks a result of {@link #signProof}. The JDK takes several times as long, and an edge checks a thousand at once after a failover. */
    static boolean verifyProof(byte[] publicKey, byte[] content, byte[] signed) {
        return publicKey.length == Ed25519.PUBLIC_KEY_SIZE
                && signed.length == Ed25519.SIGNATURE_SIZE
                && Ed25519.verify(signed, 0, publicKey, 0, content, 0, content.length);
    }

    public byte[] computeTag(Purpose purpose, byte[] content) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(deriveKey(purpose), mac.getAlgorithm()));
            return mac.doFinal(content);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public boolean verifyTag(Purpose purpose, byte[] content, byte[] tag) {
        return MessageDigest.isEqual(computeTag(purpose, content), tag);
    }

    /** Returns a random nonce followed by {@code text} under AES-GCM, which also authenticates {@code context}. */
    public byte[] encryptText(Purpose purpose, byte[] context, String text) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        try {
            byte[] encrypted =
                    createCipher(Cipher.ENCRYPT_MODE, purpose, nonce, context).doFinal(text.getBytes(UTF_8));
            return ByteBuffer.allocate(NONCE_BYTES + encrypted.length)
                    .put(nonce)
                    .put(encrypted)
                    .array();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Inverts {@link #encryptText}. The result is empty for another key or {@code context}, or altered bytes. */
    public Optional<String> decryptText(Purpose purpose, byte[] context, byte[] encrypted) {
        if (encrypted.length < NONCE_BYTES + GCM_TAG_BITS / Byte.SIZE) {
            return Optional.empty();
        }
        try {
            Cipher cipher = createCipher(Cipher.DECRYPT_MODE, purpose, Arrays.copyOf(encrypted, NONCE_BYTES), context);
            return Optional.of(
                    new String(cipher.doFinal(encrypted, NONCE_BYTES, encrypted.length - NONCE_BYTES), UTF_8));
        } catch (AEADBadTagException _) {
            return Optional.empty();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private Cipher createCipher(int mode, Purpose purpose, byte[] nonce, byte[] context)
            throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(deriveKey(purpose), "AES"), new GCMParameterSpec(GCM_TAG_BITS, nonce));
        cipher.updateAAD(context);
        return cipher;
    }
}
