package dev.slicerelay.protocol;

import dev.slicerelay.model.ExceptionEntry;
import dev.slicerelay.model.KeyDeclaration;
import dev.slicerelay.model.KeyOrigin;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.Message.Hello.Availability;
import dev.slicerelay.protocol.Message.Rejection.Reason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The wire codes of an enum, which do not depend on the order of its declaration.
 *
 * @param constants a constant's code is its index, so a list only grows at its end
 * @param version4Count how many of them protocol version 4 has
 * @param fallback replaces a constant that the receiver does not know; if null, a later constant needs a {@link Capability}
 */
record EnumCodes<E extends Enum<E>>(
        List<E> constants, int version4Count, @Nullable E fallback) {
    static final EnumCodes<Availability> AVAILABILITY = new EnumCodes<>(
            List.of(Availability.AVAILABLE, Availability.DATABASE_UNAVAILABLE, Availability.NEEDS_UPGRADE),
            3,
            Availability.DATABASE_UNAVAILABLE);

    static final EnumCodes<Reason> REASON = new EnumCodes<>(
            List.of(
                    Reason.UNAVAILABLE,
                    Reason.UNAUTHORIZED,
                    Reason.FOREIGN_HISTORY,
                    Reason.PROTOCOL_ERROR,
                    Reason.HISTORY_ACCEPTED,
                    Reason.OTHER_RELAY,
                    Reason.OUTSIDE_SCOPE),
            6,
            Reason.UNAVAILABLE);

    static final EnumCodes<Token.Kind> TOKEN_KIND =
            new EnumCodes<>(List.of(Token.Kind.OFFICE, Token.Kind.OFFICE_EDGE, Token.Kind.REGION_EDGE), 0, null);

    static final EnumCodes<Operation> OPERATION =
            new EnumCodes<>(List.of(Operation.INSERT, Operation.UPDATE, Operation.DELETE), 3, null);

    static final EnumCodes<ExceptionEntry.State> EXCEPTION_STATE = new EnumCodes<>(
            List.of(ExceptionEntry.State.PARKED, ExceptionEntry.State.HELD, ExceptionEntry.State.RETAINED),
            3,
            ExceptionEntry.State.PARKED);

    static final EnumCodes<ExceptionEntry.Effect> EXCEPTION_EFFECT = new EnumCodes<>(
            List.of(ExceptionEntry.Effect.MISSING, ExceptionEntry.Effect.OUTDATED, ExceptionEntry.Effect.EXTRA),
            3,
            null);

    static final EnumCodes<KeyOrigin.Kind> KEY_ORIGIN = new EnumCodes<>(
            List.of(KeyOrigin.Kind.KNOWN, KeyOrigin.Kind.NEW, KeyOrigin.Kind.UNKNOWN), 0, KeyOrigin.Kind.UNKNOWN);

    static final EnumCodes<KeyDeclaration.Match> KEY_MATCH = new EnumCodes<>(
            List.of(KeyDeclaration.Match.COPY, KeyDeclaration.Match.COLUMNS, KeyDeclaration.Match.NONE), 0, null);

    int getCode(E constant, int version) {
        int code = constants.indexOf(constant);
        if (code >= 0 && (code < version4Count || version != Version4Adapter.VERSION)) {
            return code;
        } else if (code >= 0 && fallback != null) {
            return constants.indexOf(fallback);
        }
        throw new IllegalArgumentException(constant + " has no code in protocol version " + version);
    }

    E getConstant(int code) {
        if (code < constants.size()) {
            return constants.get(code);
        } else if (fallback != null) {
            return fallback;
        }
        throw new MalformedDataException("unknown code " + code + " of "
                + constants.getFirst().getDeclaringClass().getSimpleName());
    }
}
