package dev.slicerelay.cli;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.slicerelay.admin.OfficeIds;
import dev.slicerelay.capture.horizon.Installation;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.model.Table;
import dev.slicerelay.protocol.DeviceId;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.security.SecuritySettings;
import dev.slicerelay.security.SecurityStore;
import dev.slicerelay.security.TokenStore;
import dev.slicerelay.source.Source;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "token",
        description = "Create, list, rotate, reinstate, suspend and revoke the credentials of offices and edges.",
        subcommands = {
            TokenCommand.Create.class,
            TokenCommand.ListTokens.class,
            TokenCommand.Rotate.class,
            TokenCommand.Reinstate.class,
            TokenCommand.Suspend.class,
            TokenCommand.Revoke.class
        },
        footer = "  slicerelay token create --office 7 > 7.token")
final class TokenCommand {
    private TokenCommand() {}

    static final class OfficeSelection {
        @Option(
                names = "--office",
                required = true,
                paramLabel = "ID",
                description = "One office, by its key in the offices table.")
        @Nullable
        String officeId;

        @Option(names = "--all", required = true, description = "Every office.")
        boolean all;
    }

    static final class HolderSelection {
        @Option(
                names = "--office",
                required = true,
                paramLabel = "ID",
                description = "One office, by its key in the offices table.")
        @Nullable
        String officeId;

        @Option(
                names = "--region",
                required = true,
                paramLabel = "REGION",
                description = "An edge of the offices with this value in the rules' region_column.")
        @Nullable
        String region;

        @Option(names = "--all", required = true, description = "Every office.")
        boolean all;
    }

    @Command(
            name = "create",
            description = {
                "Create the credential of an office or an edge, which also pins the relays' certificate.",
                "The office's earlier tokens stay valid. --all keeps each file that holds a valid token."
            },
            footer = {
                "  slicerelay token create --office 7 > 7.token",
                "  slicerelay token create --all --output-dir tokens",
                "  slicerelay token create --office 7 --device till-2 > till-2.token",
                "  slicerelay token create --region 3 > region-3.token"
            })
    static final class Create extends SourceCommand {
        private static final Pattern RESERVED_IN_FILE_NAME = Pattern.compile("[\\p{Cntrl}%/\\\\:*?\"<>|]");

        @ArgGroup(multiplicity = "1")
        private HolderSelection selection;

        @Option(
                names = "--device",
                paramLabel = "NAME",
                description = "With --office: a token for this device, which has its own database and status.")
        private @Nullable String device;

        @Option(names = "--edge", description = "With --office: a token for an edge that serves the office's devices.")
        private boolean isForEdge;

        @Option(
                names = "--output-dir",
                paramLabel = "DIR",
                description = "Write ID.token files that only their owner can read. Required with --all.")
        private @Nullable Path outputDirectory;

        @JsonInclude(JsonInclude.Include.NON_NULL)
        private record PrintedToken(
                @Nullable String office,
                @Nullable String device,
                @Nullable String region,
                @Nullable String token,
                @Nullable String file) {}

        @Override
        int runCommand(Source source) throws SQLException, IOException {
            if (selection.all && outputDirectory == null) {
                throw new ConfigurationException("--all writes one file for each office; add --output-dir DIR");
            } else if ((device != null || isForEdge) && (selection.officeId == null || (device != null && isForEdge))) {
                throw new ConfigurationException("--device and --edge need --office, and exclude each other");
            } else if (device != null) {
                DeviceId.checkName(device);
            }
            Table offices = Installation.readDefinition(source).getOfficesTable();
            if (outputDirectory != null && !Files.isWritable(Files.createDirectories(outputDirectory))) {
                throw new AccessDeniedException(outputDirectory.toString());
            }
            TokenStore store = new TokenStore(source);
            SecuritySettings settings = new SecurityStore(source).readSettings();
            List<Token> tokens = selection.all
                    ? store.createMissingTokens(
                            offices,
                            id -> findWrittenToken(id).filter(token -> settings.hasCertificate(token.fingerprint())))
                    : List.of(createToken(store, offices));
            if (outputDirectory == null) {
                Token token = tokens.getFirst();
                printResult(describeToken(token, null), token.formatLine());
            } else {
                printResult(
                        writeTokens(tokens, outputDirectory),
                        "Wrote " + Formats.formatCount(tokens.size(), "token") + " to " + outputDirectory);
            }
            return ExitCode.OK;
        }

        private Token createToken(TokenStore store, Table offices) throws SQLException {
            if (selection.officeId == null) {
                return store.createRegionToken(Objects.requireNonNull(selection.region));
            } else if (device != null) {
                return store.createDeviceToken(offices, selection.officeId, device);
            }
            return isForEdge
                    ? store.createOfficeEdgeToken(offices, selection.officeId)
                    : store.createToken(offices, selection.officeId);
        }

        private PrintedToken describeToken(Token token, @Nullable Path file) {
            boolean isRegion = token.kind() == Token.Kind.REGION_EDGE;
            return new PrintedToken(
                    isRegion ? null : token.officeId(),
                    device,
                    isRegion ? token.officeId() : null,
                    file == null ? token.formatLine() : null,
                    file == null ? null : file.toString());
        }

        private String formatFileSuffix(Token token) {
            return switch (token.kind()) {
                case OFFICE -> device == null ? ".token" : "." + device + ".device-token";
                case OFFICE_EDGE -> ".edge-token";
                case REGION_EDGE -> ".region-token";
            };
        }

        private Optional<Token> findWrittenToken(String officeId) {
            try {
                return Optional.of(
                        Token.readFile(resolveTokenFile(Objects.requireNonNull(outputDirectory), officeId, ".token")));
            } catch (ConfigurationException _) {
                return Optional.empty();
            }
        }

        private static Path resolveTokenFile(Path directory, String officeId, String suffix) {
            String name = RESERVED_IN_FILE_NAME
                    .matcher(officeId)
                    .replaceAll(match -> "%"
                            + HexFormat.of().withUpperCase().toHexDigits((byte)
                                    match.group().charAt(0)));
            return directory.resolve(name + suffix);
        }

        private List<PrintedToken> writeTokens(List<Token> tokens, Path directory) throws IOException {
            List<PrintedToken> written = new ArrayList<>();
            Map<Path, byte[]> contents = new LinkedHashMap<>();
            for (Token token : tokens) {
                Path file = resolveTokenFile(directory, token.officeId(), formatFileSuffix(token));
                contents.put(file, token.encodeFile());
                written.add(describeToken(token, file));
            }
            AtomicInteger writtenCount = new AtomicInteger();
            try (Progress progress = startProgress("Writing tokens")) {
                FileOperations.replacePrivateFiles(
                        contents,
                        () -> progress.setActivity(
                                "Wrote " + writtenCount.incrementAndGet() + " of " + tokens.size() + " tokens"));
            }
            return written;
        }
    }

    @Command(
            name = "list",
            description = "List the valid tokens, without their secrets.",
            footer = "  slicerelay token list")
    static final class ListTokens extends SourceCommand {
        private record ListedToken(
                long id,
                @Nullable String office,
                @Nullable String device,
                @Nullable String region,
                boolean edge,
                String createdAt,
                boolean rotationPending,
                @Nullable String lastConnectedAt,
                boolean officeExists,
                boolean suspended,
                boolean paused) {
            String describeHolder() {
                if (office == null) {
                    return "edge of region " + region;
                }
                return edge
                        ? "edge of " + office
                        : new DeviceId(office, Objects.requireNonNullElse(device, "")).toString();
            }

            String describeOfficeRow() {
                return office == null ? "-" : officeExists ? "exists" : "absent";
            }

            String describeState() {
                if (suspended) {
                    return "suspended";
                }
                return paused ? "paused" : "active";
            }
        }

        private static String formatTime(Instant time) {
            return time.truncatedTo(ChronoUnit.SECONDS).toString();
        }

        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            List<ListedToken> tokens = new TokenStore(source)
                    .listTokens().stream()
                            .map(token -> new ListedToken(
                                    token.id(),
                                    token.kind() == Token.Kind.REGION_EDGE ? null : token.officeId(),
                                    token.device().isEmpty() ? null : token.device(),
                                    token.kind() == Token.Kind.REGION_EDGE ? token.officeId() : null,
                                    token.kind() != Token.Kind.OFFICE,
                                    formatTime(token.createdAt()),
                                    token.rotationPending(),
                                    token.lastConnectedAt() == null ? null : formatTime(token.lastConnectedAt()),
                                    token.officeExists(),
                                    token.suspended(),
                                    token.paused()))
                            .toList();
            TextTable table =
                    new TextTable("ID", "OFFICE", "CREATED", "LAST CONNECTED", "OFFICE ROW", "STATE", "ROTATION");
            tokens.forEach(token -> table.addRow(
                    Long.toString(token.id()),
                    token.describeHolder(),
                    token.createdAt(),
                    Objects.requireNonNullElse(token.lastConnectedAt(), "-"),
                    token.describeOfficeRow(),
                    token.describeState(),
                    token.rotationPending() ? "pending" : ""));
            printResult(tokens, tokens.isEmpty() ? "There are no tokens." : table.toString());
            return ExitCode.OK;
        }
    }

    @Command(
            name = "rotate",
            description = {
                "Replace token secrets over the offices' connections.",
                "Each office rewrites its token file. Its old secret is valid until then."
            },
            footer = "  slicerelay token rotate --all")
    static final class Rotate extends SourceCommand {
        @ArgGroup(multiplicity = "1")
        private HolderSelection selection;

        @Mixin
        private DeviceOption deviceOption;

        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            TokenStore store = new TokenStore(source);
            int tokenCount;
            if (deviceOption.isSet()) {
                tokenCount = store.rotateDeviceTokens(
                        deviceOption.resolveDevices(source, selection.officeId).getFirst());
            } else if (selection.officeId != null) {
                tokenCount = store.rotateOfficeTokens(OfficeIds.resolveId(source, selection.officeId));
            } else {
                tokenCount =
                        selection.region == null ? store.rotateAllTokens() : store.rotateRegionTokens(selection.region);
            }
            printResult(
                    Map.of("tokenCount", tokenCount),
                    "Started the rotation of " + Formats.formatCount(tokenCount, "token")
                            + "; 'slicerelay token list' shows which are pending.");
            return tokenCount > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    @Command(
            name = "reinstate",
            description = {
                "Declare that an office's row is the same branch, so that its tokens receive rows again.",
                "A token is paused when a different row replaces its office's, and suspended when that has been absent for a day."
            },
            footer = "  slicerelay token reinstate --office 7")
    static final class Reinstate extends SourceCommand {
        @ArgGroup(multiplicity = "1")
        private Selection selection;

        static final class Selection {
            @Option(
                    names = "--office",
                    required = true,
                    paramLabel = "ID",
                    description = "One office that has no active token.")
            @Nullable
            String officeId;

            @Option(names = "--all", required = true, description = "Every office that has no active token.")
            boolean all;

            @Option(
                    names = "--id",
                    required = true,
                    paramLabel = "NUMBER",
                    description = "One token, by its id in 'token list'.")
            long tokenId;
        }

        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            TokenStore store = new TokenStore(source);
            int tokenCount = selection.officeId != null
                    ? store.reinstateOfficeTokens(OfficeIds.resolveId(source, selection.officeId))
                    : selection.all ? store.reinstateAllTokens() : store.reinstateToken(selection.tokenId);
            printResult(
                    Map.of("tokenCount", tokenCount),
                    tokenCount > 0
                            ? "Reinstated " + Formats.formatCount(tokenCount, "token") + "."
                            : "No paused or suspended token of an office with a row matches; 'slicerelay token list' shows their states."
                                    + " Beside an active token, name it with --id.");
            return tokenCount > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    @Command(
            name = "suspend",
            description = {
                "Declare that a different branch has an office's id, so that its paused tokens empty the earlier office.",
                "Tokens that were created for the new branch continue."
            },
            footer = "  slicerelay token suspend --office 7")
    static final class Suspend extends SourceCommand {
        @Option(names = "--office", required = true, paramLabel = "ID", description = "The office id.")
        private String officeId;

        @Override
        int runCommand(Source source) throws SQLException {
            int tokenCount = new TokenStore(source).suspendOfficeTokens(OfficeIds.resolveId(source, officeId));
            printResult(
                    Map.of("tokenCount", tokenCount),
                    tokenCount > 0
                            ? "Suspended " + Formats.formatCount(tokenCount, "token") + "."
                            : "No paused token matches; 'slicerelay token list' shows their states.");
            return tokenCount > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }

    @Command(
            name = "revoke",
            description = {"Revoke tokens and end their connections.", "The office keeps the rows that it holds."},
            footer = {"  slicerelay token revoke --office 7", "  slicerelay token revoke --id 12"})
    static final class Revoke extends SourceCommand {
        @ArgGroup(multiplicity = "1")
        private TokenSelection selection;

        @Mixin
        private DeviceOption deviceOption;

        static final class TokenSelection {
            @Option(
                    names = "--region",
                    required = true,
                    paramLabel = "REGION",
                    description = "The tokens of this region's edges.")
            @Nullable
            String region;

            @Option(
                    names = "--office",
                    required = true,
                    paramLabel = "ID",
                    description = "Every token of this office, its devices and its own edges.")
            @Nullable
            String officeId;

            @Option(
                    names = "--id",
                    required = true,
                    paramLabel = "NUMBER",
                    description = "One token, by its id in 'token list'.")
            long tokenId;
        }

        @Override
        int runCommand(Source source) throws SQLException {
            Installation.requireInstalled(source);
            TokenStore store = new TokenStore(source);
            int tokenCount;
            if (deviceOption.isSet()) {
                tokenCount = store.revokeDeviceTokens(
                        deviceOption.resolveDevices(source, selection.officeId).getFirst());
            } else if (selection.officeId != null) {
                tokenCount = store.revokeOfficeTokens(OfficeIds.resolveId(source, selection.officeId));
            } else {
                tokenCount = selection.region == null
                        ? store.revokeToken(selection.tokenId)
                        : store.revokeRegionTokens(selection.region);
            }
            printResult(
                    Map.of("tokenCount", tokenCount),
                    tokenCount > 0
                            ? "Revoked " + Formats.formatCount(tokenCount, "token") + "."
                            : "No token matches; 'slicerelay token list' shows the valid ones.");
            return tokenCount > 0 ? ExitCode.OK : ExitCode.SOFTWARE;
        }
    }
}
