package dev.slicerelay.office.apply.changelog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of {@code slicerelay_change}. {@code rowKey} is null if the whole table may have changed. */
public record LoggedChange(
        long id, String tableName, @Nullable String rowKey, String operation) {
    public static final String TABLE_NAME = "slicerelay_change";
    public static final List<String> COLUMNS = List.of("change_id", "table_name", "row_key", "operation");

    static LoggedChange forWholeTable(long id, String tableName) {
        return new LoggedChange(id, tableName, null, "reload");
    }
}
