package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.MalformedDataException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A relay's durable copy of one installation's control log. Not thread-safe.
 *
 * <p>After a restore of the source it may be the only copy of a revocation, so there are three equal files. Each line has one entry and its
 * checksum, and a read returns the union of all intact lines: an entry is gone only if the same line is damaged in every file.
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

    /** The bytes of a file from {@code start} to before {@code end}. */
    private record Damage(long start, long end) {
        Damage intersect(Damage other) {
            return new Damage(Math.max(start, other.start), Math.min(end, other.end));
        }
    }

    ControlFiles(Path directory, long installationId) {
        this.directory = directory;
        String name = HexFormat.of().toHexDigits(installationId);
        files = Stream.of("-a.v1", "-b.v1", "-c.v1")
                .map(suffix -> directory.resolve(name + suffix))
                .toList();
    }

    /** Returns the intact entries, of which several may have one key. The next save rewrites all files. */
    List<ControlEntry> readEntries() {
        Map<Long, ControlEntry> entries = new LinkedHashMap<>();
        if (files.stream().noneMatch(Files::exists)) {
            return List.of();
        }
        List<Damage> commonDamages = List.of(new Damage(0, Long.MAX_VALUE));
        boolean isDamaged = false;
        for (Path file : files) {
            List<Damage> damages = readFile(file, entries);
            isDamaged |= !damages.isEmpty();
            commonDamages = commonDamages.stream()
                    .flatMap(common -> damages.stream().map(common::intersect))
                    .filter(common -> common.start < common.end)
                    .toList();
        }
        if (!commonDamages.isEmpty()) {
            LOG.warn(
                    "All copies of the saved control log have lost the same entries, so only the others apply: {}",
                    files);
        } else if (isDamaged) {
            LOG.info("Repairing the saved control log from the intact lines of {}", files);
        }
        return List.copyOf(entries.values());
    }

    /** Adds the intact entries of {@code file} by checksum, and returns its damaged ranges. */
    private static List<Damage> readFile(Path file, Map<Long, ControlEntry> entries) {
        List<Damage> damages = new ArrayList<>();
        long offset = 0;
        // One character for each byte, so that offsets agree between the files.
        try (BufferedReader reader = Files.newBufferedReader(file, ISO_8859_1)) {
            for (String bytes = reader.readLine(); bytes != null; bytes = reader.readLine()) {
                String line = new String(bytes.getBytes(ISO_8859_1), UTF_8);
                long end = offset + bytes.length() + 1;
                Optional<Long> checksum = findValidChecksum(line);
                if (checksum.isPresent()) {
                    entries.computeIfAbsent(checksum.get(), _ -> parseLine(line));
                } else {
                    boolean isAdjacent = !damages.isEmpty() && damages.getLast().end == offset;
                    damages.add(new Damage(isAdjacent ? damages.removeLast().start : offset, end));
                }
                offset = end;
            }
        } catch (IOException | MalformedDataException e) {
            LOG.debug("Cannot read {}", file, e);
            damages.add(new Damage(offset, Long.MAX_VALUE));
        }
        return damages;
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
