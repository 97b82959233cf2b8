package dev.slicerelay.testkit;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** A loopback TCP proxy that injects network faults. Settings apply at once, to open connections too. Thread-safe. */
public final class TcpProxy implements AutoCloseable {
    private static final int SEGMENT_BYTES = 16 * 1024;
    private static final int WINDOW_SEGMENTS = 64;

    private final ServerSocket listener;
    private final Set<ProxiedConnection> connections = ConcurrentHashMap.newKeySet();
    private final AtomicLong downstreamByteCount = new AtomicLong();

    private final AtomicLong roundTripCount = new AtomicLong();
    private final AtomicInteger connectionCount = new AtomicInteger();
    private volatile List<Integer> targetPorts;
    private volatile long blackholeThreshold = Long.MAX_VALUE;
    private volatile Duration delay = Duration.ZERO;
    private volatile int segmentBytes = SEGMENT_BYTES;
    private volatile long bytesPerSecond = Long.MAX_VALUE;

    /** Bytes in transit. An empty segment is the end of the stream. */
    private record TransitSegment(byte[] bytes, long receivedNanos) {}

    private TcpProxy(int targetPort) throws IOException {
        this.listener = new ServerSocket(Ports.allocatePort(), 1024, InetAddress.getLoopbackAddress());
        this.targetPorts = List.of(targetPort);
    }

    /** Starts a proxy to the loopback port {@code targetPort}. */
    public static TcpProxy start(int targetPort) {
        try {
            TcpProxy proxy = new TcpProxy(targetPort);
            Thread.startVirtualThread(proxy::acceptConnections);
            return proxy;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    public String getAddress() {
        return "127.0.0.1:" + getPort();
    }

    /** Returns {@code database}, which listens on the target port, as reached through this proxy. */
    public Database routeDatabase(Database database) {
        return new Database(database.jdbcUrl().replace(":" + targetPorts.getFirst() + "/", ":" + getPort() + "/"));
    }

    /** Directs new connections to {@code targetPort}, as a DNS change does. Open connections keep their target. */
    public void setTargetPort(int targetPort) {
        setTargetPorts(List.of(targetPort));
    }

    /** Directs new connections to each of {@code ports} in turn, as a load balancer does. */
    public void setTargetPorts(List<Integer> ports) {
        targetPorts = ports;
    }

    /** Returns how often a client has sent data after it received some. Only a delay keeps a long request from counting twice. */
    public long getRoundTripCount() {
        return roundTripCount.get();
    }

    /** Returns the number of bytes forwarded from the target to clients. */
    public long getDownstreamByteCount() {
        return downstreamByteCount.get();
    }

    /** Forwards nothing, not even a close, until {@link #heal}. Held bytes then arrive, as after retransmission. */
    public void blackhole() {
        blackholeAfter(0);
    }

    /** Starts a blackhole once {@code byteCount} more bytes, rounded up to a segment, have gone to clients. */
    public void blackholeAfter(long byteCount) {
        blackholeThreshold = downstreamByteCount.get() + byteCount;
    }

    public boolean isBlackholed() {
        return downstreamByteCount.get() >= blackholeThreshold;
    }

    /** Closes every open connection and discards its bytes in transit. */
    public void dropConnections() {
        connections.forEach(ProxiedConnection::close);
    }

    /** Delays each direction by {@code oneWayDelay}. */
    public void setDelay(Duration oneWayDelay) {
        delay = oneWayDelay;
    }

    /** Limits each direction of each connection. */
    public void setBandwidth(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Makes later connections forward at most {@code byteCount} bytes at a time, as a network does with packets. */
    public void setSegmentBytes(int byteCount) {
        segmentBytes = byteCount;
    }

    /** Removes the blackhole, the delay and the bandwidth limit. */
    public void heal() {
        blackholeThreshold = Long.MAX_VALUE;
        delay = Duration.ZERO;
        bytesPerSecond = Long.MAX_VALUE;
    }

    @Override
    public void close() {
        closeSocket(listener);
        dropConnections();
        Ports.releasePort(getPort());
    }

    private void acceptConnections() {
        try {
            while (true) {
                ProxiedConnection connection = new ProxiedConnection(listener.accept());
                connections.add(connection);
                connection.startTask(connection::connectTarget);
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static void closeSocket(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private interface SocketTask {
        void run() throws IOException, InterruptedException;
    }

    private final class ProxiedConnection {
        private final Socket client;
        private final Socket target = new Socket();
        private final List<Thread> threads = new CopyOnWriteArrayList<>();
        private final AtomicInteger openDirectionCount = new AtomicInteger(2);

        ProxiedConnection(Socket client) {
            this.client = client;
        }

        void startTask(SocketTask task) {
            threads.add(Thread.startVirtualThread(() -> {
                try {
                    task.run();
                } catch (IOException | InterruptedException e) {
                    close();
                }
            }));
        }

        void connectTarget() throws IOException, InterruptedException {
            waitUntilHealed();
            List<Integer> ports = targetPorts;
            int targetPort = ports.get(connectionCount.getAndIncrement() % ports.size());
            target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
            AtomicBoolean hasReply = new AtomicBoolean();
            startDirection(client, target, _ -> roundTripCount.addAndGet(hasReply.getAndSet(false) ? 1 : 0));
            startDirection(target, client, byteCount -> {
                hasReply.set(true);
                downstreamByteCount.addAndGet(byteCount);
            });
        }

        private void startDirection(Socket from, Socket to, LongConsumer onBytesSent) throws IOException {
            to.setTcpNoDelay(true);
            BlockingQueue<TransitSegment> window = new ArrayBlockingQueue<>(WINDOW_SEGMENTS);
            startTask(() -> receiveSegments(from, window));
            startTask(() -> sendSegments(window, to, onBytesSent));
        }

        private void receiveSegments(Socket from, BlockingQueue<TransitSegment> window) throws InterruptedException {
            byte[] buffer = new byte[segmentBytes];
            int length;
            do {
                try {
                    length = Math.max(0, from.getInputStream().read(buffer));
                } catch (IOException e) {
                    // A reset is forwarded as the end of the stream, so that it is subject to the blackhole.
                    length = 0;
                }
                window.put(new TransitSegment(Arrays.copyOf(buffer, length), System.nanoTime()));
            } while (length > 0);
        }

        private void sendSegments(BlockingQueue<TransitSegment> window, Socket to, LongConsumer onBytesSent)
                throws IOException, InterruptedException {
            long transmittedNanos = System.nanoTime();
            int length;
            do {
                TransitSegment segment = window.take();
                length = segment.bytes().length;
                transmittedNanos =
                        Math.max(transmittedNanos, segment.receivedNanos()) + length * 1_000_000_000L / bytesPerSecond;
                Thread.sleep(delay.plusNanos(transmittedNanos - System.nanoTime()));
                waitUntilHealed();
                to.getOutputStream().write(segment.bytes());
                onBytesSent.accept(length);
            } while (length > 0);
            to.shutdownOutput();
            if (openDirectionCount.decrementAndGet() == 0) {
                close();
            }
        }

        private void waitUntilHealed() throws InterruptedException {
            while (isBlackholed() && !client.isClosed()) {
                Thread.sleep(10);
            }
        }

        void close() {
            connections.remove(this);
            closeSocket(client);
            closeSocket(target);
            threads.forEach(Thread::interrupt);
        }
    }
}
