package dev.slicerelay.benchmark.deploy;

import dev.slicerelay.office.Office;
import dev.slicerelay.testkit.oracle.SliceOracle;
import java.nio.file.Path;
import java.util.List;

/** A checksum-only office in the harness's JVM. It runs the real protocol, TLS and decoding, and stores no rows. */
final class ChecksumClient implements AutoCloseable {
    private final ChecksumDatabase database;
    private final Office office;

    ChecksumClient(ChecksumDatabase database, List<String> relayAddresses, Path tokenFile, Path deliveryLog) {
        this.database = database;
        office = Office.builder()
                .relays(String.join(",", relayAddresses))
                .tokenFile(tokenFile)
                .database(database)
                .spoolDirectory(tokenFile.getParent())
                .deliveryLog(deliveryLog)
                .start();
    }

    ChecksumDatabase getDatabase() {
        return database;
    }

    /** Compares each table's key checksum with the source's. The client must be closed. */
    SliceOracle.SliceComparison compareChecksums(SliceOracle oracle, String officeId) {
        List<String> differences = oracle.sumOverSlice(officeId, ChecksumDatabase.KEY_HASH_SQL).entrySet().stream()
                .filter(table -> table.getValue() != database.getChecksum(table.getKey()))
                .map(table -> "the key checksum of " + table.getKey() + " is " + database.getChecksum(table.getKey())
                        + ", expected " + table.getValue())
                .toList();
        return new SliceOracle.SliceComparison(database.getRowCount(), differences);
    }

    @Override
    public void close() {
        office.close();
    }
}
