package dev.slicerelay.console;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of a connection on a virtual thread, and closes the connection. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close needs no handling beyond the close itself.
final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(RequestHandler.class);
    private static final long REQUEST_TIMEOUT_SECONDS = 10;
    private static final long WRITE_TIMEOUT_SECONDS = 30;

    private final Router router;
    private boolean received;

    /** Computes the response to a valid request. */
    @FunctionalInterface
    interface Router {
        Response handleRequest(Request request) throws IOException;
    }

    RequestHandler(Router router) {
        this.router = router;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.executor()
                .schedule(
                        () -> {
                            if (!received) {
                                context.close();
                            }
                        },
                        REQUEST_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
        if (!received) {
            received = true;
            boolean confidential = context.pipeline().get(SslHandler.class) != null
                    || ((InetSocketAddress) context.channel().remoteAddress())
                            .getAddress()
                            .isLoopbackAddress();
            Thread.startVirtualThread(() -> sendResponse(context, computeResponse(request, confidential)));
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing an HTTP connection", cause);
        context.close();
    }

    private Response computeResponse(HttpRequest request, boolean confidential) {
        if (request.decoderResult().isFailure()) {
            return Response.ofText(400, "malformed request");
        } else if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            return Response.ofText(405, "the console is read-only");
        }
        try {
            QueryStringDecoder uri = new QueryStringDecoder(request.uri());
            return router.handleRequest(new Request(
                    uri.path(),
                    uri.parameters(),
                    request.headers().get(HttpHeaderNames.AUTHORIZATION, ""),
                    confidential));
        } catch (IllegalArgumentException _) {
            return Response.ofText(400, "malformed URI");
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot answer an HTTP request", e);
            return Response.ofText(500, "internal error; see the relay's log");
        }
    }

    private static void sendResponse(ChannelHandlerContext context, Response response) {
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body()));
        message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
                .set(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
                .set(HttpHeaderNames.CONNECTION, "close")
                .set(HttpHeaderNames.ALLOW, "GET, HEAD")
                .set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
                .set("x-content-type-options", "nosniff");
        Future<?> timeout = context.executor().schedule(() -> context.close(), WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE).addListener(_ -> timeout.cancel(false));
    }
}
