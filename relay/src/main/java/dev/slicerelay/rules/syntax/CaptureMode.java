package dev.slicerelay.rules.syntax;

/**
 * The {@code capture} of one table in a rules file.
 *
 * <p>Statement triggers make a bulk write two to three times as fast as a row trigger does, so they suit a table that is loaded in bulk. They are
 * off by default, because their transition tables can make a writer fail, keep the table from gaining a parent, and cost more for a single row.
 * See journal/statement-triggers.md.
 */
public record CaptureMode(Name table, boolean usesStatementTriggers) {
    public static final String KEY = "capture";

    static CaptureMode parseMode(Name table, Name value) {
        if (!value.text().matches("row|statement")) {
            throw new RulesException(
                    value.line(), "\"" + KEY + "\" must be row or statement, found \"" + value.text() + "\"");
        }
        return new CaptureMode(table, value.text().equals("statement"));
    }
}
