package dev.slicerelay.capture;

import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** One partition of a {@link NetChange} on disk. The file disappears when it is closed or the process ends. */
final class SpillFile implements Closeable {
    private static final int BUFFER_BYTES = 32 << 10;

    private final FileChannel channel;
    private final DataOutputStream output;
    private long entryCount;

    SpillFile(Path directory) throws IOException {
        channel = FileChannel.open(
                Files.createTempFile(Files.createDirectories(directory), "batch", ".spill"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        output = new DataOutputStream(new FastBufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
    }

    void appendEntry(int table, byte[] image, int count) throws IOException {
        output.writeInt(table);
        output.writeInt(image.length);
        output.write(image);
        output.writeInt(count);
        entryCount++;
    }

    void replayEntries(NetChange target) throws IOException {
        output.flush();
        DataInputStream input = new DataInputStream(
                new FastBufferedInputStream(Channels.newInputStream(channel.position(0)), BUFFER_BYTES));
        for (long index = 0; index < entryCount; index++) {
            int table = input.readInt();
            byte[] image = new byte[input.readInt()];
            input.readFully(image);
            target.addImage(table, image, input.readInt());
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
