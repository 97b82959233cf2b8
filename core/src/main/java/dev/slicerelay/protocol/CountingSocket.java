package dev.slicerelay.protocol;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the bytes that a TLS layer reads. On a slow link, one TLS record takes seconds and yields nothing until its end. */
final class CountingSocket extends Socket {
    private final AtomicLong receivedByteCount = new AtomicLong();

    long getReceivedByteCount() {
        return receivedByteCount.get();
    }

    @Override
    public InputStream getInputStream() throws IOException {
        return new FilterInputStream(super.getInputStream()) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                int byteCount = super.read(buffer, offset, length);
                receivedByteCount.addAndGet(Math.max(0, byteCount));
                return byteCount;
            }
        };
    }
}
