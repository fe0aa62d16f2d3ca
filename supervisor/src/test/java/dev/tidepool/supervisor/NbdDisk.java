package dev.tidepool.supervisor;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The port of a driver, which answers a request only when the test says so. */
final class NbdDisk implements AutoCloseable {
    static final String KEY = "ab".repeat(16);

    /** Those whose last byte has come. */
    final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();

    /** The cookies of those whose first byte has come. */
    final BlockingQueue<Long> begun = new LinkedBlockingQueue<>();

    private final ServerSocket listener;

    /** It {@code asks} for a command, at an offset and with a length. */
    record Request(long cookie, List<Long> asks, NbdEnd from) {
        void answer() throws IOException {
            from.send(ByteBuffer.allocate(16).putInt(0x67446698).putInt(0).putLong(cookie));
        }

        void fail(int error) throws IOException {
            from.send(ByteBuffer.allocate(26)
                    .putInt(0x668E33EF)
                    .putInt(0x0001_8001)
                    .putLong(cookie)
                    .putInt(6)
                    .putInt(error));
        }
    }

    NbdDisk() throws IOException {
        this(NbdGuest.LOOPBACK);
    }

    NbdDisk(InetAddress address) throws IOException {
        listener = new ServerSocket(0, 50, address);
        inBackground(() -> {
            while (true) {
                Socket client = listener.accept();
                inBackground(() -> serve(client));
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    /** A slow machine can make this true wrongly, but never false. */
    boolean staysIdle() throws InterruptedException {
        return requests.poll(200, TimeUnit.MILLISECONDS) == null;
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    /** The task ends when its socket is closed. */
    static void inBackground(Callable<?> task) {
        Supervisor.THREADS.newThread(new FutureTask<>(task)).start();
    }

    private Void serve(Socket client) throws IOException {
        try (client) {
            NbdEnd end = NbdTls.accept(client, KEY);
            ByteBuffer option = end.take(16);
            if (option.getInt(8) == NbdOptions.RESUME) { // It stands in for a gate of release 0.8.0.
                end.take(option.getInt(12));
                end.send(NbdOptions.reply(NbdOptions.RESUME, NbdOptions.UNSUPPORTED));
                option = end.take(16);
            }
            end.take(option.getInt(12));
            end.send(ByteBuffer.allocate(134).putLong(1 << 20).putShort((short) 1));
            while (true) {
                ByteBuffer head = end.take(28);
                begun.add(head.getLong(8));
                end.take(head.getShort(6) == NbdGuest.WRITE ? head.getInt(24) : 0);
                requests.add(new Request(
                        head.getLong(8),
                        List.of((long) head.getShort(6), head.getLong(16), (long) head.getInt(24)),
                        end));
            }
        }
    }
}
