package dev.slicerelay.rules.syntax;

import dev.slicerelay.model.ConfigurationException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Collects the errors of one rules file, so that a single run reports all of them. */
public final class Refusals {
    private final Map<String, RulesException> errorsByMessage = new LinkedHashMap<>();

    public void addError(RulesException error) {
        errorsByMessage.putIfAbsent(String.valueOf(error.getMessage()), error);
    }

    /** Runs {@code step}, and records its error. */
    public void runStep(Runnable step) {
        try {
            step.run();
        } catch (RulesException e) {
            addError(e);
        }
    }

    /** Returns the result of {@code step}, or records its error. */
    public <T> Optional<T> tryStep(Supplier<T> step) {
        List<T> results = new ArrayList<>();
        runStep(() -> results.add(step.get()));
        return results.stream().findFirst();
    }

    /** Throws the recorded errors, one on each line and in the order of the file. */
    public void requireNone() {
        List<RulesException> errors = errorsByMessage.values().stream()
                .sorted(Comparator.comparingInt(RulesException::getLine))
                .toList();
        if (errors.size() == 1) {
            throw errors.getFirst();
        }
        if (!errors.isEmpty()) {
            throw new ConfigurationException(errors.stream()
                    .map(RulesException::getMessage)
                    .collect(Collectors.joining("\n", "the rules have " + errors.size() + " errors:\n", "")));
        }
    }
}
