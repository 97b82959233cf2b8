package dev.slicerelay.testkit.history;

import dev.slicerelay.testkit.oracle.CanonicalRowFormatter;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * A set of canonical rows whose successive values are logged as lines: {@code +ROW} adds a row, {@code -ROW} removes
 * one and {@code !} removes all.
 */
final class TrackedRows {
    private Set<String> rows = new HashSet<>();
    private boolean logged;

    Set<String> getRows() {
        return rows;
    }

    /** Replaces the set and returns the lines that describe the change; the first call's lines start with a reset. */
    String replaceRows(Set<String> newRows) {
        StringBuilder lines = new StringBuilder(logged ? "" : "!\n");
        rows.stream()
                .filter(row -> !newRows.contains(row))
                .forEach(row -> lines.append('-').append(row).append('\n'));
        newRows.stream()
                .filter(row -> !rows.contains(row))
                .forEach(row -> lines.append('+').append(row).append('\n'));
        rows = newRows;
        logged = true;
        return lines.toString();
    }

    /** Applies one logged line. Lines of another form are ignored. */
    void applyLine(String line) {
        if (line.startsWith("+")) {
            rows.add(line.substring(1));
        } else if (line.startsWith("-")) {
            rows.remove(line.substring(1));
        } else if (line.equals("!")) {
            rows.clear();
        }
    }

    static long computeDigest(Collection<String> rows) {
        return rows.stream().mapToLong(CanonicalRowFormatter::hashRow).sum();
    }
}
