package dev.slicerelay.benchmark.deploy;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.slicerelay.model.Position;
import dev.slicerelay.model.Schema;
import dev.slicerelay.office.Office;
import dev.slicerelay.office.apply.OfficeDatabase;
import dev.slicerelay.office.apply.jdbc.OfficeDatabases;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.OfficeReport;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An office process that receives and spools deliveries, and commits only their position. It starts at the position of
 * a real office's database, which it leaves unchanged. It runs on the classes of the build under test, so it may use no
 * other class of the harness.
 */
public final class SpoolProbe implements OfficeDatabase {
    private final Path positionFile;
    private Position position;
    private @Nullable Schema schema;
    private long rowCount;

    private SpoolProbe(String databaseFile, Token token) {
        positionFile = Path.of(databaseFile + ".probe");
        try (OfficeDatabase database =
                OfficeDatabases.open(databaseFile, token.officeId(), Long.toHexString(token.installationId()))) {
            position = database.getReport().position();
            rowCount = database.getReport().rowCount();
            schema = database.getSchema();
        }
    }

    /** Takes the arguments of the {@code office} command that it replaces. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path tokenFile = Path.of(getOption(arguments, "--token-file"));
        Token token = Token.parse(Files.readString(tokenFile).strip());
        Office.builder()
                .relays(getOption(arguments, "--relays"))
                .tokenFile(tokenFile)
                .database(new SpoolProbe(getOption(arguments, "--database"), token))
                .spoolDirectory(tokenFile.getParent())
                .deliveryLog(Path.of(getOption(arguments, "--delivery-log")))
                .start()
                .awaitTermination();
    }

    private static String getOption(String[] arguments, String name) {
        return arguments[List.of(arguments).indexOf(name) + 1];
    }

    @Override
    public OfficeReport getReport() {
        return new OfficeReport(position, rowCount, 0, 0, 0, List.of(), false, "");
    }

    @Override
    public @Nullable Schema getSchema() {
        return schema;
    }

    @Override
    public void applyDelivery(
            Schema newSchema,
            Position from,
            Supplier<Position> to,
            Iterable<Message.Chunk> chunks,
            long expectedRowCount) {
        long newRowCount = rowCount;
        for (Message.Chunk chunk : chunks) {
            if (chunk.operation() != Operation.UPDATE) {
                newRowCount += chunk.operation() == Operation.INSERT ? chunk.rowCount() : -chunk.rowCount();
            }
        }
        Position newPosition = to.get();
        try {
            Files.writeString(positionFile, newPosition + "\n", CREATE, WRITE, DSYNC);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        position = newPosition;
        schema = newSchema;
        rowCount = newRowCount;
    }

    @Override
    public boolean retryExceptions() {
        return false;
    }

    @Override
    public long getExceptionVersion() {
        return 0;
    }

    @Override
    public ExceptionPage readExceptions(long cursor, int limit) {
        return new ExceptionPage(List.of(), 0, true);
    }

    @Override
    public ComparisonSnapshot openComparison(Schema comparedSchema) {
        throw new UnsupportedOperationException("a spool probe has no rows to audit or reconcile");
    }

    @Override
    public void close() {}
}
