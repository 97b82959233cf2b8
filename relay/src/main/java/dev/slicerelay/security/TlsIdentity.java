package dev.slicerelay.security;

import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.protocol.Token;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.HexFormat;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A self-signed certificate (X.509 DER) and its private key (PKCS #8), which all relays of a source share. */
public record TlsIdentity(byte[] certificate, byte[] privateKey) {
    /** The value that RFC 5280 reserves for a certificate without an expiration date. */
    private static final Instant NO_EXPIRATION = Instant.parse("9999-12-31T23:59:59Z");

    /** The value of a {@link ControlEntry#CERTIFICATE} entry, in hexadecimal. Its key is the fingerprint. */
    private record Stored(String certificate, String privateKey) {}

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
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keys = generator.generateKeyPair();
            X500Name name = new X500Name("CN=slicerelay");
            byte[] certificate = new JcaX509v3CertificateBuilder(
                            name,
                            new BigInteger(128, new SecureRandom()),
                            Date.from(Instant.EPOCH),
                            Date.from(NO_EXPIRATION),
                            name,
                            keys.getPublic())
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                    .getEncoded();
            return new TlsIdentity(certificate, keys.getPrivate().getEncoded());
        } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
            throw new IllegalStateException("cannot generate a TLS certificate", e);
        }
    }

    public String computeFingerprint() {
        return Token.computeDigest(certificate);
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
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(certificate));
    }

    public PrivateKey decodePrivateKey() throws GeneralSecurityException {
        return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(privateKey));
    }
}
