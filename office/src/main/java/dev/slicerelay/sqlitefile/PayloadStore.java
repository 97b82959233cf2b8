package dev.slicerelay.sqlitefile;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Divides the payloads of one b-tree between their cells and chains of overflow pages. */
final class PayloadStore {
    private static final int LINK_SIZE = Integer.BYTES;
    /** Before memory is allocated for a larger payload, its chain must prove the size. */
    private static final int MAX_UNVERIFIED_SIZE = 1 << 20;

    final PageStore pages;
    final KeyOrder order;
    final int maxLocalSize;
    /** A cell with overflow pages holds at least this many bytes of its payload. */
    final int minLocalSize;

    private final int overflowCapacity;
    private byte[] page = new byte[0];

    PayloadStore(PageStore pages, KeyOrder order) {
        this.pages = pages;
        this.order = order;
        maxLocalSize = order.isIndex() ? (pages.pageSize - 12) * 64 / 255 - 23 : pages.pageSize - 35;
        minLocalSize = (pages.pageSize - 12) * 32 / 255 - 23;
        overflowCapacity = pages.pageSize - LINK_SIZE;
    }

    /** Returns whether a record of {@code payloadSize} bytes can exist in this database. */
    boolean isValidSize(long payloadSize) {
        return payloadSize >= 2
                && payloadSize <= Math.min(Integer.MAX_VALUE - 65_536, (long) pages.getPageCount() * pages.pageSize);
    }

    /** Returns the bytes that a payload occupies in its cell, including the link to an overflow page. */
    int getStoredSize(int payloadSize) {
        return payloadSize <= maxLocalSize ? payloadSize : getLocalSize(payloadSize) + LINK_SIZE;
    }

    private int getLocalSize(int payloadSize) {
        if (payloadSize <= maxLocalSize) {
            return payloadSize;
        }
        int size = minLocalSize + (payloadSize - minLocalSize) % overflowCapacity;
        return size <= maxLocalSize ? size : minLocalSize;
    }

    /** Points {@code reader} at the record whose local part starts at {@code offset}. */
    void wrapRecord(byte[] bytes, int offset, int payloadSize, RecordReader reader) throws IOException {
        if (payloadSize <= maxLocalSize) {
            reader.wrapRecord(bytes, offset, payloadSize);
        } else {
            reader.wrapRecord(readPayload(bytes, offset, payloadSize, reader), 0, payloadSize);
        }
    }

    /** Reads overflow pages only if the first {@code fieldCount} fields extend into them. */
    void wrapKey(byte[] bytes, int offset, int payloadSize, RecordReader reader, int fieldCount) throws IOException {
        if (!reader.tryWrapKey(bytes, offset, getLocalSize(payloadSize), fieldCount)) {
            reader.wrapKey(readPayload(bytes, offset, payloadSize, reader), 0, payloadSize, fieldCount);
        }
    }

    private byte[] readPayload(byte[] bytes, int offset, int payloadSize, RecordReader reader) throws IOException {
        if (payloadSize > MAX_UNVERIFIED_SIZE) {
            followChain(bytes, offset, payloadSize, null, false);
        }
        byte[] payload = reader.reserveOverflowBuffer(payloadSize);
        System.arraycopy(bytes, offset, payload, 0, getLocalSize(payloadSize));
        followChain(bytes, offset, payloadSize, payload, false);
        return payload;
    }

    void freeOverflowPages(byte[] bytes, int offset, int payloadSize) throws IOException {
        followChain(bytes, offset, payloadSize, null, true);
    }

    /** A chain that ends exactly where the payload does has no cycle. */
    private void followChain(byte[] bytes, int offset, int payloadSize, byte @Nullable [] target, boolean freesPages)
            throws IOException {
        int position = getLocalSize(payloadSize);
        int pageNumber = position < payloadSize ? Encoding.readInt(bytes, offset + position) : 0;
        byte[] buffer = getPageBuffer();
        for (; position < payloadSize; position += overflowCapacity) {
            pages.readPage(pageNumber, buffer);
            if (target != null) {
                int length = Math.min(overflowCapacity, payloadSize - position);
                System.arraycopy(buffer, LINK_SIZE, target, position, length);
            }
            if (freesPages) {
                pages.freeOverflowPage(pageNumber);
            }
            pageNumber = Encoding.readInt(buffer, 0);
        }
        if (pageNumber != 0) {
            throw new DatabaseFormatException(
                    "an overflow chain continues at page " + pageNumber + " after all its " + payloadSize + " bytes");
        }
    }

    /** Writes any overflow pages, and the rest to {@code cell}. Returns the offset of the cell's end. */
    int writePayload(byte[] payload, int offset, int payloadSize, byte[] cell, int cellOffset) throws IOException {
        int localSize = getLocalSize(payloadSize);
        System.arraycopy(payload, offset, cell, cellOffset, localSize);
        if (localSize == payloadSize) {
            return cellOffset + localSize;
        }
        byte[] buffer = getPageBuffer();
        int pageNumber = pages.allocatePage();
        Encoding.writeInt(cell, cellOffset + localSize, pageNumber);
        for (int position = localSize; position < payloadSize; ) {
            int length = Math.min(overflowCapacity, payloadSize - position);
            System.arraycopy(payload, offset + position, buffer, LINK_SIZE, length);
            Arrays.fill(buffer, LINK_SIZE + length, buffer.length, (byte) 0);
            position += length;
            int nextPageNumber = position < payloadSize ? pages.allocatePage() : 0;
            Encoding.writeInt(buffer, 0, nextPageNumber);
            pages.writePage(pageNumber, buffer);
            pageNumber = nextPageNumber;
        }
        return cellOffset + localSize + LINK_SIZE;
    }

    private byte[] getPageBuffer() {
        if (page.length == 0) {
            page = new byte[pages.pageSize];
        }
        return page;
    }
}
