package dev.slicerelay.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.slicerelay.model.Column;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.model.Position;
import dev.slicerelay.model.RowWriter;
import dev.slicerelay.model.Schema;
import dev.slicerelay.model.SortKeyEncoder;
import dev.slicerelay.model.Table;
import dev.slicerelay.model.ValueKind;
import dev.slicerelay.protocol.ChunkCodec;
import dev.slicerelay.protocol.KeyRange;
import dev.slicerelay.protocol.Message.TransferProgress;
import dev.slicerelay.protocol.Operation;
import dev.slicerelay.protocol.RowBlock;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolProgressTest {
    private static final Table TABLE = new Table(
            1,
            "public",
            "item",
            List.of(new Column(1, "id", ValueKind.INTEGER, 0, "bigint", true)),
            List.of(0),
            List.of(),
            List.of());
    private static final Schema SCHEMA = new Schema(1, List.of(TABLE), List.of());
    private static final Position FROM = new Position(1, 5, 5);
    private static final Token TOKEN = new Token("7", 1, "00".repeat(Token.SECRET_BYTES), "ab".repeat(32));

    @TempDir
    Path directory;

    private Spool spool;
    private SpoolProgress progress;

    @BeforeEach
    void receivePartOfDelivery() {
        restartOffice(TOKEN);
        spoolKeys(1, 2, 9);
        progress.recordProgress(createProgress(3));
        spoolKeys(3, 4, 8);
        progress.recordProgress(createProgress(5));
        spoolKeys(5);
    }

    @Test
    void keepsOnlyTheRangeThroughRestarts() {
        restartOffice(TOKEN);
        assertThat(progress.findProgress(FROM)).isEqualTo(createProgress(5));
        assertThat(progress.findProgress(Position.NONE)).isNull();
        progress.continueProgress(FROM, SCHEMA);
        assertThat(listKeys()).containsExactly(1L, 2L, 3L, 4L);

        spoolKeys(6);
        progress.recordProgress(createProgress(10));
        restartOffice(TOKEN);
        progress.continueProgress(FROM, SCHEMA);
        assertThat(listKeys()).containsExactly(1L, 2L, 3L, 4L, 6L);

        progress.clearProgress();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void stopsOfferingAProgressThatDoesNotAdvance() {
        for (int attempt = 0; attempt < 5; attempt++) {
            assertThat(progress.findProgress(FROM)).isNotNull();
            progress.continueProgress(FROM, SCHEMA);
        }
        assertThat(progress.findProgress(FROM)).isNull();
    }

    @Test
    void refusesAContinuationInAnotherSchema() {
        assertThatThrownBy(() -> progress.continueProgress(FROM, new Schema(2, List.of(TABLE), List.of())))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void deletesAFileThatWasWrittenWithoutTheToken() {
        restartOffice(new Token("7", 1, "11".repeat(Token.SECRET_BYTES), TOKEN.fingerprint()));

        assertThat(progress.findProgress(FROM)).isNull();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void usesADamagedFileUpToTheDamage() throws IOException {
        Path path;
        try (Stream<Path> files = Files.list(directory)) {
            path = files.findAny().orElseThrow();
        }
        byte[] intact = Files.readAllBytes(path);
        Random random = new Random(1);
        List<List<Long>> outcomes = new ArrayList<>();
        for (int offset = 0; offset < 2 * intact.length; offset++) {
            byte[] damaged = Arrays.copyOf(intact, Math.min(offset, intact.length));
            if (offset >= intact.length) {
                damaged[offset - intact.length] ^= (byte) (1 << random.nextInt(8));
            }
            Files.write(path, damaged);
            restartOffice(TOKEN);
            if (progress.hasProgress()) {
                progress.continueProgress(FROM, SCHEMA);
            }
            outcomes.add(listKeys());
        }
        assertThat(outcomes).containsOnly(List.of(), List.of(1L, 2L));
    }

    private void restartOffice(Token token) {
        if (progress != null) {
            progress.closeFile();
            spool.clear();
        }
        spool = new Spool(directory, 300);
        progress = new SpoolProgress(spool);
        progress.restoreProgress(new ProgressFile(directory, token, "office.db"));
    }

    private void spoolKeys(long... keys) {
        List<byte[]> images =
                LongStream.of(keys).mapToObj(SpoolProgressTest::encodeKey).toList();
        spool.addChunk(ChunkCodec.encodeChunk(SCHEMA, 0, Operation.INSERT, null, images));
    }

    private List<Long> listKeys() {
        List<Long> keys = new ArrayList<>();
        spool.forEach(chunk -> {
            RowBlock rows = ChunkCodec.decodeChunk(SCHEMA, chunk);
            for (int index = 0; index < rows.getRowCount(); index++) {
                keys.add(rows.moveTo(index).getLong(0));
            }
        });
        return keys;
    }

    private static TransferProgress createProgress(long endKey) {
        SortKeyEncoder encoder = new SortKeyEncoder(TABLE);
        encoder.encodeKey(encodeKey(endKey));
        return new TransferProgress(
                FROM, new Position(1, 6, 6), SchemaCodec.hashSchema(SCHEMA), new KeyRange(0, encoder.copyKey()));
    }

    private static byte[] encodeKey(long key) {
        RowWriter row = new RowWriter(1);
        row.addLong(key);
        return row.finishRow();
    }
}
