package dev.slicerelay.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replicated column.
 *
 * @param id identifies the column through renames, and when a copy replaces it or its table
 * @param scale the declared scale of a {@link ValueKind#DECIMAL} column; for money, see {@link MoneyText}; for a character(n)
 *     that the source pads to n bytes instead of characters, n; otherwise 0
 * @param sqlType a built-in PostgreSQL type that holds every value exactly: the base type of a domain, and text for
 *     enums, composites and extension types
 * @param initialValue in PostgreSQL's text form, the value that existing rows get when a relay or an office adds the column
 * @param caseFolding for a citext column that is referenced or is the office id, how references to it are compared
 * @param userType the type that a PostgreSQL office prefers to {@code sqlType}
 */
public record Column(
        int id,
        String name,
        ValueKind kind,
        int scale,
        String sqlType,
        boolean notNull,
        @Nullable String initialValue,
        @Nullable CaseFolding caseFolding,
        @Nullable UserType userType) {
    /** Creates a column of a built-in type. */
    public Column(
            int id,
            String name,
            ValueKind kind,
            int scale,
            String sqlType,
            boolean notNull,
            @Nullable String initialValue) {
        this(id, name, kind, scale, sqlType, notNull, initialValue, null, null);
    }

    /** Creates a column whose initial value is NULL. */
    public Column(int id, String name, ValueKind kind, int scale, String sqlType, boolean notNull) {
        this(id, name, kind, scale, sqlType, notNull, null);
    }

    /** Returns a column that stands for the type of a constant. */
    public static Column forType(ValueKind kind, String sqlType) {
        return new Column(0, "", kind, 0, sqlType, false);
    }

    public Column withCaseFolding(CaseFolding folding) {
        return new Column(id, name, kind, scale, sqlType, notNull, initialValue, folding, userType);
    }

    public Column withUserType(@Nullable UserType type) {
        return new Column(id, name, kind, scale, sqlType, notNull, initialValue, caseFolding, type);
    }

    public boolean hasEnumType() {
        return userType != null && userType.isEnum();
    }

    public Column withId(int newId) {
        return new Column(newId, name, kind, scale, sqlType, notNull, initialValue, caseFolding, userType);
    }

    public Column withKind(ValueKind newKind, int newScale) {
        return new Column(id, name, newKind, newScale, sqlType, notNull, initialValue, caseFolding, userType);
    }

    public Column withInitialValue(@Nullable String value) {
        return new Column(id, name, kind, scale, sqlType, notNull, value, caseFolding, userType);
    }

    /** Returns {@code columns} with only the properties that affect images: their ids and types. */
    public static List<Column> getLayout(List<Column> columns) {
        return columns.stream()
                .map(column -> new Column(column.id, "", column.kind, column.scale, column.sqlType, false))
                .toList();
    }
}
