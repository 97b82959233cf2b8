package dev.slicerelay.security;

import static java.util.Objects.requireNonNullElse;

import dev.slicerelay.capture.policy.OfficeTracking;
import dev.slicerelay.control.ControlEntry;
import dev.slicerelay.control.ControlLog;
import dev.slicerelay.control.OfficeClaim;
import dev.slicerelay.control.OfficeIdentity;
import dev.slicerelay.control.OfficeRegion;
import dev.slicerelay.model.CaseFolding;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.DeviceId;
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
import java.util.function.Predicate;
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
     * @param officeId see {@link Token#officeId}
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
            boolean paused,
            String device,
            Token.Kind kind) {}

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
        return createOfficeToken(offices, officeId, null, null);
    }

    /** As {@link #createToken}, for the office's device named {@code device}. */
    public Token createDeviceToken(Table offices, String officeId, String device) throws SQLException {
        return createOfficeToken(offices, officeId, DeviceId.checkName(device), null);
    }

    /** As {@link #createToken}, for an edge that serves the office's devices. */
    public Token createOfficeEdgeToken(Table offices, String officeId) throws SQLException {
        return createOfficeToken(offices, officeId, null, new StoredToken.Edge(null));
    }

    /** Creates a token for an edge that serves the offices whose {@code region_column} equals {@code region}. */
    public Token createRegionToken(String region) throws SQLException {
        OfficeTracking.trackPresent(source);
        return security.runLocked(log -> {
            requireFormat7(log);
            OfficeRegion resolved = OfficeRegion.resolve(log.getConnection(), region);
            Token token = generateToken(Token.Kind.REGION_EDGE, resolved.name(), SecurityStore.readSettings(log));
            log.appendEntries(List.of(StoredToken.create(
                            token, readMicros(log), new OfficeClaim(null, null), null, new StoredToken.Edge(resolved))
                    .toEntry(generateKey(), null)));
            return token;
        });
    }

    private Token createOfficeToken(
            Table offices, String officeId, @Nullable String device, StoredToken.@Nullable Edge edge)
            throws SQLException {
        // After the tracking, so that the id has the spelling of its identity.
        OfficeTracking.trackPresent(source);
        return insertTokens(List.of(resolveOfficeId(offices, officeId)), device, edge)
                .getFirst();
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
        return insertTokens(officeIds, null, null);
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

    /** Revokes the tokens of one device, and returns their number. */
    public int revokeDeviceTokens(DeviceId device) throws SQLException {
        return revokeTokens(device.officeId(), token -> device.device().equals(token.device()));
    }

    /** Revokes the tokens of the edges of the region that {@code token list} names {@code region}, and returns their number. */
    public int revokeRegionTokens(String region) throws SQLException {
        return revokeTokens(null, token -> token.isForRegion(region));
    }

    private int revokeTokens(@Nullable String officeId, Predicate<StoredToken> condition) throws SQLException {
        return security.runLocked(log -> {
            List<ControlEntry> revocations = selectTokens(log, officeId, condition).stream()
                    .map(ControlEntry::createRevocation)
                    .toList();
            log.appendEntries(revocations);
            return revocations.size();
        });
    }

    private static List<ControlEntry> selectTokens(
            ControlLog log, @Nullable String officeId, Predicate<StoredToken> condition) throws SQLException {
        return log.readEntries(ControlEntry.TOKEN, officeId).stream()
                .filter(entry -> condition.test(entry.parseValue(StoredToken.class)))
                .toList();
    }

    /** Revokes every token of an office, of its devices and of its edges, also any that a restore has taken from the source, and returns the number of the others. */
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
        return rotateTokens(officeId, _ -> true);
    }

    /** As {@link #rotateOfficeTokens}, for one device. */
    public int rotateDeviceTokens(DeviceId device) throws SQLException {
        return rotateTokens(device.officeId(), token -> device.device().equals(token.device()));
    }

    /** As {@link #rotateOfficeTokens}, for the edges of one region. */
    public int rotateRegionTokens(String region) throws SQLException {
        return rotateTokens(null, token -> token.isForRegion(region));
    }

    /** As {@link #rotateOfficeTokens}, for every office. */
    public int rotateAllTokens() throws SQLException {
        return rotateTokens(null, _ -> true);
    }

    private int rotateTokens(@Nullable String officeId, Predicate<StoredToken> condition) throws SQLException {
        return security.runLocked(log -> {
            Map<String, StoredToken.Rotation> rotations = log.readEntries(ControlEntry.ROTATION, officeId).stream()
                    .collect(
                            Collectors.toMap(ControlEntry::key, entry -> entry.parseValue(StoredToken.Rotation.class)));
            List<ControlEntry> tokens = selectTokens(log, officeId, condition);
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
                    .filter(token -> token.info().kind() != Token.Kind.REGION_EDGE)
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
                                requireNonNullElse(row.getString(15), row.getString(2)),
                                Instant.EPOCH.plus(row.getLong(3), ChronoUnit.MICROS),
                                row.getBoolean(4),
                                row.getObject(5) == null
                                        ? null
                                        : row.getTimestamp(5).toInstant(),
                                row.getBoolean(6),
                                row.getBoolean(7),
                                row.getBoolean(8),
                                row.getString(13),
                                row.getString(15) != null
                                        ? Token.Kind.REGION_EDGE
                                        : row.getBoolean(14) ? Token.Kind.OFFICE_EDGE : Token.Kind.OFFICE),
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

    private List<Token> insertTokens(List<String> officeIds, @Nullable String device, StoredToken.@Nullable Edge edge)
            throws SQLException {
        List<Token> tokens = new ArrayList<>();
        try (Connection connection = source.getConnection()) {
            ControlLog log = ControlLog.open(connection);
            Map<String, OfficeClaim.Office> offices = OfficeClaim.readOffices(log, officeIds);
            log.runLocked(() -> {
                SecuritySettings settings = SecurityStore.readSettings(log);
                if (device != null || edge != null) {
                    requireFormat7(log);
                }
                long nowMicros = readMicros(log);
                List<ControlEntry> entries = new ArrayList<>();
                for (String officeId : officeIds) {
                    Token token = generateToken(
                            edge == null ? Token.Kind.OFFICE : Token.Kind.OFFICE_EDGE, officeId, settings);
                    OfficeClaim claim = log.isFormat6() ? new OfficeClaim(null, null) : getClaim(offices, officeId);
                    tokens.add(token);
                    entries.add(StoredToken.create(token, nowMicros, claim, device, edge)
                            .toEntry(generateKey(), officeId));
                }
                log.appendClaims(entries);
                return true;
            });
        }
        return tokens;
    }

    private static Token generateToken(Token.Kind kind, String subject, SecuritySettings settings) {
        return new Token(
                kind, subject, settings.installationId(), SecurityStore.generateSecret(), settings.getFingerprint());
    }

    private static long readMicros(ControlLog log) throws SQLException {
        return Sql.queryLong(log.getConnection(), "SELECT slicerelay.to_micros(now())");
    }

    private static void requireFormat7(ControlLog log) {
        if (log.isFormat6()) {
            throw new ConfigurationException(
                    "edges and devices need the source's new format; upgrade every relay, and then run 'slicerelay init'");
        }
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
