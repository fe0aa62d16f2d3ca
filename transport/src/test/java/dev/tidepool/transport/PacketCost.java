package dev.tidepool.transport;

import com.sun.management.ThreadMXBean;
import dev.tidepool.env.Network;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * A measuring tool, not a test. Strangers each ask seven echoing nodes once, and it prints what their loop pays for a
 * round and what the nodes' loop pays for a request. Its arguments are rates, in rounds a second.
 */
public final class PacketCost {
    private static final int NODES = 7;
    private static final int MOST_STRANGERS = 14_000;
    private static final int MESSAGE_BYTES = 120;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final ClusterFile CLUSTER =
            ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));

    private PacketCost() {}

    public static void main(String[] rates) throws IOException, InterruptedException {
        try (var book = new AddressBook();
                EventLoop nodes = EventLoop.start("nodes", Throwable::printStackTrace);
                EventLoop clients = EventLoop.start("clients", Throwable::printStackTrace)) {
            for (int id = 1; id <= NODES; id++) {
                Transport socket = Transport.open(nodes, ANY_PORT, CLUSTER, book);
                socket.node(id, null).onRequest(Network.Caller::reply);
                book.put(id, "127.0.0.1:" + socket.localAddress().getPort());
            }
            Transport socket = Transport.open(clients, new InetSocketAddress(0), CLUSTER, book);
            for (String rate : rates) {
                wave(socket, nodes, Integer.parseInt(rate));
            }
        }
    }

    private static void wave(Transport socket, EventLoop nodes, int rate) throws InterruptedException {
        int rounds = Math.min(MOST_STRANGERS, 2 * rate);
        var replies = new Semaphore(0);
        var strangers = new ArrayList<Party>();
        for (int i = 0; i < rounds; i++) {
            Party party = socket.client(null, Credential.issue(CLUSTER, Role.SERVER, "s" + i, 0, Instant.EPOCH));
            party.onReply((node, reply) -> replies.release());
            strangers.add(party);
        }
        Used clientsBefore = Used.by(socket.loop());
        Used nodesBefore = Used.by(nodes);
        long startNs = System.nanoTime();
        for (int i = 0; i < rounds; i++) {
            LockSupport.parkNanos(startNs + i * Scheduler.SECOND / rate - System.nanoTime());
            Party party = strangers.get(i);
            socket.loop().execute(() -> {
                var request = new byte[MESSAGE_BYTES];
                IntStream.rangeClosed(1, NODES).forEach(node -> party.send(node, request));
            });
        }
        for (int heard = -1; heard < replies.availablePermits(); Thread.sleep(100)) {
            heard = replies.availablePermits();
        }
        System.out.printf(
                "%6d a second: a round %s, a request %s, %d lost%n",
                rate,
                Used.by(socket.loop()).since(clientsBefore, rounds),
                Used.by(nodes).since(nodesBefore, rounds * NODES),
                rounds * NODES - replies.availablePermits());
    }

    private record Used(long cpuNs, long garbageBytes) {
        static Used by(EventLoop loop) {
            return loop.call(
                    () -> new Used(THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes()));
        }

        String since(Used before, int count) {
            return "%5.1f us and %5d bytes"
                    .formatted((cpuNs - before.cpuNs) / 1e3 / count, (garbageBytes - before.garbageBytes) / count);
        }
    }
}
