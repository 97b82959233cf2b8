package dev.slicerelay.closure;

import dev.slicerelay.closure.SyntheticFinvale.Entity;
import java.util.random.RandomGenerator;

/** Writes changes to a store of {@link SyntheticFinvale} rows, in the proportions of the peak load. */
public final class MixedWorkload {
    private final SyntheticFinvale data;
    private final SliceStore sliceStore;
    private final RandomGenerator random;
    private long version;

    public MixedWorkload(SyntheticFinvale data, SliceStore sliceStore, RandomGenerator random) {
        this.data = data;
        this.sliceStore = sliceStore;
        this.random = random;
    }

    public void writeChange() {
        int choice = random.nextInt(100);
        if (choice < 40) {
            insertOrderLine(chooseZipfId(Entity.PRODUCT));
        } else if (choice < 45) {
            sliceStore.deleteRow(
                    Entity.INVOICE_LINE.ordinal(),
                    SyntheticFinvale.encodeKey(random.nextLong(data.getRowCount(Entity.INVOICE_LINE))));
        } else {
            Entity entity = choice < 80 ? Entity.SALES_ORDER : choice < 98 ? Entity.PRICE : Entity.PRODUCT;
            sliceStore.upsertRow(entity.ordinal(), data.createRow(entity, chooseZipfId(entity), ++version));
        }
    }

    /** Updates every {@code stride}th row of the products, the prices and the customers' tables. */
    public void updateRows(int stride) {
        for (Entity entity : Entity.values()) {
            boolean isUpdated = entity == Entity.PRODUCT || entity.compareTo(Entity.PRICE) >= 0;
            for (long id = 0; isUpdated && id < data.getRowCount(entity); id += stride) {
                sliceStore.upsertRow(entity.ordinal(), data.createRow(entity, id, ++version));
            }
        }
    }

    void insertOrderLine(long product) {
        long id = data.getRowCount(Entity.ORDER_LINE) + ++version;
        sliceStore.upsertRow(
                Entity.ORDER_LINE.ordinal(),
                SyntheticFinvale.encodeRow(id, 0, chooseZipfId(Entity.SALES_ORDER), product));
    }

    private long chooseZipfId(Entity entity) {
        long rowCount = data.getRowCount(entity);
        return ((long) Math.pow((double) rowCount, random.nextDouble())) * 2_654_435_761L % rowCount;
    }
}
