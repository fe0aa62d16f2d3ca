package dev.tidepool.supervisor;

import dev.tidepool.supervisor.PrimaryFinder.Found;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one guest's plain NBD to a gate, under TLS. Thread-safe. */
final class Tunnel implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Tunnel.class);
    private static final int BUFFER_BYTES = 1 << 17;
    private static final long STALL_NS = TimeUnit.SECONDS.toNanos(3);

    final Found gate;

    /** How often in a row the gate was not found during a stall. The relay's timer owns it. */
    int misses;

    private final Socket socket = new Socket();
    private volatile long heardNs = System.nanoTime();
    private volatile boolean asked;

    Tunnel(Found gate) {
        this.gate = gate;
    }

    NbdEnd open() throws IOException {
        try {
            Gate.tuned(socket).connect(gate.address(), (int) Copy.RETRY_MS);
            asked = true;
            return NbdTls.open(socket, gate.key());
        } catch (IOException e) {
            throw new IOException(gate.address() + " cannot be reached by TCP: " + e.getMessage(), e);
        }
    }

    /** Returns, with the guest's socket closed, whether its last word was NBD's request to disconnect. */
    boolean carry(Socket guest, NbdEnd server) {
        boolean left = false;
        try (guest) {
            guest.setTcpNoDelay(true);
            NbdTls.greet(guest);
            Supervisor.THREADS.newThread(() -> passReplies(server, guest)).start();
            var buffer = new byte[BUFFER_BYTES];
            for (int count; (count = guest.getInputStream().read(buffer)) >= 0; ) {
                left = Passage.isDisconnect(ByteBuffer.wrap(buffer, 0, count));
                asked = true;
                server.out().write(buffer, 0, count);
                server.out().flush();
            }
        } catch (IOException e) {
            LOG.debug("A connection broke", e);
        }
        return left;
    }

    /** Whether the guest has spoken last, and the server not for a while. */
    boolean isStalled() {
        return asked && System.nanoTime() - heardNs > STALL_NS;
    }

    @Override
    public void close() {
        NbdEnd.close(socket);
    }

    private void passReplies(NbdEnd server, Socket guest) {
        try (guest) {
            var buffer = new byte[BUFFER_BYTES];
            for (int count; (count = server.in().read(buffer)) >= 0; ) {
                asked = false;
                heardNs = System.nanoTime();
                guest.getOutputStream().write(buffer, 0, count);
            }
        } catch (IOException e) {
            LOG.debug("A connection broke", e);
        }
    }
}
