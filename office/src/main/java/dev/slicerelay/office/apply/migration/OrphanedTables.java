package dev.slicerelay.office.apply.migration;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.LocalCatalog.LocalForeignKey;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.office.apply.rows.LocalValues;
import dev.slicerelay.office.apply.rows.OverwrittenValues;
import dev.slicerelay.office.apply.rows.UnconvertedValues;
import dev.slicerelay.office.apply.sql.SqlText;
import dev.slicerelay.office.apply.sql.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Warns of local rows whose parents did not return after {@link TableReloads}, for as long as there are any. Their tables are
 * listed in {@code _slicerelay_orphaned_table}. It polls the warnings of {@link UnconvertedValues}, {@link LocalValues} and {@link OverwrittenValues} too. Not thread-safe.
 */
public final class OrphanedTables {
    /** The interval between two scans, in multiples of the duration of one. */
    private static final int SCAN_INTERVAL_FACTOR = 100;

    private final Dialect dialect;
    private @Nullable Schema scannedSchema;
    private List<Warning> warnings = List.of();
    private long nextScanNanos;

    public OrphanedTables(Dialect dialect) {
        this.dialect = dialect;
    }

    static void recordIfOrphaned(Dialect dialect, LocalForeignKey key) throws SQLException {
        if (hasChild(dialect, key, "NOT EXISTS")) {
            dialect.getSession()
                    .executeUpdate(
                            "INSERT INTO _slicerelay_orphaned_table VALUES (?, ?) ON CONFLICT DO NOTHING",
                            key.child().namespace(),
                            key.child().name());
        }
    }

    /** {@code parentTest} is EXISTS or NOT EXISTS. */
    static boolean hasChild(Dialect dialect, LocalForeignKey key, String parentTest) throws SQLException {
        return dialect.getSession()
                .hasRows("SELECT 1 FROM " + dialect.readRowSource(key.child()) + " c WHERE "
                        + SqlText.joinEach(
                                key.childColumns(),
                                "",
                                column -> "c." + SqlText.quoteName(column) + " IS NOT NULL AND ")
                        + parentTest + " (SELECT 1 FROM " + dialect.readRowSource(key.parent()) + " p WHERE "
                        + key.formatJoin("c")
                        + ")");
    }

    /** Makes the next poll scan, even if the last one found nothing. */
    public void requestScan() {
        scannedSchema = null;
    }

    /** Must be called outside a transaction. {@code schema} is the committed one. */
    public List<Warning> pollWarnings(Schema schema) throws SQLException {
        long startNanos = System.nanoTime();
        if (!schema.equals(scannedSchema) || (!warnings.isEmpty() && startNanos - nextScanNanos >= 0)) {
            try {
                List<Warning> found = scanTables();
                found.addAll(UnconvertedValues.listWarnings(dialect, schema));
                found.addAll(new LocalValues(dialect).listWarnings(schema));
                found.addAll(new OverwrittenValues(dialect).listWarnings());
                warnings = found;
            } finally {
                dialect.getTransactions().rollbackTransaction();
            }
            scannedSchema = schema;
            nextScanNanos = startNanos + (System.nanoTime() - startNanos) * SCAN_INTERVAL_FACTOR;
        }
        return warnings;
    }

    private List<Warning> scanTables() throws SQLException {
        List<Warning> found = new ArrayList<>();
        for (TableName table : dialect.getSession()
                .queryList(
                        "SELECT table_namespace, table_name FROM _slicerelay_orphaned_table ORDER BY 1, 2",
                        result -> new TableName(result.getString(1), result.getString(2)))) {
            for (LocalForeignKey key : dialect.readCatalog().getForeignKeysFrom(table)) {
                if (dialect.readCatalog().findTable(key.parent()) != null && hasChild(dialect, key, "NOT EXISTS")) {
                    found.add(
                            new Warning(
                                    Warning.Kind.FOREIGN_KEY_UNMET,
                                    "Table " + table + " references rows of table " + key.parent()
                                            + " that did not return after its key changed at the source. Correct or delete the referencing rows."));
                    break;
                }
            }
        }
        return found;
    }
}
