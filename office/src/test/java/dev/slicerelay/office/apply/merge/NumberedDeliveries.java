package dev.slicerelay.office.apply.merge;

import dev.slicerelay.office.apply.jdbc.TestOffice;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Merged deliveries whose rows are a function of the horizon, so that one query can check any snapshot. */
final class NumberedDeliveries {
    /** Returns {@code ok} if the file is intact and has exactly the rows of its position. */
    static final String CHECK = """
            SELECT CASE WHEN count(*) = 100 + horizon * 617 % 1500 AND max(p.id) = count(*) - 1 \
              AND min(code = p.id || '/' || horizon AND length(name) = (p.id * 31 + horizon) % 3000) \
              THEN (SELECT integrity_check FROM pragma_integrity_check) ELSE 'wrong rows at ' || horizon END \
            FROM _slicerelay_state LEFT JOIN product p""";

    private NumberedDeliveries() {}

    static TestOffice openOffice(Path file) throws SQLException {
        return new TestOffice(TestOffice.Engine.SQLITE, file.toString(), 0);
    }

    static int getHorizon(TestOffice office) {
        return (int) office.getDatabase().getReport().position().horizon();
    }

    /** Rewrites every row, and inserts or deletes some. Returns false if the merge was declined. */
    static boolean deliverNext(TestOffice office) {
        int horizon = getHorizon(office) + 1;
        int oldCount = horizon == 1 ? 0 : countRows(horizon - 1);
        int newCount = countRows(horizon);
        List<String> changes = new ArrayList<>();
        for (int id = 0; id < Math.max(oldCount, newCount); id++) {
            String values = "|" + id + "/" + horizon + "|" + "x".repeat((id * 31 + horizon) % 3000) + "|null";
            changes.add(id >= newCount ? "-product|" + id : (id < oldCount ? "~" : "+") + "product|" + id + values);
        }
        if (Boolean.getBoolean("slicerelay.splitsMerges")) {
            // The products' inserts and updates are then one segment, and the price and their deletes another.
            changes.add((horizon == 1 ? "+" : "~") + "price|1|0|" + horizon + ".00");
            office.deliverChunks(new SimulatedArrival(office.encodeChanges(changes), () -> {}));
        } else {
            office.deliverChanges(changes);
        }
        return office.findMergeWarning().isEmpty();
    }

    private static int countRows(int horizon) {
        return 100 + horizon * 617 % 1500;
    }
}
