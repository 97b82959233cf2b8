package dev.slicerelay.cli;

import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.protocol.HttpProxy;
import dev.slicerelay.relay.EdgeNode;
import dev.slicerelay.relay.EdgeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
        name = "edge",
        description = {
            "Run an edge: a relay for one region or one office, which follows other relays instead of the source.",
            "It holds only its offices' rows, and needs no database credential and no inbound connection from its relays."
        },
        footer =
                "  slicerelay edge --relays hq1:7400,hq2:7400 --token-file region-3.token --listen 0.0.0.0:7400 --data-dir edge-data")
final class EdgeCommand implements Callable<Integer> {
    @Option(
            names = "--relays",
            required = true,
            paramLabel = "HOST:PORT,...",
            description = "The central relays, in any order. An office's edge may also name its region's edges.")
    private String relays;

    @Option(
            names = "--token-file",
            required = true,
            paramLabel = "FILE",
            description =
                    "The output of 'token create --region' or 'token create --office ID --edge'. A rotation replaces the file.")
    private Path tokenFile;

    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "The TLS address for offices.")
    private Endpoint listen;

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The edge's own directory. It is rebuilt from the relays if it is lost.")
    private Path dataDirectory;

    @Option(
            names = "--proxy",
            paramLabel = "URL",
            description =
                    "Reach the relays through this HTTP proxy: http://[USER:PASSWORD@]HOST:PORT. Default: $SLICERELAY_PROXY.")
    private @Nullable String proxyUrl = System.getenv("SLICERELAY_PROXY");

    @Option(names = "--http", paramLabel = "HOST:PORT", description = "Serve /metrics, /livez and /readyz.")
    private @Nullable Endpoint http;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description =
                    "The address that 'status' shows, unique among the edges of one region or office. Default: derived from --listen.")
    private @Nullable Endpoint advertised;

    @Option(
            names = "--log-retention",
            paramLabel = "DURATION",
            defaultValue = "7d",
            description =
                    "How long an office can be disconnected and still catch up without a reconciliation. Default: ${DEFAULT-VALUE}.")
    private Duration logRetention;

    @Override
    public Integer call() throws IOException, InterruptedException {
        EdgeOptions options = new EdgeOptions(
                Stream.of(relays.split(",", -1)).map(Endpoint::parse).toList(),
                tokenFile,
                proxyUrl == null || proxyUrl.isEmpty() ? null : HttpProxy.parse(proxyUrl),
                listen,
                advertised,
                dataDirectory,
                http,
                logRetention);
        try (ThreadFailureHandler failureHandler = new ThreadFailureHandler();
                HeapShrinker _ = new HeapShrinker();
                EdgeNode edge = EdgeNode.start(options);
                ShutdownHook _ = new ShutdownHook(failureHandler.closeBefore(edge::close))) {
            edge.awaitTermination();
        }
        return ExitCode.OK;
    }
}
