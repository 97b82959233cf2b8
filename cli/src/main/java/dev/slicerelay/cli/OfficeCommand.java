package dev.slicerelay.cli;

import dev.slicerelay.office.Office;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "office",
        description = {
            "Run an office, which keeps a local database equal to its slice.",
            "Creates missing tables, retries unreachable relays without end, and never connects to the source."
        },
        footer = {
            "  slicerelay office --relays relay1:7400,relay2:7400 --token-file 7.token --database office.db",
            "  slicerelay office --relays relay1:7400 --token-file 7.token --database postgresql://localhost/shop"
        })
final class OfficeCommand implements Callable<Integer> {
    @Option(
            names = "--relays",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "The relays, in any order.")
    private String relays;

    @Option(
            names = "--token-file",
            required = true,
            paramLabel = "FILE",
            description = "The output of 'token create'. A rotation replaces the file.")
    private Path tokenFile;

    @Option(
            names = "--database",
            required = true,
            paramLabel = "TARGET",
            description = "A SQLite file or a PostgreSQL URL.")
    private String database;

    @Option(
            names = "--adopt",
            description =
                    "Take over tables that already have rows, or a database of another installation. Rows outside the slice are deleted.")
    private boolean adopt;

    @Option(
            names = "--exit-when-current",
            description = "Exit with 0 once the database has everything committed before the start.")
    private boolean exitsWhenCurrent;

    @Option(
            names = "--proxy",
            paramLabel = "URL",
            description =
                    "Reach the relays through this HTTP proxy: http://[USER:PASSWORD@]HOST:PORT. Default: $SLICERELAY_PROXY.")
    private @Nullable String proxyUrl = System.getenv("SLICERELAY_PROXY");

    @Option(
            names = "--max-rate",
            paramLabel = "RATE",
            description = "Limit the download rate, such as 512kbit or 2Mbit.")
    private @Nullable String maxRate;

    @Option(
            names = "--no-page-merge",
            description = "Apply large deliveries to a SQLite file through SQL, which is several times slower.")
    private boolean noPageMerge;

    @Option(
            names = "--spool-dir",
            paramLabel = "DIR",
            description =
                    "Where large deliveries are stored until they are complete. Default: the SQLite file's directory, or the temporary directory.")
    private @Nullable Path spoolDirectory;

    @Option(
            names = "--delivery-log",
            paramLabel = "FILE",
            description =
                    "Append a line for each applied delivery: horizon, commit time, row count, byte count, start time and time of the last chunk.")
    private @Nullable Path deliveryLog;

    @Option(
            names = "--change-log",
            paramLabel = "TABLE",
            split = ",",
            description = "Record the changed keys of these tables in slicerelay_change.")
    private String[] loggedTables = {};

    @Override
    public Integer call() throws InterruptedException {
        Office.Builder builder = Office.builder()
                .relays(relays)
                .proxy(proxyUrl)
                .maxRate(maxRate)
                .tokenFile(tokenFile)
                .database(database)
                .adopt(adopt)
                .exitWhenCurrent(exitsWhenCurrent)
                .pageMerge(!noPageMerge)
                .spoolDirectory(spoolDirectory)
                .changeLog(loggedTables)
                .deliveryLog(deliveryLog);
        try (ThreadFailureHandler failureHandler = new ThreadFailureHandler();
                HeapLimiter _ = new HeapLimiter();
                Office office = builder.start();
                ShutdownHook _ = new ShutdownHook(failureHandler.closeBefore(office::close))) {
            office.awaitTermination();
        }
        return ExitCode.OK;
    }
}
