package dev.slicerelay.writes;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * One SQL statement of a write. Its text has only names from the catalog, and each value from the office is a parameter, after the
 * office id in {@code $1}. It returns one row with one {@code text[]}, or fails one of its checks. Mutable while its write is planned.
 */
final class Step {
    /** The SQLSTATE of a failed check, whose message is the index of the check. */
    static final String REFUSAL_STATE = "SR001";

    private final int operation;
    private final List<Argument> arguments = new ArrayList<>();
    private final List<Rejection> checks = new ArrayList<>();
    private final List<String> outputs = new ArrayList<>();
    private final StringBuilder rowChecks = new StringBuilder();
    private UnaryOperator<String> template = UnaryOperator.identity();

    /** {@code noRowRejection} is check 0, which fails if the statement returns no row. */
    Step(int operation, Rejection noRowRejection) {
        this.operation = operation;
        checks.add(noRowRejection);
    }

    /** Returns the SQL for {@code argument} as a value of {@code typeName}. */
    String addArgument(Argument argument, String typeName) {
        arguments.add(argument);
        return ValueText.formatParameter(arguments.size() + 1, typeName);
    }

    /** Returns a boolean expression that raises {@code rejection}. */
    String addCheck(Rejection rejection) {
        checks.add(rejection);
        return "slicerelay.refuse_write(" + (checks.size() - 1) + ")";
    }

    /** Adds a condition on the written row. The source tests it before the row's AFTER triggers and foreign keys. */
    void addRowCheck(String condition, Rejection rejection) {
        rowChecks.append(" WHEN (" + condition + ") IS NOT TRUE THEN ARRAY[" + addCheck(rejection) + "::text]");
    }

    /** Returns the index of {@code expression} in the statement's array. */
    int addOutput(String expression) {
        if (!outputs.contains(expression)) {
            outputs.add(expression);
        }
        return outputs.indexOf(expression);
    }

    /** {@code newTemplate} gives the statement for the expression of its array. */
    void setTemplate(UnaryOperator<String> newTemplate) {
        template = newTemplate;
    }

    String formatSql() {
        String array = outputs.stream().collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
        return template.apply(rowChecks.isEmpty() ? array : "CASE" + rowChecks + " ELSE " + array + " END");
    }

    int getOperation() {
        return operation;
    }

    List<Argument> getArguments() {
        return arguments;
    }

    List<Rejection> getChecks() {
        return checks;
    }

    int getOutputCount() {
        return outputs.size();
    }
}
