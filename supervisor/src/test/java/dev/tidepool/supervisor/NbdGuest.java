package dev.tidepool.supervisor;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A client of NBD whose every step the test takes. */
final class NbdGuest implements AutoCloseable {
    static final int READ = 0;
    static final int WRITE = 1;
    static final int DISCONNECT = 2;
    static final int TRIM = 4;
    static final int ZERO = 6;
    static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    final Socket socket;
    private final NbdEnd server;
    private final int flags;

    private NbdGuest(Socket socket, NbdEnd server, String export) throws IOException {
        this.socket = socket;
        this.server = server;
        ByteBuffer name = ByteBuffer.wrap(export.getBytes(StandardCharsets.UTF_8));
        server.send(NbdOptions.head(NbdOptions.EXPORT_NAME, name), name);
        flags = server.take(134).getShort(8);
    }

    static NbdGuest atGate(int port, String key) throws IOException {
        var socket = new Socket(LOOPBACK, port);
        return new NbdGuest(socket, NbdTls.open(socket, key), "v");
    }

    static NbdGuest atRelay(int port) throws IOException {
        return atRelay(port, "v");
    }

    static NbdGuest atRelay(int port, String export) throws IOException {
        var socket = new Socket(LOOPBACK, port);
        NbdEnd relay = NbdEnd.of(socket.getInputStream(), socket.getOutputStream());
        relay.take(18);
        relay.send(ByteBuffer.allocate(4).putInt(1));
        return new NbdGuest(socket, relay, export);
    }

    boolean isToldReadOnly() {
        return (flags & 2) != 0;
    }

    /** A read asks for no bytes, and a write brings one. */
    void send(int command, long cookie) throws IOException {
        begin(command, 0, cookie, command == WRITE ? 1 : 0);
        sendData(command == WRITE ? 1 : 0);
    }

    void begin(int command, int commandFlags, long cookie, int length) throws IOException {
        server.send(ByteBuffer.allocate(28)
                .putInt(0x25609513)
                .putShort((short) commandFlags)
                .putShort((short) command)
                .putLong(cookie)
                .putLong(0)
                .putInt(length));
    }

    void sendData(int count) throws IOException {
        server.send(ByteBuffer.allocate(count));
    }

    ByteBuffer take(int count) throws IOException {
        return server.take(count);
    }

    /** The error of the next reply, or 0. */
    int reply() throws IOException {
        return server.take(16).getInt(4);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
