package dev.slicerelay.writes;

/** The unit whose writes are decided in order. {@code name} is empty for a token without a device. */
record Device(String officeId, String name) {
    /** Returns the key of the advisory lock that a transaction holds while it decides this device's writes. */
    long computeLockKey() {
        return WriteKeys.hashTexts("device", officeId, name).getMostSignificantBits();
    }
}
