package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.MalformedDataException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's durable copy of one installation's control log. Not thread-safe.
 *
 * <p>After a restore of the source it may be the only copy of a revocation, so there are two equal files. Each line has one entry and its
 * checksum, and a read returns the union of all intact lines: an entry is gone only if the same line is damaged in both files.
 */
final class ControlFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ControlFiles.class);
    private static final int CHECKSUM_LENGTH = 16;
    private static final int MIN_COMPACTED_LINE_COUNT = 1024;

    private final Path directory;
    private final List<Path> files;
    private long lineCount;
    private boolean needsRewrite = true;

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    private record Line(
            String key,
            String kind,
            long version,
            @Nullable String officeId,
            boolean durable,
            String value,
            long firstHorizon) {}

    ControlFiles(Path directory, long installationId) {
        this.directory = directory;
        String name = HexFormat.of().toHexDigits(installationId);
        files = List.of(directory.resolve(name + "-a.v1"), directory.resolve(name + "-b.v1"));
    }

    /** Returns the intact entries, of which several may have one key. The next save rewrites both files. */
    List<ControlEntry> readEntries() {
        List<ControlEntry> entries = new ArrayList<>();
        Set<Long> checksums = new HashSet<>();
        List<String> damagedFiles = new ArrayList<>();
        for (Path file : files) {
            try (BufferedReader reader = new BufferedReader(new InputStreamReader(Files.newInputStream(file), UTF_8))) {
                boolean isIntact = true;
                for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                    Optional<Long> checksum = findValidChecksum(line);
                    isIntact &= checksum.isPresent();
                    if (checksum.isPresent() && checksums.add(checksum.get())) {
                        entries.add(parseLine(line));
                    }
                }
                if (!isIntact) {
                    damagedFiles.add(file.toString());
                }
            } catch (NoSuchFileException _) {
                LOG.debug("{} does not exist", file);
            } catch (IOException | MalformedDataException e) {
                damagedFiles.add(file + " (" + e + ")");
            }
        }
        if (damagedFiles.size() == files.size()) {
            LOG.warn(
                    "Both copies of the saved control log are damaged, so only their intact entries apply: {}",
                    damagedFiles);
        } else if (!damagedFiles.isEmpty()) {
            LOG.info("Repairing {} from the other copy of the saved control log", damagedFiles.getFirst());
        }
        return entries;
    }

    /** Returns whether a save has failed, or none has followed the read. */
    boolean needsRewrite() {
        return needsRewrite;
    }

    /** Makes {@code changes} durable, after which the log has {@code entries}. A superseded private key or password is erased. */
    void saveChanges(List<ControlState.Change> changes, Collection<ControlEntry> entries) throws IOException {
        boolean rewrites = needsRewrite
                || lineCount + changes.size() > Math.max(MIN_COMPACTED_LINE_COUNT, 2L * entries.size())
                || changes.stream().anyMatch(ControlFiles::replacesSecret)
                || !files.stream().allMatch(Files::exists);
        Collection<ControlEntry> written = rewrites
                ? entries
                : changes.stream()
                        .flatMap(change -> Optional.ofNullable(change.current()).stream())
                        .toList();
        needsRewrite = true;
        StringBuilder text = new StringBuilder();
        written.forEach(entry -> appendLine(text, entry));
        byte[] bytes = text.toString().getBytes(UTF_8);
        Files.createDirectories(directory);
        for (Path file : files) {
            if (rewrites) {
                FileOperations.replacePrivateFile(file, bytes);
            } else {
                Files.write(file, bytes, StandardOpenOption.APPEND, StandardOpenOption.DSYNC);
            }
        }
        lineCount = (rewrites ? 0 : lineCount) + written.size();
        needsRewrite = false;
    }

    private static boolean replacesSecret(ControlState.Change change) {
        ControlEntry previous = change.previous();
        return previous != null
                && (previous.hasKind(ControlEntry.CERTIFICATE) || previous.hasKind(ControlEntry.SECRETS));
    }

    private static void appendLine(StringBuilder text, ControlEntry entry) {
        String json = ControlJson.formatValue(new Line(
                entry.key(),
                entry.kind(),
                entry.version(),
                entry.officeId(),
                entry.durable(),
                entry.value(),
                entry.firstHorizon()));
        text.append(HexFormat.of().toHexDigits(computeChecksum(json)))
                .append(json)
                .append('\n');
    }

    private static Optional<Long> findValidChecksum(String line) {
        if (line.length() < CHECKSUM_LENGTH) {
            return Optional.empty();
        }
        long checksum = computeChecksum(line.substring(CHECKSUM_LENGTH));
        return line.startsWith(HexFormat.of().toHexDigits(checksum)) ? Optional.of(checksum) : Optional.empty();
    }

    private static ControlEntry parseLine(String text) {
        Line line = ControlJson.parseValue(text.substring(CHECKSUM_LENGTH), Line.class);
        return new ControlEntry(
                line.key, line.kind.intern(), line.version, line.officeId, line.durable, line.value, line.firstHorizon);
    }

    private static long computeChecksum(String json) {
        return Digests.computeHash(json.getBytes(UTF_8));
    }
}
