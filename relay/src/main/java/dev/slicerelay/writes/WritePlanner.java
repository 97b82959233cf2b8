package dev.slicerelay.writes;

import static dev.slicerelay.io.Statements.quoteIdentifier;
import static dev.slicerelay.rules.WriteRules.OFFICE_IDENTITY_SQL;
import static dev.slicerelay.rules.WriteRules.ROW_ALIAS;
import static dev.slicerelay.writes.Rejection.quoteText;

import dev.slicerelay.rules.WriteRules.AdoptionCheck;
import dev.slicerelay.rules.WriteRules.CallableFunction;
import dev.slicerelay.rules.WriteRules.ColumnId;
import dev.slicerelay.rules.WriteRules.OfficeColumn;
import dev.slicerelay.rules.WriteRules.Parameter;
import dev.slicerelay.rules.WriteRules.Permission;
import dev.slicerelay.rules.WriteRules.ReferenceTests;
import dev.slicerelay.rules.WriteRules.WritableColumn;
import dev.slicerelay.rules.WriteRules.WritableTable;
import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.writes.Operation.Value;
import dev.slicerelay.writes.ReferenceProver.Test;
import dev.slicerelay.writes.ReferenceProver.Verdict;
import dev.slicerelay.writes.WritePlan.OperationResult;
import dev.slicerelay.writes.WritePlan.ResultField;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the operations of one write into statements that enforce the rules, or throws {@link RejectedException}. */
final class WritePlanner {
    /** The source prepares each distinct statement, which takes its memory. */
    private static final int MAX_STATEMENT_COUNT = 1000;

    private final Context context;
    private final NameScope names;
    private final List<Step> steps = new ArrayList<>();
    private final List<PlannedOperation> planned = new ArrayList<>();
    private final InsertedRows insertedRows = new InsertedRows();
    private boolean dependsOnProof;
    private boolean freesKeys;

    /**
     * The circumstances of one write.
     *
     * @param mayNameLostKeys whether it was made in a history that the source has lost
     * @param omitsDroppedColumns whether an operator has accepted the loss of their values
     * @param acceptsUnprovenReferences whether an operator has accepted that a referenced key may have been reused
     */
    record Context(
            String officeId,
            NameScope names,
            ReferenceProver prover,
            boolean mayNameLostKeys,
            boolean omitsDroppedColumns,
            boolean acceptsUnprovenReferences) {}

    /** {@code table} is null for a call and for a delete, whose rows produce no further value. */
    private record PlannedOperation(
            Step step, long tableId, @Nullable WritableTable table, List<ResultField> fields) {}

    private record ColumnValue(WritableColumn column, Argument argument) {}

    private WritePlanner(Context context) {
        this.context = context;
        names = context.names;
    }

    static WritePlan planWrite(List<Operation> operations, Context context) {
        WritePlanner planner = new WritePlanner(context);
        for (Operation operation : operations) {
            try {
                planner.planned.add(
                        switch (operation.kind()) {
                            case INSERT -> planner.planInsert(operation);
                            case UPDATE -> planner.planUpdate(operation);
                            case DELETE -> planner.planDelete(operation);
                            case CALL -> planner.planCall(operation);
                        });
            } catch (RejectedException e) {
                throw e.inOperation(planner.planned.size());
            }
        }
        if (planner.steps.size() > MAX_STATEMENT_COUNT
                && planner.steps.stream().map(Step::formatSql).distinct().count() > MAX_STATEMENT_COUNT) {
            throw new RejectedException(
                    Cause.TOO_LARGE,
                    "the write has more than " + MAX_STATEMENT_COUNT
                            + " different combinations of a table and columns");
        }
        List<OperationResult> results = new ArrayList<>();
        int offset = 0;
        for (PlannedOperation operation : planner.planned) {
            results.add(new OperationResult(operation.tableId, offset, operation.fields));
            offset += operation.step.getOutputCount();
        }
        return new WritePlan(planner.steps, results, planner.dependsOnProof, planner.freesKeys);
    }

    private PlannedOperation planInsert(Operation operation) {
        WritableTable table = names.resolveTable(operation.target());
        requirePermission(table.insert(), "insert into table " + table.name());
        SortedMap<Integer, ColumnValue> values = bindValues(table, operation.values(), true);
        Step step = addStep(new Rejection(Cause.SOURCE_ERROR, "a trigger at the source skipped the row"));
        for (WritableColumn column : table.columns()) {
            OfficeColumn office = column.office();
            if (office != null && office.isRequired() && !office.isGenerated()) {
                values.putIfAbsent(column.id(), new ColumnValue(column, new Argument.Text(context.officeId)));
            }
        }
        addOfficeChecks(step, table, values.keySet(), true);
        for (WrittenReference reference : table.references()) {
            if (!Collections.disjoint(reference.inputColumnIds(), values.keySet())) {
                addWrittenReferenceChecks(step, reference, values, true);
            } else {
                addDefaultCheck(step, table, reference);
            }
        }
        addAdoptionChecks(step, table, values.keySet());
        String rows = values.isEmpty()
                ? " DEFAULT VALUES"
                : joinList(values.values().stream().map(value -> quoteIdentifier(value.column.name()))) + " VALUES"
                        + joinList(values.values().stream().map(value -> addArgument(step, value)));
        String insert = "INSERT INTO " + table.sqlName() + " AS " + ROW_ALIAS + rows + " RETURNING ";
        step.setTemplate(array -> table.keyTextSql() == null
                ? insert + array
                : "WITH written(outputs, row_key) AS (" + insert + array + ", " + table.keyTextSql()
                        + "), recorded AS (INSERT INTO slicerelay.inserted_row (table_id, row_key, office_id, office_identity) SELECT "
                        + table.id() + ", row_key, $1, " + OFFICE_IDENTITY_SQL
                        + " FROM written ON CONFLICT (table_id, row_key)"
                        + " DO UPDATE SET office_id = $1, office_identity = excluded.office_identity, inserted_at = now())"
                        + " SELECT outputs FROM written");
        PlannedOperation insertion = new PlannedOperation(step, table.id(), table, new ArrayList<>());
        table.columns().stream()
                .filter(column ->
                        column.isUnique() || (column.hasComputedDefault() && !values.containsKey(column.id())))
                .forEach(column -> addResultField(insertion, table, column));
        Map<Integer, Argument> arguments = new HashMap<>();
        values.forEach((columnId, value) -> arguments.put(columnId, value.argument));
        insertedRows.addRow(planned.size(), table.id(), arguments, insertion.fields);
        return insertion;
    }

    private void addWrittenReferenceChecks(
            Step step, WrittenReference reference, Map<Integer, ColumnValue> values, boolean isInsert) {
        List<Argument> arguments = new ArrayList<>();
        List<String> texts = new ArrayList<>();
        for (int columnId : reference.columnIds()) {
            ColumnValue value = values.get(columnId);
            if (value != null && value.argument.equals(new Argument.Text(null))) {
                return;
            }
            if (value != null && reference.isStoredExactly(arguments.size(), value.column)) {
                arguments.add(value.argument);
                // A varchar(n) drops excess spaces.
                if (value.argument instanceof Argument.Text(String text) && text != null && !text.endsWith(" ")) {
                    texts.add(text);
                }
            }
        }
        if (isInsert
                && arguments.size() == reference.columnIds().size()
                && insertedRows.containsParent(reference, arguments)) {
            return;
        }
        Verdict verdict = context.prover.proveReference(
                planned.size(), reference, texts.size() == reference.columnIds().size() ? texts : List.of(), isInsert);
        dependsOnProof |= verdict.test() == Test.PROVISIONAL;
        if (verdict.test() != Test.NONE) {
            ReferenceTests tests = verdict.test() == Test.COMPLETE || reference.boundedTests() == null
                    ? reference.tests()
                    : reference.boundedTests();
            addReferenceCheck(
                    step, reference, isInsert ? tests.insertSql() : tests.updateSql(), verdict.isConclusive());
            addKeyReuseCheck(step, reference, tests.ownVersionSql());
        }
    }

    private void addKeyReuseCheck(Step step, WrittenReference reference, @Nullable String testSql) {
        if (testSql != null && !context.acceptsUnprovenReferences) {
            step.addRowCheck(
                    testSql,
                    new Rejection(
                            Cause.UNPROVEN_REFERENCE,
                            reference.description() + " names a row of table " + reference.parentName()
                                    + " that has changed since this office inserted it, so its key may have been reused for another row"));
        }
    }

    private static void addDefaultCheck(Step step, WritableTable table, WrittenReference reference) {
        String testSql = reference.tests().defaultSql();
        if (testSql != null
                && table.columns().stream()
                        .anyMatch(column -> column.hasDefault()
                                && reference.inputColumnIds().contains(column.id()))) {
            addReferenceCheck(step, reference, testSql, true);
        }
    }

    private static void addReferenceCheck(Step step, WrittenReference reference, String testSql, boolean isConclusive) {
        String description = reference.description() + " must name a row of table " + reference.parentName()
                + (reference.needsSelection() ? " that is selected for this office" : " in this office's slice")
                + ", or one that it has inserted";
        step.addRowCheck(
                testSql,
                isConclusive
                        ? new Rejection(Cause.FORBIDDEN_REFERENCE, description)
                        : new Rejection(
                                Cause.UNPROVEN_REFERENCE,
                                description + "; the ledger cannot tell whether it did when the write was made"));
    }

    private static void addOfficeChecks(Step step, WritableTable table, Set<Integer> columnIds, boolean isInsert) {
        for (WritableColumn column : table.columns()) {
            OfficeColumn office = column.office();
            if (office != null && !Collections.disjoint(office.inputColumnIds(), columnIds)) {
                step.addRowCheck(
                        office.testSql()
                                + (isInsert && !office.isRequired() ? " OR " + formatColumn(column) + " IS NULL" : ""),
                        new Rejection(
                                Cause.NOT_PERMITTED,
                                "column " + column.name() + " of table " + table.name()
                                        + " takes only this office's own id"));
            }
        }
    }

    private static void addAdoptionChecks(Step step, WritableTable table, Set<Integer> columnIds) {
        for (AdoptionCheck check : table.adoptionChecks()) {
            if (!Collections.disjoint(check.inputColumnIds(), columnIds)) {
                step.addRowCheck(
                        check.testSql(),
                        new Rejection(
                                Cause.FORBIDDEN_REFERENCE,
                                "the written row of table " + table.name() + " violates a declared reference to it"));
            }
        }
    }

    private PlannedOperation planUpdate(Operation operation) {
        WritableTable table = names.resolveTable(operation.target());
        SortedMap<Integer, ColumnValue> values = bindValues(table, operation.values(), false);
        SortedMap<Integer, ColumnValue> additions = bindValues(table, operation.additions(), false);
        List<Permission> permissions = new ArrayList<>();
        values.values()
                .forEach(value -> permissions.add(requirePermission(value.column.set(), "update", table, value)));
        for (ColumnValue value : additions.values()) {
            permissions.add(requirePermission(value.column.add(), "add", table, value));
            if (values.containsKey(value.column.id())
                    || (value.argument instanceof Argument.Text(String text) && !ValueText.isFinite(text))) {
                throw new RejectedException(
                        Cause.MALFORMED,
                        "column " + value.column.name()
                                + " under \"add\" needs a finite number, and cannot also be set");
            }
        }
        if (permissions.isEmpty()) {
            throw new RejectedException(Cause.DROPPED_COLUMN, "every column that it updates has been dropped");
        }
        Map<Integer, ColumnValue> written = new HashMap<>(values);
        written.putAll(additions);
        boolean changesKey = written.values().stream().anyMatch(value -> value.column.isUnique());
        Step step = planRowChange(operation, table, permissions, changesKey, statement -> {
            String assignments = Stream.concat(
                            values.values().stream()
                                    .map(value -> quoteIdentifier(value.column.name()) + " = "
                                            + addArgument(statement, value)),
                            additions.values().stream()
                                    .map(value -> quoteIdentifier(value.column.name()) + " = "
                                            + formatColumn(value.column) + " + " + addArgument(statement, value)))
                    .collect(Collectors.joining(", "));
            return "UPDATE " + table.sqlName() + " AS " + ROW_ALIAS + " SET " + assignments;
        });
        addOfficeChecks(step, table, written.keySet(), false);
        table.references().stream()
                .filter(reference -> !Collections.disjoint(reference.inputColumnIds(), written.keySet()))
                .forEach(reference -> addWrittenReferenceChecks(step, reference, values, false));
        addAdoptionChecks(step, table, written.keySet());
        PlannedOperation update = new PlannedOperation(step, table.id(), table, new ArrayList<>());
        table.columns().stream()
                .filter(column -> table.keyColumnIds().contains(column.id()) || additions.containsKey(column.id()))
                .forEach(column -> addResultField(update, table, column));
        return update;
    }

    private PlannedOperation planDelete(Operation operation) {
        WritableTable table = names.resolveTable(operation.target());
        Permission permission = requirePermission(table.delete(), "delete from table " + table.name());
        Step step = planRowChange(
                operation,
                table,
                List.of(permission),
                true,
                _ -> "DELETE FROM " + table.sqlName() + " AS " + ROW_ALIAS);
        return new PlannedOperation(step, table.id(), null, List.of());
    }

    /** Adds the statement of an update or a delete, of which {@code formatHead} gives the part before WHERE. */
    private Step planRowChange(
            Operation operation,
            WritableTable table,
            List<Permission> permissions,
            boolean removesKey,
            Function<Step, String> formatHead) {
        SortedMap<Integer, ColumnValue> key = bindKey(table, operation.key());
        Rejection notSelected = new Rejection(
                Cause.NOT_SELECTED,
                "table " + table.name() + " has no row with this key that is selected for this office");
        Map<Integer, Argument> keyArguments = new HashMap<>();
        key.forEach((columnId, value) -> keyArguments.put(columnId, value.argument));
        String rows = " FROM " + table.sqlName() + " " + ROW_ALIAS + " WHERE ";
        // The write may finish a row that it has inserted, even if that goes to another office. A deferred key can name
        // a second row.
        boolean isInserted = insertedRows.containsRow(table.id(), keyArguments);
        UnaryOperator<String> formatSelection =
                keyTest -> isInserted ? "(SELECT count(*)" + rows + keyTest + ") = 1" : table.selectedSql();
        List<String> cascadeTests = permissions.stream()
                .flatMap(permission -> Stream.ofNullable(permission.cascadeSql()))
                .distinct()
                .toList();
        if (!cascadeTests.isEmpty()) {
            // With the row locked, the next statement sees every child that the action will change.
            Step lock = addStep(notSelected);
            String lockedKey = formatKeyTest(lock, key);
            String condition = lockedKey + " AND " + formatSelection.apply(lockedKey);
            lock.setTemplate(array -> "SELECT " + array + rows + condition + " FOR UPDATE");
        }
        Step step = addStep(notSelected);
        String keyTest = formatKeyTest(step, key);
        String selectedSql = formatSelection.apply(keyTest);
        String checks = formatChecks(step, table, operation, cascadeTests);
        // Only CASE fixes the order, and no other check may see a row that is not selected.
        String condition = checks.isEmpty()
                ? selectedSql
                : "CASE WHEN (" + keyTest + " AND " + selectedSql + ") IS NOT TRUE THEN false" + checks
                        + " ELSE true END";
        String prefix = removesKey ? formatKeyRemoval(table, permissions, keyTest) : "";
        if (removesKey) {
            freesKeys = true;
            insertedRows.clear();
        }
        String statement = prefix + formatHead.apply(step) + " WHERE " + keyTest + " AND " + condition + " RETURNING ";
        step.setTemplate(array -> statement + array);
        return step;
    }

    /** Returns the WHEN clauses that raise the rejections of a selected row. */
    private String formatChecks(Step step, WritableTable table, Operation operation, List<String> cascadeTests) {
        StringBuilder checks = new StringBuilder();
        for (ColumnValue value :
                bindValues(table, operation.expectations(), false).values()) {
            checks.append(" WHEN " + formatExpectation(step, value) + " IS NOT TRUE THEN ")
                    .append(step.addCheck(new Rejection(
                            Cause.EXPECTATION_FAILED,
                            "column " + value.column.name() + " of table " + table.name()
                                    + " does not have the expected value")));
        }
        for (String test : cascadeTests) {
            checks.append(" WHEN (" + test + ") IS NOT TRUE THEN ")
                    .append(step.addCheck(new Rejection(
                            Cause.NOT_PERMITTED,
                            "a foreign key's action would change a row that is not selected for this office")));
        }
        return checks.toString();
    }

    /** Returns a WITH clause that ends the office's claim to the keys that a statement frees, which other rows may get. */
    private static String formatKeyRemoval(WritableTable table, List<Permission> permissions, String keyTest) {
        String keys = Stream.concat(
                        Stream.ofNullable(table.keyTextSql()).map(keyText -> "SELECT " + table.id() + ", " + keyText),
                        permissions.stream().flatMap(permission -> permission.cascadedKeyQueries().stream()))
                .collect(Collectors.joining(" UNION ALL "));
        return keys.isEmpty()
                ? ""
                : "WITH forgotten AS (DELETE FROM slicerelay.inserted_row WHERE ctid = ANY (ARRAY(SELECT own.ctid FROM "
                        + table.sqlName()
                        + " " + ROW_ALIAS + ", LATERAL (" + keys
                        + ") removed(table_id, row_key), LATERAL (SELECT ctid FROM slicerelay.inserted_row"
                        + " WHERE table_id = removed.table_id AND row_key = removed.row_key COLLATE \"C\" OFFSET 0) own WHERE "
                        + keyTest + "))) ";
    }

    private SortedMap<Integer, ColumnValue> bindKey(WritableTable table, Map<String, Value> key) {
        key.keySet().forEach(name -> names.resolveColumn(table, name));
        SortedMap<Integer, ColumnValue> values = bindValues(table, key, false);
        if (!values.keySet().equals(Set.copyOf(table.keyColumnIds()))) {
            throw new RejectedException(
                    Cause.MALFORMED,
                    "\"key\" must have exactly the key columns of table " + table.name() + ": "
                            + table.keyColumnIds().stream()
                                    .flatMap(columnId -> table.findColumn(columnId).stream())
                                    .map(WritableColumn::name)
                                    .toList());
        }
        return values;
    }

    private static String formatKeyTest(Step step, SortedMap<Integer, ColumnValue> key) {
        return key.values().stream()
                .map(value -> formatEquality(value.column, addArgument(step, value)))
                .collect(Collectors.joining(" AND "));
    }

    private static String formatExpectation(Step step, ColumnValue value) {
        String expected = addArgument(step, value);
        // Unlike IS NULL, this is false for a composite whose fields are all NULL.
        return "(" + formatEquality(value.column, expected) + " OR num_nulls(" + formatColumn(value.column) + ", "
                + expected + ") = 2)";
    }

    private static String formatEquality(WritableColumn column, String value) {
        UnaryOperator<String> cast = expression -> expression + column.type().comparisonCast();
        return cast.apply(formatColumn(column)) + " " + column.type().equality() + " " + cast.apply(value);
    }

    private PlannedOperation planCall(Operation operation) {
        CallableFunction function = names.resolveFunction(operation.target());
        Step step = addStep(new Rejection(Cause.SOURCE_ERROR, "the function returned no row"));
        Map<String, String> arguments = new TreeMap<>();
        operation.values().forEach((name, value) -> {
            Parameter parameter = NameScope.findMatch(name, function.parameters(), other -> List.of(other.name()))
                    .orElseThrow(() -> new RejectedException(
                            Cause.NOT_PERMITTED,
                            "function " + function.names().getFirst() + " takes no argument " + quoteText(name)));
            Argument argument = bindValue(value, parameter.typeName(), "argument " + parameter.name());
            requireFirstUse(
                    arguments.put(
                            parameter.name(),
                            step.addArgument(markPossibleKey(argument, List.of()), parameter.typeName())),
                    name);
        });
        for (Parameter parameter : function.parameters()) {
            if (!parameter.hasDefault() && !arguments.containsKey(parameter.name())) {
                throw new RejectedException(Cause.MALFORMED, "the argument " + parameter.name() + " is missing");
            }
        }
        String call = function.sqlName()
                + joinList(Stream.concat(
                        Stream.of("$1::" + function.officeIdType()),
                        arguments.entrySet().stream()
                                .map(argument -> quoteIdentifier(argument.getKey()) + " => " + argument.getValue())));
        List<ResultField> fields = new ArrayList<>();
        for (int index = 0; index < function.resultTypes().size(); index++) {
            String name = function.resultColumns().isEmpty()
                    ? OperationParser.RESULT_COLUMN
                    : function.resultColumns().get(index);
            String type = function.resultTypes().get(index);
            String output = !function.returnsRow() ? "called" : "called." + quoteIdentifier(name);
            fields.add(new ResultField(name, 0, type, step.addOutput(ValueText.formatOutput(output, type))));
        }
        step.setTemplate(array -> "SELECT " + array + " FROM " + call + " called");
        insertedRows.clear();
        return new PlannedOperation(step, 0, null, fields);
    }

    private SortedMap<Integer, ColumnValue> bindValues(
            WritableTable table, Map<String, Value> values, boolean isInsert) {
        SortedMap<Integer, ColumnValue> bound = new TreeMap<>();
        values.forEach((name, value) -> {
            Optional<WritableColumn> found = names.findColumn(table, name);
            if (found.isEmpty() && !context.omitsDroppedColumns) {
                throw NameScope.createDroppedError(table, name);
            }
            found.ifPresent(column -> {
                Argument argument = bindValue(value, column.type().name(), "column " + column.name());
                boolean isNewKey = isInsert && column.origins().equals(List.of(new ColumnId(table.id(), column.id())));
                if (!isNewKey && !column.origins().isEmpty() && column.office() == null) {
                    argument = markPossibleKey(argument, column.origins());
                }
                requireFirstUse(bound.put(column.id(), new ColumnValue(column, argument)), name);
            });
        });
        return bound;
    }

    private static void requireFirstUse(@Nullable Object earlierUse, String name) {
        if (earlierUse != null) {
            throw new RejectedException(Cause.MALFORMED, "it has " + quoteText(name) + " under two names");
        }
    }

    private Argument markPossibleKey(Argument argument, List<ColumnId> origins) {
        return context.mayNameLostKeys && argument instanceof Argument.Text(String text) && text != null
                ? new Argument.PossibleKey(text, origins)
                : argument;
    }

    private Argument bindValue(Value value, String typeName, String subject) {
        return switch (value) {
            case Operation.Literal literal ->
                new Argument.Text(ValueText.formatLiteral(literal.json(), typeName, subject));
            case Operation.Produced produced ->
                produced.writeId() == null
                        ? bindOutput(produced.index(), produced.column())
                        : new Argument.Earlier(produced.writeId(), produced.index(), produced.column());
        };
    }

    private Argument bindOutput(int index, String column) {
        PlannedOperation source = planned.get(index);
        ResultField field = source.table != null
                ? addResultField(source, source.table, names.resolveColumn(source.table, column))
                : NameScope.findMatch(column, source.fields, other -> List.of(other.name()))
                        .orElseThrow(() -> new RejectedException(
                                Cause.MALFORMED, "operation " + index + " produces no value " + quoteText(column)));
        return new Argument.Output(index, field.outputIndex());
    }

    private ResultField addResultField(PlannedOperation operation, WritableTable table, WritableColumn column) {
        String typeName = column.type().name();
        int index = operation.step.addOutput(ValueText.formatOutput(formatColumn(column), typeName));
        if (index == operation.fields.size()) {
            operation.fields.add(new ResultField(names.getName(table, column), column.id(), typeName, index));
        }
        return operation.fields.get(index);
    }

    private static Permission requirePermission(
            @Nullable Permission permission, String key, WritableTable table, ColumnValue value) {
        return requirePermission(permission, key + " of column " + value.column.name() + " in table " + table.name());
    }

    private static Permission requirePermission(@Nullable Permission permission, String change) {
        if (permission == null) {
            throw new RejectedException(Cause.NOT_PERMITTED, "the rules permit no " + change);
        }
        if (permission.refusal() != null) {
            throw new RejectedException(new Rejection(
                    Cause.NOT_PERMITTED,
                    "a change of the source's schema has suspended the " + change,
                    permission.refusal()));
        }
        return permission;
    }

    private Step addStep(Rejection noRowRejection) {
        Step step = new Step(planned.size(), noRowRejection);
        steps.add(step);
        return step;
    }

    private static String addArgument(Step step, ColumnValue value) {
        return step.addArgument(value.argument, value.column.type().name());
    }

    private static String formatColumn(WritableColumn column) {
        return ROW_ALIAS + "." + quoteIdentifier(column.name());
    }

    private static String joinList(Stream<String> elements) {
        return elements.collect(Collectors.joining(", ", " (", ")"));
    }
}
