package dev.slicerelay.rules.catalog;

import dev.slicerelay.io.Statements;
import dev.slicerelay.model.Column;
import dev.slicerelay.model.MoneyText;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;

/** The meaning of money in the source's ordinary sessions. */
public final class SourceCurrency {
    private SourceCurrency() {}

    /** Which sessions share a value of lc_monetary. */
    public enum Scope {
        /** Those of every role that has no setting of its own. */
        DATABASE,
        ROLE,
        /** Only those with the same connection options. */
        CLIENT
    }

    /** The session from which a currency was read. */
    public record Origin(String role, Scope scope) {
        /** Returns whether a session with {@code other} sees what a new session with this origin would. */
        public boolean isSharedWith(Origin other) {
            return scope != Scope.CLIENT
                    && other.scope != Scope.CLIENT
                    && (role.equals(other.role) || (scope == Scope.DATABASE && other.scope == Scope.DATABASE));
        }
    }

    public record SessionDefault(int fractionDigits, Origin origin) {}

    public static int readFractionDigits(Connection connection) throws SQLException {
        return readSessionDefault(connection).fractionDigits;
    }

    public static SessionDefault readSessionDefault(Connection connection) throws SQLException {
        return Sql.queryOneRow(connection, Sql.getResource(SourceCurrency.class, "read-money-digits.sql"), row -> {
            Scope scope = switch (row.getString("source")) {
                case "client" -> Scope.CLIENT;
                case "user", "database user" -> Scope.ROLE;
                default -> Scope.DATABASE;
            };
            return new SessionDefault(row.getInt("digits"), new Origin(row.getString("role_name"), scope));
        });
    }

    /** Returns SQL for the value of {@code column}. PostgreSQL converts money to its amount, so that {@link MoneyText} can be checked. */
    public static String formatValue(String alias, Column column, int fractionDigits) {
        String value = alias + "." + Statements.quoteIdentifier(column.name());
        if (MoneyText.isMoney(column) && fractionDigits != MoneyText.C_LOCALE_FRACTION_DIGITS + column.scale()) {
            throw new IllegalStateException("lc_monetary gives column " + column.name() + " " + fractionDigits
                    + " fractional digits, but offices receive " + (MoneyText.C_LOCALE_FRACTION_DIGITS + column.scale())
                    + "; if that lasts while a relay is running, run init again");
        }
        return column.sqlType().equals("money")
                ? "(" + value + "::numeric * 1e" + (MoneyText.C_LOCALE_FRACTION_DIGITS - fractionDigits) + ")"
                : value;
    }
}
