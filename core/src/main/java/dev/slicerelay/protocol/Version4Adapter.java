package dev.slicerelay.protocol;

import dev.slicerelay.model.Schema;
import dev.slicerelay.model.Warning;
import dev.slicerelay.protocol.Message.Hello;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * How the protocol of release 0.3.0 differs from the current one. It has no tagged fields, record terminators, capabilities, column
 * transforms or later message types, and it sends a warning's kind as an index. Relays speak it to offices of that release, and offices and commands to
 * its relays.
 */
public final class Version4Adapter {
    public static final int VERSION = 4;

    /** Any node that speaks this version. */
    static final Peer PEER = new Peer(VERSION, Set.of(Capability.COMPARED_KEYS), "0.3.0", "");

    private static final int LAST_MESSAGE_TYPE = 25;

    /** An office whose Hello lacks its last field. It would ignore removal limits, and cannot read all of 0.3.0's messages. */
    private static final Peer RELEASE_0_2_OFFICE = new Peer(VERSION, Set.of(), "0.2.0", "");

    private static final List<String> WARNING_KINDS = List.of(
            "TABLE_AWAITS_INIT",
            "TABLES_PUBLISHED",
            "SYNCHRONOUS_STANDBY_WAIT",
            "ROTATION_OVERDUE",
            "JOURNAL_PINNED",
            "NUMERIC_BLOB",
            "TOKENS_SUSPENDED",
            "CREDENTIALS_LOST",
            "OFFICE_WAL_LARGE",
            "FOREIGN_KEY_UNMET",
            "OFFICE_NEEDS_UPGRADE",
            "CHECKPOINT_FAILED",
            "PAGE_MERGE_DECLINED",
            "VALUE_NOT_CONVERTED",
            "STORE_TOO_LARGE",
            "TYPE_NOT_CONVERTED",
            "LOCAL_VALUES_UNMATCHED");

    private Version4Adapter() {}

    /** Returns {@code warning} with a kind that 0.3.0 can read. A later kind moves into the text, so that nothing is lost. */
    public static Warning adaptWarning(Warning warning) {
        return WARNING_KINDS.contains(warning.kind().name())
                ? warning
                : new Warning(
                        Warning.Kind.OFFICE_NEEDS_UPGRADE,
                        "[" + warning.kind().name().toLowerCase(Locale.ROOT) + "] " + warning.text());
    }

    /** Returns {@code chunk} without the transforms that 0.3.0 cannot read. */
    public static Message.Chunk adaptChunk(Schema schema, Message.Chunk chunk) {
        if (chunk.payload()[0] != ChunkCodec.TRANSFORMED_TAG) {
            return chunk;
        }
        RowBlock rows = ChunkCodec.decodeChunk(schema, chunk);
        byte[] payload = ColumnEncoder.encodePayload(
                ChunkCodec.getChunkColumns(schema.getTable(chunk.table()), chunk.operation()),
                IntUnaryOperator.identity(),
                List.of(RowColumns.selectAllRows(rows)),
                chunk.rowCount(),
                false);
        return new Message.Chunk(chunk.table(), chunk.operation(), chunk.changedColumns(), chunk.rowCount(), payload);
    }

    static void checkMessageType(MessageFormat<?> format) {
        if (format.type() > LAST_MESSAGE_TYPE) {
            throw new IllegalArgumentException(format.messageClass().getSimpleName()
                    + " does not exist in protocol version 4; the sender must check the peer's capability");
        }
    }

    static void writeWarning(Warning warning, FieldWriter output) {
        Warning adapted = adaptWarning(warning);
        output.writeFields(WARNING_KINDS.indexOf(adapted.kind().name()), adapted.text());
    }

    static Warning readWarning(FieldReader input) {
        String name = WARNING_KINDS.get(input.getInput().readInt(WARNING_KINDS.size() - 1));
        return new Warning(Warning.Kind.fromName(name), input.readString());
    }

    /** Ends Hello with the flag that requests ComparedKeys and RemovalLimits. */
    static void writeOffice(FieldWriter output) {
        output.writeFields(true);
    }

    static Peer readOffice(FieldReader input) {
        return input.getInput().hasRemaining() && input.readBoolean() ? PEER : RELEASE_0_2_OFFICE;
    }

    /**
     * Replaces the Hello of an office of 0.2.0 by one that is refused. An office of 0.3.0 omits the flag too when it reports that
     * its database is unavailable, and after a relay's {@code PROTOCOL_ERROR} until it restarts.
     */
    static Hello checkHello(Hello hello) {
        if (!hello.peer().equals(RELEASE_0_2_OFFICE)) {
            return hello;
        }
        return hello.availability() == Hello.Availability.AVAILABLE
                ? VersionCheck.refuseOffice(hello.officeId(), hello.secret(), RELEASE_0_2_OFFICE)
                : Hello.ofUnavailable(
                        hello.officeId(),
                        hello.secret(),
                        hello.availability(),
                        hello.report().error(),
                        new Peer(VERSION, Set.of(), "", ""));
    }
}
