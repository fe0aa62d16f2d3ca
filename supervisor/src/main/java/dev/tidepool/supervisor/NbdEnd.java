package dev.tidepool.supervisor;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.slf4j.LoggerFactory;

/** The two streams of an NBD connection. */
record NbdEnd(DataInputStream in, OutputStream out) {
    /** The largest record of TLS. */
    static final int PIECE_BYTES = 1 << 14;

    static NbdEnd of(InputStream in, OutputStream out) {
        return new NbdEnd(new DataInputStream(in), new BufferedOutputStream(out, PIECE_BYTES));
    }

    ByteBuffer take(int count) throws IOException {
        return ByteBuffer.wrap(takeBytes(count));
    }

    byte[] takeBytes(int count) throws IOException {
        var bytes = new byte[count];
        in.readFully(bytes);
        return bytes;
    }

    void send(ByteBuffer... parts) throws IOException {
        for (ByteBuffer part : parts) {
            out.write(bytesOf(part));
        }
        out.flush();
    }

    static byte[] bytesOf(ByteBuffer whole) {
        var bytes = new byte[whole.capacity()];
        whole.get(0, bytes);
        return bytes;
    }

    static void close(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LoggerFactory.getLogger(NbdEnd.class).debug("A socket did not close", e);
        }
    }
}
