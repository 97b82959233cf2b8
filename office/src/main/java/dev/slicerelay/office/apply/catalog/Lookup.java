package dev.slicerelay.office.apply.catalog;

import dev.slicerelay.model.Column;
import java.util.List;

/**
 * A query for the first row that matches some values of an input row.
 *
 * @param outputs the SQL select list
 * @param from the SQL FROM clause
 * @param locking whether other connections must be kept from changing or referencing the row found
 * @param findsAll whether the query returns the other matching rows too
 */
public record Lookup(String outputs, String from, List<Match> matches, boolean locking, boolean findsAll) {
    public Lookup(String outputs, String from, List<Match> matches, boolean locking) {
        this(outputs, from, matches, locking, false);
    }

    public Lookup withAllRows() {
        return new Lookup(outputs, from, matches, locking, true);
    }

    /**
     * The condition that {@code expression}, which has the type of {@code localColumn}, equals one value of the input row.
     *
     * @param normalized whether the value is compared without padding or trailing zeros, since the two types differ
     */
    public record Match(
            String expression,
            LocalTable.LocalColumn localColumn,
            int valueIndex,
            Column valueColumn,
            boolean normalized) {
        public String castType() {
            return localColumn.castType();
        }
    }
}
