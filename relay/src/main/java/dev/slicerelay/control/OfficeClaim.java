package dev.slicerelay.control;

import dev.slicerelay.source.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The branch that a token or binding entry names. Those entries have the same two properties.
 *
 * <p>An update keeps an office's identity, but may have passed its id to another branch, and a restore can undo that update. So a claim with a
 * {@code rowDigest} counts only beside its {@link ControlEntry#CONFIRMATION} entry, which is true only of its own history. It is appended with
 * the claim, and again when a relay returns the claim to a source whose row has that digest.
 *
 * @param identity null only for a new token of format 6
 * @param rowDigest the hash of the row's identifying values, or null if {@code identity} is that of an {@code identity_column}
 */
public record OfficeClaim(
        @Nullable String identity, @Nullable String rowDigest) {
    /**
     * The {@code rowDigest} of a token of format 6, which recorded no row for it. No row has this digest, so a history that has lost such a
     * token pauses it.
     */
    public static final String UNKNOWN_DIGEST = "unknown";

    /** An office of the source, with the claim that a new token gets. */
    public record Office(OfficeClaim claim, boolean hasRow) {}

    /** Returns the offices among {@code officeIds} that have an identity. Format 6 has none. */
    public static Map<String, Office> readOffices(ControlLog log, Collection<String> officeIds) throws SQLException {
        Map<String, Office> offices = new HashMap<>();
        if (log.isFormat6() || officeIds.isEmpty()) {
            return offices;
        }
        Sql.queryRows(
                log.getConnection(),
                log.getStatement("read-office-claims.sql"),
                row -> {
                    OfficeIdentity office = ControlJson.parseValue(row.getString(2), OfficeIdentity.class);
                    String hashes = row.getString(3);
                    String identityColumnId = row.getString(4);
                    String digest =
                            hashes == null ? "" : OfficeRow.parseJson(hashes).computeDigest(identityColumnId);
                    boolean isProven = identityColumnId != null && digest.equals(office.identity());
                    OfficeClaim claim = new OfficeClaim(office.identity(), isProven ? null : digest);
                    offices.put(row.getString(1), new Office(claim, office.hasRow()));
                    return true;
                },
                (Object) officeIds.toArray(String[]::new));
        return offices;
    }

    /** Returns {@code entries}, followed by a confirmation of each of their claims that the source's rows prove. */
    static List<ControlEntry> addConfirmations(ControlLog log, List<ControlEntry> entries) throws SQLException {
        List<ControlEntry> claims = entries.stream()
                .filter(entry -> entry.hasKind(ControlEntry.TOKEN) || entry.hasKind(ControlEntry.BINDING))
                .toList();
        Map<String, Office> offices = readOffices(
                log,
                claims.stream()
                        .map(ControlEntry::officeId)
                        .filter(Objects::nonNull)
                        .toList());
        Map<String, ControlEntry> confirmations = new HashMap<>();
        for (ControlEntry entry : claims) {
            OfficeClaim claim = entry.parseValue(OfficeClaim.class);
            if (claim.rowDigest != null && claim.isProvenBy(offices.get(entry.officeId()))) {
                String key = claim.formatConfirmationKey(
                        entry.key().substring(entry.key().indexOf('/') + 1));
                confirmations.put(
                        key, new ControlEntry(key, ControlEntry.CONFIRMATION, 0, entry.officeId(), false, "{}", 0));
            }
        }
        List<ControlEntry> result = new ArrayList<>(entries);
        result.addAll(confirmations.values());
        return result;
    }

    /** token-states.sql builds the same key. */
    public String formatConfirmationKey(String tokenKey) {
        return String.join("/", ControlEntry.CONFIRMATION, tokenKey, identity, rowDigest);
    }

    /** An office with another identity gets this one only from an inserted row of which {@code identity} is the digest. */
    private boolean isProvenBy(@Nullable Office office) {
        return (office != null && Objects.equals(identity, office.claim.identity))
                ? Objects.equals(rowDigest, Objects.requireNonNullElse(office.claim.rowDigest, identity))
                : Objects.equals(rowDigest, identity);
    }
}
