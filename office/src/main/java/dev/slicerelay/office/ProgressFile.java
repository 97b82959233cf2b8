package dev.slicerelay.office;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.slicerelay.io.ChecksummedBlocks;
import dev.slicerelay.io.FileOperations;
import dev.slicerelay.model.MalformedDataException;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.MessageCodec;
import dev.slicerelay.protocol.Token;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the messages of a slow delivery through a restart of the office. It only saves a download, so it is not synced, it ends
 * at its first damaged block, and a failure to write it is only logged. Not thread-safe.
 *
 * <p>The file starts with a digest of the office's token, and only its owner can read it. Another user of a shared directory
 * therefore cannot supply one. Each message is two {@link ChecksummedBlocks}: its length, and its body.
 */
final class ProgressFile {
    private static final Logger LOG = LoggerFactory.getLogger(ProgressFile.class);
    private static final int LENGTH_BLOCK_BYTES = Integer.BYTES + ChecksummedBlocks.CHECKSUM_BYTES;

    private final Path path;
    private final byte[] header;
    private @Nullable FileChannel channel;

    /** {@code databaseTarget} distinguishes the files of offices that share {@code directory} and a token. */
    ProgressFile(Path directory, Token token, String databaseTarget) {
        String name = Token.computeDigest(
                (token.installationId() + " " + token.officeId() + " " + databaseTarget).getBytes(UTF_8));
        path = directory.resolve("slicerelay-" + name.substring(0, 16) + ".progress");
        header = Token.computeDigest(ByteBuffer.wrap(name.getBytes(UTF_8)), ByteBuffer.wrap(token.getSecretBytes()))
                .getBytes(UTF_8);
    }

    /** Passes the intact messages of an earlier run to {@code consumer}. */
    void readMessages(Consumer<Message> consumer) {
        if (!Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
            return;
        }
        try (FileChannel input = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS)) {
            if (!MessageDigest.isEqual(ChecksummedBlocks.readBlock(input, 0, header.length), header)) {
                return;
            }
            for (long offset = input.position(); offset < input.size(); offset = input.position()) {
                int length = ByteBuffer.wrap(ChecksummedBlocks.readBlock(input, offset, Integer.BYTES))
                        .getInt();
                MessageCodec.checkFrameLength(length, (int) Math.min(input.size() - offset, Integer.MAX_VALUE / 2));
                consumer.accept(MessageCodec.decodeMessage(
                        ChecksummedBlocks.readBlock(input, offset + LENGTH_BLOCK_BYTES, length)));
            }
        } catch (IOException | MalformedDataException e) {
            LOG.debug("Ignoring the rest of {}", path, e);
        }
    }

    /** Replaces the file by one without messages. */
    void createFile() {
        deleteFile();
        try {
            channel = FileOperations.createPrivateFile(path);
            ChecksummedBlocks.appendBlock(channel, header, header.length);
        } catch (IOException e) {
            handleFailure(e);
        }
    }

    /** Does nothing unless {@link #createFile} and all later writes have succeeded. */
    void appendMessage(Message message) {
        if (channel == null) {
            return;
        }
        try {
            byte[] body = MessageCodec.encodeMessage(message);
            ChecksummedBlocks.appendBlock(
                    channel,
                    ByteBuffer.allocate(Integer.BYTES).putInt(body.length).array(),
                    Integer.BYTES);
            ChecksummedBlocks.appendBlock(channel, body, body.length);
        } catch (IOException e) {
            handleFailure(e);
        }
    }

    void deleteFile() {
        closeFile();
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            LOG.info("Cannot delete {}: {}", path, e.toString());
        }
    }

    void closeFile() {
        try (FileChannel closed = channel) {
            channel = null;
        } catch (IOException e) {
            LOG.debug("Cannot close {}", path, e);
        }
    }

    private void handleFailure(IOException failure) {
        LOG.info("A restart would repeat this delivery, because {} cannot be written: {}", path, failure.toString());
        deleteFile();
    }
}
