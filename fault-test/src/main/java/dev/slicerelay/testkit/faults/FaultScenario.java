package dev.slicerelay.testkit.faults;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.slicerelay.testkit.FileTrees;
import dev.slicerelay.testkit.oracle.ResolvedRules;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A scenario directory, in the format that docs/internals/testing.md describes. */
record FaultScenario(Path directory, ScenarioManifest manifest) {
    /** The contents of {@code scenario.yaml}. */
    record ScenarioManifest(
            @JsonProperty(required = true) List<String> offices,
            @JsonProperty(required = true) List<ScenarioTransaction> transactions,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<ScenarioStep> steps,
            @JsonProperty("repeat_steps") boolean repeatSteps) {}

    record ScenarioTransaction(
            @JsonProperty(required = true) String name,
            @JsonProperty(required = true) String sql,
            int weight) {}

    /** {@code rules} is the name of a rules file to install after {@code sql} has committed. */
    record ScenarioStep(
            @JsonProperty(required = true) String name,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String sql,
            @Nullable String rules) {}

    static FaultScenario load(Path directory) {
        JsonNode document = ResolvedRules.parseYaml(FileTrees.readText(directory.resolve("scenario.yaml")));
        return new FaultScenario(directory, new ObjectMapper().convertValue(document, ScenarioManifest.class));
    }

    String readFile(String name) {
        return FileTrees.readText(directory.resolve(name));
    }
}
