package dev.slicerelay.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.PEMEncryptedKeyPair;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JceOpenSSLPKCS8DecryptorProviderBuilder;
import org.bouncycastle.openssl.jcajce.JcePEMDecryptorProviderBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.pkcs.PKCSException;
import org.jspecify.annotations.Nullable;

/** Reads the certificates and private keys that OpenSSL writes. One file may have both. */
final class PemFiles {
    private PemFiles() {}

    static List<Certificate> readCertificates(Path file) throws IOException, CertificateException {
        List<Certificate> certificates = new ArrayList<>();
        for (Object entry : readEntries(file)) {
            if (entry instanceof X509CertificateHolder certificate) {
                certificates.add(new JcaX509CertificateConverter().getCertificate(certificate));
            }
        }
        if (certificates.isEmpty()) {
            throw new IOException(file + " has no certificate in PEM format");
        }
        return certificates;
    }

    /** Returns the first private key in {@code file}: PKCS #8, PKCS #1 or SEC 1, with or without encryption. */
    static PrivateKey readPrivateKey(Path file, char[] password) throws IOException {
        try {
            for (Object entry : readEntries(file)) {
                PrivateKeyInfo key = extractKey(entry, password);
                if (key != null) {
                    return new JcaPEMKeyConverter().getPrivateKey(key);
                }
            }
        } catch (OperatorCreationException | PKCSException e) {
            throw new IOException("cannot decrypt the key; check sslpassword", e);
        }
        throw new IOException(file + " has no private key in PEM format");
    }

    private static List<Object> readEntries(Path file) throws IOException {
        List<Object> entries = new ArrayList<>();
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file, ISO_8859_1))) {
            for (Object entry = parser.readObject(); entry != null; entry = parser.readObject()) {
                entries.add(entry);
            }
        }
        return entries;
    }

    private static @Nullable PrivateKeyInfo extractKey(Object entry, char[] password)
            throws IOException, OperatorCreationException, PKCSException {
        return switch (entry) {
            case PrivateKeyInfo key -> key;
            case PEMKeyPair pair -> pair.getPrivateKeyInfo();
            case PEMEncryptedKeyPair pair ->
                pair.decryptKeyPair(new JcePEMDecryptorProviderBuilder()
                                .setProvider(new BouncyCastleProvider())
                                .build(password))
                        .getPrivateKeyInfo();
            case PKCS8EncryptedPrivateKeyInfo key ->
                key.decryptPrivateKeyInfo(new JceOpenSSLPKCS8DecryptorProviderBuilder()
                        .setProvider(new BouncyCastleProvider())
                        .build(password));
            default -> null;
        };
    }
}
