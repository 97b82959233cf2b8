package dev.slicerelay.system.upgrade;

import dev.slicerelay.testkit.CommandResult;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.Launcher;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assumptions;

/** Builds the released programs from the repository's history. */
final class Releases {
    /** The commit of 0.3.0, which runs beside this release. */
    static final String PREVIOUS_COMMIT = "e9e46175";

    /** The lock lets only one of several test processes extract the sources. The launcher locks its own build. */
    private static final String EXTRACT_SCRIPT = """
            exec 9>"$2.lock" && flock 9
            test -e "$2/bin/slicerelay" || git -C "$0" archive "$1" | tar -x -C "$2"
            """;

    private Releases() {}

    /** Returns the release's launcher, or skips the test if the checkout lacks its history. */
    static Path buildRelease(String commit) {
        CommandResult checkout =
                CommandResult.run(List.of("sh", "-c", "git cat-file -e $0 && git rev-parse --show-toplevel", commit));
        Assumptions.assumeTrue(checkout.exitStatus() == 0, "git cannot read commit " + commit);
        Path root = Path.of(checkout.stdout().strip());
        Path release = FileTrees.createDirectory(root.resolve("target").resolve("release-" + commit));
        CommandResult.run(List.of("sh", "-c", EXTRACT_SCRIPT, root.toString(), commit, release.toString()))
                .requireSuccess();
        Path launcher = release.resolve("bin").resolve("slicerelay");
        new Launcher(launcher).runCommand(List.of("--version")).requireSuccess();
        return launcher;
    }
}
