package dev.slicerelay.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import dev.slicerelay.model.ChecksummedFiles;
import dev.slicerelay.model.MalformedDataException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the holder of a token knows about the edges that may serve it: its latest region, and every revoked edge. An edge cannot undo either
 * with an old {@link AccessMessage.Permit}. Thread-safe.
 */
public final class EdgeTrust {
    private static final Logger LOG = LoggerFactory.getLogger(EdgeTrust.class);
    private static final int FORMAT_VERSION = 1;

    private final List<Path> files;
    private final String officeId;
    private final Set<String> revokedEdgeKeys = new TreeSet<>();

    private String regionId = "";

    /** The time of the latest permit, or 0 without one. */
    private long issuedMicros;

    private boolean hasSaveFailed;

    /** Merges what {@code directories} have saved for the holder of {@code token}, and saves changes in the first that is writable. */
    public EdgeTrust(Token token, List<Path> directories) {
        officeId = token.officeId();
        String name = ".slicerelay-"
                + Token.computeDigest((token.installationId() + ":" + officeId).getBytes(UTF_8))
                        .substring(0, 16) + ".edges";
        files = directories.stream()
                .distinct()
                .map(directory -> directory.resolve(name))
                .toList();
        files.forEach(this::mergeFile);
    }

    /** Keeps an authentic {@code permit}. That of a central relay is the present state, whatever the source's clock has done. */
    synchronized void addPermit(AccessMessage.Permit permit, boolean isFromCentralRelay) {
        boolean isChanged = revokedEdgeKeys.addAll(permit.revokedEdgeKeys());
        if (isFromCentralRelay || permit.issuedMicros() >= issuedMicros) {
            isChanged |= !regionId.equals(permit.regionId()) || issuedMicros != permit.issuedMicros();
            regionId = permit.regionId();
            issuedMicros = permit.issuedMicros();
        }
        if (isChanged) {
            saveFile();
        }
    }

    public synchronized boolean isRevoked(TokenHolder edge) {
        return revokedEdgeKeys.contains(edge.tokenKey());
    }

    /** Returns whether the latest permit lets {@code edge} serve the office. Without a permit, any region's may. */
    public synchronized boolean mayServe(TokenHolder edge) {
        return !isRevoked(edge) && edge.includesOffice(officeId, issuedMicros == 0 ? edge.regionId() : regionId);
    }

    private synchronized void mergeFile(Path file) {
        try {
            ByteReader input = new ByteReader(ChecksummedFiles.readFile(file, FORMAT_VERSION, FORMAT_VERSION));
            String savedRegionId = input.readString();
            long savedMicros = input.readVarint();
            revokedEdgeKeys.addAll(input.readList(input::readString));
            if (savedMicros > issuedMicros) {
                regionId = savedRegionId;
                issuedMicros = savedMicros;
            }
        } catch (NoSuchFileException _) {
            LOG.debug("No permit is saved in {}", file);
        } catch (IOException | MalformedDataException e) {
            LOG.warn(
                    "Cannot read the revoked edges in {}, so only those that relays name are refused: {}",
                    file,
                    e.toString());
        }
    }

    private void saveFile() {
        ByteWriter output = new ByteWriter();
        new FieldWriter(output, Message.VERSION).writeFields(regionId, issuedMicros, List.copyOf(revokedEdgeKeys));
        List<String> failures = new ArrayList<>();
        for (Path file : files) {
            try {
                ChecksummedFiles.writeFile(file, FORMAT_VERSION, output.toByteArray());
                hasSaveFailed = false;
                return;
            } catch (IOException e) {
                failures.add(e.toString());
            }
        }
        if (!hasSaveFailed) {
            LOG.warn("Cannot save the revoked edges, so a restart forgets them: {}", String.join("; ", failures));
        }
        hasSaveFailed = true;
    }
}
