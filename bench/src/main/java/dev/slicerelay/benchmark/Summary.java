package dev.slicerelay.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import dev.slicerelay.benchmark.scenario.Scenarios;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The text that follows a result's JSON. Its last line is the reassignment time. */
final class Summary {
    private final List<String> lines = new ArrayList<>();

    private Summary() {}

    static List<String> formatLines(JsonNode result) {
        Summary summary = new Summary();
        summary.addLine(
                "summary: %s offices verified, %s warnings, setup %s",
                result, "verifiedOfficeCount", "warningCount", "setup");
        result.path("scenarios").forEachEntry(summary::addScenario);
        summary.addLocalWrites("local writes in all", result);
        JsonNode seconds =
                result.path("scenarios").path(Scenarios.MAIN_SCENARIO).path("seconds");
        int clientCount = result.path("checksumOnlyOfficeCount").asInt();
        String suffix = clientCount == 0 ? ")" : "; " + clientCount + " offices are checksum-only clients)";
        summary.addLine("reassignment time: %s s (median; %s to %s" + suffix, seconds, "median", "min", "max");
        return summary.lines;
    }

    private void addScenario(String name, JsonNode figures) {
        if (figures.has("moves")) {
            figures.get("moves").forEach(move -> addMove(name, move));
        } else if (figures.has("steps")) {
            figures.get("steps").forEach(step -> addScenario(name + " x" + step.get("rateFactor"), step));
        } else if (figures.has("changes")) {
            figures.get("changes").forEachEntry((change, effects) -> {
                addLine(
                        change + ": relay delay %s s, exact after %s s, %s reconnects; statement %s s",
                        effects,
                        "relayDelaySeconds",
                        "exactSeconds",
                        "reconnectCount",
                        "statementSeconds");
                addLocalWrites("  local writes", effects);
            });
        } else if (figures.has("lag")) {
            addLag(name + " lag", figures.get("lag"));
            addLoad(figures);
        } else if (figures.has("officeWrites")) {
            lines.add(name + ":");
            addLoad(figures);
        } else {
            lines.add(figures.propertyStream()
                    .filter(field -> field.getValue().isNumber())
                    .map(field -> field.getKey() + " " + field.getValue())
                    .collect(Collectors.joining(", ", name + ": ", "")));
        }
    }

    private void addMove(String scenarioName, JsonNode move) {
        addLine(
                scenarioName + ", list %s: %s s; horizon %s s; last commit by machine %s",
                move,
                "listId",
                "seconds",
                "horizonSeconds",
                "machineSeconds");
        addLine("  lists in the transaction: %s", move, "listCount");
        for (String group : List.of("gainers", "losers")) {
            JsonNode stages = move.path(group);
            lines.add("  " + group + ", median/last s:"
                    + formatStage("first message", stages.path("beginSeconds"))
                    + formatStage("last chunk", stages.path("receivedSeconds"))
                    + formatStage("commit", stages.path("durableSeconds"))
                    + " " + stages.path("rowWriteCount") + " rows, "
                    + stages.path("wireByteCount").asLong() / 1_000_000 + " MB");
        }
        addBreakdown(move.path("breakdown"));
        addLag("  uninvolved lag", move.path("uninvolvedLag"));
        addLoad(move);
    }

    private void addBreakdown(JsonNode breakdown) {
        breakdown
                .path("phases")
                .forEachEntry((phase, figures) -> lines.add(
                        "  " + phase + ", half/90%/last s: offices " + formatQuantiles(figures.path("offices"))
                                + ", machines " + formatQuantiles(figures.path("machines"))));
        breakdown
                .path("usageUntil90Percent")
                .forEachEntry((name, usage) -> addUsage("  until 90%% have committed, " + name, usage));
        for (JsonNode machine : breakdown.path("lastMachines")) {
            addLine(
                    "  last: %s with %s moving offices, received after %s s, committed after %s s",
                    machine, "name", "officeCount", "receivedSeconds", "committedSeconds");
            addUsage("    until then", machine.path("usage"));
        }
    }

    private static String formatQuantiles(JsonNode seconds) {
        return seconds.valueStream()
                .map(value -> String.format(Locale.ROOT, "%.2f", value.asDouble()))
                .collect(Collectors.joining("/"));
    }

    private void addUsage(String label, JsonNode usage) {
        addLine(
                label + ": user %s%%, kernel %s%%, disk wait %s%%, idle %s%%, stolen %s%%;"
                        + " MB a machine read %s, written %s, received %s, sent %s",
                usage,
                "userPercent",
                "kernelPercent",
                "diskWaitPercent",
                "idlePercent",
                "stolenPercent",
                "readMb",
                "writtenMb",
                "receivedMb",
                "sentMb");
    }

    private static String formatStage(String label, JsonNode seconds) {
        return seconds.isEmpty()
                ? ""
                : String.format(
                        Locale.ROOT,
                        " %s %.2f/%.2f;",
                        label,
                        seconds.path("median").asDouble(),
                        seconds.path("max").asDouble());
    }

    private void addLag(String label, JsonNode lag) {
        addLine(
                label + ": p50 %s ms, p99 %s ms, worst office's p99 %s ms",
                lag,
                "p50Millis",
                "p99Millis",
                "worstOfficeP99Millis");
    }

    private void addLoad(JsonNode figures) {
        String cores = figures.path("usage")
                .propertyStream()
                .map(role -> String.format(
                        Locale.ROOT,
                        "%s %.1f",
                        role.getKey(),
                        role.getValue().path("cores").asDouble()))
                .collect(Collectors.joining(", "));
        JsonNode changeRate = figures.at("/traffic/achievedChangesPerSecond");
        lines.add("  cores: " + cores + (changeRate.isMissingNode() ? "" : "; " + changeRate + " changes/s"));
        addLocalWrites("  local writes", figures);
        addLine(
                "  office writes: %s rows/s, decided after median %s s, p99 %s s, maximum %s s; rejected %s",
                figures.path("officeWrites"),
                "rowsPerSecond",
                "medianSeconds",
                "p99Seconds",
                "maxSeconds",
                "rejectedCounts");
    }

    private void addLocalWrites(String label, JsonNode figures) {
        JsonNode writes = figures.path("localWrites");
        if (writes.path("count").asLong() > 0) {
            addLine(
                    label + ": %s of %s failed, longest wait %s s, longest write %s s",
                    writes,
                    "failedCount",
                    "count",
                    "longestWaitSeconds",
                    "longestWriteSeconds");
        }
    }

    /** Formats the fields of {@code figures}, unless the first one is absent. */
    private void addLine(String format, JsonNode figures, String... fieldNames) {
        if (figures.has(fieldNames[0])) {
            lines.add(String.format(
                    Locale.ROOT,
                    format,
                    Stream.of(fieldNames).map(figures::path).toArray()));
        }
    }
}
