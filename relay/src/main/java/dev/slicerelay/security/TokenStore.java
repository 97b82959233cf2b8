package dev.slicerelay.security;

import dev.slicerelay.capture.OfficeTracking;
import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.control.OfficeClaim;
import dev.slicerelay.control.OfficeIdentity;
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
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates, lists, rotates, reinstates and revokes office tokens. The source stores only hashes of their secrets. Thread-safe. */
public final class TokenStore {
    private static final String DATA_EXCEPTION_CLASS = "22";

    private final Source source;
    private final SecurityStore security;

    /**
     * A valid token.
     *
     * @param rotationPending whether the office has yet to store a new secret or the current certificate's fingerprint
     * @param lastConnectedAt when an office last opened a connection with it, or null
     * @param officeExists whether the office had a row at the latest horizon that a relay has read
     * @param suspended whether it can only empty its office
     * @param paused whether it receives nothing, because its office's row was replaced
     */
    public record TokenInfo(
            long id,
            String officeId,
            Instant createdAt,
            boolean rotationPending,
            @Nullable Instant lastConnectedAt,
            boolean officeExists,
            boolean suspended,
            boolean paused) {}

    /** {@code branch} is equal for the tokens that are known to belong to one branch. */
    private record ListedToken(TokenInfo info, String key, String hash, String branch, boolean hasDeclaredSuspension) {
        boolean isBlocked() {
            return info.suspended() || info.paused();
        }
    }

    public TokenStore(Source source) {
        this.source = source;
        security = new SecurityStore(source);
    }

    /** Creates a token for the row of {@code offices} with key {@code officeId}. Its other tokens stay valid. */
    public Token createToken(Table offices, String officeId) throws SQLException {
        // After the tracking, so that the id has the spelling of its identity.
        OfficeTracking.trackPresent(source);
        return insertTokens(List.of(resolveOfficeId(offices, officeId))).getFirst();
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
        OfficeTracking.trackPresent(source);
        List<String> officeIds;
        try (Connection connection = source.getConnection()) {
            Set<String> activeHashes = readTokens(ControlLog.open(connection), null).stream()
                    .filter(token -> !token.isBlocked())
                    .map(ListedToken::hash)
                    .collect(Collectors.toSet());
            officeIds = listOfficeIds(connection, offices).stream()
                    .filter(id -> findToken
                            .apply(id)
                            .filter(token -> token.officeId().equals(id)
                                    && activeHashes.contains(Token.computeDigest(token.getSecretBytes())))
                            .isEmpty())
                    .toList();
        }
        return insertTokens(officeIds);
    }

    public List<TokenInfo> listTokens() throws SQLException {
        try (Connection connection = source.getConnection()) {
            return readTokens(ControlLog.open(connection), null).stream()
                    .map(ListedToken::info)
                    .toList();
        }
    }

    /** Revokes the token with {@link TokenInfo#id}, and returns the number of revoked tokens. */
    public int revokeToken(long id) throws SQLException {
        return security.runLocked(log -> {
            Optional<ControlEntry> token = log.findToken(id);
            log.appendEntries(token.map(ControlEntry::createRevocation).stream().toList());
            return token.isPresent() ? 1 : 0;
        });
    }

    /** Revokes every token of an office, also any that a restore has taken from the source, and returns the number of the others. */
    public int revokeOfficeTokens(String officeId) throws SQLException {
        return security.runLocked(log -> {
            List<ControlEntry> entries = log.readEntries(ControlEntry.TOKEN, officeId).stream()
                    .map(ControlEntry::createRevocation)
                    .collect(Collectors.toCollection(ArrayList::new));
            entries.add(ControlEntry.create(
                    generateKey(), ControlEntry.OFFICE_REVOCATION, ControlEntry.FINAL_VERSION, officeId, Map.of()));
            log.appendEntries(entries);
            return entries.size() - 1;
        });
    }

    /**
     * Declares that the row of {@code officeId} is the latest branch with suspended or paused tokens, and returns their number. It changes
     * nothing if the office has an active token, so it can be repeated.
     */
    public int reinstateOfficeTokens(String officeId) throws SQLException {
        return reinstateTokens(officeId, tokens -> selectLatestBranch(tokens, true));
    }

    /** As {@link #reinstateOfficeTokens}, for each office. */
    public int reinstateAllTokens() throws SQLException {
        return reinstateTokens(null, tokens -> selectLatestBranch(tokens, false));
    }

    /** Declares that the token with {@link TokenInfo#id} belongs to the row of its office, and returns the number of reinstated tokens. */
    public int reinstateToken(long id) throws SQLException {
        return reinstateTokens(
                null,
                tokens ->
                        tokens.stream().filter(token -> token.info().id() == id).toList());
    }

    /** Declares that the paused tokens of {@code officeId} belong to a closed branch, so that they empty it, and returns their number. */
    public int suspendOfficeTokens(String officeId) throws SQLException {
        return security.runLocked(log -> {
            List<ControlEntry> bindings = readTokens(log, officeId).stream()
                    .filter(token -> token.info().paused())
                    .map(token -> createBinding(token, new OfficeClaim(token.branch(), null), true))
                    .toList();
            log.appendEntries(bindings);
            return bindings.size();
        });
    }

    /** Makes relays replace the secrets of an office's tokens when it is next connected, and returns their number. */
    public int rotateOfficeTokens(String officeId) throws SQLException {
        return rotateTokens(officeId);
    }

    /** As {@link #rotateOfficeTokens}, for every office. */
    public int rotateAllTokens() throws SQLException {
        return rotateTokens(null);
    }

    private int rotateTokens(@Nullable String officeId) throws SQLException {
        return security.runLocked(log -> {
            Map<String, StoredToken.Rotation> rotations = log.readEntries(ControlEntry.ROTATION, officeId).stream()
                    .collect(
                            Collectors.toMap(ControlEntry::key, entry -> entry.parseValue(StoredToken.Rotation.class)));
            List<ControlEntry> tokens = log.readEntries(ControlEntry.TOKEN, officeId);
            log.appendEntries(tokens.stream()
                    .filter(token -> !token.parseValue(StoredToken.class)
                            .awaitsRotation(rotations.get(StoredToken.Rotation.formatKey(token.key()))))
                    .map(token -> ControlEntry.create(
                            StoredToken.Rotation.formatKey(token.key()),
                            ControlEntry.ROTATION,
                            ControlEntry.NEXT_VERSION,
                            token.officeId(),
                            new StoredToken.Rotation(generateKey())))
                    .toList());
            return tokens.size();
        });
    }

    /** {@code selector} receives the tokens of one office, in the order of their creation. */
    private int reinstateTokens(@Nullable String officeId, UnaryOperator<List<ListedToken>> selector)
            throws SQLException {
        OfficeTracking.tryTrackPresent(source);
        return security.runLocked(log -> {
            List<ListedToken> selected = readTokens(log, officeId).stream()
                    .collect(Collectors.groupingBy(token -> token.info().officeId()))
                    .values()
                    .stream()
                    .flatMap(tokens -> selector.apply(tokens).stream())
                    .toList();
            if (log.isFormat6()) {
                return Sql.executeUpdate(
                        log.getConnection(),
                        Sql.getResource(TokenStore.class, "format-6-reinstate-tokens.sql"),
                        (Object) selected.stream()
                                .filter(token ->
                                        officeId != null || token.info().officeExists())
                                .map(token -> token.info().id())
                                .toArray(Long[]::new));
            }
            Map<String, OfficeClaim.Office> offices = OfficeClaim.readOffices(
                    log, selected.stream().map(token -> token.info().officeId()).toList());
            List<ControlEntry> bindings = selected.stream()
                    .filter(token -> token.isBlocked() && token.info().officeExists())
                    .map(token ->
                            createBinding(token, getClaim(offices, token.info().officeId()), false))
                    .toList();
            log.appendClaims(bindings);
            return bindings.size();
        });
    }

    /**
     * Returns the tokens of the latest branch among one office's {@code tokens}. Beside an active token a blocked one may be an earlier
     * branch's, so the result has only the active ones, which format 6 confirms. Only a command that {@code namesOffice} undoes a {@code token
     * suspend}, and only if no other token remains.
     */
    private static List<ListedToken> selectLatestBranch(List<ListedToken> tokens, boolean namesOffice) {
        if (!tokens.stream().allMatch(ListedToken::isBlocked)) {
            return tokens.stream().filter(token -> !token.isBlocked()).toList();
        }
        boolean undoesSuspension = namesOffice && tokens.stream().allMatch(ListedToken::hasDeclaredSuspension);
        List<ListedToken> candidates = tokens.stream()
                .filter(token -> undoesSuspension || !token.hasDeclaredSuspension())
                .toList();
        return candidates.stream()
                .filter(token -> token.branch().equals(candidates.getLast().branch()))
                .toList();
    }

    private static ControlEntry createBinding(ListedToken token, OfficeClaim claim, boolean suspended) {
        return ControlEntry.create(
                StoredToken.Binding.formatKey(token.key()),
                ControlEntry.BINDING,
                ControlEntry.NEXT_VERSION,
                token.info().officeId(),
                new StoredToken.Binding(claim.identity(), claim.rowDigest(), suspended));
    }

    private static List<ListedToken> readTokens(ControlLog log, @Nullable String officeId) throws SQLException {
        return Sql.queryRows(
                log.getConnection(),
                log.expandQuery(Sql.getResource(TokenStore.class, "list-tokens.sql")),
                row -> new ListedToken(
                        new TokenInfo(
                                row.getLong(1),
                                row.getString(2),
                                Instant.EPOCH.plus(row.getLong(3), ChronoUnit.MICROS),
                                row.getBoolean(4),
                                row.getObject(5) == null
                                        ? null
                                        : row.getTimestamp(5).toInstant(),
                                row.getBoolean(6),
                                row.getBoolean(7),
                                row.getBoolean(8)),
                        row.getString(9),
                        row.getString(10),
                        row.getString(11),
                        row.getBoolean(12)),
                SecurityStore.readSettings(log).getFingerprint(),
                TimeUnit.MICROSECONDS.convert(OfficeIdentity.CLOSING_DELAY),
                officeId);
    }

    private static String generateKey() {
        return UUID.randomUUID().toString();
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
                        ControlLog.open(connection)
                                .expandQuery(Sql.getResource(TokenStore.class, "list-stored-office-ids.sql")),
                        row -> row.getString(1))
                .forEach(id -> spellings.putIfAbsent(foldCase.apply(id), id));
        return id -> spellings.getOrDefault(foldCase.apply(id), id);
    }

    private List<Token> insertTokens(List<String> officeIds) throws SQLException {
        List<Token> tokens = new ArrayList<>();
        try (Connection connection = source.getConnection()) {
            ControlLog log = ControlLog.open(connection);
            Map<String, OfficeClaim.Office> offices = OfficeClaim.readOffices(log, officeIds);
            log.runLocked(() -> {
                SecuritySettings settings = SecurityStore.readSettings(log);
                String fingerprint = settings.getFingerprint();
                long nowMicros = Sql.queryLong(connection, "SELECT slicerelay.to_micros(now())");
                List<ControlEntry> entries = new ArrayList<>();
                for (String officeId : officeIds) {
                    Token token =
                            new Token(officeId, settings.installationId(), SecurityStore.generateSecret(), fingerprint);
                    OfficeClaim claim = log.isFormat6() ? new OfficeClaim(null, null) : getClaim(offices, officeId);
                    String hash = Token.computeDigest(token.getSecretBytes());
                    tokens.add(token);
                    entries.add(new StoredToken(
                                    nowMicros,
                                    claim.identity(),
                                    claim.rowDigest(),
                                    0,
                                    hash,
                                    fingerprint,
                                    null,
                                    null,
                                    null,
                                    null)
                            .toEntry(generateKey(), officeId));
                }
                log.appendClaims(entries);
                return true;
            });
        }
        return tokens;
    }

    private static OfficeClaim getClaim(Map<String, OfficeClaim.Office> offices, String officeId) {
        OfficeClaim.Office office = offices.get(officeId);
        if (office == null || !office.hasRow()) {
            throw new ConfigurationException(
                    "the row of office '" + officeId + "' was inserted while this command ran; repeat the command");
        }
        return office.claim();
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
