package dev.slicerelay.benchmark.deploy;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.finvale.PeakLoad;
import dev.slicerelay.finvale.Scale;
import dev.slicerelay.finvale.TransactionMix;
import dev.slicerelay.testkit.Launcher;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line options that size a benchmark. An absent option takes its value from the profile. */
@SuppressWarnings("FieldCanBeFinal")
public final class Options {
    private static final int CHANGE_RATE_PER_CLIENT = 60;

    @Parameters(index = "0", paramLabel = "PROFILE", description = "One of ${COMPLETION-CANDIDATES}.")
    private Profile profile;

    @Mixin
    private RunLocations locations = new RunLocations();

    @Mixin
    private StorageOptions storage = new StorageOptions();

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the generator.")
    private @Nullable Long seed;

    @Option(names = "--rows", paramLabel = "N", description = "Rows in the source.")
    private @Nullable Long rowCount;

    @Option(names = "--offices", paramLabel = "N", description = "Offices in the source.")
    private @Nullable Integer officeCount;

    @Option(
            names = "--process-offices",
            paramLabel = "N",
            description = "Offices that are real processes. The others are checksum-only clients.")
    private @Nullable Integer processOfficeCount;

    @Option(
            names = "--office-stride",
            paramLabel = "N",
            defaultValue = "1",
            description = "Runs only every Nth office, which is one of N office machines. Default: ${DEFAULT-VALUE}.")
    private int officeStride;

    @Option(
            names = "--loaded-offices",
            paramLabel = "N",
            description = "Offices that get a first load. The other checksum-only clients start at the current"
                    + " position, and are not verified.")
    private @Nullable Integer loadedOfficeCount;

    @Option(
            names = "--relays",
            paramLabel = "N",
            defaultValue = "3",
            description = "Relays of a run on one machine. Default: ${DEFAULT-VALUE}.")
    private int relayCount;

    @Option(
            names = "--moves",
            paramLabel = "N",
            description = "Repetitions of the reassignment, each with another list.")
    private @Nullable Integer moveCount;

    @Option(
            names = "--moved-prices",
            paramLabel = "N",
            description = "Prices in a moved list. The other scenarios' sizes are proportional to it.")
    private @Nullable Integer movedPriceCount;

    @Option(names = "--gainers", paramLabel = "N", description = "Offices that gain a moved list.")
    private @Nullable Integer gainerCount;

    @Option(names = "--losers", paramLabel = "N", description = "Offices that lose a moved list.")
    private @Nullable Integer loserCount;

    @Option(names = "--rate", paramLabel = "N", description = "Offered row changes per second, with the whole fleet.")
    private @Nullable Integer changeRate;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "The length of a lag measurement. Warm-ups and faults are proportional to it.")
    private @Nullable Integer seconds;

    @Option(
            names = "--verified-offices",
            paramLabel = "N",
            description = "Random office databases to compare with SQL.")
    private @Nullable Integer verifiedOfficeCount;

    @Option(
            names = "--verify-office",
            split = ",",
            paramLabel = "ID",
            description = "Offices to compare with SQL besides the random ones.")
    private List<Integer> namedVerifiedOffices = List.of();

    @Option(names = "--no-floor", hidden = true, description = "Has no effect.")
    @SuppressWarnings("UnusedVariable")
    private boolean skipsFloor;

    @Option(
            names = "--local-writers",
            description = "Commits to a local table at each office every 2 s, with a busy timeout of 5 s.")
    private boolean hasLocalWriters;

    @Option(
            names = "--office-write-rate",
            paramLabel = "N",
            description = "Row writes per second that the office processes send up in all, besides --rate.")
    private @Nullable Integer officeWriteRate;

    @Option(
            names = "--regions",
            paramLabel = "N",
            description = "Regions whose offices follow edges. With 0, they follow the relays.")
    private @Nullable Integer regionCount;

    @Option(
            names = "--region-edges",
            paramLabel = "N",
            defaultValue = "1",
            description = "The edges of each region in a run on one machine. Default: 1.")
    private int regionEdgeCount;

    @Option(
            names = "--schema-changes",
            paramLabel = "REGEX",
            defaultValue = ".",
            description = "The groups that schema-changes runs, such as 'price column|partition'. Default: all.")
    private Pattern schemaChanges;

    @Option(
            names = "--offline-offices",
            paramLabel = "N",
            defaultValue = "1",
            description = "Offices that return at once in offline-office. Default: ${DEFAULT-VALUE}.")
    private int offlineOfficeCount;

    @Option(
            names = "--other-records",
            paramLabel = "N",
            description = "Records that offline-office writes for another office. Default: 0.")
    private long otherRecordCount;

    @Option(
            names = "--links",
            paramLabel = "MBIT",
            split = ",",
            defaultValue = "0,10",
            description =
                    "Link speeds of offline-office in Mbit/s, with a 40 ms round trip; 0 is loopback. Default: ${DEFAULT-VALUE}.")
    private List<Double> linkSpeeds;

    @Option(names = "--postgres-setting", paramLabel = "NAME=VALUE", description = "A setting of the source server.")
    private Map<String, String> postgresSettings = new HashMap<>();

    public Profile getProfile() {
        return profile;
    }

    public RunLocations getLocations() {
        return locations;
    }

    Launcher getLauncher() {
        return locations.getLauncher();
    }

    public Path getDataDirectory() {
        return locations.getDataDirectory();
    }

    public Path getOutputDirectory() {
        return locations.getOutputDirectory();
    }

    public StorageOptions getStorage() {
        return storage;
    }

    public Scale createScale() {
        int scaleOfficeCount = requireNonNullElse(officeCount, profile.scale.officeCount());
        return new Scale(
                requireNonNullElse(seed, profile.scale.seed()),
                requireNonNullElse(rowCount, profile.scale.rowCount()),
                scaleOfficeCount,
                requireNonNullElse(moveCount, profile.scale.moveCount()),
                requireNonNullElse(movedPriceCount, profile.scale.movedPriceCount()),
                requireNonNullElse(gainerCount, profile.scale.gainerCount()),
                requireNonNullElse(loserCount, profile.scale.loserCount()),
                profile.scale.isSample() ? profile.scale.fleetOfficeCount() : scaleOfficeCount,
                profile.scale.isChain());
    }

    public PeakLoad.Settings createLoadSettings(int maximumRowCount) {
        int clientCount = Math.max(8, getChangeRate() / CHANGE_RATE_PER_CLIENT);
        return new PeakLoad.Settings(getChangeRate(), maximumRowCount, clientCount);
    }

    public int getOfficeStride() {
        return officeStride;
    }

    public List<Integer> getRunningOffices() {
        return IntStream.rangeClosed(1, createScale().officeCount())
                .filter(office -> office % officeStride == 0)
                .boxed()
                .toList();
    }

    /** Returns the running offices that are processes. The others are checksum-only clients. */
    public List<Integer> getProcessOffices() {
        return getRunningOffices().stream()
                .limit(requireNonNullElse(processOfficeCount, profile.processOfficeCount))
                .toList();
    }

    /** Returns the running offices that get a first load. */
    public List<Integer> getLoadedOffices() {
        return getRunningOffices().stream()
                .limit(requireNonNullElse(loadedOfficeCount, profile.getLoadedOfficeCount()))
                .toList();
    }

    public int getRelayCount() {
        return relayCount;
    }

    public int getChangeRate() {
        return (int) Math.round(
                requireNonNullElse(changeRate, profile.changeRate) * TransactionMix.computeRateFraction(createScale()));
    }

    public int getSeconds() {
        return requireNonNullElse(seconds, profile.seconds);
    }

    public int getVerifiedOfficeCount() {
        return requireNonNullElse(verifiedOfficeCount, profile.getVerifiedOfficeCount());
    }

    public List<Integer> getNamedVerifiedOffices() {
        return namedVerifiedOffices;
    }

    public Pattern getSchemaChanges() {
        return schemaChanges;
    }

    public boolean hasLocalWriters() {
        return hasLocalWriters || profile.hasLocalWriters();
    }

    public int getOfficeWriteRate() {
        return requireNonNullElse(officeWriteRate, profile.getOfficeWriteRate());
    }

    public int getRegionCount() {
        return requireNonNullElse(regionCount, profile.getRegionCount());
    }

    int getRegionEdgeCount() {
        return regionEdgeCount;
    }

    public int getOfflineOfficeCount() {
        return offlineOfficeCount;
    }

    public long getOtherRecordCount() {
        return otherRecordCount;
    }

    public List<Double> getLinkSpeeds() {
        return linkSpeeds;
    }

    Map<String, String> getPostgresSettings() {
        return postgresSettings;
    }
}
