package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.protocol.Token;
import dev.slicerelay.testkit.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An embedded office starts while its database or a native library is unavailable. */
class OfficeStartTest {
    @Test
    void startDoesNotConnectToARelay(@TempDir Path directory) throws IOException {
        try (ServerSocketChannel relay = openSilentServer();
                Socket unreachable = new Socket()) {
            unreachable.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            // The invalid delivery log keeps the office's own thread from starting.
            Office.Builder builder = createBuilder(directory, relay)
                    .database("postgresql://office@127.0.0.1:" + unreachable.getLocalPort() + "/office")
                    .deliveryLog(directory);

            assertThatThrownBy(builder::start).hasMessageContaining("cannot open delivery log");

            relay.configureBlocking(false);
            assertThat(relay.accept()).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"org.sqlite.tmpdir", "ZstdTempFolder"})
    void retriesTheExtractionOfANativeLibrary(String directoryProperty, @TempDir Path directory) throws Exception {
        // A file in place of the directory prevents the extraction, as a full disk does.
        Files.createFile(directory.resolve("libraries"));
        Path output = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-D" + directoryProperty + "=" + directory.resolve("libraries"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OfficeStartTest.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(4, TimeUnit.MINUTES)).isTrue();
            assertThat(process.exitValue()).as(Files.readString(output)).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    /** Runs in a new JVM, which has loaded no native library. */
    static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        Path database = directory.resolve("office.db");
        try (ServerSocketChannel relay = openSilentServer();
                Office _ = createBuilder(directory, relay)
                        .database(database.toString())
                        .start()) {
            assertThat(directory.resolve("office.db-wal")).doesNotExist();

            Files.delete(directory.resolve("libraries"));
            Files.createDirectories(directory.resolve("libraries"));

            Polling.waitUntil(
                    "the database is open",
                    Duration.ofMinutes(2),
                    () -> Files.exists(directory.resolve("office.db-wal")));
        }
    }

    private static ServerSocketChannel openSilentServer() throws IOException {
        return ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    private static Office.Builder createBuilder(Path directory, ServerSocketChannel relay) throws IOException {
        Path tokenFile = directory.resolve("office.token");
        new Token("1", 1, "0".repeat(64), "0".repeat(64)).writeFile(tokenFile);
        return Office.builder()
                .relays("127.0.0.1:" + relay.socket().getLocalPort())
                .tokenFile(tokenFile);
    }
}
