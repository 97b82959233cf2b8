package dev.slicerelay.model;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognizes the type changes that only extend the range of a column. */
final class TypeWidening {
    private static final List<String> INTEGER_TYPES = List.of("smallint", "integer", "bigint");
    private static final Pattern STRING_TYPE = Pattern.compile("text|character varying(?:\\((\\d+)\\))?");
    private static final Pattern DECIMAL_TYPE = Pattern.compile("numeric\\((\\d+),.*");

    private TypeWidening() {}

    /** Returns whether every office converts every value of {@code from} to a value of {@code to} with the same image. */
    static boolean keepsValues(Column from, Column to) {
        return from.kind() == to.kind()
                && from.scale() == to.scale()
                && (from.sqlType().equals(to.sqlType()) || (getWidth(from) >= 0 && getWidth(from) <= getWidth(to)));
    }

    /** Returns the rank of the type among those of its kind and scale that differ only in their range, or -1 for any other. */
    private static int getWidth(Column column) {
        if (column.kind() == ValueKind.INTEGER) {
            return INTEGER_TYPES.indexOf(column.sqlType());
        }
        Matcher type = (column.kind() == ValueKind.DECIMAL ? DECIMAL_TYPE : STRING_TYPE).matcher(column.sqlType());
        if (!type.matches()) {
            return -1;
        }
        return type.group(1) == null ? Integer.MAX_VALUE : Integer.parseInt(type.group(1));
    }
}
