package dev.slicerelay.testkit.faults;

import dev.slicerelay.testkit.Database;
import picocli.CommandLine.Option;

/** The option of the roles that connect to the source role. */
final class RemoteSourceOption {
    @Option(
            names = "--source",
            required = true,
            paramLabel = "HOST[:PORT]",
            description = "The address of the source role.")
    private String address;

    Database getDatabase() {
        String hostAndPort = FaultTestRole.addDefaultPort(address, FaultTestRole.DEFAULT_SOURCE_PORT);
        return new Database("jdbc:postgresql://" + hostAndPort + "/postgres?user=postgres");
    }
}
