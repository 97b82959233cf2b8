package dev.slicerelay.capture.horizon;

import dev.slicerelay.model.Position;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * A row of {@code slicerelay.horizon}.
 *
 * @param catalogStateId the first horizon of the {@code CatalogState} that holds at this one
 */
public record Horizon(Position position, long catalogStateId, String snapshot) {
    /** Maps a row with the columns of {@code read-horizons.sql}. */
    public static Horizon mapRow(ResultSet row) throws SQLException {
        return new Horizon(
                new Position(row.getLong(1), row.getLong(2), row.getLong(3)), row.getLong(4), row.getString(5));
    }

    public long getNumber() {
        return position.horizon();
    }
}
