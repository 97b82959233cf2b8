package dev.slicerelay.control;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.slicerelay.source.RecordPack;
import dev.slicerelay.source.Sql;
import dev.slicerelay.source.TableProbe;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads change records and rows of the offices table, and groups them by office id. */
final class OfficeRecords {
    private final Connection connection;
    private final OfficeLayout before;
    private final OfficeLayout after;
    private final Map<Long, List<Fields>> fieldsByLeaf = new HashMap<>();
    private final List<Change> records = new ArrayList<>();
    private final List<Version> tableRows = new ArrayList<>();
    private final Map<String, String> spellings = new HashMap<>();
    private boolean hasUnreadRecord;

    /** {@code id} is in hexadecimal, because only the source can decode and fold it. */
    private record Version(String id, OfficeRow row) {}

    private record Change(
            @Nullable Version oldVersion, @Nullable Version newVersion, boolean isCertain) {}

    /** The meaning of the fields of a row's text. */
    private record Fields(List<String> columnIds, String keyColumnId, List<String> valueColumns) {
        Fields(List<String> columnIds, OfficeLayout layout) {
            this(columnIds, layout.keyColumnId(), layout.listValueColumns());
        }

        @Nullable
        Version parseVersion(@Nullable List<@Nullable String> fields) {
            String id = fields == null ? null : fields.get(columnIds.indexOf(keyColumnId));
            if (fields == null || id == null) {
                return null;
            }
            List<Long> hashes = valueColumns.stream()
                    .map(columnId -> OfficeRow.hashField(fields.get(columnIds.indexOf(columnId))))
                    .toList();
            return new Version(HexFormat.of().formatHex(id.getBytes(ISO_8859_1)), new OfficeRow(valueColumns, hashes));
        }
    }

    /** A record does not name its layout, which is {@code before}, {@code after} or one between them. */
    OfficeRecords(Connection connection, OfficeLayout before, OfficeLayout after) {
        this.connection = connection;
        this.before = before;
        this.after = after;
        for (OfficeLayout layout : List.of(before, after)) {
            layout.leaves()
                    .forEach((leaf, columnIds) -> fieldsByLeaf.merge(
                            leaf,
                            List.of(new Fields(columnIds, layout)),
                            (first, second) -> Stream.concat(first.stream(), second.stream())
                                    .distinct()
                                    .toList()));
        }
    }

    /** Reads the records of the transactions that ended between two snapshots. */
    void readRecords(String earlierSnapshot, String laterSnapshot) throws SQLException {
        Sql.queryRows(
                connection,
                "SELECT * FROM slicerelay.read_relation_records(?::pg_snapshot, ?::pg_snapshot, ?::bigint[]::oid[])",
                row -> addPack(row.getLong(1), row.getBytes(2), row.getBytes(3)),
                earlierSnapshot,
                laterSnapshot,
                fieldsByLeaf.keySet().stream().mapToLong(Long::longValue).toArray());
    }

    /** Reads the table in the snapshot of the connection's transaction, in which it has the layout {@code after}. */
    void readTable() throws SQLException {
        Fields fields = new Fields(List.copyOf(after.columns().keySet()), after);
        List<Optional<Version>> rows;
        try {
            rows = TableProbe.queryRows(
                    connection,
                    after.formatQuery(),
                    row -> Optional.ofNullable(fields.parseVersion(splitFields(ByteBuffer.wrap(row.getBytes(1))))));
        } catch (SQLException e) {
            // An undefined column, or a dropped relation, which has a number in place of its name.
            throw List.of("42703", "42601").contains(String.valueOf(e.getSQLState())) ? createConflict(e) : e;
        }
        for (Optional<Version> row : rows) {
            tableRows.add(row.orElseThrow(() -> createConflict(null)));
        }
    }

    /** Returns whether an insert may have been overlooked, because its layout is unknown or it has no image. */
    boolean hasUnreadRecord() {
        return hasUnreadRecord;
    }

    /** Returns what has been read, by normalized id. */
    Map<String, OfficeChanges> groupChanges() throws SQLException {
        Map<String, String> normalizedIds = normalizeIds();
        Map<String, OfficeChanges> changes = new HashMap<>();
        for (Change change : records) {
            Version oldVersion = change.oldVersion;
            Version newVersion = change.newVersion;
            OfficeChanges oldOffice = findOffice(changes, normalizedIds, oldVersion);
            OfficeChanges newOffice = findOffice(changes, normalizedIds, newVersion);
            if (oldOffice != null && oldOffice.equals(newOffice)) {
                oldOffice.addUpdate(requireNonNull(oldVersion).row, requireNonNull(newVersion).row, change.isCertain);
            } else if (!change.isCertain) {
                hasUnreadRecord = true;
            } else {
                Optional.ofNullable(oldOffice).ifPresent(office -> office.addDelete(requireNonNull(oldVersion).row));
                Optional.ofNullable(newOffice)
                        .ifPresent(office -> office.addInsert(requireNonNull(newVersion).row, oldVersion != null));
            }
        }
        tableRows.forEach(version ->
                requireNonNull(findOffice(changes, normalizedIds, version)).setTableRow(version.row));
        return changes;
    }

    /** Returns the text of an id that {@link #groupChanges} has returned. */
    String getSpelling(String normalizedId) {
        return after.keyForm() == OfficeLayout.KeyForm.PADDED
                ? normalizedId
                : requireNonNull(spellings.get(normalizedId));
    }

    private boolean addPack(long leaf, byte @Nullable [] oldText, byte @Nullable [] newText) {
        RecordPack.splitPack(
                        oldText == null ? null : ByteBuffer.wrap(oldText),
                        newText == null ? null : ByteBuffer.wrap(newText))
                .forEach(images -> addRecord(leaf, images));
        return true;
    }

    private void addRecord(long leaf, RecordPack.Images images) {
        List<@Nullable String> oldFields = splitFields(images.oldRow());
        List<@Nullable String> newFields = splitFields(images.newRow());
        int fieldCount = oldFields != null ? oldFields.size() : newFields != null ? newFields.size() : -1;
        List<Fields> candidates = fieldsByLeaf.getOrDefault(leaf, List.of()).stream()
                .filter(fields -> fields.columnIds.size() == fieldCount)
                .toList();
        hasUnreadRecord |= candidates.isEmpty();
        boolean isCertain = images.kind() == RecordPack.Kind.WHOLE
                && candidates.size() == 1
                && before.keyColumnId().equals(after.keyColumnId());
        candidates.forEach(fields ->
                records.add(new Change(fields.parseVersion(oldFields), fields.parseVersion(newFields), isCertain)));
    }

    private Map<String, String> normalizeIds() throws SQLException {
        String[] ids = Stream.concat(
                        records.stream().flatMap(change -> Stream.of(change.oldVersion, change.newVersion)),
                        tableRows.stream())
                .flatMap(Stream::ofNullable)
                .map(Version::id)
                .distinct()
                .toArray(String[]::new);
        Map<String, String> normalizedIds = new HashMap<>();
        Sql.queryRows(
                connection,
                String.format(
                        Locale.ROOT,
                        Sql.getResource(OfficeRecords.class, "decode-office-ids.sql"),
                        after.keyForm().normalizingSql),
                row -> {
                    normalizedIds.put(row.getString(1), row.getString(3));
                    spellings.put(row.getString(3), row.getString(2));
                    return true;
                },
                (Object) ids);
        return normalizedIds;
    }

    private static @Nullable OfficeChanges findOffice(
            Map<String, OfficeChanges> changes, Map<String, String> normalizedIds, @Nullable Version version) {
        return version == null
                ? null
                : changes.computeIfAbsent(requireNonNull(normalizedIds.get(version.id)), _ -> new OfficeChanges());
    }

    private static @Nullable List<@Nullable String> splitFields(@Nullable ByteBuffer text) {
        return text == null
                ? null
                : RecordPack.splitFields(ISO_8859_1.decode(text).toString()).orElse(null);
    }

    private static SQLException createConflict(@Nullable SQLException cause) {
        return new SQLException("the offices table was altered concurrently", "40001", cause);
    }
}
