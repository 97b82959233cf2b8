package dev.slicerelay.writes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.rules.WriteRules.WrittenReference;
import dev.slicerelay.source.RecordPack;
import dev.slicerelay.source.Sql;
import java.nio.ByteBuffer;
import java.sql.Array;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The keys of one table that transactions after a horizon have deleted or changed, from the source's journal. */
final class FreedKeys {
    /** Bounds the source's work, however far a relay lags. */
    private static final int MAX_RECORD_COUNT = 50_000;

    private final List<Column> keyColumns;
    private final Set<List<String>> keys = new HashSet<>();
    private boolean isComplete = true;

    private FreedKeys(List<Column> keyColumns) {
        this.keyColumns = keyColumns;
    }

    /** Returns the freed keys of the parent table of {@code reference}, or nothing if the journal after {@code head} cannot tell. */
    static Optional<FreedKeys> readKeys(Connection connection, WrittenReference reference, Position head)
            throws SQLException {
        FreedKeys freed = new FreedKeys(reference.parentKey());
        Sql.queryRows(
                connection,
                "SELECT * FROM slicerelay.read_later_changes(?, ?, ?::text::regclass, ?::text[], ?)",
                freed::addPack,
                head.epoch(),
                head.horizon(),
                reference.parentSqlName(),
                reference.parentKey().stream().map(Column::name).toArray(String[]::new),
                MAX_RECORD_COUNT);
        return Optional.of(freed).filter(_ -> freed.isComplete);
    }

    private boolean addPack(ResultSet row) throws SQLException {
        Array fields = row.getArray("key_fields");
        List<Integer> keyFields = fields == null ? List.of() : List.of((Integer[]) fields.getArray());
        for (RecordPack.Images images :
                RecordPack.splitPack(wrapBytes(row.getBytes("old_bytes")), wrapBytes(row.getBytes("new_bytes")))) {
            List<String> oldKey = findKey(images.oldRow(), keyFields);
            if (oldKey.size() != keyColumns.size()) {
                isComplete = false;
            } else if (!oldKey.equals(findKey(images.newRow(), keyFields))) {
                keys.add(oldKey);
            }
        }
        return true;
    }

    private static @Nullable ByteBuffer wrapBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : ByteBuffer.wrap(bytes);
    }

    /** Omits the fields that {@code image} lacks. */
    private static List<String> findKey(@Nullable ByteBuffer image, List<Integer> keyFields) {
        List<@Nullable String> fields = image == null
                ? List.of()
                : RecordPack.splitFields(ISO_8859_1.decode(image).toString()).orElse(List.of());
        return keyFields.stream()
                .flatMap(index -> Optional.ofNullable(index < fields.size() ? fields.get(index) : null).stream())
                .toList();
    }

    /** Only an integer or a UUID has one spelling, so any freed key of another type may be that of {@code question}. */
    boolean mayContainKey(SliceHistory.Question question) {
        return keyColumns.stream()
                        .allMatch(column -> column.kind() == ValueKind.INTEGER
                                || column.sqlType().equals("uuid"))
                ? keys.contains(keyColumns.stream()
                        .map(column -> question.key().get(column.id()))
                        .toList())
                : !keys.isEmpty();
    }
}
