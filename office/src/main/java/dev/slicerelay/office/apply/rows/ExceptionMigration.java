package dev.slicerelay.office.apply.rows;

import dev.slicerelay.model.LabelRenames;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SchemaDiff;
import dev.slicerelay.model.TableDiff;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.protocol.RowStub;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Converts exceptions to another schema as the relay converts its rows, so that a schema change needs no comparison. It discards
 * those of a table whose change is not {@link TableDiff#isPredictable predictable} or renames an enum label, because
 * the relay compares that table.
 */
public final class ExceptionMigration {
    private final StateTables stateTables;
    private final Schema stored;
    private final Schema next;
    private final SchemaDiff diff;

    /** The next index of each table whose exceptions survive, by its stored index. */
    private final Map<Integer, Integer> keptTables = new TreeMap<>();

    /** {@code stored} is the local schema, whose first {@code replicatedCount} tables are replicated. */
    public ExceptionMigration(StateTables stateTables, Schema stored, int replicatedCount, Schema next)
            throws SQLException {
        this.stateTables = stateTables;
        this.stored = stored;
        this.next = next;
        diff = SchemaDiff.between(stored, next);
        for (int storedTable : stateTables.listExceptionTables()) {
            int table = diff.getNextIndex(storedTable);
            // A retired table has only deletes.
            if (table != SchemaDiff.ABSENT
                    && (storedTable < replicatedCount
                            ? diff.getTable(table).isPredictable()
                                    && LabelRenames.listByColumn(stored, next, diff, table)
                                            .isEmpty()
                            : diff.getTable(table).keepsKey())) {
                keptTables.put(storedTable, table);
            }
        }
    }

    /** Visits the surviving exceptions of the next schema's {@code table}, with converted images. */
    public void scanExceptions(int table, SqlConsumer<Change> consumer) throws SQLException {
        int storedTable = diff.getPreviousIndex(table);
        if (!keptTables.containsKey(storedTable)) {
            return;
        }
        UnaryOperator<byte[]> converter = createConverter(table);
        stateTables.scanExceptions(storedTable, change -> {
            Change converted =
                    new Change(table, change.key, change.isDelete() ? null : converter.apply(change.getImage()));
            converted.id = change.id;
            consumer.accept(converted);
        });
    }

    /** Stores the converted images and labels, and returns the argument for {@link StateTables#replaceSchema}. */
    public Map<Integer, Integer> convertExceptions() throws SQLException {
        for (int table : keptTables.values()) {
            String storedName = stored.getTable(diff.getPreviousIndex(table)).getDisplayName();
            if (!diff.getTable(table).keepsImages()
                    || !next.getTable(table).getDisplayName().equals(storedName)) {
                scanExceptions(table, change -> stateTables.updateException(next, change));
            }
        }
        return keptTables;
    }

    private UnaryOperator<byte[]> createConverter(int table) {
        if (diff.getTable(table).keepsImages()) {
            return UnaryOperator.identity();
        }
        UnaryOperator<byte[]> converter = diff.getTable(table).createConverter();
        RowReader reader =
                new RowReader(stored.getTable(diff.getPreviousIndex(table)).columns());
        return image -> {
            RowStub stub = RowStub.findStub(reader.wrap(image));
            return stub == null ? converter.apply(image) : stub.encodeImage(converter.apply(image));
        };
    }
}
