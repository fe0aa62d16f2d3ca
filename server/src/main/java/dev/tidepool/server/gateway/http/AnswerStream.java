package dev.tidepool.server.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;

/**
 * The body of a response that holds a known number of answers. Those that are ready together leave in one write, and
 * none waits for a later one. Only on the server's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // If a write fails, so does the last one, which closes the channel.
public final class AnswerStream {
    private final ChannelHandlerContext context;
    private final Room.Lease lease;
    private final Consumer<Code> metrics;
    private final Runnable end;
    private ByteArrayOutputStream ready = new ByteArrayOutputStream();
    private int owed;

    AnswerStream(ChannelHandlerContext context, Room.Lease lease, int answers, Consumer<Code> metrics, Runnable end) {
        this.context = context;
        this.lease = lease;
        this.owed = answers;
        this.metrics = metrics;
        this.end = end;
        if (answers == 0) {
            context.executor().execute(this::write);
        }
    }

    /** The answer must show where it ends, as a line or a gRPC frame does. */
    public void add(Code code, byte[] answer) {
        if (ready.size() == 0) {
            context.executor().execute(this::write);
        }
        ready.writeBytes(answer);
        owed--;
        metrics.accept(code);
    }

    private void write() {
        byte[] answers = ready.toByteArray();
        ready = new ByteArrayOutputStream();
        lease.countUnsent(answers.length);
        context.write(new DefaultHttpContent(Unpooled.wrappedBuffer(answers)))
                .addListener(gone -> lease.countUnsent(-answers.length));
        if (owed == 0) {
            end.run();
        } else {
            context.flush();
        }
    }
}
