package dev.slicerelay.transport;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.io.SpillBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;

/**
 * Temporary files with the large payloads that links are sending, so that a slow link holds no heap. Links share the file of
 * an equal payload, so a row for the whole fleet is stored once. Thread-safe.
 */
final class PayloadFiles {
    static final int BLOCK_BYTES = 64 * 1024;

    private final Path directory;
    private final Map<Fingerprint, PayloadFile> files = new ConcurrentHashMap<>();

    /** {@code collisionIndex} separates different payloads with the same length and checksum. */
    private record Fingerprint(int length, long checksum, int collisionIndex) {}

    PayloadFiles(Path directory) {
        this.directory = directory;
    }

    /** Returns a file with {@code payload}, which the caller closes once. */
    PayloadFile openFile(byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(payload);
        for (int collisionIndex = 0; ; collisionIndex++) {
            PayloadFile file = files.compute(
                    new Fingerprint(payload.length, checksum.getValue(), collisionIndex), (fingerprint, existing) -> {
                        PayloadFile shared = existing == null ? new PayloadFile(fingerprint, payload) : existing;
                        shared.referenceCount++;
                        return shared;
                    });
            boolean matches = false;
            try {
                matches = file.hasContent(payload);
            } finally {
                if (!matches) {
                    file.close();
                }
            }
            if (matches) {
                return file;
            }
        }
    }

    int getFileCount() {
        return files.size();
    }

    /** One payload in blocks. */
    final class PayloadFile implements AutoCloseable {
        private final Fingerprint fingerprint;
        private final SpillBuffer storage = SpillBuffer.createWithDiskReserve(directory, 0);
        private final List<SpillBuffer.Handle> blocks = new ArrayList<>();

        /** Guarded by the map's lock on {@code fingerprint}. */
        private int referenceCount;

        private PayloadFile(Fingerprint fingerprint, byte[] payload) {
            this.fingerprint = fingerprint;
            try {
                for (int offset = 0; offset < payload.length; offset += BLOCK_BYTES) {
                    blocks.add(storage.writeBytes(
                            Arrays.copyOfRange(payload, offset, Math.min(offset + BLOCK_BYTES, payload.length))));
                }
            } catch (RuntimeException e) {
                storage.close();
                throw e;
            }
        }

        int getBlockCount() {
            return blocks.size();
        }

        /** Synchronized, because the links of several threads share the position of the file. */
        synchronized byte[] readBlock(int index) {
            return storage.readBytes(blocks.get(index));
        }

        private boolean hasContent(byte[] payload) {
            for (int index = 0; index < blocks.size(); index++) {
                byte[] block = readBlock(index);
                int offset = index * BLOCK_BYTES;
                if (!Arrays.equals(block, 0, block.length, payload, offset, offset + block.length)) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public void close() {
            if (files.compute(fingerprint, (_, file) -> --requireNonNull(file).referenceCount == 0 ? null : file)
                    == null) {
                storage.close();
            }
        }
    }
}
