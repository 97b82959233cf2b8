package dev.slicerelay.writes;

import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.writes.WritePlan.ResultField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows that one write has inserted so far. A reference to one of them needs no test at the source. */
final class InsertedRows {
    /** Bounds the search. The source tests a reference to an earlier row. */
    private static final int MAX_SEARCHED_ROW_COUNT = 256;

    private final Map<Long, List<Row>> rowsByTable = new HashMap<>();

    private record Row(int operation, Map<Integer, Argument> values, List<ResultField> fields) {
        boolean hasValue(int columnId, Argument argument) {
            if (argument instanceof Argument.Output(int index, int outputIndex) && index == operation) {
                return fields.get(outputIndex).columnId() == columnId;
            }
            return argument.equals(values.get(columnId))
                    && !(argument instanceof Argument.Text(String text) && text != null && text.endsWith(" "));
        }
    }

    /** {@code fields} may still grow. */
    void addRow(int operation, long tableId, Map<Integer, Argument> values, List<ResultField> fields) {
        rowsByTable.computeIfAbsent(tableId, _ -> new ArrayList<>()).add(new Row(operation, values, fields));
    }

    /** Forgets all rows, because an operation may have removed their keys. */
    void clear() {
        rowsByTable.clear();
    }

    boolean containsParent(WrittenReference reference, List<Argument> arguments) {
        Map<Integer, Argument> key = new HashMap<>();
        for (int index = 0; index < arguments.size(); index++) {
            key.put(reference.parentColumns().get(index).id(), arguments.get(index));
        }
        return containsRow(reference.parentId(), key);
    }

    /** {@code key} has the values of a unique key, by column id. */
    boolean containsRow(long tableId, Map<Integer, Argument> key) {
        return rowsByTable.getOrDefault(tableId, List.of()).reversed().stream()
                .limit(MAX_SEARCHED_ROW_COUNT)
                .anyMatch(row ->
                        key.entrySet().stream().allMatch(value -> row.hasValue(value.getKey(), value.getValue())));
    }
}
