package dev.slicerelay.capture.catalog;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import org.jspecify.annotations.Nullable;

/**
 * A column of a leaf relation, replicated or not. A catalog state has many, so each is stored as a JSON array.
 *
 * @param number its number in the leaf relation, which is never reused
 * @param typeId its type without domains, and text for varchar
 * @param expressionId the object id of a virtual column's expression, which each SET EXPRESSION replaces, or else 0
 * @param version the {@code xmin} of its catalog row
 * @param missingValue the text of its value in the rows that were written before it was added
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"number", "columnId", "typeId", "textForm", "expressionId", "version", "missingValue"})
public record Attribute(
        int number,
        int columnId,
        long typeId,
        TextForm textForm,
        long expressionId,
        long version,
        @Nullable String missingValue) {
    /**
     * Whether a record's text can be obsolete undetectably. Between two horizons, a column can have another type without a
     * rewrite, and a new column can be written by a trigger that does not yet fix the settings that its type depends on.
     */
    enum TextForm {
        /** {@code RecordParser} refuses any such text. */
        VERIFIABLE,
        /** The text of a new column may be obsolete. That of an existing one is not, because no cast leads back to its type. */
        UNVERIFIABLE,
        /** A user-defined binary cast leads to the type, so any change of the column may hide obsolete text. */
        CUSTOM_CAST,
        /** The text depends on settings that the relation's trigger does not fix. See {@code TriggerUpgrader}. */
        WRITER_DEPENDENT
    }

    /** Returns whether records since a state with {@code previous}, or without the column, may have undetectably obsolete text. */
    public boolean mayHideObsoleteText(@Nullable Attribute previous) {
        if (previous != null && previous.textForm == TextForm.WRITER_DEPENDENT) {
            return true;
        }
        return switch (textForm) {
            case WRITER_DEPENDENT -> true;
            case VERIFIABLE -> false;
            case UNVERIFIABLE -> previous == null;
            case CUSTOM_CAST -> previous == null || previous.version != version;
        };
    }
}
