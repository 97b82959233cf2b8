package dev.slicerelay.office.apply.dialect;

import dev.slicerelay.model.ValueKind;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.catalog.LocalTable.LocalColumn;
import java.util.List;

/** The SQL fragments with which one database saves and restores the values of local columns. */
public interface LocalValueSyntax {
    /** Returns the column type that holds a saved value of any type. */
    String getSavedType();

    String quoteLiteral(String text);

    /** Returns the text form of a key column's {@code expression}. It is equal for equal values of different types. */
    String formatKeyText(String expression, ValueKind kind, LocalColumn column);

    /** Returns the text of a JSON array of the comma-separated {@code expressions}. */
    String formatJsonArray(String expressions);

    /** Converts {@code expression}, which is assignable to {@code column}, to the saved type, compared bytewise. */
    String formatSavedValue(String expression, LocalColumn column);

    /** Converts {@code expression} from the saved type to the type of {@code column}. */
    String formatRestoredValue(String expression, LocalColumn column);

    /**
     * Returns the statements that create the trigger {@code triggerName}. It copies each value that an application writes to
     * {@code replicatedName} to {@code localName}.
     */
    List<String> formatWriteRedirection(String triggerName, LocalTable table, String replicatedName, String localName);

    /** Returns the start of an UPDATE of {@code table} that fails on a conflict, up to the table's name. */
    String formatUpdatePrefix(LocalTable table);
}
