package dev.slicerelay.testkit;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A {@code slicerelay edge} process. */
public final class EdgeProcess extends NodeProcess {
    private static final String TOKEN_FILE = "edge.token";
    private static final String DATA_DIRECTORY = "data";

    private final String address;
    private final Path directory;

    /** Creates an edge that is not running yet, named after {@code directory}, which has its token and its data. */
    public EdgeProcess(
            Launcher launcher,
            List<String> parentAddresses,
            String address,
            Path directory,
            Path logDirectory,
            List<String> options) {
        List<String> arguments =
                new ArrayList<>(List.of("edge", "--relays", String.join(",", parentAddresses), "--listen", address));
        arguments.addAll(List.of(
                "--token-file",
                directory.resolve(TOKEN_FILE).toString(),
                "--data-dir",
                directory.resolve(DATA_DIRECTORY).toString()));
        arguments.addAll(options);
        super(String.valueOf(directory.getFileName()), launcher, arguments, logDirectory);
        this.address = address;
        this.directory = directory;
    }

    public String getAddress() {
        return address;
    }

    public int getPort() {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    public Path getTokenFile() {
        return directory.resolve(TOKEN_FILE);
    }

    public Path getDataDirectory() {
        return directory.resolve(DATA_DIRECTORY);
    }
}
