package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Secrets;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The credential of an office or an edge.
 *
 * @param officeId for {@link Kind#REGION_EDGE}, the name of the region
 * @param installationId the random id of the installation in the source that issued the token
 * @param secret {@link #SECRET_BYTES} random bytes in hexadecimal
 * @param fingerprint the SHA-256 hash of the relays' certificate in hexadecimal
 */
public record Token(Kind kind, String officeId, long installationId, String secret, String fingerprint) {
    public static final int SECRET_BYTES = 32;

    private static final String PREFIX = "slicerelay1";
    private static final Pattern SYNTAX = Pattern.compile("(" + PREFIX
            + "(?:-edge|-region)?):((?:[\\w.*+-]|%[0-9A-F]{2})*+):([0-9a-f]{16}):([0-9a-f]{64}):([0-9a-f]{64})");
    private static final HexFormat HEX = HexFormat.of();

    /** The node that may use a token. */
    public enum Kind {
        OFFICE(PREFIX),
        /** An edge for the devices of one office. */
        OFFICE_EDGE(PREFIX + "-edge"),
        REGION_EDGE(PREFIX + "-region");

        private final String prefix;

        Kind(String prefix) {
            this.prefix = prefix;
        }

        /** Returns the name of the offices that an edge of this kind serves, such as {@code region 3}. */
        public String describeScope(String subject) {
            return (this == REGION_EDGE ? "region " : "office ") + subject;
        }
    }

    /** Creates the token of an office. */
    public Token(String officeId, long installationId, String secret, String fingerprint) {
        this(Kind.OFFICE, officeId, installationId, secret, fingerprint);
    }

    /** Parses the result of {@link #formatLine}, or throws a {@link ConfigurationException} that does not repeat it. */
    public static Token parse(String line) {
        Matcher matcher = SYNTAX.matcher(line.strip());
        if (!matcher.matches()) {
            throw new ConfigurationException("invalid token: expected the complete line that 'slicerelay token create'"
                    + " prints, which starts with '" + PREFIX + ":' in this version");
        }
        return new Token(
                Stream.of(Kind.values())
                        .filter(kind -> kind.prefix.equals(matcher.group(1)))
                        .findAny()
                        .orElseThrow(),
                URLDecoder.decode(matcher.group(2), UTF_8),
                HexFormat.fromHexDigitsToLong(matcher.group(3)),
                matcher.group(4),
                matcher.group(5));
    }

    /** Reads a token file, or throws {@link ConfigurationException}. */
    public static Token readFile(Path file) {
        if (Secrets.isMisplacedSecret(file)) {
            throw new ConfigurationException("invalid token file: " + Secrets.PATH_ERROR);
        }
        try (InputStream input = Files.newInputStream(file)) {
            byte[] bytes = input.readNBytes(MessageCodec.MAX_OPENING_FRAME_BYTES);
            // Windows PowerShell redirects output as UTF-16, whose byte order mark starts with 0xFE or 0xFF.
            boolean utf16 = bytes.length > 0 && Byte.toUnsignedInt(bytes[0]) >= 0xFE;
            return parse(new String(bytes, utf16 ? StandardCharsets.UTF_16 : UTF_8).replace("\uFEFF", ""));
        } catch (IOException e) {
            throw new ConfigurationException("cannot read token file " + file + ": " + e, e);
        } catch (ConfigurationException e) {
            throw new ConfigurationException(file + ": " + e.getMessage(), e);
        }
    }

    /** Returns the SHA-256 hash of a secret or certificate in hexadecimal. */
    public static String computeDigest(byte[] bytes) {
        return computeDigest(ByteBuffer.wrap(bytes));
    }

    /** Returns the digest of the concatenation of {@code parts}, which it consumes. */
    public static String computeDigest(ByteBuffer... parts) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (ByteBuffer part : parts) {
                digest.update(part);
            }
            return HEX.formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Creates or replaces {@code file} atomically and durably. On POSIX systems only its owner can read it. */
    public void writeFile(Path file) throws IOException {
        FileOperations.replacePrivateFile(file, encodeFile());
    }

    /** Returns the content of a token file. */
    public byte[] encodeFile() {
        return (formatLine() + "\n").getBytes(UTF_8);
    }

    public byte[] getSecretBytes() {
        return HEX.parseHex(secret);
    }

    /** Returns the hash that the source stores. */
    public String computeSecretHash() {
        return computeDigest(getSecretBytes());
    }

    /** Returns whether {@code other} is for the same office or edge of the same installation. */
    public boolean hasSameHolder(Token other) {
        return other.kind == kind && other.officeId.equals(officeId) && other.installationId == installationId;
    }

    /** Returns the token, including its secret, as one line of ASCII without a line terminator. */
    public String formatLine() {
        return String.join(
                ":",
                kind.prefix,
                URLEncoder.encode(officeId, UTF_8),
                HEX.toHexDigits(installationId),
                secret,
                fingerprint);
    }

    /** Omits the secret. */
    @Override
    public String toString() {
        return "Token[officeId=" + officeId + "]";
    }
}
