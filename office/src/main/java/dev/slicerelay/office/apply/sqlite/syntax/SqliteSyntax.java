package dev.slicerelay.office.apply.sqlite.syntax;

import dev.slicerelay.io.Statements;
import java.util.Comparator;

/** SQLite's rules for names and literals. */
public final class SqliteSyntax {
    public static final Comparator<String> NAME_ORDER = Comparator.comparing(Statements::foldAsciiCase);

    private SqliteSyntax() {}

    public static String quoteLiteral(String text) {
        return "'" + text.replace("'", "''") + "'";
    }
}
