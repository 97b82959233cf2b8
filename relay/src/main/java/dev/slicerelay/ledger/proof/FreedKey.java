package dev.slicerelay.ledger.proof;

import java.util.Map;

/**
 * A key of a writable table whose row a batch has deleted, replaced, or given another key.
 *
 * @param values the text of each key column, by its id
 */
public record FreedKey(long tableId, Map<Integer, String> values) {}
