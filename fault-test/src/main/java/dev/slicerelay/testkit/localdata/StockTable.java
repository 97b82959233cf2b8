package dev.slicerelay.testkit.localdata;

import java.util.Locale;
import java.util.Optional;

/** The replicated tables to which offices add local data. Each references the previous one, and a shelf its office. */
enum StockTable {
    SHELF("office_id"),
    ITEM("shelf_id"),
    PART("item_id");

    final String parentColumn;

    StockTable(String parentColumn) {
        this.parentColumn = parentColumn;
    }

    String getSqlName() {
        return StockSource.TABLE_PREFIX + name().toLowerCase(Locale.ROOT);
    }

    Optional<StockTable> findParent() {
        return this == SHELF ? Optional.empty() : Optional.of(values()[ordinal() - 1]);
    }
}
