package dev.tidepool.supervisor;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** A guest's socket as two streams. Those of Java 17's channels share a lock, and cannot look ahead for the end. */
final class Guest implements Closeable {
    /** A channel copies all that it is given into memory outside the heap, and keeps that. */
    static final int PIECE_BYTES = 1 << 16;

    final NbdEnd end = NbdEnd.of(new In(), new Out());

    private final SocketChannel channel;
    private final ByteBuffer ahead = ByteBuffer.allocate(PIECE_BYTES).flip();

    Guest(SocketChannel channel) {
        this.channel = channel;
    }

    void greet() throws IOException {
        if (channel.supportedOptions().contains(StandardSocketOptions.TCP_NODELAY)) {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        }
        NbdTls.greet(end);
    }

    /** It does not wait. No other thread may use the streams meanwhile. */
    boolean hasLeft() throws IOException {
        channel.configureBlocking(false);
        boolean left = !fill();
        channel.configureBlocking(true);
        return left;
    }

    @Override
    public void close() {
        NbdEnd.close(channel);
    }

    private boolean fill() throws IOException {
        try {
            return channel.read(ahead.compact()) >= 0;
        } finally {
            ahead.flip();
        }
    }

    private final class In extends InputStream {
        @Override
        public int read() throws IOException {
            return ahead.hasRemaining() || fill() ? Byte.toUnsignedInt(ahead.get()) : -1;
        }

        @Override
        public int read(byte[] into, int at, int most) throws IOException {
            if (!ahead.hasRemaining() && !fill()) {
                return -1;
            }
            int count = Math.min(most, ahead.remaining());
            ahead.get(into, at, count);
            return count;
        }
    }

    private final class Out extends OutputStream {
        @Override
        public void write(int one) throws IOException {
            write(new byte[] {(byte) one});
        }

        @Override
        public void write(byte[] bytes, int at, int count) throws IOException {
            for (int done = 0; done < count; ) {
                done += channel.write(ByteBuffer.wrap(bytes, at + done, Math.min(PIECE_BYTES, count - done)));
            }
        }
    }
}
