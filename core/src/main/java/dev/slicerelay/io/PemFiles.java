package dev.slicerelay.io;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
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
    /** OpenSSL skips all text between the blocks, and the blocks of other types. */
    private static final Pattern BLOCK = Pattern.compile("(?s)-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END \\1-----");

    /** The types under which Bouncy Castle parses PKCS #8, PKCS #1 and SEC 1. */
    private static final List<String> KEY_TYPES = List.of("PRIVATE KEY", "RSA PRIVATE KEY", "EC PRIVATE KEY");

    private PemFiles() {}

    static boolean isPemFile(Path file) {
        try {
            return Files.readString(file, ISO_8859_1).contains("-----BEGIN ");
        } catch (IOException _) {
            return false;
        }
    }

    static boolean isDerKeyFile(Path file) {
        try {
            return Files.isRegularFile(file) && findDerKey(file).isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    /** Also reads a file that is one certificate in DER format. */
    static List<X509Certificate> readCertificates(Path file) throws IOException, CertificateException {
        List<byte[]> encodings = new ArrayList<>();
        for (MatchResult block : readBlocks(file, "(TRUSTED |X509 )?CERTIFICATE")) {
            try {
                // A trusted certificate is followed by its trust settings, which the factory does not read.
                encodings.add(Base64.getMimeDecoder().decode(block.group(2)));
            } catch (IllegalArgumentException e) {
                throw new IOException("a certificate is not valid Base64", e);
            }
        }
        if (encodings.isEmpty() && isPemFile(file)) {
            throw new IOException("the file has no certificate");
        }
        List<X509Certificate> certificates = new ArrayList<>();
        for (byte[] encoding : encodings.isEmpty() ? List.of(Files.readAllBytes(file)) : encodings) {
            certificates.add((X509Certificate)
                    CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoding)));
        }
        return certificates;
    }

    /** Returns the first private key in {@code file}: PKCS #8, PKCS #1 or SEC 1. In PEM format it may be encrypted. */
    static PrivateKey readPrivateKey(Path file, char[] password) throws IOException {
        List<MatchResult> blocks = readBlocks(file, ".*PRIVATE KEY");
        Optional<PrivateKeyInfo> key = blocks.isEmpty()
                ? findDerKey(file)
                : Optional.ofNullable(parseKey(blocks.getFirst().group(), password));
        return new JcaPEMKeyConverter()
                .getPrivateKey(key.orElseThrow(() -> new IOException(file + " has no private key")));
    }

    private static List<MatchResult> readBlocks(Path file, String typePattern) throws IOException {
        return BLOCK.matcher(Files.readString(file, ISO_8859_1))
                .results()
                .filter(block -> block.group(1).matches(typePattern))
                .toList();
    }

    private static Optional<PrivateKeyInfo> findDerKey(Path file) throws IOException {
        String body = Base64.getMimeEncoder().encodeToString(Files.readAllBytes(file));
        for (String type : KEY_TYPES) {
            try {
                return Optional.ofNullable(parseKey(
                        "-----BEGIN " + type + "-----\n" + body + "\n-----END " + type + "-----", new char[0]));
            } catch (IOException _) {
                // The key has another type.
            }
        }
        return Optional.empty();
    }

    private static @Nullable PrivateKeyInfo parseKey(String block, char[] password) throws IOException {
        try (PEMParser parser = new PEMParser(new StringReader(block))) {
            Object entry = parser.readObject();
            try {
                return extractKey(entry, password);
            } catch (IOException | OperatorCreationException | PKCSException e) {
                throw new IOException("cannot decrypt the key; check sslpassword", e);
            }
        }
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
