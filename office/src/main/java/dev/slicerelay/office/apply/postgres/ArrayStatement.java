package dev.slicerelay.office.apply.postgres;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.BoundTable;
import dev.slicerelay.office.apply.catalog.Lookup;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.protocol.Operation;
import java.util.ArrayList;
import java.util.List;

/** A statement whose input relation, between {@code prefix} and {@code suffix}, has one column for each of {@code values}. */
record ArrayStatement(String prefix, List<Lookup.Match> values, String suffix, String sql) {
    /** Creates a statement with one array parameter for each value. */
    ArrayStatement(String prefix, List<Lookup.Match> values, String suffix) {
        this(prefix, values, suffix, prefix + formatArrays(values) + suffix);
    }

    /** {@code columns} are those of an update. */
    static ArrayStatement createWrite(BoundTable table, Operation operation, List<Integer> columns) {
        return switch (operation) {
            case INSERT -> createInsert(table);
            case UPDATE -> createUpdate(table, columns);
            case DELETE -> createDelete(table);
        };
    }

    private static ArrayStatement createInsert(BoundTable table) {
        List<Lookup.Match> values = table.matchColumns(table.getWritableColumns());
        return new ArrayStatement(
                "INSERT INTO " + table.getSqlName() + " (" + SqlText.joinEach(values, ", ", Lookup.Match::expression)
                        + ") OVERRIDING SYSTEM VALUE SELECT "
                        + SqlText.joinRange(values.size(), ", ", index -> formatValue(values, index)) + " FROM ",
                values,
                "");
    }

    private static ArrayStatement createUpdate(BoundTable table, List<Integer> columns) {
        List<Lookup.Match> values = new ArrayList<>(table.matchColumns(columns));
        values.addAll(table.matchColumns(table.getTable().keyColumns()));
        return new ArrayStatement(
                "UPDATE " + table.getRowSource() + " SET "
                        + SqlText.joinRange(columns.size(), ", ", index -> formatAssignment(values, index)) + " FROM ",
                values,
                " WHERE " + formatEqualities(values, columns.size(), values.size()));
    }

    /** Inserts into {@code stagingName} the table oid and ctid of each stored row, followed by its new values. */
    static ArrayStatement createStagingInsert(BoundTable table, String stagingName) {
        int columnCount = table.getWritableColumns().size();
        ArrayStatement update = createUpdate(table, table.getWritableColumns());
        return new ArrayStatement(
                "INSERT INTO " + stagingName + " SELECT p.tableoid, p.ctid, "
                        + SqlText.joinRange(columnCount, ", ", index -> formatValue(update.values(), index))
                        + " FROM " + table.getRowSource() + " p, ",
                update.values(),
                update.suffix());
    }

    private static ArrayStatement createDelete(BoundTable table) {
        return createJoin(
                "DELETE FROM " + table.getRowSource() + " USING ",
                table.getRowLookup().matches(),
                "");
    }

    /** {@code suffix} follows the condition that each of {@code values} equals its input column. */
    static ArrayStatement createJoin(String prefix, List<Lookup.Match> values, String suffix) {
        return new ArrayStatement(prefix, values, " WHERE " + formatEqualities(values, 0, values.size()) + suffix);
    }

    /** Appends to {@code select} the input under the alias {@code p}, with the names and types of the table's columns. */
    static ArrayStatement createSelection(String select, List<Lookup.Match> values) {
        return new ArrayStatement(
                select + " FROM (SELECT "
                        + SqlText.joinRange(
                                values.size(),
                                "",
                                index -> formatValue(values, index) + " AS "
                                        + values.get(index).expression() + ", ")
                        + "_slicerelay_position FROM ",
                values,
                ") p");
    }

    static ArrayStatement createQuery(Lookup lookup) {
        return createQuery(lookup, lookup.locking() ? " FOR UPDATE" : "");
    }

    static ArrayStatement createQuery(Lookup lookup, String lockingClause) {
        List<Lookup.Match> values = lookup.matches();
        return new ArrayStatement(
                "SELECT found.*, _slicerelay_position FROM ",
                values,
                ", LATERAL (SELECT " + lookup.outputs() + " FROM " + lookup.from() + " WHERE "
                        + formatEqualities(values, 0, values.size()) + (lookup.findsAll() ? "" : " LIMIT 1")
                        + lockingClause + ") found");
    }

    static ArrayStatement createCount(Lookup lookup) {
        List<Lookup.Match> values = lookup.matches();
        if (values.size() == 1 && values.getFirst().valueColumn().kind().isLong()) {
            // One index scan for an array costs a third less than one for each element.
            Lookup.Match value = values.getFirst();
            return new ArrayStatement(
                    "SELECT count(*), 1 AS _slicerelay_position FROM " + lookup.from() + " WHERE " + value.expression()
                            + " " + value.localColumn().equalityOperator() + " ANY (ARRAY(SELECT "
                            + formatValue(values, 0) + " FROM ",
                    values,
                    "))");
        }
        return new ArrayStatement(
                "SELECT count(*), 1 AS _slicerelay_position FROM ",
                values,
                " WHERE EXISTS (SELECT FROM " + lookup.from() + " WHERE " + formatEqualities(values, 0, values.size())
                        + " OFFSET 0)");
    }

    /** Returns the statement for the one input row in a PL/pgSQL record. */
    String formatForRecord(String variable) {
        return prefix + "(SELECT "
                + SqlText.joinRange(values.size(), ", ", index -> variable + "." + SqlText.OWN_PREFIX + index)
                + ") _slicerelay_input" + suffix;
    }

    private static String formatArrays(List<Lookup.Match> values) {
        return "unnest(" + SqlText.joinEach(values, ", ", value -> "?")
                + ") WITH ORDINALITY _slicerelay_input ("
                + SqlText.joinRange(values.size(), ", ", index -> SqlText.OWN_PREFIX + index)
                + ", _slicerelay_position)";
    }

    /** An identity column can only be set to the next value of its sequence, which the caller must have prepared. */
    private static String formatAssignment(List<Lookup.Match> values, int index) {
        Lookup.Match value = values.get(index);
        return value.expression() + " = "
                + (value.localColumn().identitySequence() == null ? formatValue(values, index) : "DEFAULT");
    }

    private static String formatEqualities(List<Lookup.Match> values, int start, int end) {
        return SqlText.joinRange(
                end - start,
                " AND ",
                index -> values.get(start + index).expression() + " "
                        + values.get(start + index).localColumn().equalityOperator() + " "
                        + formatValue(values, start + index));
    }

    /** An integer that is too large for a column must compare as unequal to it, not fail in the cast. */
    private static String formatValue(List<Lookup.Match> values, int index) {
        String type = values.get(index).castType();
        if (type.equals("smallint") || type.equals("integer") || type.equals("bigint")) {
            type = values.get(index).valueColumn().kind() == ValueKind.INTEGER ? "bigint" : "numeric";
        }
        Column column = values.get(index).valueColumn();
        return SqlText.OWN_PREFIX + index + (MoneyText.isMoney(column) ? "::" + MoneyText.getNumericType(column) : "")
                + "::" + type;
    }
}
