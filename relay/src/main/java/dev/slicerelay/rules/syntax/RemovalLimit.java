package dev.slicerelay.rules.syntax;

/** The {@code max_removal_percent} of one table in a rules file. */
public final class RemovalLimit {
    public static final String KEY = "max_removal_percent";

    private final Name table;
    private final double percent;

    RemovalLimit(Name table, Name value) {
        if (!value.text().matches("\\d{1,2}(\\.\\d+)?|100")) {
            throw new RulesException(
                    value.line(), "\"" + KEY + "\" must be a number from 0 to 100, found \"" + value.text() + "\"");
        }
        this.table = table;
        percent = Double.parseDouble(value.text());
    }

    public Name getTable() {
        return table;
    }

    public double getPercent() {
        return percent;
    }
}
