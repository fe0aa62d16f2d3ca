package dev.tidepool.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Executor;

/** Does the arithmetic of one connection's TLS handshake on another thread, as it is costly and needs no token. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
final class Handshake extends ChannelInboundHandlerAdapter {
    /** What comes while the handshake waits its turn is kept in memory. */
    private static final int MAX_BYTES = 32 * 1024;
    /** How long an evicted connection whose caller reads nothing may keep its descriptor. */
    private static final long GOODBYE_MS = 100;

    private final Channel connection;
    private final Executor thread;
    private final SslHandler tls;
    private long bytes;

    private Handshake(SslContext context, Channel connection, Executor thread) {
        this.connection = connection;
        this.thread = thread;
        tls = context.newHandler(connection.alloc(), this::work);
        tls.setCloseNotifyFlushTimeoutMillis(GOODBYE_MS);
    }

    /** Returns the handler that the caller is to add to the connection. */
    static SslHandler begin(SslContext context, Channel connection, Executor thread) {
        var handshake = new Handshake(context, connection, thread);
        connection.pipeline().addFirst(handshake);
        return handshake.tls;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (tls.handshakeFuture().isDone()) {
            context.fireChannelRead(message);
        } else if (bytes > MAX_BYTES) {
            ((ByteBuf) message).release();
            context.close();
        } else {
            bytes += ((ByteBuf) message).readableBytes();
            context.fireChannelRead(message);
        }
    }

    private void work(Runnable task) {
        if (tls.handshakeFuture().isDone()) {
            connection.pipeline().context(this).close(); // No sound caller begins a second one.
            return;
        }
        thread.execute(() -> {
            if (connection.isActive()) {
                task.run();
            }
        });
    }
}
