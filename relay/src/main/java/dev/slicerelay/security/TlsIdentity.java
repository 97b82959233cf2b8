package dev.slicerelay.security;

import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenClaim;
import dev.slicerelay.protocol.TokenHolder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A certificate (X.509 DER) and its private key (PKCS #8). All central relays of a source share a self-signed one.
 *
 * @param issuer for an edge, the certificate of the central relays that has signed its own
 */
public record TlsIdentity(byte[] certificate, byte[] privateKey, byte @Nullable [] issuer) {
    private static final X500Name RELAY_NAME = new X500Name("CN=slicerelay");

    /** The value that RFC 5280 reserves for a certificate without an expiration date. */
    private static final Instant NO_EXPIRATION = Instant.parse("9999-12-31T23:59:59Z");

    /** The value of a {@link ControlEntry#CERTIFICATE} entry, in hexadecimal. Its key is the fingerprint. */
    private record Stored(String certificate, String privateKey) {}

    public TlsIdentity(byte[] certificate, byte[] privateKey) {
        this(certificate, privateKey, null);
    }

    static TlsIdentity fromEntry(ControlEntry entry) {
        Stored stored = entry.parseValue(Stored.class);
        return new TlsIdentity(
                HexFormat.of().parseHex(stored.certificate()), HexFormat.of().parseHex(stored.privateKey()));
    }

    ControlEntry toEntry(long version) {
        Stored stored =
                new Stored(HexFormat.of().formatHex(certificate), HexFormat.of().formatHex(privateKey));
        return ControlEntry.create(computeFingerprint(), ControlEntry.CERTIFICATE, version, null, stored);
    }

    static TlsIdentity generate() {
        KeyPair keys = generateKeys();
        return new TlsIdentity(
                signCertificate(createBuilder(RELAY_NAME, keys.getPublic().getEncoded()), keys.getPrivate()),
                keys.getPrivate().getEncoded());
    }

    public static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot generate a TLS key", e);
        }
    }

    /** Returns the certificate of {@code edge}, whose {@code publicKey} is an X.509 SubjectPublicKeyInfo. */
    public byte[] signEdgeCertificate(TokenHolder edge, byte[] publicKey) {
        try {
            return signCertificate(
                    createBuilder(new X500Name("CN=slicerelay edge"), publicKey)
                            .addExtension(
                                    Extension.subjectAlternativeName,
                                    false,
                                    new GeneralNames(
                                            new GeneralName(GeneralName.uniformResourceIdentifier, edge.formatUri()))),
                    decodePrivateKey());
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot sign the certificate of an edge", e);
        }
    }

    /** Returns the signature of a {@link AccessMessage.TokenRefusal}. */
    byte[] signRefusal(TokenClaim claim) {
        try {
            Signature signature = Signature.getInstance(AccessMessage.TokenRefusal.SIGNATURE_ALGORITHM);
            signature.initSign(decodePrivateKey());
            signature.update(claim.encodeRefusal());
            return signature.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign a refusal", e);
        }
    }

    private static X509v3CertificateBuilder createBuilder(X500Name subject, byte[] publicKey) {
        return new X509v3CertificateBuilder(
                RELAY_NAME,
                new BigInteger(128, new SecureRandom()),
                Date.from(Instant.EPOCH),
                Date.from(NO_EXPIRATION),
                subject,
                SubjectPublicKeyInfo.getInstance(publicKey));
    }

    private static byte[] signCertificate(X509v3CertificateBuilder builder, PrivateKey key) {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key))
                    .getEncoded();
        } catch (OperatorCreationException | IOException e) {
            throw new IllegalStateException("cannot sign a TLS certificate", e);
        }
    }

    /** Returns the fingerprint that clients pin. */
    public String computeFingerprint() {
        return Token.computeDigest(issuer == null ? certificate : issuer);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TlsIdentity identity && Arrays.equals(certificate, identity.certificate);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(certificate);
    }

    public X509Certificate decodeCertificate() throws GeneralSecurityException {
        return decodeCertificate(certificate);
    }

    private static X509Certificate decodeCertificate(byte[] bytes) throws GeneralSecurityException {
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(bytes));
    }

    public X509Certificate[] decodeChain() throws GeneralSecurityException {
        return issuer == null
                ? new X509Certificate[] {decodeCertificate()}
                : new X509Certificate[] {decodeCertificate(), decodeCertificate(issuer)};
    }

    public PrivateKey decodePrivateKey() throws GeneralSecurityException {
        return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(privateKey));
    }
}
