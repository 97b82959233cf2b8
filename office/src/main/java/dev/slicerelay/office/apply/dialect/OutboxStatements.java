package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.OfficeWrite;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** The SQL of the outbox and of its views that differs between databases. The caller provides the transaction. */
public interface OutboxStatements {
    List<String> TABLE_NAMES =
            List.of("slicerelay_outbox_entry", "slicerelay_outbox_operation", "slicerelay_outbox_schema");

    /** The expressions of a JSON value, and of its type if the value does not show that. */
    record Member(String value, String type) {
        /** The member in a row of {@link OutboxStatements#formatMembers}. */
        public static final Member CURRENT = new Member("m.value", "m.type");
    }

    /** Returns the resource {@code outbox/name}, with each {@code {placeholder}} replaced. */
    static String loadTemplate(String name, Map<String, String> placeholders) {
        String sql = SqlText.loadResource("outbox/" + name)
                .replace(
                        "{is_settled}",
                        "(e.receipt_number IS NOT NULL OR e.lost_micros IS NOT NULL AND e.lost_micros = (SELECT created_micros FROM _slicerelay_state))")
                .replace("{has_receipt}", "EXISTS (SELECT 1 FROM _slicerelay_outbox_receipt r WHERE r.nonce = e.nonce)")
                .replace("{max_bytes}", Integer.toString(OfficeWrite.MAX_OPERATIONS_BYTES))
                .replace("{max_id_length}", Integer.toString(OfficeWrite.MAX_ID_LENGTH));
        for (Map.Entry<String, String> placeholder : placeholders.entrySet()) {
            sql = sql.replace("{" + placeholder.getKey() + "}", placeholder.getValue());
        }
        return sql;
    }

    /** Returns the name of an object that is stored beside the state tables. */
    TableName getStateName(String name) throws SQLException;

    /** Creates the outbox's tables, unless they exist, and returns whether it has. */
    boolean createTables() throws SQLException;

    /** Creates the views and triggers that no schema change affects, unless they exist. */
    void createFixedViews() throws SQLException;

    /** Returns the views that {@link #putView} has created, under their present names. */
    List<TableName> listViews() throws SQLException;

    /** Creates or replaces the read-only view, unless it already has {@code query}, whose columns are {@code columnNames}. */
    void putView(TableName view, List<String> columnNames, String query) throws SQLException;

    /**
     * Makes {@code view} depend on no table, until {@link #putView} creates it as {@code nextName}. Local views that read it stay valid.
     *
     * @param nextColumnNames the new name of each column that has one
     */
    void detachView(TableName view, TableName nextName, Map<String, String> nextColumnNames) throws SQLException;

    /** Returns whether DDL on any table takes time for every view, so that a migration is faster without them all. */
    boolean resolvesViewsInDdl();

    /** Drops {@code view}, or leaves it empty if a local view reads it. */
    void removeView(TableName view) throws SQLException;

    /** Makes a reader's connection run each statement in a transaction of its own. */
    void endSnapshot() throws SQLException;

    /** Returns a query for {@link dev.slicerelay.office.apply.OutboxReader#readVersion}. */
    String formatVersionQuery();

    String formatLiteral(String text);

    /** Returns {@code name}, shortened as far as the database requires, with {@code suffix}, which is ASCII. */
    default TableName appendSuffix(TableName name, String suffix) throws SQLException {
        return new TableName(name.namespace(), name.name() + suffix);
    }

    /** Returns the {@code FROM} item {@code m}, with a {@code key} for each member of the object {@code section} in the operation {@code o}. */
    String formatMembers(String section);

    /**
     * Returns the member {@code name} of the object {@code section} in the operation {@code o}. Both are expressions.
     *
     * @param isPlainName whether the name has only ASCII letters, digits and underscores
     */
    Member formatMember(String section, String name, boolean isPlainName);

    /** Returns the untyped value of {@code member}. A reference yields the value that it names, or NULL if that is not known yet. */
    String formatMemberValue(Member member);

    /** Returns {@code WRITE_ID:INDEX:COLUMN} if {@code member} is a reference, and else NULL. */
    String formatReference(Member member);

    /** Converts an untyped value to the form in which {@code local} stores it. It never fails. */
    String formatConversion(Column column, LocalColumn local, String value);

    /** Converts an untyped value to a number that {@code sum} accepts. */
    String formatNumber(String value);

    /** Returns the sum of a stored value and a number. It never fails. */
    String formatSum(Column column, LocalColumn local, String storedValue, String number);

    /** Gives a value the type of {@link #formatStoredColumn}, so that a condition on a union of both can use an index. */
    String formatComputedColumn(Column column, LocalColumn local, String storedValue);

    String formatStoredColumn(Column column, LocalColumn local, String columnName);
}
