package dev.slicerelay.capture;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.capture.DeliveryPolicy.OfficePause;
import dev.slicerelay.capture.PauseCommands.Command;
import dev.slicerelay.model.ChecksummedFiles;
import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the {@link PauseCommands} that a relay has seen. If the source loses a pause, the relay enforces it and writes it back.
 * A lost resume is not repeated. Thread-safe.
 */
public final class PauseKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(PauseKeeper.class);
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int FORMAT_VERSION = 1;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private final Path file;
    private PauseCommands known;
    private boolean saveFailed;

    /** Owned by the caller of {@link #synchronizeIfDue}. */
    private long nextPollNanos = System.nanoTime();

    public PauseKeeper(Path file) {
        this.file = file;
        known = readFile(file);
    }

    /** Returns {@code policy} with the known pauses that it lacks. */
    public DeliveryPolicy addLostPauses(DeliveryPolicy policy) {
        DeliveryPolicy result = policy;
        for (Command pause : mergeCommands(policy.commands())) {
            Map<String, OfficePause> offices = new HashMap<>();
            if (pause.officeId() == null) {
                offices.putAll(policy.offices());
                offices.keySet().removeIf(officeId -> !policy.commands().hasLaterCommand(officeId, pause.revision()));
            } else {
                offices.put(pause.officeId(), DeliveryPolicy.ALL_PAUSED.getPause(pause.officeId()));
            }
            result = result.withPausesOf(new DeliveryPolicy(
                    pause.officeId() == null, offices, Map.of(), Set.of(), Set.of(), PauseCommands.NONE));
        }
        return result;
    }

    /** Reads the source's commands, which no horizon has while capture is blocked, and writes back the pauses that it has lost. */
    public void synchronizeIfDue(Connection connection) throws SQLException {
        if (System.nanoTime() - nextPollNanos < 0) {
            return;
        }
        nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
        List<Command> lostPauses = mergeCommands(PauseStore.readCommands(connection));
        // A restore that is still loading the tables would fail on a row that it did not insert.
        if (!lostPauses.isEmpty() && RestoreMarker.hasMarker(connection)) {
            LOG.info("Repeating the pauses that the source has lost");
            for (Command pause : lostPauses) {
                PauseStore.restorePause(connection, pause);
            }
        }
    }

    /** Returns the revision of the latest command if it is on disk, or else 0. */
    public synchronized long getSavedRevision() {
        return saveFailed
                ? 0
                : known.commands().stream().mapToLong(Command::revision).max().orElse(0);
    }

    /** Returns the known pauses that {@code stored} lacks. */
    private synchronized List<Command> mergeCommands(PauseCommands stored) {
        PauseCommands merged = stored.equals(PauseCommands.NONE) ? known : known.mergeCommands(stored);
        if (saveFailed || !merged.equals(known)) {
            known = merged;
            writeFile();
        }
        return known.listLostPauses(stored);
    }

    private void writeFile() {
        try {
            ChecksummedFiles.writeFile(file, FORMAT_VERSION, MAPPER.writeValueAsBytes(known));
            saveFailed = false;
        } catch (IOException e) {
            // The shutdown of the relay interrupts a write.
            if (!saveFailed && !Thread.currentThread().isInterrupted()) {
                LOG.warn("Cannot save the pauses, will retry: {}", e.toString());
            }
            saveFailed = true;
        }
    }

    private static PauseCommands readFile(Path file) {
        try {
            return MAPPER.readValue(ChecksummedFiles.readFile(file, FORMAT_VERSION), PauseCommands.class);
        } catch (NoSuchFileException _) {
            return PauseCommands.NONE;
        } catch (IOException | MalformedDataException e) {
            LOG.warn("Cannot read the saved pauses in {}, so only the source's apply: {}", file, e.toString());
            return PauseCommands.NONE;
        }
    }
}
