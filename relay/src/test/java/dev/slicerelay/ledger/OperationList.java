package dev.slicerelay.ledger;

import dev.slicerelay.ledger.window.DifferenceSink;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.store.rows.RowImages;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Records a difference in a form that can be compared. */
final class OperationList implements DifferenceSink {
    private final RowImages images;
    private final List<String> operations = new ArrayList<>();

    OperationList(RowImages images) {
        this.images = images;
    }

    @Override
    public void insertRow(int table, int row, long address) {
        addOperation(Operation.INSERT, table, images.readImage(address));
    }

    @Override
    public void updateRow(int table, int row, long oldAddress, long newAddress) {
        addOperation(Operation.UPDATE, table, images.readImage(newAddress));
    }

    @Override
    public void deleteKey(int table, byte[] key) {
        addOperation(Operation.DELETE, table, key);
    }

    void addOperation(Operation operation, int table, byte[] imageOrKey) {
        operations.add(operation + " " + table + " " + HexFormat.of().formatHex(imageOrKey));
    }

    List<String> getSortedOperations() {
        return operations.stream().sorted().toList();
    }
}
