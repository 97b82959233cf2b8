package dev.slicerelay.cli;

import dev.slicerelay.admin.Durations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** A table with aligned columns. A column of {@link Long} or {@link Duration} values is right-aligned. */
final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;
    private final boolean[] rightAligned;

    TextTable(String... headings) {
        widths = new int[headings.length];
        rightAligned = new boolean[headings.length];
        addRow((Object[]) headings);
    }

    void addRow(Object... values) {
        List<String> cells = new ArrayList<>();
        for (int index = 0; index < values.length; index++) {
            String cell = switch (values[index]) {
                case Long number -> Formats.formatNumber(number);
                case Duration duration -> Durations.formatMillis(duration.toMillis());
                case Enum<?> constant -> Formats.formatConstant(constant);
                case Object other -> Formats.escapeControls(other.toString());
            };
            rightAligned[index] |= values[index] instanceof Long || values[index] instanceof Duration;
            widths[index] = Math.max(widths[index], cell.length());
            cells.add(cell);
        }
        rows.add(cells);
    }

    /** Returns the lines of the table, or nothing if it has only headings. */
    @Override
    public String toString() {
        return rows.size() == 1 ? "" : rows.stream().map(this::formatRow).collect(Collectors.joining("\n", "", "\n"));
    }

    private String formatRow(List<String> cells) {
        StringJoiner line = new StringJoiner("  ");
        for (int index = 0; index < cells.size(); index++) {
            String padding = " ".repeat(widths[index] - cells.get(index).length());
            line.add(rightAligned[index] ? padding + cells.get(index) : cells.get(index) + padding);
        }
        return line.toString().stripTrailing();
    }
}
