package dev.slicerelay.security;

import dev.slicerelay.control.ControlLog;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Which devices have tokens, and which of those are blocked. That takes a pass over all tokens, which its users share. Immutable. */
public final class TokenSummary {
    public static final TokenSummary NONE = new TokenSummary(null, null, List.of());

    private final String @Nullable [] officeIds;

    /** Identifies the state of the control log that was read, or is null. */
    private final @Nullable String stamp;

    private final List<Group> groups;
    private final Map<String, Group> groupsByKey = new HashMap<>();

    /** The tokens of the device with {@code key} or, for null, of the office's edges. {@code firstPausedId} is 0 without a paused one. */
    record Group(
            String officeId,
            @Nullable String key,
            boolean officeExists,
            int tokenCount,
            int suspendedCount,
            int pausedCount,
            long firstPausedId) {
        boolean isBlocked() {
            return suspendedCount + pausedCount == tokenCount;
        }
    }

    private TokenSummary(String @Nullable [] officeIds, @Nullable String stamp, List<Group> groups) {
        this.officeIds = officeIds;
        this.stamp = stamp;
        this.groups = groups;
        groups.stream().filter(group -> group.key != null).forEach(group -> groupsByKey.put(group.key, group));
    }

    public static TokenSummary read(Connection connection) throws SQLException {
        return NONE.refresh(connection);
    }

    /** Returns a summary that {@link #refresh} fills with the tokens of only {@code selectedIds}. */
    public static TokenSummary forOffices(Collection<String> selectedIds) {
        return new TokenSummary(selectedIds.toArray(String[]::new), null, List.of());
    }

    /** Returns the present summary of the same offices, which is this one if the control log has not changed. */
    public TokenSummary refresh(Connection connection) throws SQLException {
        ControlLog log = ControlLog.open(connection);
        String currentStamp = log.findStamp().orElse(null);
        if (currentStamp != null && currentStamp.equals(stamp)) {
            return this;
        }
        return new TokenSummary(
                officeIds,
                currentStamp,
                Sql.queryRows(
                        connection,
                        log.expandQuery(formatQuery(officeIds != null)),
                        row -> new Group(
                                row.getString(1),
                                row.getString(2),
                                row.getBoolean(3),
                                row.getInt(4),
                                row.getInt(5),
                                row.getInt(6),
                                row.getLong(7)),
                        officeIds == null ? new Object[0] : new Object[] {officeIds}));
    }

    /** Returns the query for {@link ControlLog#expandQuery}. With {@code selectsOffices}, its parameter has their ids. */
    public static String formatQuery(boolean selectsOffices) {
        return Sql.getResource(TokenSummary.class, "summarize-tokens.sql")
                .replace("{condition}", selectsOffices ? "office_id = ANY (?::text[])" : "office_id IS NOT NULL");
    }

    /** Returns the {@link dev.slicerelay.protocol.DeviceId#formatKey} of each device that has a token. */
    public Set<String> getKeys() {
        return Collections.unmodifiableSet(groupsByKey.keySet());
    }

    /** Returns whether each token of the device with {@code key} is paused, or suspended although its office has a row. */
    public boolean isSuspended(String key) {
        Group group = groupsByKey.get(key);
        return group != null && (group.officeExists ? group.isBlocked() : group.pausedCount == group.tokenCount);
    }

    /** Returns the groups of each office that has a blocked token, in the order of their ids. */
    Collection<List<Group>> listBlockedOffices() {
        Set<String> blockedIds = groups.stream()
                .filter(group -> group.suspendedCount + group.pausedCount > 0)
                .map(Group::officeId)
                .collect(Collectors.toSet());
        return groups.stream()
                .filter(group -> blockedIds.contains(group.officeId))
                .collect(Collectors.groupingBy(Group::officeId, TreeMap::new, Collectors.toList()))
                .values();
    }
}
