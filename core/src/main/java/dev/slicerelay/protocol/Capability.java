package dev.slicerelay.protocol;

/**
 * An optional behaviour of a node. A sender uses it only if the {@link Peer} at the other end of the connection has it. The wire has
 * the constant's name, which must never change, and a receiver ignores the names that it does not know.
 */
public enum Capability {
    /** The office uses {@link Message.ComparedKeys}. */
    COMPARED_KEYS,

    /** The office evaluates every part of {@link Message.RemovalLimits}, in every way of applying a delivery. */
    REMOVAL_CHECK,

    /** The office uses {@link Message.KeyOrigins} and {@link Message.DeclaredKey}, and ignores {@link Message.ComparedKeys}. */
    KEY_ORIGINS,

    /** The relay answers {@link Message.WriteBatch}. The office uses {@link Message.SourceHistory}. */
    OFFICE_WRITES,

    /** The office echoes {@link Message.Ping}. */
    PING,

    /** The office keeps the chunks before a {@link Message.TransferProgress}, and offers them in its next Hello. */
    TRANSFER_PROGRESS,
    /** The office can use edges, and keeps each {@link AccessMessage.Permit}. */
    EDGES,
}
