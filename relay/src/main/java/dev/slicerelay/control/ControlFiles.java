package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.MalformedDataException;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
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

    /** Returns the intact entries, of which several may have one key. The next save rewrites all files, unless they are equal and intact. */
    List<ControlEntry> readEntries() {
        Map<Long, ControlEntry> entries = new LinkedHashMap<>();
        if (files.stream().noneMatch(Files::exists)) {
            return List.of();
        }
        if (hasEqualFiles() && readFile(files.getFirst(), entries).isEmpty()) {
            needsRewrite = false;
            return List.copyOf(entries.values());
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

    /** Returns whether the files have the same bytes, and end with a whole line, so that another can follow. */
    private boolean hasEqualFiles() {
        try (FileChannel first = FileChannel.open(files.getFirst())) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            return first.read(lastByte, Math.max(0, first.size() - 1)) == 1
                    && lastByte.get(0) == '\n'
                    && Files.mismatch(files.get(0), files.get(1)) < 0
                    && Files.mismatch(files.get(0), files.get(2)) < 0;
        } catch (IOException e) {
            LOG.debug("Cannot compare {}", files, e);
            return false;
        }
    }

    /** Adds the intact entries of {@code file} by checksum, and returns its damaged ranges. */
    private List<Damage> readFile(Path file, Map<Long, ControlEntry> entries) {
        lineCount = 0;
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
                lineCount++;
            }
        } catch (IOException | MalformedDataException e) {
            LOG.debug("Cannot read {}", file, e);
            damages.add(new Damage(offset, Long.MAX_VALUE));
        }
        return damages;
    }

    /** Returns whether a save has failed, or the files were missing or damaged and none has followed. */
    boolean needsRewrite() {
        return needsRewrite;
    }

    /** Makes the next save write every entry, also those that are no change. */
    void requireRewrite() {
        needsRewrite = true;
    }

    /** Makes {@code changes} durable, after which the log has {@code entries}. A superseded private key or password is erased. */
    void saveChanges(List<ControlState.Change> changes, Collection<ControlEntry> entries) throws IOException {
        List<ControlEntry> changed = changes.stream()
                .flatMap(change -> Stream.ofNullable(change.current()))
                .filter(ControlFiles::isSaved)
                .toList();
        boolean rewrites = needsRewrite
                || lineCount + changed.size() > Math.max(MIN_COMPACTED_LINE_COUNT, 2L * entries.size())
                || changes.stream().anyMatch(change -> replacesSecret(change) || outranksSuccessor(change))
                || !files.stream().allMatch(Files::exists);
        if (!rewrites && changed.isEmpty()) {
            return;
        }
        List<ControlEntry> written =
                rewrites ? entries.stream().filter(ControlFiles::isSaved).toList() : changed;
        needsRewrite = true;
        StringBuilder text = new StringBuilder();
        written.forEach(entry -> appendLine(text, entry));
        byte[] bytes = text.toString().getBytes(UTF_8);
        Files.createDirectories(directory);
        for (Path file : files) {
            if (rewrites) {
                FileOperations.replacePrivateFile(file, bytes);
            } else {
                Files.write(file, bytes, StandardOpenOption.APPEND);
                FileOperations.syncFile(file);
            }
        }
        lineCount = (rewrites ? 0 : lineCount) + written.size();
        needsRewrite = false;
    }

    /** These two kinds are true only of the source's present history, and supersede no durable entry. */
    private static boolean isSaved(ControlEntry entry) {
        return !entry.hasKind(ControlEntry.OFFICE) && !entry.hasKind(ControlEntry.CONFIRMATION);
    }

    /** Returns whether the line of the previous entry would prevail in the next read, because the source has lost that entry. */
    private static boolean outranksSuccessor(ControlState.Change change) {
        ControlEntry previous = change.previous();
        ControlEntry current = change.current();
        return previous != null && isSaved(previous) && (current == null || current.version() < previous.version());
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
