package dev.slicerelay.rules.catalog;

import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.ValueKind;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A source type, after domains are resolved.
 *
 * @param name the SQL name, without a type modifier
 * @param parts what a value is or contains, through domains, arrays, composites and ranges
 * @param enumLabels the labels of an enum in their sort order; empty for other types
 * @param caseFolding for citext, unless the database's encoding or locale has rules that it cannot express
 */
public record SourceType(
        String name,
        boolean composite,
        Set<Part> parts,
        List<String> enumLabels,
        @Nullable CaseFolding caseFolding) {
    private static final Set<String> STRING_TYPES = Set.of("text", "character varying", "bpchar", "name");
    private static final Set<String> CANONICAL_TEXT_TYPES = Set.of(
            "uuid",
            "inet",
            "cidr",
            "macaddr",
            "macaddr8",
            "\"bit\"",
            "bit varying",
            "\"char\"",
            "oid",
            "money",
            "pg_lsn",
            "time with time zone",
            "int4range",
            "int8range",
            "daterange",
            "tsrange",
            "tstzrange",
            "smallint[]",
            "integer[]",
            "bigint[]",
            "text[]",
            "character varying[]",
            "uuid[]");

    /** The values whose text does not identify them by itself. */
    public enum Part {
        /** The current name of a catalog object. */
        OBJECT_NAME,
        /** The id of a large object. */
        LARGE_OBJECT,
        MONEY
    }

    public static SourceType forName(String name) {
        return new SourceType(name, false, Set.of(), List.of(), null);
    }

    /** Returns the kind of this type's values when no precision is declared. */
    public ValueKind getKind() {
        return switch (name) {
            case "smallint", "integer", "bigint" -> ValueKind.INTEGER;
            case "boolean" -> ValueKind.BOOLEAN;
            case "real" -> ValueKind.REAL;
            case "double precision" -> ValueKind.DOUBLE;
            case "numeric" -> ValueKind.NUMERIC;
            case "date" -> ValueKind.DATE;
            case "time without time zone" -> ValueKind.TIME;
            case "timestamp without time zone" -> ValueKind.TIMESTAMP;
            case "timestamp with time zone" -> ValueKind.TIMESTAMPTZ;
            case "bpchar" -> ValueKind.PADDED_TEXT;
            case "bytea" -> ValueKind.BYTES;
            default -> ValueKind.TEXT;
        };
    }

    public boolean isString() {
        return STRING_TYPES.contains(name);
    }

    /** Returns whether this is a string type, or citext with a known equality. */
    public boolean isComparableText() {
        return isString() || caseFolding != null;
    }

    public boolean isExactNumber() {
        return getKind() == ValueKind.INTEGER || getKind() == ValueKind.NUMERIC;
    }

    public boolean isNumber() {
        return isExactNumber() || getKind() == ValueKind.REAL || getKind() == ValueKind.DOUBLE;
    }

    /** Returns false for types such as interval, citext and jsonb, whose equality cannot be decided from images. */
    public boolean hasImageEquality() {
        return getKind() != ValueKind.TEXT
                || isString()
                || !enumLabels.isEmpty()
                || CANONICAL_TEXT_TYPES.contains(name);
    }
}
