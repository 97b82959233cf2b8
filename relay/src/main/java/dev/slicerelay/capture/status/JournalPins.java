package dev.slicerelay.capture.status;

import dev.slicerelay.model.Warning;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** Names the transactions and relays that keep {@code JournalMaintainer} from reclaiming the journal. */
public final class JournalPins {
    private JournalPins() {}

    public static List<Warning> readWarnings(Connection connection) throws SQLException {
        List<String> locks = Sql.queryRows(
                connection,
                Sql.getResource(JournalPins.class, "read-segment-locks.sql"),
                row -> row.getString(1)
                        + " pins the journal with a table lock. The journal grows until that transaction ends.");
        List<String> leases = Sql.queryRows(
                connection,
                Sql.getResource(JournalPins.class, "read-lagging-leases.sql"),
                row -> "Relay " + row.getString(1) + " pins the journal, because its checkpoint is " + row.getLong(2)
                        + " s behind. Its lease expires in " + row.getLong(3)
                        + " s. Start the relay, or read its log.");
        return Stream.concat(locks.stream(), leases.stream())
                .map(text -> new Warning(Warning.Kind.JOURNAL_PINNED, text))
                .toList();
    }
}
