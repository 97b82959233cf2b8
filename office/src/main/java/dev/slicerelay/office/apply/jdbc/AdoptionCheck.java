package dev.slicerelay.office.apply.jdbc;

import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Table;
import dev.slicerelay.office.apply.OfficeDatabaseException;
import dev.slicerelay.office.apply.catalog.LocalCatalog;
import dev.slicerelay.office.apply.catalog.LocalTable;
import dev.slicerelay.office.apply.dialect.Backend;
import dev.slicerelay.office.apply.dialect.Dialect;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Refuses a database whose rows this installation did not deliver, since a delivery would replace them. It only reads. */
final class AdoptionCheck {
    /** What a database contains before the office writes to it. */
    enum Content {
        /** Tables, but none of ours. Whether they conflict is unknown until a relay sends the schema. */
        UNCLAIMED,
        /** No table at all, or our state before its first delivery. */
        UNDELIVERED,
        /** A delivery. */
        DELIVERED
    }

    private AdoptionCheck() {}

    /** Throws {@link ConfigurationException} if another installation than {@code sourceId} has delivered to this office. */
    static Content checkInstallation(Backend backend, String officeId, String sourceId) {
        try (Dialect reader = backend.openReader()) {
            if (!reader.getSchemaStatements().hasStateTable()) {
                return reader.readCatalog().isEmpty() ? Content.UNDELIVERED : Content.UNCLAIMED;
            }
            if (!reader.getSession().hasRows("SELECT 1 FROM _slicerelay_schema")) {
                return Content.UNDELIVERED;
            }
            List<String> otherIds = reader.getSession()
                    .queryList(
                            "SELECT source_id FROM _slicerelay_state WHERE office_id = ? AND source_id <> ?",
                            result -> result.getString(1),
                            officeId,
                            sourceId);
            if (!otherIds.isEmpty()) {
                throw new ConfigurationException(
                        "the database belongs to installation " + otherIds.getFirst()
                                + ", but the token is from installation " + sourceId
                                + "; use a token of the right source, or pass --adopt to replace the rows with those of the token's source");
            }
            return Content.DELIVERED;
        } catch (SQLException e) {
            throw new OfficeDatabaseException("cannot open the office database: " + e.getMessage(), e);
        }
    }

    /** Throws {@link ConfigurationException} if a table of {@code schema} exists and has rows. */
    static void requireEmptyTables(Backend backend, Schema schema) {
        List<String> names = new ArrayList<>();
        try (Dialect reader = backend.openReader()) {
            LocalCatalog catalog = reader.readCatalog();
            for (Table table : schema.tables()) {
                LocalTable local = catalog.findTable(reader.getTableName(table));
                if (local != null && reader.getSession().hasRows("SELECT 1 FROM " + local.formatRowSource())) {
                    names.add(table.getDisplayName());
                }
            }
        } catch (SQLException e) {
            throw new OfficeDatabaseException("cannot read the office database: " + e.getMessage(), e);
        }
        if (!names.isEmpty()) {
            throw new ConfigurationException(
                    "these tables have rows that slicerelay did not deliver: " + String.join(", ", names)
                            + "; use another database, or pass --adopt to overwrite the rows and delete those outside the slice");
        }
    }
}
