package dev.slicerelay.protocol;

import dev.slicerelay.model.ByteReader;
import dev.slicerelay.model.ByteWriter;
import java.util.List;

/**
 * The rows of one table that an office holds but omits from a comparison under another schema, because that schema lacks the table
 * or gives it a key that the office cannot compute. The migration removes them although no delete names them.
 *
 * @param tableId the id in the schema of the comparison, or in the office's schema for a removed table
 */
public record DiscardedRows(long tableId, String tableName, long rowCount) {
    /** Returns {@code lastPage} of an answer, followed by {@code tables}. */
    public static byte[] appendTrailer(byte[] lastPage, List<DiscardedRows> tables) {
        if (tables.isEmpty()) {
            return lastPage;
        }
        ByteWriter output = new ByteWriter();
        output.writeRaw(lastPage, 0, lastPage.length);
        output.writeList(tables, table -> {
            output.writeFixedLong(table.tableId());
            output.writeString(table.tableName());
            output.writeVarint(table.rowCount());
        });
        return output.toByteArray();
    }

    /** Reads what follows the last scope of {@code answer}. */
    public static List<DiscardedRows> readTrailer(ByteReader answer) {
        return answer.hasRemaining()
                ? answer.readList(
                        () -> new DiscardedRows(answer.readFixedLong(), answer.readString(), answer.readVarint()))
                : List.of();
    }
}
