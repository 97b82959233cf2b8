package dev.slicerelay.testkit;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A {@code slicerelay relay} process. */
public final class RelayProcess extends NodeProcess {
    private final String address;
    private final Path dataDirectory;

    /** Creates a relay that is not running yet, named after {@code dataDirectory}. {@code address} is HOST:PORT. */
    public RelayProcess(
            Launcher launcher,
            Database source,
            String address,
            Path dataDirectory,
            Path logDirectory,
            List<String> options) {
        List<String> arguments = new ArrayList<>(List.of(
                "relay", "--source", source.getTarget(), "--listen", address, "--data-dir", dataDirectory.toString()));
        arguments.addAll(options);
        super(String.valueOf(dataDirectory.getFileName()), launcher, arguments, logDirectory);
        this.address = address;
        this.dataDirectory = dataDirectory;
    }

    public String getAddress() {
        return address;
    }

    public int getPort() {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    public Path getDataDirectory() {
        return dataDirectory;
    }
}
