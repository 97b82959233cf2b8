package dev.slicerelay.capture.feed;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.capture.horizon.Activation;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.model.ChecksummedFiles;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.rules.syntax.RulesFile;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the job of {@link ControlGuard#checkRules} on format 6, whose source has no entry for the rules, with the file of release 0.3.0. It
 * deletes the file once a source of format 7 has passed the check. Not thread-safe.
 */
final class Format6RulesGuard {
    private static final Logger LOG = LoggerFactory.getLogger(Format6RulesGuard.class);
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int FORMAT_VERSION = 1;
    private static final SavedRules NO_RULES = new SavedRules(new Observation("", "", 0, 0, 0), Set.of());

    private final Source source;
    private final @Nullable Path file;
    private SavedRules saved = NO_RULES;

    /** The rules of the installation {@code scope}, with the latest position at which the relay first read them. */
    private record Observation(String scope, String text, long revision, long epoch, long horizon) {}

    /** {@code replacedHashes} are those of the texts that preceded {@code latest}. */
    private record SavedRules(Observation latest, Set<Integer> replacedHashes) {}

    private record StoredRules(Observation current, String previousText, String activeText, boolean followsSaved) {}

    /** Without {@code file}, the rules are kept only in memory. */
    Format6RulesGuard(Source source, @Nullable Path file) {
        this.source = source;
        this.file = file;
        try {
            if (file != null) {
                saved = MAPPER.readValue(ChecksummedFiles.readFile(file, FORMAT_VERSION), SavedRules.class);
            }
        } catch (NoSuchFileException _) {
            LOG.debug("No rules have been saved in {}", file);
        } catch (IOException | MalformedDataException e) {
            LOG.warn("Cannot read the saved rules in {}, so only the source's apply: {}", file, e.toString());
        }
    }

    /** Saves the source's rules, or throws a {@link ConfigurationException} if they must not be delivered. */
    void checkRules(Connection connection) throws SQLException {
        if (ControlLog.open(connection).isFormat6()) {
            compareRules(connection);
        } else if (!saved.equals(NO_RULES)) {
            compareRules(connection);
            saved = NO_RULES;
            writeFile();
        }
    }

    private void compareRules(Connection connection) throws SQLException {
        StoredRules stored = readRules(connection).orElse(null);
        if (stored == null) {
            return;
        }
        Observation latest = saved.latest;
        Observation current = stored.current;
        Set<Integer> replacedHashes = new HashSet<>();
        if (current.scope.equals(latest.scope)) {
            boolean isUnchanged = current.text.equals(latest.text);
            if (isUnchanged && stored.followsSaved) {
                return;
            }
            if (!stored.followsSaved || current.revision == latest.revision) {
                requireNoRestoredRules(connection, stored);
            }
            replacedHashes.addAll(saved.replacedHashes);
            replacedHashes.add(latest.text.hashCode());
        }
        replacedHashes.add(stored.previousText.hashCode());
        saved = new SavedRules(current, replacedHashes);
        writeFile();
    }

    private void requireNoRestoredRules(Connection connection, StoredRules stored) throws SQLException {
        if (isReplacedAndWider(stored.current.text)) {
            throw new ConfigurationException(
                    "the source has lost the rules of the latest init, and the earlier ones may send data that those withheld;"
                            + " run \"slicerelay init\" with the current rules file, or keep the earlier rules by adding a comment to them");
        }
        // The restored rules would stay active while those of the next init are pending.
        if (isReplacedAndWider(stored.activeText)) {
            Activation.activateInstalledRules(source, connection);
            if (readRules(connection)
                    .filter(next -> isReplacedAndWider(next.activeText))
                    .isPresent()) {
                throw new ConfigurationException(
                        "the restored rules are still active, and may send data that the latest init withheld");
            }
        }
    }

    private boolean isReplacedAndWider(String text) {
        return saved.replacedHashes.contains(text.hashCode())
                && RulesFile.parse(text).maySendMoreThan(RulesFile.parse(saved.latest.text));
    }

    private Optional<StoredRules> readRules(Connection connection) throws SQLException {
        return Sql.queryFirstRow(
                connection,
                Sql.getResource(Format6RulesGuard.class, "read-rules-history.sql"),
                row -> new StoredRules(
                        new Observation(
                                row.getString(1), row.getString(2), row.getLong(3), row.getLong(4), row.getLong(5)),
                        row.getString(6),
                        row.getString(7),
                        row.getBoolean(8)),
                saved.latest.revision,
                saved.latest.epoch,
                saved.latest.horizon);
    }

    private void writeFile() {
        try {
            if (file != null && saved.equals(NO_RULES)) {
                Files.deleteIfExists(file);
            } else if (file != null) {
                ChecksummedFiles.writeFile(file, FORMAT_VERSION, MAPPER.writeValueAsBytes(saved));
            }
        } catch (IOException e) {
            LOG.warn("Cannot save the rules in {}: {}", file, e.toString());
        }
    }
}
