package dev.slicerelay.security;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.ChecksummedFiles;
import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The credentials that a relay knows, in one checksummed file for each installation that it has served. */
final class CredentialFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialFiles.class);
    private static final int FORMAT_VERSION = 2;

    private final Path directory;

    CredentialFiles(Path directory) {
        this.directory = directory;
    }

    /** Returns nothing if the file is missing or damaged. */
    Optional<Credentials> readCredentials(long installationId) {
        Path file = resolveFile(installationId);
        try {
            byte[] body = ChecksummedFiles.readFile(file, 1, FORMAT_VERSION);
            return Optional.of(decodeCredentials(installationId, new ByteReader(body)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException | MalformedDataException e) {
            LOG.warn("Cannot read the saved credentials in {}, so only the source's apply: {}", file, e.toString());
            return Optional.empty();
        }
    }

    void writeCredentials(Credentials credentials) throws IOException {
        ChecksummedFiles.writeFile(
                resolveFile(credentials.settings().installationId()), FORMAT_VERSION, encodeCredentials(credentials));
    }

    private Path resolveFile(long installationId) {
        return directory.resolve(HexFormat.of().toHexDigits(installationId));
    }

    private static byte[] encodeCredentials(Credentials credentials) {
        ByteWriter output = new ByteWriter();
        output.writeBytes(credentials.settings().commandSecret());
        output.writeString(credentials.settings().adminPassword());
        output.writeList(credentials.settings().identities(), identity -> {
            output.writeBytes(identity.certificate());
            output.writeBytes(identity.privateKey());
        });
        output.writeList(credentials.tokens().values(), token -> writeToken(output, token));
        output.writeList(credentials.revocations(), revocation -> {
            output.writeString(revocation.id());
            writeOptional(output, revocation.officeId());
        });
        output.writeList(credentials.restoreRequests(), output::writeString);
        credentials.tokens().values().forEach(token -> writeOptional(output, token.officeRow()));
        return output.toByteArray();
    }

    private static Credentials decodeCredentials(long installationId, ByteReader input) {
        SecuritySettings settings = new SecuritySettings(
                installationId,
                input.readBytes(),
                input.readString(),
                input.readList(() -> new TlsIdentity(input.readBytes(), input.readBytes())));
        Map<String, Credential> tokens = new LinkedHashMap<>();
        input.readList(() -> readToken(input)).forEach(token -> tokens.put(token.uid(), token));
        Set<Credentials.Revocation> revocations =
                Set.copyOf(input.readList(() -> new Credentials.Revocation(input.readString(), readOptional(input))));
        Set<String> restoreRequests = Set.copyOf(input.readList(input::readString));
        // Format version 1 ends here.
        if (input.hasRemaining()) {
            tokens.replaceAll((_, token) -> token.withOfficeRow(readOptional(input)));
        }
        return new Credentials(settings, tokens, revocations, restoreRequests);
    }

    private static void writeToken(ByteWriter output, Credential token) {
        output.writeString(token.uid());
        output.writeString(token.officeId());
        output.writeSigned(token.createdMicros());
        output.writeSigned(token.secret().generation());
        output.writeString(token.secret().hash());
        output.writeString(token.secret().fingerprint());
        writeOptional(output, token.secret().rotationNonce());
        writeOptional(output, token.secret().nextHash());
        output.writeSigned(token.presence().firstHorizon());
        output.writeSigned(token.presence().observedHorizon());
        output.writeBoolean(token.presence().officeExists());
        output.writeSigned(token.presence().absentSinceMicros());
        output.writeBoolean(token.presence().suspended());
        output.writeSigned(token.presence().reinstatementCount());
    }

    private static Credential readToken(ByteReader input) {
        return new Credential(
                input.readString(),
                input.readString(),
                input.readSigned(),
                new Credential.Secret(
                        input.readSigned(),
                        input.readString(),
                        input.readString(),
                        readOptional(input),
                        readOptional(input)),
                new Credential.Presence(
                        input.readSigned(),
                        input.readSigned(),
                        input.readBoolean(),
                        input.readSigned(),
                        input.readBoolean(),
                        input.readSigned()),
                null);
    }

    private static void writeOptional(ByteWriter output, @Nullable String text) {
        output.writeBoolean(text != null);
        if (text != null) {
            output.writeString(text);
        }
    }

    private static @Nullable String readOptional(ByteReader input) {
        return input.readBoolean() ? input.readString() : null;
    }
}
