package dev.slicerelay.office.apply.sql;

import dev.slicerelay.io.FileOperations;
import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.Table;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Builds SQL text that both dialects accept. */
public final class SqlText {
    /** The prefix of every table, index, constraint and trigger name that the office chooses. */
    public static final String OWN_PREFIX = "_slicerelay_";

    private SqlText() {}

    public static String quoteName(String name) {
        return Statements.quoteIdentifier(name);
    }

    public static String quoteNames(List<String> names) {
        return joinEach(names, ", ", SqlText::quoteName);
    }

    public static List<String> getColumnNames(Table table, List<Integer> columns) {
        return table.getColumns(columns).stream().map(Column::name).toList();
    }

    public static <T> String joinEach(List<T> elements, String delimiter, Function<T, String> formatter) {
        return joinRange(elements.size(), delimiter, index -> formatter.apply(elements.get(index)));
    }

    public static String joinRange(int count, String delimiter, IntFunction<String> formatter) {
        StringJoiner joiner = new StringJoiner(delimiter);
        for (int index = 0; index < count; index++) {
            joiner.add(formatter.apply(index));
        }
        return joiner.toString();
    }

    public static String loadResource(String name) {
        return FileOperations.readResource(SqlText.class, name + ".sql");
    }
}
