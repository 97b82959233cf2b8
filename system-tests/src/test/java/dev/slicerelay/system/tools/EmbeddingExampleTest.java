package dev.slicerelay.system.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.system.ClusterFixture;
import dev.slicerelay.system.DocumentSchema;
import dev.slicerelay.testkit.ChildProcess;
import dev.slicerelay.testkit.Database;
import dev.slicerelay.testkit.DatabaseKind;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.LocalCluster;
import dev.slicerelay.testkit.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the example of docs/embedding.md as it is printed, with only the office artifact and its dependencies. */
class EmbeddingExampleTest {
    private static final Pattern JAVA_BLOCK = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);
    private static final Pattern OFFICE_CLASS_PATH =
            Pattern.compile("/(core|office)/target/|/(slicerelay-(core|office)|sqlite-jdbc|zstd-jni|slf4j-api)/");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void examplePrintsEachDelivery() throws IOException {
        LocalCluster cluster = fixture.getCluster();
        DocumentSchema.installSchema(fixture);
        String page = Files.readString(Path.of("../docs/embedding.md"));
        Path sourceFile = Files.writeString(
                cluster.getDirectory().resolve("EmbeddedOffice.java"),
                JAVA_BLOCK.matcher(page).results().findFirst().orElseThrow().group(1));
        String classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(OFFICE_CLASS_PATH.asPredicate())
                .collect(Collectors.joining(File.pathSeparator));
        Database database = cluster.createOfficeDatabase("2", DatabaseKind.SQLITE);
        Path output = cluster.getDirectory().resolve("example.log");
        List<String> command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + classPath,
                sourceFile.toString(),
                cluster.startRelay().getAddress(),
                cluster.getDirectory().resolve("tokens/2.token").toString(),
                database.getTarget());

        ChildProcess example = ChildProcess.start(command, output, "KILL");
        try {
            Polling.waitUntil(
                    "the first load",
                    ClusterFixture.TIMEOUT,
                    () -> !example.isAlive() || FileTrees.readText(output).contains("Applied"));
            assertThat(example.isAlive()).as(FileTrees.readText(output)).isTrue();
            cluster.runCommand("wait", "--office", "2").requireSuccess();
            fixture.commitSql(DocumentSchema.UPDATE_BOTH_OFFICES);
            cluster.runCommand("wait", "--office", "2").requireSuccess();
            assertThat(output).content(UTF_8).contains("Applied 52 changes", "Applied 1 changes to [customer]");
            assertRefusedRowsAreReported(database, output);
            assertThat(fixture.getOracle().compareOffice("2", database).differences())
                    .isEmpty();
        } finally {
            example.kill();
        }
    }

    private void assertRefusedRowsAreReported(Database database, Path output) {
        database.execute(
                "CREATE TRIGGER refusal BEFORE INSERT ON customer WHEN NEW.version = 0 BEGIN SELECT RAISE(ABORT, 'refused'); END");
        fixture.commitSql(
                "INSERT INTO customer VALUES (61, 0, 2), (62, 0, 2), (63, 0, 2); INSERT INTO document VALUES (4000, 1, 61)");
        fixture.getCluster().runCommand("wait", "--office", "2").requireSuccess();
        fixture.commitSql("UPDATE customer SET version = 1 WHERE id = 61");
        fixture.getCluster().runCommand("wait", "--office", "2").requireSuccess();
        assertThat(output)
                .content(UTF_8)
                .containsAnyOf(
                        "Applied 1 changes to [customer, document]", "Applied 1 changes to [document, customer]");

        database.execute("DROP TRIGGER refusal");
        Polling.waitUntil(
                "the listener has reported the retry",
                ClusterFixture.TIMEOUT,
                () -> FileTrees.readText(output).contains("Applied 2 changes to [customer]"));
    }
}
