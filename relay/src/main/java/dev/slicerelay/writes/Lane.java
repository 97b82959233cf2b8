package dev.slicerelay.writes;

/**
 * A group of connections with the same timeouts. A write that exceeds those of one lane moves on with its device, so it delays the
 * writes of other devices only once, and briefly. Every lock timeout is below PostgreSQL's default {@code deadlock_timeout}, so a write
 * gives way before the source's other writers would detect a deadlock with it.
 */
enum Lane {
    /** Many devices share each transaction. */
    SHARED(3, 40, 250),
    /** For a device whose write has waited for a lock, or was in a transaction that failed. */
    CONTENDED(2, 100, 1000),
    /** For a device whose write takes long. One that exceeds this timeout is rejected. */
    SLOW(2, 500, 60_000);

    final int connectionCount;
    final int lockTimeoutMillis;
    final int statementTimeoutMillis;

    Lane(int connectionCount, int lockTimeoutMillis, int statementTimeoutMillis) {
        this.connectionCount = connectionCount;
        this.lockTimeoutMillis = lockTimeoutMillis;
        this.statementTimeoutMillis = statementTimeoutMillis;
    }
}
