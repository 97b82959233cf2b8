package dev.slicerelay.testkit.oracle;

import java.sql.ResultSet;
import java.sql.SQLException;

/** The physical address of a source row, which identifies it for as long as one snapshot is in use. */
record TupleId(long tableOid, long blockNumber, int itemNumber) {
    /** Reads {@code tableoid} at {@code columnIndex} and {@code ctid} from the next column. */
    static TupleId read(ResultSet result, int columnIndex) throws SQLException {
        String ctid = result.getString(columnIndex + 1);
        int commaIndex = ctid.indexOf(',');
        return new TupleId(
                result.getLong(columnIndex),
                Long.parseLong(ctid, 1, commaIndex, 10),
                Integer.parseInt(ctid, commaIndex + 1, ctid.length() - 1, 10));
    }

    /** The default hash collides for neighbouring pages, and this one keeps a set's iteration nearly in page order. */
    @Override
    public int hashCode() {
        return (int) ((blockNumber << 7) + itemNumber + tableOid * 31);
    }

    String formatCtid() {
        return "(" + blockNumber + "," + itemNumber + ")";
    }
}
