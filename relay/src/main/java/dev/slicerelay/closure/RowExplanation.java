package dev.slicerelay.closure;

import java.util.List;

/**
 * Why a row is or is not in an office's slice.
 *
 * @param lines for a row in the slice, the chain from that row to a rule that names the office; otherwise the reason for
 *     which each rule and reference fails
 */
public record RowExplanation(boolean inSlice, List<String> lines) {
    public RowExplanation {
        lines = List.copyOf(lines);
    }
}
