package dev.slicerelay.control;

import com.fasterxml.jackson.annotation.JsonRawValue;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the control log. It supersedes the entries of its key that have a lower version, and a copy may then drop those.
 *
 * @param kind one of the constants below, or a kind of a later release, which is kept and forwarded like any other
 * @param officeId the only office that the entry concerns, or null
 * @param durable whether a relay returns the entry to a source that has lost it. Any other entry is true only of its own history.
 * @param value a JSON object, whose unknown properties are ignored
 * @param firstHorizon the first horizon at which the source had this key. The source assigns it, and it is not merged.
 */
public record ControlEntry(
        String key,
        String kind,
        long version,
        @Nullable String officeId,
        boolean durable,
        @JsonRawValue String value,
        long firstHorizon) {
    /** Makes the source assign its clock, raised above every version of the entry's kind. */
    public static final long NEXT_VERSION = -1;

    /** No entry supersedes one of this version. */
    public static final long FINAL_VERSION = Long.MAX_VALUE;

    public static final String TOKEN = "token";
    public static final String ROTATION = "rotation";
    public static final String BINDING = "binding";
    public static final String CERTIFICATE = "certificate";
    public static final String SECRETS = "secrets";
    public static final String OFFICE = "office";
    public static final String PAUSE = "pause";
    public static final String RULES = "rules";

    /** See {@link OfficeClaim}. */
    public static final String CONFIRMATION = "confirmation";

    /** Replaces the token, certificate or secrets of its key. */
    public static final String REVOCATION = "revocation";

    /** Revokes the tokens of its office that the source had lost when it was appended. */
    public static final String OFFICE_REVOCATION = "office_revocation";

    /** Creates a durable entry. */
    public static ControlEntry create(String key, String kind, long version, @Nullable String officeId, Object value) {
        return new ControlEntry(key, kind, version, officeId, true, ControlJson.formatValue(value), 0);
    }

    public <T> T parseValue(Class<T> type) {
        return ControlJson.parseValue(value, type);
    }

    public boolean hasKind(String expectedKind) {
        return kind.equals(expectedKind);
    }

    /** Returns the entry that ends this one for good. It keeps a token's hashes, which prove the revocation to its office, and no secret. */
    public ControlEntry createRevocation() {
        return new ControlEntry(key, REVOCATION, FINAL_VERSION, officeId, true, hasKind(TOKEN) ? value : "{}", 0);
    }

    /** Omits the value, which may be a secret. */
    @Override
    public String toString() {
        return kind + " " + key + " of version " + version;
    }
}
