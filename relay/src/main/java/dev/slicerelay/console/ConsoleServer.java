package dev.slicerelay.console;

import dev.slicerelay.admin.DeliveryStatistics;
import dev.slicerelay.admin.NodeOperations;
import dev.slicerelay.admin.RelayOperations;
import dev.slicerelay.model.ConfigurationException;
import dev.slicerelay.protocol.Endpoint;
import dev.slicerelay.security.Authenticator;
import dev.slicerelay.source.Source;
import dev.slicerelay.transport.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.compression.StandardCompressionOptions;
import io.netty.handler.codec.http.HttpContentCompressor;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the web console, the metrics and the health checks. One port accepts both HTTP and HTTPS. */
public final class ConsoleServer implements AutoCloseable {
    /** Leaves the process's file descriptors to offices. */
    private static final int MAX_CONNECTION_COUNT = 256;

    private final EventLoopGroup eventLoop =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("console", true), NioIoHandler.newFactory());
    private final ChannelGroup connections = new DefaultChannelGroup(eventLoop.next());
    private final TlsContexts tlsContexts = new TlsContexts();
    /** Null while the relay starts or stops. */
    private volatile @Nullable Console console;

    private volatile RequestHandler.Router basicRoutes = Routes::handleWithoutRelay;

    private record Console(Authenticator authenticator, FleetMonitor monitor, Routes routes) {}

    private ConsoleServer() {}

    /** Listens on {@code address}, or throws {@link ConfigurationException}. Until {@link #startConsole}, it answers only the health checks. */
    public static ConsoleServer start(Endpoint address) {
        ConsoleServer server = new ConsoleServer();
        ChannelFuture binding = new ServerBootstrap()
                .group(server.eventLoop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server.acceptConnection(channel);
                    }
                })
                .bind(address.resolveAddress())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            server.close();
            throw new ConfigurationException(
                    "cannot serve HTTP on " + address + ": " + binding.cause(), binding.cause());
        }
        return server;
    }

    public void startConsole(
            Source source, Authenticator authenticator, RelayOperations operations, DeliveryStatistics statistics) {
        FleetMonitor monitor = new FleetMonitor(source);
        monitor.start();
        console = new Console(
                authenticator,
                monitor,
                new Routes(
                        source, authenticator, operations, monitor, Metrics.forRelay(operations, statistics, monitor)));
    }

    /** Serves an edge's metrics and readiness, without TLS. They have no name of an office. */
    public void startEdgeMonitoring(NodeOperations operations, DeliveryStatistics statistics) {
        Metrics metrics = Metrics.forEdge(operations, statistics);
        basicRoutes = request -> Routes.handleMonitoring(request, operations, metrics);
    }

    /** Returns to answering only the health checks. */
    public void stopConsole() {
        Console stopped = console;
        console = null;
        if (stopped != null) {
            stopped.monitor.close();
        }
    }

    @Override
    public void close() {
        stopConsole();
        eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void acceptConnection(Channel channel) {
        if (connections.size() >= MAX_CONNECTION_COUNT) {
            var _ = channel.close();
            return;
        }
        connections.add(channel);
        Console current = console;
        if (current != null) {
            channel.pipeline()
                    .addLast(new OptionalSslHandler(tlsContexts.getContext(
                            current.authenticator.getSettings().identities().getLast())));
        }
        channel.pipeline()
                .addLast(
                        new HttpServerCodec(),
                        new HttpContentCompressor(StandardCompressionOptions.gzip()),
                        new RequestHandler(
                                current == null
                                        ? request -> basicRoutes.handleRequest(request)
                                        : current.routes::handleRequest));
    }
}
