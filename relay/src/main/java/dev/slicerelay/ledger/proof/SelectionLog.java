package dev.slicerelay.ledger.proof;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.Hashing;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.RowWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When {@code office_column} rules began and ceased to select rows. The rest of the ledger has only slices, which cannot tell a selected row
 * from a referenced one. This log covers the tables where that difference decides a write.
 *
 * <p>It is in memory, and saved before each checkpoint of the store. A table's events outlive every definition that keeps its rules and its
 * key. Thread-safe.
 */
public final class SelectionLog {
    private static final Logger LOG = LoggerFactory.getLogger(SelectionLog.class);
    private static final String FILE_NAME = "selections-1";

    /** For each table. An event takes about 50 bytes. */
    private static final long MAX_EVENT_COUNT = Runtime.getRuntime().maxMemory() / 4096;

    private final Path directory;
    private final long storeId;

    /** By {@link SelectionRules#fingerprint}. */
    private final Map<Long, SelectionEvents> events = new HashMap<>();

    /** By table id. */
    private final Map<Long, SelectionRules> tables = new HashMap<>();

    /** Opens the log of the store {@code storeId}, which is at {@code horizon}. Without a usable file, it starts there. */
    SelectionLog(Path directory, long storeId, long horizon) {
        this.directory = directory;
        this.storeId = storeId;
        try {
            readFile(horizon);
        } catch (NoSuchFileException _) {
            LOG.debug("{} has no log of selections", directory);
        } catch (IOException | MalformedDataException e) {
            LOG.warn("Discarding the damaged log of selections in {}: {}", directory, e.toString());
            events.clear();
        }
    }

    private void readFile(long horizon) throws IOException {
        ByteReader file = new ByteReader(Files.readAllBytes(directory.resolve(FILE_NAME)));
        byte[] content = file.readBytes();
        if (file.readFixedLong() != Hashing.hashBytes(content)) {
            throw new MalformedDataException("the checksum differs");
        }
        ByteReader input = new ByteReader(content);
        // The file is ahead of the store if the checkpoint that followed it is incomplete.
        if (input.readFixedLong() == storeId && input.readVarint() >= horizon) {
            while (input.hasRemaining()) {
                long fingerprint = input.readFixedLong();
                SelectionEvents saved = SelectionEvents.readEvents(input);
                events.put(fingerprint, saved.copyRange(Math.min(saved.getFirstHorizon(), horizon), horizon));
            }
        }
    }

    /** Returns the task that saves the present events, which are complete up to {@code horizon}. */
    synchronized Runnable prepareFlush(long horizon) {
        if (events.isEmpty()) {
            return () -> {};
        }
        ByteWriter content = new ByteWriter();
        content.writeFixedLong(storeId);
        content.writeVarint(horizon);
        events.forEach((fingerprint, tableEvents) -> {
            content.writeFixedLong(fingerprint);
            tableEvents.writeEvents(content);
        });
        return () -> writeFile(content.toByteArray());
    }

    private void writeFile(byte[] content) {
        ByteWriter file = new ByteWriter();
        file.writeBytes(content);
        file.writeFixedLong(Hashing.hashBytes(content));
        try {
            FileOperations.replacePrivateFile(
                    FileOperations.createPrivateDirectories(directory).resolve(FILE_NAME), file.toByteArray());
        } catch (IOException e) {
            // The checkpoint reports a failing disk.
            LOG.info("Cannot save the log of selections in {}: {}", directory, e.toString());
        }
    }

    /** Follows {@code rules} from now on. A table that has had other rules starts at {@code horizon}. */
    synchronized void setRules(Collection<SelectionRules> rules, long horizon) {
        tables.clear();
        for (SelectionRules table : rules) {
            tables.put(table.table().id(), table);
            events.computeIfAbsent(table.fingerprint(), _ -> new SelectionEvents(horizon));
        }
        events.keySet()
                .retainAll(rules.stream().map(SelectionRules::fingerprint).toList());
    }

    synchronized void restartAt(long horizon) {
        events.replaceAll((_, _) -> new SelectionEvents(horizon));
    }

    /** Records one row's change in the batch of {@code horizon}. Returns false if the batch's further changes of the table would not fit. */
    boolean recordChange(SelectionRules rules, long horizon, byte @Nullable [] oldImage, byte @Nullable [] newImage) {
        Set<String> oldOffices = oldImage == null ? Set.of() : rules.listOffices(oldImage);
        Set<String> newOffices = newImage == null ? Set.of() : rules.listOffices(newImage);
        byte[] image = newImage == null ? oldImage : newImage;
        if (image == null || oldOffices.equals(newOffices)) {
            return true;
        }
        byte[] key = RowWriter.extractKey(rules.table(), image);
        synchronized (this) {
            SelectionEvents tableEvents = getEvents(rules);
            oldOffices.stream()
                    .filter(officeId -> !newOffices.contains(officeId))
                    .forEach(officeId -> tableEvents.addEvent(hashSubject(officeId, key), horizon, true));
            newOffices.stream()
                    .filter(officeId -> !oldOffices.contains(officeId))
                    .forEach(officeId -> tableEvents.addEvent(hashSubject(officeId, key), horizon, false));
            if (tableEvents.size() > MAX_EVENT_COUNT) {
                events.put(rules.fingerprint(), tableEvents.copyLaterHalf());
            }
            return getEvents(rules).getFirstHorizon() < horizon;
        }
    }

    private SelectionEvents getEvents(SelectionRules rules) {
        return requireNonNull(events.get(rules.fingerprint()));
    }

    private static long hashSubject(String officeId, byte[] key) {
        return Hashing.addLong(Hashing.hashBytes(officeId.getBytes(UTF_8)), Hashing.hashBytes(key));
    }

    /**
     * Returns whether the row was selected for the office at {@code horizon}, or nothing if the log cannot tell.
     *
     * @param laterImage gives the row's version at a later horizon that the log has reached, or null if the office's slice lacks it there
     */
    public Optional<Boolean> findSelection(
            String officeId, long tableId, byte[] key, long horizon, Supplier<byte @Nullable []> laterImage) {
        SelectionRules rules;
        Optional<Boolean> logged;
        synchronized (this) {
            rules = tables.get(tableId);
            if (rules == null || horizon < getEvents(rules).getFirstHorizon()) {
                return Optional.empty();
            }
            logged = getEvents(rules).findSelection(hashSubject(officeId, key), horizon);
        }
        boolean wasSelected = logged.orElseGet(() -> {
            byte[] image = laterImage.get();
            return image != null && rules.listOffices(image).contains(officeId);
        });
        return wasSelected || rules.isComplete() ? Optional.of(wasSelected) : Optional.empty();
    }
}
