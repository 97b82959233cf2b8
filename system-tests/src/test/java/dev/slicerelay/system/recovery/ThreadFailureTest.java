package dev.slicerelay.system.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.cli.Main;
import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.ShopSchema;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Ports;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node never runs on without one of its threads. */
class ThreadFailureTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @ValueSource(strings = {"capture", "virtual"})
    void relayExitsWithErrorThatEndsItsThread(String threadName, @TempDir Path directory)
            throws IOException, InterruptedException {
        ShopSchema.install(fixture);
        Path logFile = directory.resolve("relay.log");
        Process relay = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-DfailingThread=" + threadName,
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailingMain.class.getName(),
                        "relay",
                        "--source=" + fixture.getSource().getTarget(),
                        "--listen=127.0.0.1:" + Ports.allocatePort(),
                        "--data-dir=" + directory.resolve("data"))
                .redirectError(logFile.toFile())
                .start();
        try {
            assertThat(relay.waitFor(ClusterFixture.TIMEOUT)).isTrue();
            assertThat(relay.exitValue()).isOne();
            assertThat(FileTrees.readText(logFile))
                    .contains("thread " + threadName + " has failed: java.lang.InternalError: injected");
        } finally {
            relay.destroyForcibly();
        }
    }

    /** Runs the command line, and makes the capture thread's first log message throw an error, there or on a virtual thread. */
    static final class FailingMain {
        private FailingMain() {}

        public static void main(String[] arguments) {
            AtomicBoolean hasFailed = new AtomicBoolean();
            System.setErr(new PrintStream(System.err, true, UTF_8) {
                @Override
                public void println(String line) {
                    if (Thread.currentThread().getName().equals("capture") && !hasFailed.getAndSet(true)) {
                        Runnable fail = () -> {
                            throw new InternalError("injected");
                        };
                        if ("virtual".equals(System.getProperty("failingThread"))) {
                            Thread.ofVirtual().name("virtual").start(fail);
                        } else {
                            fail.run();
                        }
                    }
                    super.println(line);
                }
            });
            Main.main(arguments);
        }
    }
}
