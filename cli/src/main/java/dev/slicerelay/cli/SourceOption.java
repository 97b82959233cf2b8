package dev.slicerelay.cli;

import dev.slicerelay.model.ConfigurationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --source} option. */
final class SourceOption {
    @Option(
            names = "--source",
            paramLabel = "URL",
            description =
                    "The source database, as a libpq URI or a JDBC URL. Default: $SLICERELAY_SOURCE. The password may come from PGPASSWORD or ~/.pgpass.")
    private @Nullable String url;

    String getUrl() {
        String result = url == null ? System.getenv("SLICERELAY_SOURCE") : url;
        if (result == null || result.isBlank()) {
            throw new ConfigurationException(
                    "no source database is given; pass --source postgresql://user@host:5432/database or set SLICERELAY_SOURCE");
        }
        return result;
    }
}
