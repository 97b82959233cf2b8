package dev.slicerelay.testkit.tills;

import java.util.List;
import java.util.Set;

/**
 * One write of a till, and what the manual lets the source do with it.
 *
 * @param serial unique in a run, and carried by every row that the write changes
 * @param effects the changes that it makes if applied, in order, as the source's trigger describes them; empty if it must be rejected
 * @param allowedCauses the causes for which it may be rejected
 * @param counterNumber the counter of its office to which it adds {@code serial}, or 0
 * @param needsSelection whether the customer that it changes or references must be its office's when it commits
 * @param inputSerial the earlier write from which it takes a value, or 0
 */
record TillWrite(
        long serial,
        String officeId,
        String kind,
        String operations,
        List<String> effects,
        Set<String> allowedCauses,
        int counterNumber,
        boolean needsSelection,
        long inputSerial) {
    /** The counter to which a write adds if and only if it inserts a marker. */
    static final int MARKED_COUNTER = 1;

    static final int PLAIN_COUNTER = 2;
    static final String ID_PREFIX = "write-";

    static long parseSerial(String writeId) {
        return Long.parseLong(writeId.substring(ID_PREFIX.length()));
    }

    String getId() {
        return ID_PREFIX + serial;
    }

    @Override
    public String toString() {
        return getId() + " (" + kind + ", office " + officeId + ")";
    }
}
