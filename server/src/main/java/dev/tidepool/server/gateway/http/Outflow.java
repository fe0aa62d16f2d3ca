package dev.tidepool.server.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Charges an HTTP/2 connection for what its socket has not taken. Headers and control frames are under no flow control,
 * and stay queued after their stream is reset, so no request's lease can stand for them.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The writer has the promise.
final class Outflow extends ChannelOutboundHandlerAdapter {
    /** A queued write's buffer, entry and promise. */
    private static final int WRITE_OVERHEAD_BYTES = 256;

    private final Room room;
    private int queuedBytes;
    private boolean charged;

    Outflow(Room room) {
        this.room = room;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        int bytes = WRITE_OVERHEAD_BYTES + (message instanceof ByteBuf buffer ? buffer.readableBytes() : 0);
        queuedBytes += bytes;
        context.write(message, promise.unvoid().addListener(gone -> {
            queuedBytes -= bytes;
            if (queuedBytes == 0) {
                charge(context);
            }
        }));
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        charge(context);
    }

    private void charge(ChannelHandlerContext context) {
        if (charged || queuedBytes > 0) {
            charged = queuedBytes > 0;
            room.queued(context.channel(), queuedBytes, context::close);
        }
    }
}
