package dev.slicerelay.office.apply.sqlite.values;

import java.sql.Connection;
import java.sql.SQLException;
import org.sqlite.Function;

/**
 * Lets a stored trigger tell the office's connection from an application's. Every connection must be able to evaluate the trigger, so the
 * office overrides a built-in function, which returns 0 for an unknown option.
 */
public final class OfficeConnectionFunction extends Function {
    private static final String NAME = "sqlite_compileoption_used";
    private static final String OPTION = "SLICERELAY_OFFICE";

    /** True only in the office's connections. */
    public static final String CONDITION = NAME + "('" + OPTION + "')";

    private OfficeConnectionFunction() {}

    static void registerFunction(Connection connection) throws SQLException {
        Function.create(connection, NAME, new OfficeConnectionFunction(), 1, FLAG_DETERMINISTIC);
    }

    @Override
    protected void xFunc() throws SQLException {
        result(OPTION.equals(value_text(0)) ? 1 : 0);
    }
}
