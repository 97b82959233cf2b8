package dev.slicerelay.writes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of many writes in one round trip, through {@code slicerelay.run_writes}. The source prepares each distinct
 * statement once for each connection, and passes generated keys from one to the next by itself. Not thread-safe.
 */
final class WriteRunner {
    private static final Pattern TRANSIENT_STATE = Pattern.compile("55P03|25006|(40|53|57|58|08|XX)...");

    private static final String OMISSION_SUFFIX = ": rows omitted";

    private final Connection connection;
    private final Map<String, String> namesBySql = new HashMap<>();

    /** The statements that the source is known to have. */
    private final Set<String> preparedNames = new HashSet<>();

    /**
     * One write, whose {@code values} resolve each {@link Argument.Earlier} and {@link Argument.PossibleKey}.
     *
     * @param isProvisional whether a failed check leaves it undecided
     */
    record Request(
            int deviceIndex,
            String officeId,
            WritePlan plan,
            Map<Argument, Argument.Text> values,
            boolean isProvisional) {
        private @Nullable String getText(Argument argument) {
            return (argument instanceof Argument.Text text ? text : requireNonNull(values.get(argument))).value();
        }
    }

    sealed interface Outcome {}

    record Success(List<@Nullable String> results) implements Outcome {}

    /** {@code step} is null if a deferred constraint has failed. */
    record Failure(@Nullable Step step, String state, String constraint, String message) implements Outcome {
        /** Returns whether another attempt may succeed. The source then skips the device's later writes. */
        boolean isTransient() {
            return TRANSIENT_STATE.matcher(state).matches();
        }

        boolean isRefusal() {
            return state.equals(Step.REFUSAL_STATE);
        }

        /** Returns whether a bounded test has left children unread, in this write or an earlier one of the transaction. */
        boolean hasOmittedRows() {
            return message.endsWith(OMISSION_SUFFIX);
        }

        Rejection toRejection() {
            String index =
                    hasOmittedRows() ? message.substring(0, message.length() - OMISSION_SUFFIX.length()) : message;
            if (step != null
                    && isRefusal()
                    && index.matches("\\d{1,9}")
                    && Integer.parseInt(index) < step.getChecks().size()) {
                return step.getChecks().get(Integer.parseInt(index)).inOperation(step.getOperation());
            }
            Rejection rejection = new Rejection(
                    Cause.SOURCE_ERROR,
                    SqlStates.describeState(state) + " (SQLSTATE " + state
                            + (constraint.isEmpty() ? ")" : ", constraint " + constraint + ")"),
                    message);
            return step == null ? rejection : rejection.inOperation(step.getOperation());
        }
    }

    WriteRunner(Connection connection) {
        this.connection = connection;
    }

    int getStatementCount() {
        return namesBySql.size();
    }

    /** Returns the outcome of each attempted request by its index. The source starts none after {@code timeLimit}. */
    Map<Integer, Outcome> runWrites(List<Request> requests, Duration timeLimit) throws SQLException {
        Map<Integer, Outcome> outcomes = new HashMap<>();
        if (requests.isEmpty()) {
            return outcomes;
        }
        Commands commands = new Commands();
        List<Set<String>> definedNames =
                requests.stream().map(commands::addWrite).toList();
        Sql.queryRows(
                        connection,
                        "SELECT * FROM slicerelay.run_writes(?::text::interval, ?, ?, ?, ?, ?, ?, ?)",
                        row -> Map.entry(row.getInt(1) - 1, readOutcome(row, requests.get(row.getInt(1) - 1))),
                        timeLimit.toString(),
                        requests.stream().mapToInt(Request::deviceIndex).toArray(),
                        requests.stream().map(Request::isProvisional).toArray(Boolean[]::new),
                        requests.stream()
                                .mapToInt(request -> request.plan.steps().size())
                                .toArray(),
                        commands.definitions.toArray(String[]::new),
                        commands.formats.toArray(String[]::new),
                        commands.arguments.toArray(byte[][]::new),
                        commands.sources.toArray(String[]::new))
                .forEach(outcome -> {
                    outcomes.put(outcome.getKey(), outcome.getValue());
                    if (outcome.getValue() instanceof Success) {
                        preparedNames.addAll(definedNames.get(outcome.getKey()));
                    }
                });
        return outcomes;
    }

    private static Outcome readOutcome(ResultSet row, Request request) throws SQLException {
        String state = row.getString("error_state");
        if (state == null) {
            return new Success(Arrays.asList((String[]) row.getArray("results").getArray()));
        }
        Integer step = row.getObject("failed_statement", Integer.class);
        return new Failure(
                step == null ? null : request.plan.steps().get(step),
                state,
                row.getString("error_constraint"),
                row.getString("error_message"));
    }

    /** The arrays with one element for each statement. */
    private final class Commands {
        private final List<@Nullable String> definitions = new ArrayList<>();
        private final List<String> formats = new ArrayList<>();
        private final List<byte[]> arguments = new ArrayList<>();
        private final List<@Nullable String> sources = new ArrayList<>();

        /** Returns the names of the statements that the write defines, because the source may lack them. */
        Set<String> addWrite(Request request) {
            Set<String> definedNames = new HashSet<>();
            for (Step step : request.plan.steps()) {
                String sql = step.formatSql();
                String name = namesBySql.computeIfAbsent(sql, _ -> "slicerelay_write_" + namesBySql.size());
                definitions.add(
                        !preparedNames.contains(name) && definedNames.add(name)
                                ? "PREPARE " + name + " (text) AS " + sql
                                : null);
                addCommand(name, step, request);
            }
            return definedNames;
        }

        private void addCommand(String name, Step step, Request request) {
            List<@Nullable String> values = new ArrayList<>();
            values.add(request.officeId);
            List<String> resultNumbers = new ArrayList<>();
            long valueCount = 1
                    + step.getArguments().stream()
                            .filter(argument -> !(argument instanceof Argument.Output))
                            .count();
            StringBuilder format = new StringBuilder("EXECUTE " + name + "(%L");
            for (Argument argument : step.getArguments()) {
                if (argument instanceof Argument.Output output) {
                    resultNumbers.add(String.valueOf(request.plan.getResultIndex(output) + 1));
                    format.append(",%").append(valueCount + resultNumbers.size());
                } else {
                    values.add(request.getText(argument));
                    format.append(",%").append(values.size());
                }
                format.append("$L");
            }
            formats.add(format.append(')').toString());
            arguments.add(ValueText.formatArray(values).getBytes(UTF_8));
            sources.add(resultNumbers.isEmpty() ? null : ValueText.formatArray(resultNumbers));
        }
    }
}
