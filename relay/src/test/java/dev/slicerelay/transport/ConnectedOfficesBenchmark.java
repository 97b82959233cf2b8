package dev.slicerelay.transport;

import static java.util.Objects.requireNonNull;

import dev.slicerelay.capture.History;
import dev.slicerelay.closure.ChangeSet;
import dev.slicerelay.closure.MixedWorkload;
import dev.slicerelay.closure.SliceStore;
import dev.slicerelay.closure.SyntheticFinvale;
import dev.slicerelay.delivery.DeliveryHub;
import dev.slicerelay.delivery.DeliveryOptions;
import dev.slicerelay.delivery.DeliveryRuntime;
import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.delivery.SessionObserver;
import dev.slicerelay.delivery.SessionStatus;
import dev.slicerelay.ledger.Ledger;
import dev.slicerelay.ledger.window.LedgerOptions;
import dev.slicerelay.model.Position;
import dev.slicerelay.protocol.Message;
import dev.slicerelay.protocol.SchemaCodec;
import dev.slicerelay.protocol.TlsClient;
import dev.slicerelay.security.TlsIdentities;
import dev.slicerelay.security.TlsIdentity;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the lag and the CPU time of live deliveries at peak load, from a store of {@link SyntheticFinvale} rows through TLS to
 * {@link AcknowledgingOffice}s in the same process. Lag runs from the time at which a batch is due until its Commit has arrived, for
 * every twentieth office. Arguments: a directory, the row count and the office count.
 */
public final class ConnectedOfficesBenchmark implements SessionObserver {
    private static final int CHANGES_PER_SECOND = Integer.getInteger("benchmark.rate", 12_000);
    private static final int LISTS_PER_OFFICE = 3;
    private static final int SAMPLED_OFFICE_STRIDE = 20;
    private static final long BATCH_NANOS = Duration.ofMillis(10).toNanos();
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
    private static final History HISTORY = new History(Map.of(1L, Long.MAX_VALUE), 0);

    private final SliceStore sliceStore;
    private final Ledger ledger;
    private final DeliveryHub hub;
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    private final Map<Long, TimedBatch> batches = new ConcurrentHashMap<>();
    private final BlockingQueue<Long> lagMillis = new LinkedBlockingQueue<>();
    private final LongAdder deliveryCount = new LongAdder();
    private final LongAdder rowCount = new LongAdder();

    private record TimedBatch(long dueNanos, ChangeSet changes) {}

    private ConnectedOfficesBenchmark(SliceStore sliceStore, Path directory) throws IOException {
        this.sliceStore = sliceStore;
        Executor workers = Executors.newFixedThreadPool(4, new DefaultThreadFactory("relay-worker", true));
        ledger = new Ledger(
                sliceStore,
                1,
                sliceStore.getPosition(),
                lock.readLock(),
                directory.resolve("ledger"),
                LedgerOptions.createDefault(Duration.ofDays(1), workers));
        hub = new DeliveryHub(
                new DeliveryRuntime(
                        System::nanoTime, new SecureRandom(), workers, workers, workers, workers, workers, workers),
                DeliveryOptions.DEFAULT,
                this);
        hub.attachLedger(ledger, sliceStore.getRowCount());
    }

    public static void main(String[] arguments) throws IOException, GeneralSecurityException, InterruptedException {
        Path directory = Path.of(arguments[0]);
        long totalRowCount = Long.parseLong(arguments[1]);
        int officeCount = Integer.parseInt(arguments[2]);
        SyntheticFinvale data = new SyntheticFinvale(totalRowCount, officeCount);
        SplittableRandom random = new SplittableRandom(1);
        SliceStore sliceStore = SliceStore.create(directory, SyntheticFinvale.createDefinition());
        data.loadInto(sliceStore);
        long listCount = Math.max(20, totalRowCount / 200_000);
        sliceStore.loadRows(
                SyntheticFinvale.Entity.ASSIGNMENT.ordinal(),
                LongStream.range(0, (long) LISTS_PER_OFFICE * officeCount)
                        .mapToObj(index -> SyntheticFinvale.encodeRow(
                                -1 - index, 0, index / LISTS_PER_OFFICE, random.nextLong(listCount)))
                        .toList());
        sliceStore.commitBatch(new Position(1, 1, 0));
        ConnectedOfficesBenchmark benchmark = new ConnectedOfficesBenchmark(sliceStore, directory);
        benchmark.connectOffices(officeCount, directory);
        MixedWorkload workload = new MixedWorkload(data, sliceStore, random);
        Thread.currentThread().setName("relay-feed");
        for (int interval = 0; interval < Integer.getInteger("benchmark.intervals", 4); interval++) {
            benchmark.measureLoad(workload);
        }
    }

    private void connectOffices(int officeCount, Path directory)
            throws IOException, GeneralSecurityException, InterruptedException {
        TlsIdentity identity = TlsIdentities.generateIdentity();
        SocketAddress address = listen(identity, new PayloadFiles(directory));
        SslContext tls = SslContextBuilder.forClient()
                .trustManager(identity.decodeCertificate())
                .endpointIdentificationAlgorithm(null)
                .ciphers(List.of(TlsClient.CIPHER_SUITE))
                .build();
        Bootstrap bootstrap = new Bootstrap().group(createLoops("office", 2)).channel(NioSocketChannel.class);
        long schemaHash = SchemaCodec.hashSchema(ledger.getSchema());
        for (int office = 0; office < officeCount; office++) {
            String officeId = Integer.toString(office);
            int slot = sliceStore.findOfficeSlot(officeId);
            AcknowledgingOffice handler = new AcknowledgingOffice(
                    officeId, schemaHash, ledger.getHead(), (from, to) -> recordLag(slot, from, to));
            Channel channel = bootstrap
                    .handler(createInitializer(next -> next.pipeline().addLast(tls.newHandler(next.alloc()), handler)))
                    .connect(address)
                    .sync()
                    .channel();
            if (office % 16 == 15) {
                channel.pipeline().get(SslHandler.class).handshakeFuture().sync();
            }
            hub.confirmCurrent(System.nanoTime(), HISTORY);
        }
    }

    private SocketAddress listen(TlsIdentity identity, PayloadFiles payloadFiles) throws InterruptedException {
        SslContext tls = new TlsContexts(TlsClient.PROTOCOL, TlsClient.CIPHER_SUITE).getContext(identity);
        return new ServerBootstrap()
                .group(createLoops("relay-link", Runtime.getRuntime().availableProcessors()))
                .channel(NioServerSocketChannel.class)
                .childHandler(createInitializer(channel -> {
                    FrameDecoder decoder = new FrameDecoder();
                    SessionHandler handler = new SessionHandler(new ChannelLink(channel, decoder, payloadFiles));
                    channel.pipeline().addLast(tls.newHandler(channel.alloc()), decoder, handler);
                }))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress();
    }

    private static EventLoopGroup createLoops(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }

    /** Opens a session without authentication. */
    private final class SessionHandler extends SimpleChannelInboundHandler<Message> {
        private final ChannelLink link;
        private Link.@Nullable Listener listener;

        SessionHandler(ChannelLink link) {
            this.link = link;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Message message) {
            if (listener == null) {
                listener = hub.openSession((Message.Hello) message, Grant.UNRESTRICTED, link);
            } else {
                listener.onMessage(message);
            }
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (listener != null && link.isWritable()) {
                listener.onWritable();
            }
        }
    }

    private void recordLag(int slot, Position from, Position to) {
        long nowNanos = System.nanoTime();
        for (long horizon = from.horizon() + 1;
                slot % SAMPLED_OFFICE_STRIDE == 0 && horizon <= to.horizon();
                horizon++) {
            TimedBatch batch = requireNonNull(batches.get(horizon));
            if (batch.changes().countEntries(slot) > 0) {
                lagMillis.add((nowNanos - batch.dueNanos()) / 1_000_000);
            }
        }
    }

    /** The load is open-loop: a late batch has all changes that have become due. */
    private void measureLoad(MixedWorkload workload) {
        long relayNanos = readCpuNanos("relay");
        long officeNanos = readCpuNanos("office");
        long startNanos = System.nanoTime();
        for (long dueNanos = startNanos; dueNanos - startNanos < REPORT_INTERVAL.toNanos(); ) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            long stepCount = 1 + Math.max(0, System.nanoTime() - dueNanos) / BATCH_NANOS;
            commitBatch(workload, stepCount * CHANGES_PER_SECOND * BATCH_NANOS / 1_000_000_000, dueNanos);
            dueNanos += stepCount * BATCH_NANOS;
        }
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        relayNanos = readCpuNanos("relay") - relayNanos;
        long count = deliveryCount.sumThenReset();
        List<Long> lags = new ArrayList<>();
        lagMillis.drainTo(lags);
        Collections.sort(lags);
        System.out.printf(
                Locale.ROOT,
                "lag p50 %d ms, p99 %d ms, max %d ms; silence %d ms; %,.0f deliveries/s of %.1f rows; relay %.2f cores, %d us a delivery; offices %.2f cores; compiler %d ms so far%n",
                lags.get(lags.size() / 2),
                lags.get(lags.size() - 1 - lags.size() / 100),
                lags.getLast(),
                AcknowledgingOffice.MAX_SILENCE_NANOS.getThenReset() / 1_000_000,
                count * 1e9 / elapsedNanos,
                (double) rowCount.sumThenReset() / count,
                relayNanos / elapsedNanos,
                relayNanos / 1000 / Math.max(1, count),
                (readCpuNanos("office") - officeNanos) / elapsedNanos,
                ManagementFactory.getCompilationMXBean().getTotalCompilationTime());
    }

    private void commitBatch(MixedWorkload workload, long changeCount, long dueNanos) {
        Position position = new Position(1, sliceStore.getPosition().horizon() + 1, 0);
        long startNanos = System.nanoTime();
        lock.writeLock().lock();
        try {
            LongStream.range(0, changeCount).forEach(_ -> workload.writeChange());
            ChangeSet changes = sliceStore.commitBatch(position);
            batches.put(position.horizon(), new TimedBatch(dueNanos, changes));
            ledger.appendBatch(position, changes, hub::notifyNewHorizon);
        } finally {
            lock.writeLock().unlock();
        }
        hub.confirmCurrent(startNanos, HISTORY);
        ledger.releaseHorizons(sliceStore::releaseHorizons);
    }

    private static long readCpuNanos(String threadPrefix) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                .filter(thread -> thread != null && thread.getThreadName().startsWith(threadPrefix))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                .sum();
    }

    @Override
    public CompletableFuture<Void> storeExceptions(String officeId, Message.ExceptionPage page) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void onDelivered(long deliveredRowCount, long byteCount, long deliveryLagMillis) {
        deliveryCount.increment();
        rowCount.add(deliveredRowCount);
    }

    @Override
    public void onSessionClosed(SessionStatus status) {
        System.out.println("office " + status.officeId() + " was disconnected");
    }
}
