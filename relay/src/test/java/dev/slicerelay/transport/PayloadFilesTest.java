package dev.slicerelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.transport.PayloadFiles.PayloadFile;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PayloadFilesTest {
    @Test
    void onlyEqualPayloadsShareOneFile(@TempDir Path directory) {
        PayloadFiles files = new PayloadFiles(directory.resolve("missing"));
        byte[] payload = createCollidingPayload(1);
        byte[] otherPayload = createCollidingPayload(2);
        assertThat(computeChecksum(payload, payload.length)).isEqualTo(computeChecksum(otherPayload, payload.length));

        try (PayloadFile first = files.openFile(payload);
                PayloadFile other = files.openFile(otherPayload)) {
            try (PayloadFile second = files.openFile(payload.clone())) {
                assertThat(second).isSameAs(first);
            }
            assertThat(readContent(first)).isEqualTo(payload);
            assertThat(readContent(other)).isEqualTo(otherPayload);
            assertThat(files.getFileCount()).isEqualTo(2);
        }
        assertThat(files.getFileCount()).isZero();
    }

    @Test
    void concurrentReadersGetTheirOwnBlocks(@TempDir Path directory) {
        PayloadFiles files = new PayloadFiles(directory);
        byte[] payload = new byte[4 << 20];
        new SplittableRandom(1).nextBytes(payload);
        try (PayloadFile file = files.openFile(payload);
                ExecutorService executor = Executors.newFixedThreadPool(6)) {
            List<CompletableFuture<byte[]>> contents = IntStream.range(0, 30)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(() -> readContent(file), executor))
                    .toList();
            assertThat(contents)
                    .map(content -> Arrays.mismatch(content.join(), payload))
                    .containsOnly(-1);
        }
    }

    /** All arrays that end with the checksum of their other bytes have the same checksum. */
    private static byte[] createCollidingPayload(long seed) {
        byte[] payload = new byte[200_000];
        new SplittableRandom(seed).nextBytes(payload);
        int length = payload.length - Integer.BYTES;
        ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).putInt(length, computeChecksum(payload, length));
        return payload;
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    private static byte[] readContent(PayloadFile file) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        IntStream.range(0, file.getBlockCount()).forEach(index -> content.writeBytes(file.readBlock(index)));
        return content.toByteArray();
    }
}
