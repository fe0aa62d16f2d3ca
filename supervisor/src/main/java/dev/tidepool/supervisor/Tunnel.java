package dev.tidepool.supervisor;

import dev.tidepool.supervisor.PrimaryFinder.Found;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** One connection from a relay to a gate, under TLS. Thread-safe. */
final class Tunnel implements AutoCloseable {
    /** Linux waits at least 0.2, 0.4, 0.8 and 1.6 s for them. A slow link or disk still acknowledges. */
    private static final int DEAD_AFTER_TRIES = 4;

    final Found gate;

    private final Socket socket = new Socket();
    private final Queue<byte[]> unsent = new ConcurrentLinkedQueue<>();
    private volatile @Nullable NbdEnd server;

    Tunnel(Found gate) {
        this.gate = gate;
    }

    void open() throws IOException {
        try {
            // While all is acknowledged and a reply is due, only probes show that the flow has died.
            Gate.tuned(socket)
                    .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 3)
                    .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 1)
                    .connect(gate.address(), (int) Copy.RETRY_MS);
            server = NbdTls.open(socket, gate.key());
        } catch (IOException e) {
            throw new IOException(gate.address() + " cannot be reached by TCP: " + e.getMessage(), e);
        }
    }

    boolean isOpen() {
        return server != null && !socket.isClosed();
    }

    boolean isClosed() {
        return socket.isClosed();
    }

    NbdEnd server() {
        return Objects.requireNonNull(server);
    }

    /** It does not wait, so a caller's lock can decide the order. */
    void queue(byte[] request) {
        unsent.add(request);
    }

    /** A failure closes the tunnel, which its reader then notices. */
    synchronized void sendQueued() {
        try {
            for (byte[] request; (request = unsent.poll()) != null; ) {
                server().out().write(request);
            }
            server().out().flush();
        } catch (IOException e) {
            close();
        }
    }

    /** Whether the network drops this flow. Another port may take another path, and TCP would wait for minutes. */
    boolean isDead() throws IOException {
        return socket.getLocalSocketAddress() instanceof InetSocketAddress near
                && TcpFlow.of(near, gate.address())
                        .filter(flow -> flow.unanswered() >= DEAD_AFTER_TRIES)
                        .isPresent();
    }

    @Override
    public void close() {
        NbdEnd.close(socket);
    }
}
