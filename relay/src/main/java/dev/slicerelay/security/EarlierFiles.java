package dev.slicerelay.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.ControlJson;
import dev.slicerelay.control.KnownPolicy;
import dev.slicerelay.control.OfficeClaim;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ChecksummedFiles;
import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the credentials and pauses that releases 0.2.0 and 0.3.0 have saved in a relay's directory, as entries of the control log. */
public final class EarlierFiles {
    private static final Logger LOG = LoggerFactory.getLogger(EarlierFiles.class);

    /** The {@code absent_since} of a token whose office's row was replaced. */
    private static final long REUSE_MARKER_MICROS = 1_000_000;

    private final Path directory;
    private final String pauseScope;

    private record SavedPauses(String scope, List<PauseCommand> commands) {}

    private record PauseCommand(@Nullable String officeId, boolean paused, long revision) {}

    private record SavedRow(@Nullable String insertionId) {}

    /** Completes a token's entries with the identity of its office, which the file has at its end. */
    private interface SavedToken extends Function<String, List<ControlEntry>> {}

    /** {@code pauseScope} is the source's {@code installation.pause_scope}, which the saved pauses must have. */
    public EarlierFiles(Path directory, String pauseScope) {
        this.directory = directory;
        this.pauseScope = pauseScope;
    }

    public List<ControlEntry> readEntries(long installationId) {
        List<ControlEntry> entries = new ArrayList<>();
        entries.addAll(readFile(resolveCredentials(installationId), "credentials", 2, EarlierFiles::decodeCredentials));
        entries.addAll(readFile(directory.resolve("pauses"), "pauses", 1, this::decodePauses));
        return entries;
    }

    /** The earlier release must no longer be able to return, and the control log must have been saved. */
    public void deleteFiles(long installationId) throws IOException {
        Files.deleteIfExists(resolveCredentials(installationId));
        Files.deleteIfExists(directory.resolve("pauses"));
    }

    private Path resolveCredentials(long installationId) {
        return directory.resolve("credentials").resolve(HexFormat.of().toHexDigits(installationId));
    }

    private static List<ControlEntry> readFile(
            Path file, String content, int maxVersion, Function<byte[], List<ControlEntry>> decoder) {
        try {
            return decoder.apply(ChecksummedFiles.readFile(file, 1, maxVersion));
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException | MalformedDataException e) {
            LOG.warn("Cannot read the saved {} in {}, so only the source's apply: {}", content, file, e.toString());
            return List.of();
        }
    }

    private List<ControlEntry> decodePauses(byte[] body) {
        SavedPauses saved = ControlJson.parseValue(new String(body, UTF_8), SavedPauses.class);
        return saved.commands().stream()
                .filter(command -> command.paused() && saved.scope().equals(pauseScope))
                .map(command -> ControlEntry.create(
                        command.officeId() == null ? "pause" : "pause/" + command.officeId(),
                        ControlEntry.PAUSE,
                        command.revision(),
                        command.officeId(),
                        new KnownPolicy.Pause(true)))
                .toList();
    }

    private static List<ControlEntry> decodeCredentials(byte[] body) {
        ByteReader input = new ByteReader(body);
        List<ControlEntry> entries = new ArrayList<>();
        entries.add(SecurityStore.createSecretsEntry(
                new SecuritySettings.Secrets(HexFormat.of().formatHex(input.readBytes()), input.readString()), 0));
        List<TlsIdentity> identities = input.readList(() -> new TlsIdentity(input.readBytes(), input.readBytes()));
        identities.forEach(identity -> entries.add(identity.toEntry(identities.indexOf(identity) + 1L)));
        List<SavedToken> tokens = input.readList(() -> readToken(input));
        entries.addAll(input.readList(() -> readRevocation(input)));
        List<String> _ = input.readList(input::readString);
        // Format version 1 ends here.
        boolean hasRows = input.hasRemaining();
        for (SavedToken token : tokens) {
            String row = hasRows ? readOptional(input) : null;
            String insertionId = row == null
                    ? null
                    : ControlJson.parseValue(row, SavedRow.class).insertionId();
            entries.addAll(token.apply(insertionId == null ? "" : insertionId));
        }
        return entries;
    }

    private static ControlEntry readRevocation(ByteReader input) {
        String key = input.readString();
        String officeId = readOptional(input);
        String kind = officeId == null ? ControlEntry.REVOCATION : ControlEntry.OFFICE_REVOCATION;
        return ControlEntry.create(key, kind, ControlEntry.FINAL_VERSION, officeId, Map.of());
    }

    private static SavedToken readToken(ByteReader input) {
        String key = input.readString();
        String officeId = input.readString();
        long createdMicros = input.readSigned();
        long generation = input.readSigned();
        String hash = input.readString();
        String fingerprint = input.readString();
        String nonce = readOptional(input);
        String nextHash = readOptional(input);
        // The first and the observed horizon, and whether the office had a row.
        List<Object> _ = List.of(input.readSigned(), input.readSigned(), input.readBoolean());
        long absentSinceMicros = input.readSigned();
        boolean isSuspended = input.readBoolean() || absentSinceMicros == REUSE_MARKER_MICROS;
        long _ = input.readSigned();
        return identity -> List.of(new StoredToken(
                        createdMicros,
                        isSuspended ? "replaced" : identity,
                        OfficeClaim.UNKNOWN_DIGEST,
                        generation,
                        hash,
                        fingerprint,
                        nextHash,
                        nextHash == null ? null : nonce,
                        null,
                        null,
                        null,
                        null)
                .toEntry(key, officeId));
    }

    private static @Nullable String readOptional(ByteReader input) {
        return input.readBoolean() ? input.readString() : null;
    }
}
