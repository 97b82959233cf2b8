package dev.slicerelay.testkit.oracle;

import java.sql.ResultSet;
import java.sql.SQLException;

/** The physical address of a source row, which identifies it for as long as one snapshot is in use. */
record TupleId(long tableOid, String ctid) {
    /** Reads {@code tableoid} at {@code columnIndex} and {@code ctid} from the next column. */
    static TupleId read(ResultSet result, int columnIndex) throws SQLException {
        return new TupleId(result.getLong(columnIndex), result.getString(columnIndex + 1));
    }
}
