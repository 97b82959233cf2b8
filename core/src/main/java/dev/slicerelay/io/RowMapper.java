package dev.slicerelay.io;

import java.sql.ResultSet;
import java.sql.SQLException;

/** Converts the current row of a result set. */
@FunctionalInterface
public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
}
