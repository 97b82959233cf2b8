package dev.slicerelay.testkit;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.UserPrincipal;
import java.util.Arrays;
import java.util.List;
import org.tukaani.xz.XZInputStream;

/** Locates the PostgreSQL server programs: {@code $SLICERELAY_POSTGRES_BIN}, or else the embedded archive. */
final class PostgresBinaries {
    private PostgresBinaries() {}

    static synchronized Path getBinDirectory() throws IOException {
        String override = System.getenv("SLICERELAY_POSTGRES_BIN");
        if (override != null && !override.isEmpty()) {
            return Path.of(override).toAbsolutePath();
        }
        byte[] archive = readArchive();
        // Not under the home directory: root runs the server as nobody, who cannot read /root.
        try (TemporaryDirectory staging = TemporaryDirectory.create("unpack")) {
            UserPrincipal owner = Files.getOwner(staging.path());
            Path installation = staging.path()
                    .resolveSibling("embedded-postgres-" + owner.getName() + "-"
                            + Integer.toHexString(Arrays.hashCode(archive)));
            if (!Files.exists(installation)) {
                installArchive(archive, staging.path(), installation);
            }
            if (!Files.getOwner(installation, LinkOption.NOFOLLOW_LINKS).equals(owner)) {
                throw new IOException(installation + " is not owned by " + owner.getName() + "; remove it");
            }
            return installation.resolve("bin");
        }
    }

    private static byte[] readArchive() throws IOException {
        String system = System.getProperty("os.name").startsWith("Mac") ? "darwin" : "linux";
        String architecture = System.getProperty("os.arch").equals("aarch64") ? "arm_64" : "x86_64";
        try (InputStream input =
                PostgresBinaries.class.getResourceAsStream("/postgres-" + system + "-" + architecture + ".txz")) {
            if (input == null) {
                throw new IOException("This build embeds no PostgreSQL for " + system + " on " + architecture
                        + "; set SLICERELAY_POSTGRES_BIN to a directory with initdb and postgres");
            }
            return input.readAllBytes();
        }
    }

    private static void installArchive(byte[] archive, Path staging, Path installation) throws IOException {
        Path tarFile = staging.resolve("postgres.tar");
        try (InputStream input = new XZInputStream(new ByteArrayInputStream(archive))) {
            Files.copy(input, tarFile);
        }
        Path unpacked = Files.createDirectory(staging.resolve("postgres"));
        CommandResult.run(List.of("tar", "-xof", tarFile.toString(), "-C", unpacked.toString()))
                .requireSuccess();
        CommandResult.run(List.of("chmod", "-R", "a+rX", unpacked.toString())).requireSuccess();
        try {
            Files.move(unpacked, installation, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            // Another JVM may have installed the same archive concurrently.
            if (!Files.exists(installation)) {
                throw e;
            }
        }
    }
}
