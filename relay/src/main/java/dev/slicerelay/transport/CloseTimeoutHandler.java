package dev.slicerelay.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Closes a socket whose peer does not read the data that precedes the TLS close. That is routine when an office's link fails, and
 * {@link SslHandler}'s own timeout would log a warning. It must follow that handler in the pipeline.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The caller's promise reports the close.
final class CloseTimeoutHandler extends ChannelOutboundHandlerAdapter {
    private static final int FLUSH_TIMEOUT_SECONDS = 3;

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        ChannelHandlerContext tlsContext = context.pipeline().context(SslHandler.class);
        if (tlsContext != null && context.channel().isActive()) {
            ((SslHandler) tlsContext.handler()).setCloseNotifyFlushTimeoutMillis(0);
            Future<?> timeout =
                    context.executor().schedule(() -> tlsContext.close(), FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            context.channel().closeFuture().addListener(_ -> timeout.cancel(false));
        }
        context.close(promise);
    }
}
