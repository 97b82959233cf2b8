package dev.slicerelay.capture.catalog;

import dev.slicerelay.rules.catalog.TableIdentity;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * When catalog states first saw the enum labels that a table uses.
 *
 * <p>A label that is new in a state may have had other names since the previous one, and the catalog keeps no trace of
 * them. ALTER TYPE locks no table, so a writer can commit an old name at any later time. A renamed label counts as new.
 * So a record of a transaction that began before that state is reliable only if each of its values of a
 * user-defined type is NULL or a label that was known earlier.
 *
 * @param lastAdditionXid the transaction id of the last state that saw a new label or composite type
 * @param labelXids for each column of a user-defined type, the transaction id of the state that first saw each label.
 *     A column that is not a plain enum has no labels.
 */
public record LabelHistory(long lastAdditionXid, Map<Integer, Map<String, Long>> labelXids) {
    static final LabelHistory EMPTY = new LabelHistory(0, Map.of());

    private static final String READ_LABELS = Sql.getResource(LabelHistory.class, "read-column-labels.sql");

    /** Returns the next history, in which labels whose version is not among {@code knownVersions} date from {@code xid}. */
    LabelHistory readNext(Connection connection, TableIdentity table, Set<String> knownVersions, long xid)
            throws SQLException {
        record Label(
                int columnId,
                @Nullable String text,
                @Nullable String version) {}
        Map<Integer, Map<String, Long>> nextXids = new HashMap<>();
        for (Label label : Sql.queryRows(
                connection,
                READ_LABELS,
                row -> new Label(table.getColumnId(row.getInt(1)), row.getString(2), row.getString(3)),
                table.relationId())) {
            Map<String, Long> xids = nextXids.computeIfAbsent(label.columnId, _ -> new HashMap<>());
            if (label.text != null) {
                Map<String, Long> knownXids = knownVersions.contains(label.version)
                        ? labelXids.getOrDefault(label.columnId, Map.of())
                        : Map.of();
                xids.put(label.text, knownXids.getOrDefault(label.text, xid));
            }
        }
        return new LabelHistory(xid, nextXids);
    }

    /** Returns whether the non-NULL {@code text} that transaction {@code xid} recorded is still the value's text. */
    public boolean isReliable(int columnId, Supplier<String> text, long xid) {
        Map<String, Long> xids = labelXids.get(columnId);
        return xids == null || xid >= xids.getOrDefault(text.get(), lastAdditionXid);
    }
}
