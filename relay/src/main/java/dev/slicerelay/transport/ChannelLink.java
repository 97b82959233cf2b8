package dev.slicerelay.transport;

import dev.slicerelay.delivery.Link;
import dev.slicerelay.protocol.Message;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** A {@link Link} on a Netty channel. A task that throws ends the connection, as a listener that throws does. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports failures through the pipeline.
final class ChannelLink implements Link {
    private static final ThreadLocal<WorkQueue> WORK_QUEUES = new ThreadLocal<>();

    private final Channel channel;
    private final FrameDecoder decoder;
    private final OutboundQueue outbound;
    private long readCount;
    private volatile int chunkPrefixBytes;
    private boolean closed;

    ChannelLink(Channel channel, FrameDecoder decoder, PayloadFiles payloadFiles) {
        this.channel = channel;
        this.decoder = decoder;
        outbound = new OutboundQueue(channel, payloadFiles);
        // It precedes the TLS handler, which passes on only whole records.
        channel.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                readCount++;
                context.fireChannelRead(bytes);
            }
        });
    }

    @Override
    public void send(Message message) {
        if (isOpen()) {
            outbound.addMessage(message, decoder.getVersion());
        }
    }

    @Override
    public void flush() {
        channel.flush();
    }

    @Override
    public boolean isWritable() {
        return isOpen() && outbound.isEmpty() && channel.isWritable();
    }

    @Override
    public long getProgressCount() {
        return outbound.getWrittenBlockCount();
    }

    @Override
    public long getReadCount() {
        return readCount;
    }

    @Override
    public int getChunkPrefixBytes() {
        return chunkPrefixBytes;
    }

    void setChunkPrefix(Message.ChunkPrefix prefix) {
        chunkPrefixBytes = prefix.byteCount();
        outbound.setChunkPrefix(prefix);
    }

    /** Continues a large chunk after the channel has become writable. */
    void resumeWriting() {
        if (isOpen() && !outbound.isEmpty()) {
            outbound.writeParts();
            channel.flush();
        }
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public void execute(Runnable task) {
        if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(() -> runTask(task));
        }
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        channel.eventLoop().schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public boolean tryStartWork(long horizon, Runnable retry) {
        return getWorkQueue().tryStartWork(horizon, () -> runTask(retry));
    }

    @Override
    public boolean isOverloaded() {
        return getWorkQueue().isOverloaded();
    }

    private WorkQueue getWorkQueue() {
        if (WORK_QUEUES.get() == null) {
            EventLoop loop = channel.eventLoop();
            WORK_QUEUES.set(new WorkQueue(
                    System::nanoTime, (task, delayNanos) -> loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS)));
        }
        return WORK_QUEUES.get();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            channel.flush().close();
        }
    }

    /** Closes the connection after everything queued is written, however slowly the peer reads. */
    void closeWhenFlushed() {
        closed = true;
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> channel.close());
    }

    boolean isOpen() {
        return !closed && channel.isActive();
    }

    void sendAndFlush(Message message) {
        send(message);
        flush();
    }

    void rejectConnection(Message.Rejection.Reason reason, String detail) {
        send(new Message.Rejection(reason, detail));
        close();
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            channel.pipeline().fireExceptionCaught(e);
        }
    }
}
