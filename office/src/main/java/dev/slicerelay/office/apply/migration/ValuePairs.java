package dev.slicerelay.office.apply.migration;

import dev.slicerelay.office.apply.sql.SqlSession;
import dev.slicerelay.office.apply.sql.SqlSession.SqlConsumer;
import dev.slicerelay.office.apply.sql.SqlText;
import java.sql.SQLException;

/**
 * The step of a {@link RowMatcher} that pairs rows by their values, if the previous key is gone. A value may move to another row
 * just as a key may, so each possible pair is compared with its <em>rivals</em>, the pairs that have one of its rows.
 *
 * <p>A pair is <em>assumed</em> if its stored row keeps the assumed key, and <em>contrary</em> if it has a vote and explains the
 * delivery with no more changes than any assumed rival. Where rivals are equally good, none is accepted.
 */
final class ValuePairs {
    /** Whether the pair {@code p} has a rival {@code r} that satisfies a condition. */
    private static final String RIVAL_EXISTS =
            "EXISTS (SELECT 1 FROM score r WHERE (r.id = p.id OR r.new_key = p.new_key)"
                    + " AND r.rowid <> p.rowid AND ";

    private final SqlSession session;
    private final RowEvidence evidence;
    private final SqlConsumer<String> pairConsumer;

    /** {@code pairConsumer} accepts the pairs of a query, in the database of {@code session}. */
    ValuePairs(SqlSession session, RowEvidence evidence, SqlConsumer<String> pairConsumer) {
        this.session = session;
        this.evidence = evidence;
        this.pairConsumer = pairConsumer;
    }

    /** Follows the votes, and the candidates of unique keys. Returns whether values suggest that the new key is no copy. */
    boolean matchRows() throws SQLException {
        createScores();
        acceptPairs("is_assumed AND vote_count > 0 AND NOT "
                + formatRivalExists("r.vote_count > 0 AND (r.is_unique OR NOT p.is_unique)"));
        // Rows that exchange their only distinct value look like rows that exchange their keys.
        String isTie = "r.is_assumed AND r.difference_count <= p.difference_count + 1";
        String isExchange = "(" + formatRivalExists(isTie + " AND r.id = p.id") + " AND "
                + formatRivalExists(isTie + " AND r.new_key = p.new_key") + ")";
        boolean isMostlyRenumbered = countPartners(false) + countOnlyPairs("NOT is_assumed AND NOT " + isExchange)
                > countPartners(true) + countOnlyPairs("is_assumed");
        int keyWeight = isMostlyRenumbered ? 0 : 1;
        session.executeSql("UPDATE score AS p SET is_contrary = true WHERE NOT is_assumed AND vote_count > 0 AND NOT "
                + formatRivalExists("r.is_assumed AND r.difference_count < p.difference_count + " + keyWeight
                        + " AND r.vote_count + 1 >= p.vote_count"));
        String hasAssumedRival = formatRivalExists("r.is_assumed");
        boolean isAmbiguous = hasPairs("is_contrary AND " + hasAssumedRival);
        // A new row that has one value of a deleted row is no renumbered row.
        boolean isRenumbered = isMostlyRenumbered
                || !session.hasRows("SELECT 1 FROM stored WHERE assumed_key NOTNULL")
                || session.hasRows("SELECT 1 FROM stored WHERE new_key <> assumed_key")
                || hasPairs("is_contrary AND (vote_count > difference_count OR " + hasAssumedRival + ") AND NOT "
                        + isExchange);
        if (!isMostlyRenumbered) {
            acceptPairs("is_assumed AND vote_count > 0 AND NOT "
                    + formatRivalExists("(r.is_contrary OR r.vote_count >= p.vote_count + "
                            + (isRenumbered ? 0 : keyWeight) + ")"));
        }
        if (isRenumbered) {
            acceptUniqueKeyPairs();
            acceptPairs("is_content AND vote_count >= " + (evidence.wasKeyless() ? 0 : 2));
        }
        return isRenumbered || isAmbiguous;
    }

    /** A row whose received key is not delivered has usually left, so it needs more votes than differences. */
    private void createScores() throws SQLException {
        String differences = SqlText.joinEach(
                evidence.listColumnGroups(), "", group -> " + (s.hash" + group + " IS NOT t.hash" + group + ")");
        session.executeSql("CREATE TABLE score AS SELECT * FROM (SELECT q.id, q.new_key, is_unique, is_content,"
                + " max(column_votes, is_unique, is_content) AS vote_count, 0" + differences + " AS difference_count,"
                + " q.new_key IS assumed_key AS is_assumed, false AS is_contrary, has_received_key"
                + " FROM (SELECT id, new_key, max(is_unique) AS is_unique, max(is_content) AS is_content,"
                + " sum(is_column) AS column_votes FROM ("
                + "SELECT id, new_key, true AS is_unique, false AS is_content, false AS is_column FROM candidate"
                + " UNION ALL SELECT id, new_key, false, is_content, NOT is_content FROM vote"
                + " UNION ALL SELECT id, assumed_key, false, false, false FROM stored WHERE new_key ISNULL"
                + ") GROUP BY 1, 2) q JOIN stored s USING (id) JOIN target t ON t.new_key = q.new_key)"
                + (evidence.wasKeyless() ? "" : " WHERE NOT has_received_key OR vote_count > difference_count"));
        session.executeSql("CREATE INDEX score_id ON score (id)");
        session.executeSql("CREATE INDEX score_new_key ON score (new_key)");
        deleteMatchedRows();
    }

    /** Counts the stored rows whose partners have the assumed key, or else another. */
    private long countPartners(boolean isAssumed) throws SQLException {
        return session.queryLong("SELECT count(*) FROM stored WHERE (new_key = assumed_key) = " + isAssumed);
    }

    /** Counts the pairs that satisfy {@code condition} and have all the votes of their stored rows. */
    private long countOnlyPairs(String condition) throws SQLException {
        return session.queryLong("SELECT count(*) FROM (SELECT 1 FROM score p WHERE vote_count > 0 GROUP BY id"
                + " HAVING count(*) = 1 AND max(" + condition + "))");
    }

    /** A unique key breaks a tie only if more changed rows have kept its values than those of other columns. */
    private void acceptUniqueKeyPairs() throws SQLException {
        acceptPairs("is_unique AND NOT " + formatRivalExists("(r.is_unique OR r.vote_count >= p.vote_count)"));
        // Rows that exchange values form a cycle of rivals, in which no pair has all the votes of either row.
        if (countOnlyPairs("is_unique") > countOnlyPairs("NOT is_unique")) {
            acceptPairs("is_unique AND NOT " + formatRivalExists("(r.is_unique OR r.vote_count > p.vote_count)"));
        }
    }

    private static String formatRivalExists(String condition) {
        return RIVAL_EXISTS + condition + ")";
    }

    private boolean hasPairs(String condition) throws SQLException {
        return session.hasRows("SELECT 1 FROM score p WHERE " + condition);
    }

    private void acceptPairs(String condition) throws SQLException {
        pairConsumer.accept("SELECT id, new_key FROM score p WHERE " + condition);
        deleteMatchedRows();
    }

    private void deleteMatchedRows() throws SQLException {
        session.executeSql("DELETE FROM score AS p WHERE EXISTS (SELECT 1 FROM stored s WHERE s.new_key = p.new_key)"
                + " OR EXISTS (SELECT 1 FROM stored s WHERE s.id = p.id AND s.new_key NOTNULL)");
    }
}
