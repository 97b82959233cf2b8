package dev.slicerelay.office.apply.changelog;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.ForeignKey;
import dev.slicerelay.model.RowReader;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.Warning;
import dev.slicerelay.office.apply.catalog.ValueCodec;
import dev.slicerelay.office.apply.dialect.Dialect;
import dev.slicerelay.protocol.Message;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Announces the changes of some tables in {@code slicerelay_change}, in the transactions that make them.
 *
 * <p>Invariant: each change of a logged table is followed by an entry for its key or for the whole table, with an id above every earlier
 * one. Ids derive from the count of commits, so they rise even if the application empties the table. Not thread-safe.
 */
public final class ChangeLog {
    private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);
    private static final long IDS_PER_COMMIT = 1_000_000;

    /** The other ids are for entries of whole tables, also those that {@link #prepareTables} adds between commits. */
    private static final int MAX_KEYS_PER_COMMIT = 500_000;

    private static final long FIRST_ID_AFTER_COMMIT = 900_000;

    private final Dialect dialect;
    private final ChangeTable entryTable;

    /** At least the number of each table's entries, which the application deletes. A missing one is unknown. */
    private final Map<String, Long> maxEntryCounts = new HashMap<>();

    private boolean hadBindings;
    private List<String> names = List.of();
    private List<String> unknownNames = List.of();
    private Set<Long> tableIds = Set.of();

    /** The logged tables that the prepared schema adds, and that the database has already. */
    private final Set<Long> adoptedIds = new HashSet<>();

    private @Nullable Schema preparedSchema;

    /** In an overlay, whose stored schema is already the delivered one, the schema from before the commit. */
    private @Nullable Schema schemaBeforeMerge;

    public ChangeLog(Dialect dialect) {
        this.dialect = dialect;
        entryTable = new ChangeTable(dialect);
    }

    /** Must precede all other calls. The caller provides a transaction. */
    public void readState() throws SQLException {
        hadBindings = !entryTable.readBindings().isEmpty();
    }

    /** Sets the tables to log, by the names that the rules file would have for them. */
    public void setTableNames(List<String> tableNames) {
        names = tableNames;
        preparedSchema = null;
    }

    /** Returns whether {@link #prepareTables} must precede a transaction under {@code schema}. */
    public boolean needsPreparation(Schema schema) {
        return (hadBindings || !names.isEmpty()) && !schema.equals(preparedSchema);
    }

    /** Makes the next transaction check the tables, after a failure that may have come from them or undone their preparation. */
    public void invalidateTables() {
        preparedSchema = null;
    }

    /**
     * Creates the table, and binds the names to the tables of {@code next}. A bound name follows its table through renames. The caller
     * provides a transaction of its own, after commit {@code commitCount}. Returns whether anything was written.
     */
    public boolean prepareTables(@Nullable Schema stored, Schema next, long commitCount) throws SQLException {
        Map<String, Long> previous = entryTable.readBindings();
        Map<String, Long> bindings = bindNames(previous, next);
        boolean createsTable = !names.isEmpty() && !entryTable.hasEntryTable();
        if (createsTable) {
            entryTable.createEntryTable();
        }
        if (!bindings.equals(previous)) {
            entryTable.replaceBindings(bindings);
        }
        tableIds = new HashSet<>(bindings.values());
        // The delivery may remove a table, and give its name to another.
        names.stream().map(previous::get).filter(Objects::nonNull).forEach(tableIds::add);
        adoptedIds.clear();
        List<String> unloggedNames = new ArrayList<>();
        for (Table table : next.tables()) {
            if (!tableIds.contains(table.id())) {
                continue;
            }
            if (findTable(stored, table.id()).isEmpty()) {
                if (dialect.getSchemaStatements().hasRelation(dialect.getTableName(table))) {
                    adoptedIds.add(table.id());
                }
            } else if (createsTable || !previous.containsValue(table.id())) {
                unloggedNames.add(table.getDisplayName());
            }
        }
        if (!unloggedNames.isEmpty()) {
            EntryList entries = new EntryList(
                    1 + Math.max(entryTable.readLastId(), commitCount * IDS_PER_COMMIT + FIRST_ID_AFTER_COMMIT));
            unloggedNames.forEach(entries::addWholeTable);
            insertEntries(entries);
        }
        preparedSchema = next;
        return createsTable || !bindings.equals(previous);
    }

    private Map<String, Long> bindNames(Map<String, Long> previous, Schema schema) {
        Map<String, Long> bindings = new HashMap<>();
        List<String> unknown = new ArrayList<>();
        for (String name : names) {
            Optional<Table> table = findTable(schema, name)
                    .or(() -> Optional.ofNullable(previous.get(name)).flatMap(id -> findTable(schema, id)));
            table.ifPresentOrElse(found -> bindings.put(name, found.id()), () -> unknown.add(name));
        }
        boolean isNew = !unknown.equals(unknownNames);
        unknownNames = unknown;
        if (isNew) {
            listWarnings().forEach(warning -> LOG.warn("{}", warning.text()));
        }
        return bindings;
    }

    private static Optional<Table> findTable(Schema schema, String name) {
        String displayName = name.replaceFirst("^public\\.", "");
        return schema.tables().stream()
                .filter(table -> table.getDisplayName().equals(displayName))
                .findAny()
                .or(() -> schema.tables().stream()
                        .filter(table -> table.getDisplayName().equalsIgnoreCase(displayName))
                        .findFirst());
    }

    private static Optional<Table> findTable(@Nullable Schema schema, long tableId) {
        return schema == null
                ? Optional.empty()
                : schema.tables().stream()
                        .filter(table -> table.id() == tableId)
                        .findAny();
    }

    public List<Warning> listWarnings() {
        return unknownNames.isEmpty()
                ? List.of()
                : List.of(new Warning(
                        Warning.Kind.LOGGED_TABLE_UNKNOWN,
                        "--change-log names tables that the office does not receive: " + String.join(", ", unknownNames)
                                + ". Correct the option, or add a rule for them."));
    }

    /** Returns the recorder of a transaction that leads from {@code storedSchema} to the prepared schema {@code next}. */
    public ChangeRecorder createRecorder(@Nullable Schema storedSchema, Schema next) {
        Schema stored = schemaBeforeMerge == null ? storedSchema : schemaBeforeMerge;
        if (tableIds.isEmpty()) {
            return ChangeRecorder.NONE;
        }
        Map<Long, TableChanges> tables = new LinkedHashMap<>();
        for (Table table : next.tables()) {
            if (tableIds.contains(table.id())) {
                TableChanges changes = new TableChanges(table);
                tables.put(table.id(), changes);
                Table previous = findTable(stored, table.id()).orElse(null);
                if ((stored == null || previous == null)
                        ? adoptedIds.contains(table.id())
                        : (!stored.equals(next) && isMigrated(stored, previous, next, table))) {
                    changes.markWholeTable();
                }
            }
        }
        for (Table table : stored == null ? List.<Table>of() : stored.tables()) {
            if (tableIds.contains(table.id()) && !tables.containsKey(table.id())) {
                tables.computeIfAbsent(table.id(), _ -> new TableChanges(table)).markWholeTable();
            }
        }
        return new ChangeRecorder(tables);
    }

    /** Returns whether a migration may change the table's rows by itself, as it also does when it converts their references. */
    private static boolean isMigrated(Schema stored, Table previous, Schema next, Table table) {
        if (!previous.getDisplayName().equals(table.getDisplayName())
                || !previous.keyColumns().equals(table.keyColumns())
                || !describeColumns(previous.columns()).equals(describeColumns(table.columns()))) {
            return true;
        }
        for (ForeignKey key : stored.foreignKeys()) {
            Table parent = stored.getTable(key.parentTable());
            if (stored.getTable(key.childTable()).id() == table.id()
                    && findTable(next, parent.id())
                            .filter(nextParent -> !describeKey(nextParent).equals(describeKey(parent)))
                            .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private static List<Column> describeKey(Table table) {
        return describeColumns(table.getColumns(table.keyColumns()));
    }

    private static List<Column> describeColumns(Collection<Column> columns) {
        return columns.stream().map(column -> column.withInitialValue(null)).toList();
    }

    /** Returns this log on {@code overlay}, a page merge's uncommitted version, from which it deletes the merge's {@link #listEntries}. */
    public ChangeLog takeOverCommit(Dialect overlay, @Nullable Schema stored, long commitCount) throws SQLException {
        ChangeLog copy = new ChangeLog(overlay);
        copy.tableIds = tableIds;
        copy.schemaBeforeMerge = stored;
        maxEntryCounts.clear();
        if (!tableIds.isEmpty()) {
            overlay.getSession()
                    .executeUpdate(
                            "DELETE FROM " + LoggedChange.TABLE_NAME + " WHERE change_id >= ?",
                            commitCount * IDS_PER_COMMIT);
        }
        return copy;
    }

    /** Returns the entries of a transaction that will apply all {@code chunks} without SQL, as commit {@code commitCount}. */
    public List<LoggedChange> listEntries(
            @Nullable Schema stored, Schema next, Iterable<Message.Chunk> chunks, long commitCount)
            throws SQLException {
        ChangeRecorder recorder = createRecorder(stored, next);
        recorder.addChunks(next, chunks, (_, _) -> false);
        try {
            return listEntries(recorder, commitCount);
        } catch (SQLException e) {
            invalidateTables();
            throw e;
        }
    }

    private EntryList listEntries(ChangeRecorder recorder, long commitCount) throws SQLException {
        ValueCodec codec = dialect.getRowStatements().getCodec();
        EntryList entries = new EntryList(commitCount * IDS_PER_COMMIT);
        for (TableChanges changes : recorder.listTables()) {
            Table table = changes.getTable();
            String name = table.getDisplayName();
            NetChanges effects = changes.reduceWrites();
            if (changes.isWholeTable()
                    || entries.size() + effects.size() > MAX_KEYS_PER_COMMIT
                    || !tryReserveEntries(name, effects.size())) {
                entries.addWholeTable(name);
                maxEntryCounts.remove(name);
                continue;
            }
            List<Column> columns = table.getColumns(table.keyColumns());
            RowReader reader = new RowReader(columns);
            entries.addPart(
                    effects.size(),
                    (id, index) -> new LoggedChange(
                            id,
                            name,
                            KeyJson.formatKey(codec, columns, reader.wrap(effects.getKey(index))),
                            effects.getOperationName(index)));
        }
        return entries;
    }

    private boolean tryReserveEntries(String tableName, int count) throws SQLException {
        if (count == 0) {
            return true;
        }
        Long known = maxEntryCounts.get(tableName);
        long total = count
                + (known != null && known + count <= TableChanges.MAX_ENTRY_COUNT
                        ? known
                        : entryTable.countEntries(tableName));
        maxEntryCounts.put(tableName, total);
        return total <= TableChanges.MAX_ENTRY_COUNT;
    }

    /** Stores what {@code recorder} has, in the open transaction, which will be commit {@code commitCount}. */
    public void writeEntries(ChangeRecorder recorder, long commitCount) throws SQLException {
        try {
            insertEntries(listEntries(recorder, commitCount));
        } catch (SQLException e) {
            invalidateTables();
            throw e;
        }
    }

    private void insertEntries(EntryList entries) throws SQLException {
        for (LoggedChange entry : entries.listWholeTables()) {
            entryTable.deleteEntries(entry.tableName(), entry.id());
        }
        entryTable.insertEntries(entries);
    }
}
