package dev.slicerelay.rules.compile;

import static dev.slicerelay.io.Statements.quoteIdentifier;

import dev.slicerelay.rules.WriteRules.CallableFunction;
import dev.slicerelay.rules.WriteRules.Parameter;
import dev.slicerelay.rules.catalog.SourceColumn;
import dev.slicerelay.rules.catalog.SourceType;
import dev.slicerelay.rules.catalog.TableIdentity.QualifiedName;
import dev.slicerelay.rules.syntax.Name;
import dev.slicerelay.rules.syntax.RulesException;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the functions under {@code writes}. As with a table, the name decides, and the bound object if none has that name. */
final class FunctionResolver {
    private FunctionResolver() {}

    /** A function in the catalog. {@code returnType} is null for {@code void}. */
    record SourceFunction(
            long id,
            QualifiedName name,
            @Nullable String refusal,
            List<Parameter> inputs,
            @Nullable String returnType,
            List<String> resultNames,
            List<String> resultTypes) {
        CallableFunction toCallable(Name ruleName) {
            boolean hasColumns = !resultNames.isEmpty() && !resultNames.contains("");
            return new CallableFunction(
                    Stream.of(ruleName.text(), name.formatDisplayName(), name.formatQualifiedName())
                            .distinct()
                            .toList(),
                    quoteIdentifier(name.namespace()) + "." + quoteIdentifier(name.name()),
                    inputs.getFirst().typeName(),
                    inputs.subList(1, inputs.size()),
                    hasColumns
                            && !resultTypes.equals(Stream.ofNullable(returnType).toList()),
                    hasColumns ? resultNames : List.of(),
                    hasColumns ? resultTypes : Stream.ofNullable(returnType).toList());
        }
    }

    /** Returns the function that {@code name} denotes, or throws {@link RulesException}. {@code boundId} is 0 without a binding. */
    static SourceFunction resolveFunction(Connection connection, Name name, long boundId, SourceColumn officeId)
            throws SQLException {
        List<SourceFunction> candidates = listCandidates(connection, name, boundId);
        if (candidates.size() != 1) {
            throw new RulesException(
                    name.line(),
                    candidates.isEmpty()
                            ? "function \"" + name.text() + "\" does not exist"
                            : candidates.size() + " functions are named \"" + name.text()
                                    + "\"; give the one that offices may call a name of its own");
        }
        SourceFunction function = candidates.getFirst();
        if (function.refusal != null) {
            throw new RulesException(name.line(), "function " + name.text() + " " + function.refusal);
        }
        if (function.inputs.isEmpty() || !canHoldOfficeId(function.inputs.getFirst(), officeId.type())) {
            throw new RulesException(
                    name.line(),
                    "the first parameter of function " + name.text() + " must be the office id, of type "
                            + officeId.type().name());
        }
        return function;
    }

    /** Returns the present name of the function with {@code boundId}, if no function has {@code name} any longer. */
    static Optional<String> findNewName(Connection connection, Name name, long boundId) throws SQLException {
        return listCandidates(connection, name, boundId).stream()
                .filter(function -> listNames(function).noneMatch(name.text()::equalsIgnoreCase))
                .map(function -> function.name.formatDisplayName())
                .findFirst();
    }

    private static List<SourceFunction> listCandidates(Connection connection, Name name, long boundId)
            throws SQLException {
        List<SourceFunction> candidates = Sql.queryRows(
                connection,
                Sql.getResource(FunctionResolver.class, "read-functions.sql"),
                FunctionResolver::readFunction,
                name.text(),
                boundId);
        Predicate<SourceFunction> isBound = function -> function.id == boundId;
        for (Predicate<SourceFunction> preference : List.of(
                function -> listNames(function).anyMatch(name.text()::equalsIgnoreCase),
                function -> listNames(function).anyMatch(name.text()::equals),
                isBound)) {
            if (candidates.stream().anyMatch(preference)) {
                candidates = candidates.stream().filter(preference).toList();
            }
        }
        return candidates;
    }

    private static Stream<String> listNames(SourceFunction function) {
        return Stream.of(function.name.formatDisplayName(), function.name.formatQualifiedName());
    }

    private static boolean canHoldOfficeId(Parameter parameter, SourceType officeId) {
        SourceType type = SourceType.forName(parameter.typeName());
        return type.name().equals(officeId.name())
                || type.isString()
                || (type.isExactNumber() && officeId.isExactNumber());
    }

    private static SourceFunction readFunction(ResultSet row) throws SQLException {
        List<String> names = readStrings(row, "input_names");
        List<String> types = readStrings(row, "input_types");
        int requiredCount = names.size() - row.getInt("pronargdefaults");
        return new SourceFunction(
                row.getLong("oid"),
                new QualifiedName(row.getString("nspname"), row.getString("proname")),
                findRefusal(row, names),
                IntStream.range(0, names.size())
                        .mapToObj(index -> new Parameter(names.get(index), types.get(index), index >= requiredCount))
                        .toList(),
                row.getString("return_type"),
                readStrings(row, "result_names"),
                readStrings(row, "result_types"));
    }

    private static @Nullable String findRefusal(ResultSet row, List<String> inputNames) throws SQLException {
        if (!row.getBoolean("is_plain")) {
            return "is not an ordinary function that returns one row; call it from one that is";
        }
        if (row.getBoolean("has_variable_input") || inputNames.lastIndexOf("") > 0) {
            return "needs a name and a fixed type for each parameter after the office id";
        }
        return row.getBoolean("is_executable") ? null : "cannot be called by this role; GRANT EXECUTE to it";
    }

    private static List<String> readStrings(ResultSet row, String label) throws SQLException {
        return List.of((String[]) row.getArray(label).getArray());
    }
}
