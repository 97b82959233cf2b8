package dev.slicerelay.cli;

import dev.slicerelay.demo.Demo;
import dev.slicerelay.testkit.Launcher;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description = {
            "Run a whole cluster on embedded PostgreSQL.",
            "Shows a reassignment under load and a relay failure, verifies every office and cleans up."
        },
        footer = {"  slicerelay demo", "  slicerelay demo --keep-running"})
final class DemoCommand implements Callable<Integer> {
    @Option(names = "--keep-running", description = "Leave the cluster running until Ctrl-C.")
    private boolean keepRunning;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws Exception {
        return Demo.runDemo(
                Launcher.fromSystemProperty().script(),
                keepRunning,
                spec.commandLine().getOut());
    }
}
