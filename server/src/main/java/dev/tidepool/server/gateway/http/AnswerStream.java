package dev.tidepool.server.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.Http2StreamChannel;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;

/**
 * The body of a response that holds a known number of answers, or has no end of its own. Those that are ready together leave in one write, and
 * none waits for a later one. Only on the server's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // If a write fails, so does the last one, which closes the channel.
public final class AnswerStream {
    public static final int ENDLESS = -1;

    private final ChannelHandlerContext context;
    private final Room.Lease lease;
    private final Consumer<Code> metrics;
    private final Runnable taken;
    private final Runnable release;
    private final Consumer<HttpHeaders> end;
    private HttpHeaders trailers = EmptyHttpHeaders.INSTANCE;
    private ByteArrayOutputStream ready = new ByteArrayOutputStream();
    private int owed;

    AnswerStream(
            ChannelHandlerContext context,
            Room.Lease lease,
            int answers,
            Consumer<Code> metrics,
            Runnable taken,
            Runnable release,
            Consumer<HttpHeaders> end) {
        this.context = context;
        this.lease = lease;
        this.owed = answers;
        this.metrics = metrics;
        this.taken = taken;
        this.release = release;
        this.end = end;
        if (answers == 0) {
            context.executor().execute(this::write);
        }
    }

    /** The answer must show where it ends, as a line or a gRPC frame does. */
    public void add(byte[] answer) {
        if (ready.size() == 0) {
            context.executor().execute(this::write);
        }
        ready.writeBytes(answer);
    }

    /** One of the answers that are owed. */
    public void add(Code code, byte[] answer) {
        add(answer);
        owed--;
        metrics.accept(code);
    }

    /** Ends an endless one with this answer. A gRPC call fails as well. */
    public void fail(Code code, String reason, String message, byte[] answer) {
        trailers = Grpc.failure(code, reason, message, 0).headers().remove(HttpHeaderNames.CONTENT_TYPE);
        owed = 1;
        add(code, answer);
    }

    Channel socket() {
        return context.channel() instanceof Http2StreamChannel stream ? stream.parent() : context.channel();
    }

    /** Hands over the channel. The request then has no deadline and takes up no room, so the caller must bound it. */
    Channel detach() {
        release.run();
        return context.channel();
    }

    private void write() {
        byte[] answers = ready.toByteArray();
        ready = new ByteArrayOutputStream();
        lease.countUnsent(answers.length);
        context.write(new DefaultHttpContent(Unpooled.wrappedBuffer(answers))).addListener(gone -> {
            lease.countUnsent(-answers.length);
            taken.run();
        });
        if (owed == 0) {
            end.accept(trailers);
        } else {
            context.flush();
        }
    }
}
