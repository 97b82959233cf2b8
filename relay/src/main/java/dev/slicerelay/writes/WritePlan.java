package dev.slicerelay.writes;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statements of one write. Their outputs, in order, form the write's array of results.
 *
 * @param operations the layout of each operation's results
 * @param dependsOnProof whether it has a reference that the ledger may yet prove if the source's test fails
 * @param freesKeys whether it deletes a row, or changes a unique value
 */
record WritePlan(List<Step> steps, List<OperationResult> operations, boolean dependsOnProof, boolean freesKeys) {
    /**
     * Where the results of one operation are.
     *
     * @param tableId 0 for a call
     * @param offset the index of its first output in the write's results
     */
    record OperationResult(long tableId, int offset, List<ResultField> fields) {}

    /** One field of an operation's result. {@code columnId} is 0 for a function's. */
    record ResultField(String name, int columnId, String typeName, int outputIndex) {}

    int getResultIndex(Argument.Output output) {
        return operations.get(output.operation()).offset + output.outputIndex();
    }

    /** Returns the write's result: one object for each operation. */
    ArrayNode createResult(List<@Nullable String> results) {
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        for (OperationResult operation : operations) {
            ObjectNode object = array.addObject();
            for (ResultField field : operation.fields) {
                String text = results.get(operation.offset + field.outputIndex);
                if (text != null && ValueText.isIntegerType(field.typeName)) {
                    object.put(field.name, Long.parseLong(text));
                } else if (text != null && field.typeName.equals("boolean")) {
                    object.put(field.name, Boolean.parseBoolean(text));
                } else {
                    object.put(field.name, text);
                }
            }
        }
        return array;
    }

    List<Long> listTableIds() {
        return operations.stream().map(OperationResult::tableId).toList();
    }

    List<Argument.Earlier> listEarlierValues() {
        return steps.stream()
                .flatMap(step -> step.getArguments().stream())
                .filter(Argument.Earlier.class::isInstance)
                .map(Argument.Earlier.class::cast)
                .toList();
    }
}
