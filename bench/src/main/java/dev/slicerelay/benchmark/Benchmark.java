package dev.slicerelay.benchmark;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.slicerelay.benchmark.deploy.Options;
import dev.slicerelay.benchmark.scenario.Scenarios;
import dev.slicerelay.finvale.Dataset;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command line of {@code tools/benchmark}. */
@Command(
        name = "tools/benchmark",
        sortOptions = false,
        abbreviateSynopsis = true,
        mixinStandardHelpOptions = true,
        usageHelpWidth = 120,
        description = "Measures slicerelay on the Finvale workload. See docs/benchmarks.md.")
public final class Benchmark implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private Options options;

    @Option(
            names = "--scenarios",
            split = ",",
            paramLabel = "NAME",
            defaultValue = "peak," + Scenarios.MAIN_SCENARIO,
            completionCandidates = Scenarios.class,
            description = "Any of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private List<String> scenarioNames;

    @Option(names = "--generate-only", description = "Generates the source in --source-dir, and exits.")
    private boolean generatesOnly;

    @ArgGroup(exclusive = false, heading = "On several machines:%n")
    private @Nullable Fleet fleet;

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return new CommandLine(new Benchmark()).setCaseInsensitiveEnumValuesAllowed(true);
    }

    @Override
    public Integer call() throws Exception {
        Run run = createRun();
        if (generatesOnly) {
            run.generateSource();
            return 0;
        }
        Optional<ObjectNode> result = fleet == null ? Optional.of(run.runOnOneMachine()) : fleet.runRole(run);
        if (result.isPresent()) {
            printResult(result.orElseThrow());
        }
        return 0;
    }

    private Run createRun() {
        if (options.getProfile().requiresSeveralMachines() && fleet == null) {
            throw new CommandLine.ParameterException(
                    spec.commandLine(), "the profile " + options.getProfile() + " requires --role");
        }
        try {
            validateOptions();
            return new Run(options, new Dataset(options.createScale()), scenarioNames);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.ParameterException(spec.commandLine(), e.getMessage(), e);
        }
    }

    private void validateOptions() {
        scenarioNames.forEach(Scenarios::findScenario);
        options.getStorage().validateOptions();
        if (generatesOnly && options.getStorage().getSourceDirectory().isEmpty()) {
            throw new IllegalArgumentException("--generate-only requires --source-dir");
        }
        int loadedCount = options.getLoadedOffices().size();
        int processCount = options.getProcessOffices().size();
        if (loadedCount < options.getRunningOffices().size() && loadedCount <= processCount) {
            throw new IllegalArgumentException(
                    "--loaded-offices " + loadedCount + " must exceed --process-offices " + processCount);
        }
    }

    private void printResult(ObjectNode result) throws IOException {
        String json = options.getLocations().writeResult(result);
        PrintWriter output = spec.commandLine().getOut();
        output.println(json);
        Summary.formatLines(result).forEach(output::println);
        output.flush();
    }
}
