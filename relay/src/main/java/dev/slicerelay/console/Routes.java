package dev.slicerelay.console;

import dev.slicerelay.admin.FleetStatus;
import dev.slicerelay.admin.KeyText;
import dev.slicerelay.admin.NodeOperations;
import dev.slicerelay.admin.OfficeLedger;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The console's resources. Anything that can contain a row's key or value needs the administrator's password. */
final class Routes {
    private static final Logger LOG = LoggerFactory.getLogger(Routes.class);
    private static final String BEARER_PREFIX = "Bearer ";
    private static final Pattern ASSET_PATH = Pattern.compile("/([a-z]+\\.(html|css|js|svg))");
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    private final Source source;
    private final Authenticator authenticator;
    private final RelayOperations operations;
    private final FleetMonitor monitor;
    private final Metrics metrics;
    private final MoveCache moves;

    private record FleetView(
            boolean confidential,
            boolean canCheckPassword,
            boolean signedIn,
            @Nullable FleetPage fleet,
            List<FleetMonitor.Sample> samples) {}

    Routes(
            Source source,
            Authenticator authenticator,
            RelayOperations operations,
            FleetMonitor monitor,
            Metrics metrics) {
        this.source = source;
        this.authenticator = authenticator;
        this.operations = operations;
        this.monitor = monitor;
        this.metrics = metrics;
        moves = new MoveCache(source);
    }

    /** A relay that waits for its source must not be restarted. */
    static Response handleWithoutRelay(Request request) {
        return switch (request.path()) {
            case "/livez", "/healthz" -> Response.ofText(200, "ok");
            default -> Response.ofText(503, "not ready: the relay is starting, waiting for the source or stopping");
        };
    }

    /** Answers the health checks and the metrics, which are all that an edge serves. */
    static Response handleMonitoring(Request request, NodeOperations operations, Metrics metrics) throws IOException {
        return switch (request.path()) {
            case "/livez", "/healthz" -> Response.ofText(200, "ok");
            case "/readyz" ->
                operations.getState().ready() ? Response.ofText(200, "ready") : Response.ofText(503, "not ready");
            case "/metrics" ->
                new Response(
                        200,
                        Metrics.CONTENT_TYPE,
                        metrics.formatMetrics(request.findParameter("offices").equals(Optional.of("all"))));
            default -> Response.ofText(404, "not found; an edge serves only /metrics, /livez and /readyz");
        };
    }

    Response handleRequest(Request request) throws IOException {
        return switch (request.path()) {
            case "/livez", "/healthz", "/readyz", "/metrics" -> handleMonitoring(request, operations, metrics);
            case "/api/fleet" -> getFleet(request);
            case "/api/moves" -> getMoves(request);
            case "/api/ledger" -> readRowData(request, () -> readLedger(findDevice(request)));
            case "/api/exceptions" ->
                readRowData(
                        request,
                        () -> ExceptionSummary.read(source, findDevice(request).formatKey()));
            case "/api/explain" ->
                readRowData(
                        request,
                        () -> operations.explainRow(
                                findDevice(request),
                                request.getParameter("table"),
                                KeyText.parseKey(request.getParameter("key"))));
            case "/" -> readAsset("/index.html");
            default -> readAsset(request.path());
        };
    }

    private boolean isSignedIn(Request request) {
        return request.confidential()
                && request.authorization().startsWith(BEARER_PREFIX)
                && !authenticator.isExpired()
                && authenticator
                        .getSettings()
                        .matchesAdminPassword(request.authorization().substring(BEARER_PREFIX.length()));
    }

    private Response readRowData(Request request, Callable<Object> reader) {
        if (!request.confidential()) {
            return Response.ofText(403, "Row data requires TLS. Use https:// with the same host and port.");
        } else if (!isSignedIn(request)) {
            return Response.ofText(401, "Row data requires the password that 'slicerelay console-password' prints.");
        }
        try {
            return Response.ofJson(reader.call());
        } catch (Exception e) {
            return Response.ofText(e instanceof ConfigurationException ? 400 : 503, String.valueOf(e.getMessage()));
        }
    }

    /** The parameter {@code office} is a {@link DeviceId#toString}. */
    private DeviceId findDevice(Request request) {
        String name = request.getParameter("office");
        return monitor.findFleet().stream()
                .flatMap(fleet -> fleet.offices().stream())
                .filter(office -> office.name().equals(name))
                .map(office -> office.status().toDeviceId())
                .findFirst()
                .orElseGet(() -> new DeviceId(name, ""));
    }

    private OfficeLedger readLedger(DeviceId device) throws SQLException {
        FleetStatus status = FleetStatus.readOffices(source, Set.of(device.officeId()));
        if (status.findOffice(device.formatKey()).isEmpty()) {
            // A revoked device still has a position.
            status = FleetStatus.read(source);
        }
        Position position = status.getPosition(device.formatKey());
        return OfficeLedger.read(
                source, status, device, operations.countLedgerRows(device, position), operations.listTables());
    }

    private Response getFleet(Request request) {
        boolean signedIn = isSignedIn(request);
        FleetPage fleet = monitor.findFleet()
                .map(snapshot -> FleetPage.fromRequest(snapshot, request, signedIn))
                .orElse(null);
        return Response.ofJson(new FleetView(
                request.confidential(), !authenticator.isExpired(), signedIn, fleet, monitor.listSamples()));
    }

    private Response getMoves(Request request) {
        FleetSnapshot fleet = monitor.findFleet().orElse(null);
        try {
            if (fleet != null) {
                Set<String> officeIds = request.findParameter("office")
                        .map(_ -> Set.of(findDevice(request).officeId()))
                        .orElse(Set.of());
                return Response.ofJson(moves.listMoves(fleet.status(), officeIds, isSignedIn(request)));
            }
        } catch (SQLException | ConfigurationException e) {
            LOG.debug("Cannot read the moves", e);
        }
        return Response.ofText(503, "This relay cannot read the source.");
    }

    private static Response readAsset(String path) throws IOException {
        Matcher matcher = ASSET_PATH.matcher(path);
        try (InputStream input = matcher.matches() ? Routes.class.getResourceAsStream(matcher.group(1)) : null) {
            return input == null
                    ? Response.ofText(404, "not found")
                    : new Response(200, CONTENT_TYPES.get(matcher.group(2)) + "; charset=utf-8", input.readAllBytes());
        }
    }
}
