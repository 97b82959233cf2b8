package dev.slicerelay.cli;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.relay.RelayNode;
import dev.slicerelay.relay.RelayOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "relay",
        description = {
            "Run a relay node.",
            "Any number can run. On SIGTERM the relay hands its offices to the others and writes a checkpoint."
        },
        footer = "  slicerelay relay --listen 0.0.0.0:7400 --data-dir /var/lib/slicerelay --http 127.0.0.1:7480")
final class RelayCommand implements Callable<Integer> {
    @Mixin
    private SourceOption sourceOption;

    @Option(
            names = "--listen",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The TLS address for offices and commands.")
    private Endpoint listen;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The relay's own directory. It is rebuilt from the source if it is lost.")
    private Path dataDirectory;

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "Serve the console, /metrics, /livez and /readyz.")
    private @Nullable Endpoint http;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description =
                    "The address at which commands reach this relay, unique among relays. Default: derived from --listen.")
    private @Nullable Endpoint advertised;

    @Option(
            names = "--log-retention",
            paramLabel = "DURATION",
            defaultValue = "7d",
            description =
                    "How long an office can be disconnected and still catch up without a reconciliation. Default: ${DEFAULT-VALUE}.")
    private Duration logRetention;

    @Option(
            names = "--journal-retention",
            paramLabel = "DURATION",
            defaultValue = "1h",
            description =
                    "How long the source keeps the journal for this relay while it is down. Default: ${DEFAULT-VALUE}.")
    private Duration journalRetention;

    @Override
    public Integer call() throws Exception {
        RelayOptions options = new RelayOptions(
                sourceOption.getUrl(), listen, advertised, dataDirectory, http, logRetention, journalRetention);
        try (ThreadFailureHandler failureHandler = new ThreadFailureHandler();
                HeapShrinker _ = new HeapShrinker();
                RelayNode relay = RelayNode.start(options);
                ShutdownHook _ = new ShutdownHook(failureHandler.closeBefore(relay::close))) {
            relay.awaitTermination();
        }
        return ExitCode.OK;
    }
}
