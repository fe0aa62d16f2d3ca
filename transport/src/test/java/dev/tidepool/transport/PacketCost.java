package dev.tidepool.transport;

import com.sun.management.ThreadMXBean;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.env.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** A measuring tool, not a test: prints what one packet costs, in CPU time and garbage of the thread that handles it. */
public final class PacketCost {
    private static final int SESSIONS = 40_000;
    private static final int MESSAGE_BYTES = 150;
    private static final int IN_FLIGHT = 512;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final ClusterFile CLUSTER =
            ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));

    private PacketCost() {}

    public static void main(String[] unused) throws IOException {
        echoes(false);
        echoes(true);
        sealing();
        bareSocket();
    }

    /** Every request comes from another session than the last. The first rounds show a cold JVM. */
    private static void echoes(boolean credentials) throws IOException {
        try (var book = new AddressBook();
                var nodeLoop = EventLoop.start("node", Throwable::printStackTrace);
                var clientLoop = EventLoop.start("clients", Throwable::printStackTrace)) {
            Transport node = Transport.open(nodeLoop, ANY_PORT, CLUSTER, book);
            nodeLoop.runAndWait(() -> node.node(1, null).onRequest(Network.Caller::reply));
            book.put(1, "127.0.0.1:" + node.localAddress().getPort());
            Transport socket = Transport.open(clientLoop, ANY_PORT, CLUSTER, book);
            var parties = new ArrayList<Party>();
            for (int i = 0; i < SESSIONS; i++) {
                parties.add(socket.client(
                        null, credentials ? Credential.issue(CLUSTER, Role.SERVER, "s" + i, 0, Instant.EPOCH) : null));
            }
            for (int count : new int[] {1_000, 4_000, 15_000, 80_000, 400_000, 400_000}) {
                Usage before = nodeLoop.call(Usage::now);
                clientLoop.call(() -> new Round(parties, count).start()).join();
                nodeLoop.call(Usage::now)
                        .print(
                                (credentials ? "the same with credentials, next " : "node hears and answers, next ")
                                        + count,
                                before,
                                count);
            }
        }
    }

    private static void sealing() {
        var sealer = new Sealer(1, CLUSTER.keys());
        var packet = ByteBuffer.allocate(Header.MAX_PACKET_BYTES);
        var payload = new byte[Header.MAX_PACKET_BYTES];
        var header = new Header(false, false, 1, 0, 0, 1);
        List<SessionKey> keys = List.of(sealer.keyOf(1, 1, null), sealer.keyOf(2, 1, null));
        measure("derive a key", i -> sealer.keyOf(i, 1, null));
        Claims claims = Claims.of(Role.SERVER, "server", 0, 0);
        measure("derive a credential's key", i -> sealer.keyOf(i, 1, claims, null));
        for (int distinct = 1; distinct <= 2; distinct++) {
            int modulus = distinct;
            measure("seal and open, keys in turn: " + distinct, i -> {
                header.write(packet.clear(), 0, i);
                SessionKey key = keys.get(i % modulus);
                sealer.open(key, packet.array(), sealer.seal(key, payload, MESSAGE_BYTES, packet.array()), payload);
            });
        }
    }

    private static void bareSocket() throws IOException {
        try (var channel = DatagramChannel.open().bind(ANY_PORT)) {
            var buffer = ByteBuffer.allocateDirect(MESSAGE_BYTES);
            var self = channel.getLocalAddress();
            channel.configureBlocking(false);
            measure("bare send and receive", i -> {
                try {
                    channel.send(buffer.clear(), self);
                    channel.receive(buffer.clear());
                } catch (IOException e) {
                    throw new IllegalStateException(e);
                }
            });
        }
    }

    private static void measure(String what, IntConsumer step) {
        int count = 200_000;
        for (int i = 0; i < count; i++) {
            step.accept(i);
        }
        Usage before = Usage.now();
        for (int i = 0; i < count; i++) {
            step.accept(count + i);
        }
        Usage.now().print(what, before, count);
    }

    private record Usage(long cpuNs, long bytes) {
        static Usage now() {
            return new Usage(THREADS.getCurrentThreadCpuTime(), THREADS.getCurrentThreadAllocatedBytes());
        }

        void print(String what, Usage before, int count) {
            System.out.printf(
                    "%-40s %6.2f us %6d bytes%n",
                    what, (cpuNs - before.cpuNs) / 1e3 / count, (bytes - before.bytes) / count);
        }
    }

    private static final class Round {
        private final CompletableFuture<Void> done = new CompletableFuture<>();
        private final byte[] message = new byte[MESSAGE_BYTES];
        private final List<Party> parties;
        private final int count;
        private int sent;
        private int answered;

        Round(List<Party> parties, int count) {
            this.parties = parties;
            this.count = count;
        }

        CompletableFuture<Void> start() {
            parties.forEach(party -> party.onReply(this::heard));
            while (sent < IN_FLIGHT) {
                send();
            }
            return done.orTimeout(1, TimeUnit.MINUTES);
        }

        private void heard(int node, byte[] reply) {
            if (++answered == count) {
                done.complete(null);
            } else if (sent < count) {
                send();
            }
        }

        private void send() {
            parties.get(sent++ % parties.size()).send(1, message);
        }
    }
}
