package dev.slicerelay.testkit;

import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The log warnings that a test expects, each from certain nodes during a certain period. Thread-safe. */
public final class AllowedWarnings {
    private static final Pattern TIMESTAMP = Pattern.compile("^\\d{4}-\\d\\d-\\d\\dT[\\d:.]{12}(Z|[+-]\\d\\d:\\d\\d)");

    private final List<Allowance> allowances = new CopyOnWriteArrayList<>();

    /** One pattern for some nodes. It lasts until {@link #endAfter} is called. */
    public static final class Allowance {
        private final Predicate<NodeProcess> nodes;
        private final Pattern pattern;
        private final Instant start;
        private volatile Instant end = Instant.MAX;

        private Allowance(Predicate<NodeProcess> nodes, String regex, Instant start) {
            this.nodes = nodes;
            this.pattern = Pattern.compile(regex);
            this.start = start;
        }

        public void endAfter(Duration delay) {
            end = Instant.now().plus(delay);
        }

        private boolean coversWarning(NodeProcess node, Instant time, String line) {
            return nodes.test(node)
                    && !time.isBefore(start)
                    && !time.isAfter(end)
                    && pattern.matcher(line).find();
        }
    }

    /** Allows the warnings of {@code nodes} in which {@code regex} is found, from now on. */
    public Allowance allowFromNow(Predicate<NodeProcess> nodes, String regex) {
        Allowance allowance = new Allowance(nodes, regex, Instant.now().truncatedTo(ChronoUnit.MILLIS));
        allowances.add(allowance);
        return allowance;
    }

    /** As {@link #allowFromNow}, for earlier warnings too. */
    public void allowAlways(Predicate<NodeProcess> nodes, String regex) {
        allowances.add(new Allowance(nodes, regex, Instant.MIN));
    }

    /** A line without a timestamp, as in a stack trace, has the time of the previous warning. */
    public List<String> findUnexpectedWarnings(NodeProcess node) {
        List<String> unexpected = new ArrayList<>();
        Instant time = Instant.MIN;
        for (String line : node.readWarnings()) {
            Matcher timestamp = TIMESTAMP.matcher(line);
            if (timestamp.find()) {
                time = OffsetDateTime.parse(timestamp.group()).toInstant();
            }
            if (!isAllowed(node, time, line)) {
                unexpected.add(line);
            }
        }
        return unexpected;
    }

    private boolean isAllowed(NodeProcess node, Instant time, String line) {
        return allowances.stream().anyMatch(allowance -> allowance.coversWarning(node, time, line));
    }
}
