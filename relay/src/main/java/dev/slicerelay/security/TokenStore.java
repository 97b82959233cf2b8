package dev.slicerelay.security;

import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.source.Source;
import dev.slicerelay.source.Sql;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates, lists, rotates, reinstates and revokes office tokens. The source stores only hashes of their secrets. Thread-safe. */
public final class TokenStore {
    private static final String DATA_EXCEPTION_CLASS = "22";
    private static final String ROTATE_TOKENS = Sql.getResource(TokenStore.class, "rotate-tokens.sql");
    private static final String REINSTATE_TOKENS = Sql.getResource(TokenStore.class, "reinstate-tokens.sql");

    private final Source source;
    private final SecurityStore security;

    /**
     * A valid token.
     *
     * @param rotationPending whether the office has yet to store a new secret or the current certificate's fingerprint
     * @param lastConnectedAt when an office last opened a connection with it, or null
     * @param officeExists whether the office had a row at the latest horizon that a relay has read
     */
    public record TokenInfo(
            long id,
            String officeId,
            Instant createdAt,
            boolean rotationPending,
            @Nullable Instant lastConnectedAt,
            boolean officeExists,
            boolean suspended) {}

    public TokenStore(Source source) {
        this.source = source;
        security = new SecurityStore(source);
    }

    /** Creates a token for the row of {@code offices} with key {@code officeId}. Its other tokens stay valid. */
    public Token createToken(Table offices, String officeId) throws SQLException {
        String canonicalId = resolveOfficeId(offices, officeId);
        try (Connection connection = source.getConnection()) {
            return insertTokens(connection, List.of(canonicalId)).getFirst();
        }
    }

    /** Returns the text form of the key of {@code offices} that equals {@code officeId}. */
    public String resolveOfficeId(Table offices, String officeId) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return findOfficeId(connection, offices, officeId)
                    .map(readStoredSpellings(connection, offices))
                    .orElseThrow(() -> new ConfigurationException("office '" + officeId + "' is not in table "
                            + offices.getDisplayName() + "; insert its row first"));
        }
    }

    /** Creates a token for each row of {@code offices}. Existing tokens stay valid. */
    public List<Token> createAllTokens(Table offices) throws SQLException {
        return createMissingTokens(offices, _ -> Optional.empty());
    }

    /** Creates a token for each row of {@code offices}, unless {@code findToken} has a valid, unsuspended one for its id. */
    public List<Token> createMissingTokens(Table offices, Function<String, Optional<Token>> findToken)
            throws SQLException {
        try (Connection connection = source.getConnection()) {
            Set<String> activeHashes = Set.copyOf(Sql.queryRows(
                    connection, Sql.getResource(TokenStore.class, "list-active-secrets.sql"), row -> row.getString(1)));
            List<String> officeIds = listOfficeIds(connection, offices).stream()
                    .filter(id -> findToken
                            .apply(id)
                            .filter(token -> token.officeId().equals(id)
                                    && activeHashes.contains(Token.computeDigest(token.getSecretBytes())))
                            .isEmpty())
                    .toList();
            return insertTokens(connection, officeIds);
        }
    }

    public List<TokenInfo> listTokens() throws SQLException {
        try (Connection connection = source.getConnection()) {
            return Sql.queryRows(
                    connection,
                    Sql.getResource(TokenStore.class, "list-tokens.sql"),
                    row -> new TokenInfo(
                            row.getLong(1),
                            row.getString(2),
                            row.getTimestamp(3).toInstant(),
                            row.getBoolean(4),
                            row.getObject(5) == null
                                    ? null
                                    : row.getTimestamp(5).toInstant(),
                            row.getBoolean(6),
                            row.getBoolean(7)),
                    SecurityStore.readSettings(connection).getFingerprint());
        }
    }

    /** Revokes the token with {@link TokenInfo#id}, and returns the number of revoked tokens. */
    public int revokeToken(long id) throws SQLException {
        return security.executeUpdate(Sql.getResource(TokenStore.class, "revoke-token.sql"), id);
    }

    /** Revokes every token of an office, and returns their number. */
    public int revokeOfficeTokens(String officeId) throws SQLException {
        String sql = Sql.getResource(TokenStore.class, "revoke-office-tokens.sql");
        try (Connection connection = source.getConnection()) {
            return CredentialTables.runLocked(connection, () -> Sql.executeUpdate(connection, sql, officeId));
        }
    }

    /** Ends the suspension of the tokens of {@code officeIds}, and returns their number. */
    public int reinstateOfficeTokens(String... officeIds) throws SQLException {
        return security.executeUpdate(REINSTATE_TOKENS, (Object) officeIds);
    }

    /** As {@link #reinstateOfficeTokens}, for each row of {@code offices}. */
    public int reinstateAllTokens(Table offices) throws SQLException {
        try (Connection connection = source.getConnection()) {
            String[] officeIds = listOfficeIds(connection, offices).toArray(String[]::new);
            return Sql.executeUpdate(connection, REINSTATE_TOKENS, (Object) officeIds);
        }
    }

    /** Makes relays replace the secrets of an office's tokens when it is next connected, and returns their number. */
    public int rotateOfficeTokens(String officeId) throws SQLException {
        return security.executeUpdate(ROTATE_TOKENS, officeId);
    }

    /** As {@link #rotateOfficeTokens}, for every office. */
    public int rotateAllTokens() throws SQLException {
        return security.executeUpdate(ROTATE_TOKENS, (Object) null);
    }

    private static List<String> listOfficeIds(Connection connection, Table offices) throws SQLException {
        String sql = formatQuery(connection, offices, Sql.getResource(TokenStore.class, "list-office-ids.sql"));
        return Sql.queryRows(connection, sql, row -> row.getString(1)).stream()
                .map(readStoredSpellings(connection, offices))
                .toList();
    }

    /** Returns a function that gives a citext id the spelling of its tokens and pause, which outlasts a change of case in its row. */
    private static UnaryOperator<String> readStoredSpellings(Connection connection, Table offices) throws SQLException {
        CaseFolding folding =
                offices.getColumns(offices.keyColumns()).getFirst().caseFolding();
        if (folding == null) {
            return UnaryOperator.identity();
        }
        UnaryOperator<String> foldCase = folding.createFunction();
        Map<String, String> spellings = new HashMap<>();
        Sql.queryRows(
                        connection,
                        Sql.getResource(TokenStore.class, "list-stored-office-ids.sql"),
                        row -> row.getString(1))
                .forEach(id -> spellings.putIfAbsent(foldCase.apply(id), id));
        return id -> spellings.getOrDefault(foldCase.apply(id), id);
    }

    private static List<Token> insertTokens(Connection connection, List<String> officeIds) throws SQLException {
        return CredentialTables.runLocked(connection, () -> {
            Sql.executeUpdate(connection, Sql.getResource(TokenStore.class, "advance-token-ids.sql"));
            SecuritySettings settings = SecurityStore.readSettings(connection);
            String fingerprint = settings.getFingerprint();
            List<Token> tokens = officeIds.stream()
                    .map(id -> new Token(id, settings.installationId(), SecurityStore.generateSecret(), fingerprint))
                    .toList();
            Sql.executeUpdate(
                    connection,
                    Sql.getResource(TokenStore.class, "insert-tokens.sql"),
                    fingerprint,
                    officeIds.toArray(String[]::new),
                    tokens.stream()
                            .map(token -> Token.computeDigest(token.getSecretBytes()))
                            .toArray(String[]::new));
            return tokens;
        });
    }

    /** Compares in the key's type, so that {@code 007} finds office 7. */
    private static Optional<String> findOfficeId(Connection connection, Table offices, String officeId)
            throws SQLException {
        boolean ignoresCase =
                offices.getColumns(offices.keyColumns()).getFirst().caseFolding() != null;
        String sql = formatQuery(
                connection,
                offices,
                Sql.getResource(TokenStore.class, ignoresCase ? "find-citext-office-id.sql" : "find-office-id.sql"));
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, officeId, Types.OTHER);
            try (ResultSet rows = statement.executeQuery()) {
                return rows.next() ? Optional.of(rows.getString(1)) : Optional.empty();
            }
        } catch (SQLException e) {
            if (String.valueOf(e.getSQLState()).startsWith(DATA_EXCEPTION_CLASS)) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Applies PostgreSQL's format() to {@code template} with the key column, the schema and the table. */
    private static String formatQuery(Connection connection, Table offices, String template) throws SQLException {
        return Sql.queryOneRow(
                connection,
                Sql.getResource(TokenStore.class, "format-office-query.sql"),
                row -> row.getString(1),
                template,
                offices.getColumns(offices.keyColumns()).getFirst().name(),
                offices.namespace(),
                offices.name());
    }
}
