package dev.slicerelay.sqlitefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A transaction on a database file that no connection has open. It buffers its writes, and counts its accesses. */
final class FileTransaction implements PageTransaction, Closeable {
    private final FileChannel channel;
    private final int pageSize;
    private final int initialPageCount;
    private final Map<Integer, byte[]> writtenPages = new HashMap<>();
    int readCount;
    int writeCount;

    FileTransaction(Path file, int pageSize) throws IOException {
        channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
        this.pageSize = pageSize;
        initialPageCount = (int) (channel.size() / pageSize);
    }

    /** The result differs from the base in the pages that this transaction has written. */
    @Override
    public PageSource getBase() {
        return this;
    }

    @Override
    public int getPageSize() {
        return pageSize;
    }

    @Override
    public int getPageCount() {
        return initialPageCount;
    }

    @Override
    public void readPage(int pageNumber, byte[] target) throws IOException {
        readCount++;
        byte[] written = writtenPages.get(pageNumber);
        if (written != null) {
            System.arraycopy(written, 0, target, 0, pageSize);
        } else if (channel.read(ByteBuffer.wrap(target, 0, pageSize), getPosition(pageNumber)) != pageSize) {
            throw new AssertionError("page " + pageNumber + " does not exist");
        }
    }

    @Override
    public void writePage(int pageNumber, byte[] content) {
        if (pageNumber < 1 || getPosition(pageNumber) == 1 << 30) {
            throw new AssertionError("page " + pageNumber + " must not be written");
        }
        writeCount++;
        writtenPages.put(pageNumber, Arrays.copyOf(content, pageSize));
    }

    @Override
    public void commitPages(int pageCount) throws IOException {
        for (Map.Entry<Integer, byte[]> page : writtenPages.entrySet()) {
            channel.write(ByteBuffer.wrap(page.getValue()), getPosition(page.getKey()));
        }
        assertThat(channel.size()).isEqualTo((long) pageCount * pageSize);
    }

    private long getPosition(int pageNumber) {
        return (pageNumber - 1L) * pageSize;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
