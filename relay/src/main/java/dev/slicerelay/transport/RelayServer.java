package dev.slicerelay.transport;

import dev.slicerelay.delivery.SessionAcceptor;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.security.AccessControl;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** The relay's TLS listener, for offices, edges, probes and commands. Thread-safe. */
public final class RelayServer implements AutoCloseable {
    private static final int MAX_PENDING_CONNECTIONS = 8_192;
    /** A handshake takes more than 10 s when hundreds of offices start on one machine. */
    private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(30);

    /** A stalled office holds the high watermark plus one message. */
    private static final WriteBufferWaterMark WATERMARKS = new WriteBufferWaterMark(64 * 1024, 128 * 1024);

    /**
     * Bounds each connection's bytes in flight. Without it, the transfers of a reassignment overflow a queue in the network,
     * and the other offices wait for retransmission timeouts (journal/fleet.md).
     */
    private static final int SEND_BUFFER_BYTES = 192 * 1024;

    private final AccessControl control;
    private final EventLoopGroup eventLoops;
    private final HandshakePool handshakes;
    private final ChannelGroup connections;
    private final Channel listener;

    RelayServer(
            Endpoint address,
            AccessControl control,
            SessionAcceptor sessions,
            EdgeAcceptor edges,
            AdminHandler admin,
            PendingConnections pending,
            Path spillDirectory) {
        this.control = control;
        PayloadFiles payloadFiles = new PayloadFiles(spillDirectory);
        int processorCount = Runtime.getRuntime().availableProcessors();
        handshakes = new HandshakePool(Math.max(1, processorCount / 2));
        CertificateSelector certificates = new CertificateSelector(control, handshakes);
        eventLoops = new MultiThreadIoEventLoopGroup(
                processorCount, new DefaultThreadFactory("link", true), NioIoHandler.newFactory());
        connections = new DefaultChannelGroup(eventLoops.next());
        control.addChangeListener(isAffected -> connections.forEach(channel -> {
            String officeId = channel.attr(ConnectionHandler.OFFICE_ID).get();
            if (officeId != null && isAffected.test(officeId)) {
                channel.pipeline().fireUserEventTriggered(ConnectionHandler.CREDENTIALS_CHANGED);
            }
        }));
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATERMARKS)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (control.listIdentities().isEmpty()) {
                            var _ = channel.close();
                            return;
                        }
                        connections.add(channel);
                        pending.addConnection(channel);
                        FrameDecoder decoder = new FrameDecoder();
                        channel.pipeline()
                                .addLast(
                                        certificates.createHandler(channel),
                                        decoder,
                                        new ConnectionHandler(
                                                channel,
                                                new ChannelLink(channel, decoder, payloadFiles),
                                                control,
                                                sessions,
                                                edges,
                                                admin,
                                                pending));
                    }
                })
                .bind(address.resolveAddress())
                .awaitUninterruptibly();
        listener = binding.channel();
        if (!binding.isSuccess()) {
            close();
            throw new ConfigurationException("cannot listen on " + address + ": " + binding.cause(), binding.cause());
        }
    }

    /** Listens on {@code address}, whose port may be 0, or throws {@link ConfigurationException}. */
    public static RelayServer start(
            Endpoint address,
            AccessControl control,
            SessionAcceptor sessions,
            EdgeAcceptor edges,
            AdminHandler admin,
            Path spillDirectory) {
        PendingConnections pending = new PendingConnections(
                MAX_PENDING_CONNECTIONS, PendingConnections.computeMaxProbeCount(), AUTHENTICATION_TIMEOUT);
        return new RelayServer(address, control, sessions, edges, admin, pending, spillDirectory);
    }

    /** Reads the credentials and closes each connection whose grant has changed. Returns false if the source does not answer. */
    public boolean refreshAccess() {
        if (!control.awaitRefresh()) {
            return false;
        }
        try {
            // The change listener has queued its events before these tasks.
            eventLoops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
        } catch (RejectedExecutionException _) {
            // The server stops before the feed, and that closes every connection.
            eventLoops.terminationFuture().awaitUninterruptibly();
        }
        return true;
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Stops listening and then closes every connection, so that offices move to another relay at once. */
    @Override
    public synchronized void close() {
        if (!eventLoops.isShuttingDown()) {
            listener.close().awaitUninterruptibly();
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
            handshakes.close();
        }
    }
}
