package dev.tidepool.supervisor;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The port at which one credential reaches one volume. No host learns the driver's key, so none gets round it. Thread-safe. */
final class Gate implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Gate.class);

    /** Each takes two threads. A further one is closed at once. */
    private static final int MAX_CONNECTIONS = 128;

    /** For all gates together, as a connection takes about 130 KB of the heap. Readers cannot take the writers' share. */
    private static final Semaphore FOR_READERS = new Semaphore(1_024);

    private static final Semaphore FOR_WRITERS = new Semaphore(1_024);

    private static final int HANDSHAKE_MS = 10_000;

    final String key;
    final boolean mayWrite;

    private final Export export;
    private final ServerSocket listener;
    private final Map<Socket, Turns.Turn> connections = new ConcurrentHashMap<>();

    /** Where the driver serves a volume, under which key. */
    record Export(String volume, InetAddress host, int port, String key, Turns turns) {}

    Gate(Export export, String key, boolean mayWrite) throws IOException {
        this.export = export;
        this.key = key;
        this.mayWrite = mayWrite;
        listener = new ServerSocket(0, MAX_CONNECTIONS, export.host());
        Supervisor.THREADS.newThread(this::accept).start();
    }

    int port() {
        return listener.getLocalPort();
    }

    boolean isInUse() {
        return !connections.isEmpty();
    }

    boolean isClosed() {
        return listener.isClosed();
    }

    /** No request is admitted after this. */
    @Override
    public synchronized void close() {
        NbdEnd.close(listener);
        connections.values().forEach(Turns.Turn::end);
    }

    /** A peer that has vanished or rebooted would otherwise keep its connection for ever. */
    static Socket tuned(Socket socket) throws IOException {
        return socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true)
                .setOption(ExtendedSocketOptions.TCP_KEEPIDLE, 10)
                .setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, 10)
                .setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    private void accept() {
        try {
            while (true) {
                take(listener.accept());
            }
        } catch (IOException e) {
            LOG.debug("A gate is closed", e);
        } finally {
            close();
        }
    }

    private synchronized void take(Socket host) {
        if (isClosed() || connections.size() == MAX_CONNECTIONS || !room().tryAcquire()) {
            NbdEnd.close(host);
            return;
        }
        Turns.Turn turn = export.turns().next(mayWrite, () -> NbdEnd.close(host));
        connections.put(host, turn);
        Supervisor.THREADS.newThread(() -> serve(host, turn)).start();
    }

    private void serve(Socket host, Turns.Turn turn) {
        try (host;
                var driver = new Socket()) {
            tuned(host).setSoTimeout(HANDSHAKE_MS);
            NbdEnd near = NbdTls.accept(host, key);
            host.setSoTimeout(0);
            InetAddress local = export.host().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : export.host();
            tuned(driver).connect(new InetSocketAddress(local, export.port()));
            NbdEnd far = NbdTls.open(driver, export.key());
            boolean structured = NbdOptions.negotiate(near, far, export.volume(), mayWrite, turn::resume);
            new Passage(near, far, turn, structured).carry();
        } catch (IOException e) {
            LOG.debug("A host's connection has ended", e);
        } finally {
            connections.remove(host);
            room().release();
        }
    }

    private Semaphore room() {
        return mayWrite ? FOR_WRITERS : FOR_READERS;
    }
}
