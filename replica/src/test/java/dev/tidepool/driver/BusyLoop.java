package dev.tidepool.driver;

import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.SimHost;
import java.util.ArrayDeque;

/** A node's event loop on which packets take time: a socket buffer that overflows, read in batches between tasks. */
final class BusyLoop implements Network, Scheduler {
    private static final int SOCKET_PACKETS = 5_000;
    private static final int PACKETS_PER_TURN = 256;

    private final SimHost host;
    private long readNs;
    private long sendNs;
    private final ArrayDeque<Runnable> socket = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long busyUntilNs;
    private boolean turning;
    long received;
    long dropped;
    boolean deaf;

    BusyLoop(SimHost host, long readNs, long sendNs) {
        this.host = host;
        this.readNs = readNs;
        this.sendNs = sendNs;
    }

    void slowDown(int times) {
        readNs *= times;
        sendNs *= times;
    }

    @Override
    public void onRequest(RequestListener listener) {
        host.onRequest((caller, request) -> {
            received++;
            arrive(() -> listener.heard(new Charged(caller), request));
        });
    }

    private void arrive(Runnable packet) {
        if (deaf || socket.size() == SOCKET_PACKETS) {
            dropped++;
        } else {
            socket.add(packet);
            wake();
        }
    }

    @Override
    public void send(int node, byte[] request) {
        busyUntilNs = nowNs() + sendNs;
        host.after(busyUntilNs - host.nowNs(), () -> host.send(node, request));
    }

    @Override
    public void onReply(ReplyListener listener) {
        host.onReply((node, reply) -> arrive(() -> listener.heard(node, reply)));
    }

    @Override
    public long nowNs() {
        return Math.max(host.nowNs(), busyUntilNs);
    }

    @Override
    public Timer after(long delayNs, Runnable task) {
        // It can still be cancelled while it waits for its turn.
        var cancelled = new boolean[1];
        Timer timer = host.after(
                delayNs,
                () -> soon(() -> {
                    if (!cancelled[0]) {
                        task.run();
                    }
                }));
        return () -> {
            cancelled[0] = true;
            timer.cancel();
        };
    }

    @Override
    public void soon(Runnable task) {
        tasks.add(task);
        wake();
    }

    private void wake() {
        if (!turning) {
            turning = true;
            host.after(nowNs() - host.nowNs(), this::turn);
        }
    }

    private void turn() {
        for (int i = 0; i < PACKETS_PER_TURN && !socket.isEmpty(); i++) {
            busyUntilNs = nowNs() + readNs;
            socket.remove().run();
        }
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        turning = false;
        if (!socket.isEmpty()) {
            wake();
        }
    }

    private final class Charged implements Caller {
        private final Caller caller;

        Charged(Caller caller) {
            this.caller = caller;
        }

        @Override
        public long id() {
            return caller.id();
        }

        @Override
        public void reply(byte[] reply) {
            busyUntilNs = nowNs() + sendNs;
            host.after(busyUntilNs - host.nowNs(), () -> caller.reply(reply));
        }
    }
}
