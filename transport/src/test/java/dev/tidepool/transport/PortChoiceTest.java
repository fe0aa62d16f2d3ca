package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.wire.Bytes;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PortChoiceTest {
    private static final int FIRST = 0;

    private final SimScheduler clock = new SimScheduler();
    private final Set<Integer> open = new HashSet<>();
    private int opened;
    private int mostOpen;
    private final PortChoice<Integer> choice = new PortChoice<>(clock, FIRST, this::open, open::remove);

    private Integer open() {
        open.add(++opened);
        mostOpen = Math.max(mostOpen, open.size());
        return opened;
    }

    /** Asks the nodes ten times a second. */
    private void ask(int nodes, int seconds, BiPredicate<Integer, Integer> passes) {
        for (int i = 0; i < 10 * seconds; i++) {
            for (int node = 0; node < nodes; node++) {
                Integer inUse = choice.portFor(node);
                Integer trial = choice.asking(node);
                for (Integer port : trial == null ? List.of(inUse) : List.of(trial, inUse)) {
                    if (passes.test(node, port)) {
                        choice.answered(node, port);
                    }
                }
            }
            clock.runFor(100 * Scheduler.MS);
        }
    }

    @Test
    void nodesThatAnswerCostNoPort() {
        ask(7, 10, (node, port) -> true);
        assertThat(opened).isZero();
    }

    @Test
    void eachNodeGetsAPortThatReachesItThoughNoPortReachesAll() {
        BiPredicate<Integer, Integer> passes = (node, port) -> port % 3 == node % 3;
        ask(7, 3, passes);
        assertThat(IntStream.range(0, 7)).allMatch(node -> passes.test(node, choice.portFor(node)));
    }

    @Test
    void aDeadNodeCostsOnePortWhileItIsAskedAndNoneAfterwards() {
        ask(7, 10, (node, port) -> node > 0);
        clock.runFor(Scheduler.SECOND);
        assertThat(mostOpen).isOne();
        assertThat(open).isEmpty();
    }

    @Test
    void aNodeThatWasOnlyPausedIsAskedFromTheFirstPortAgain() {
        ask(1, 2, (node, port) -> false);
        choice.answered(0, opened);
        choice.answered(0, FIRST);
        assertThat(choice.portFor(0)).isEqualTo(FIRST);
    }

    @Test
    void portsAreBoundedAndThoseInUseAreTriedToo() {
        ask(20, 20, (node, port) -> port == node + 1);
        ask(21, 10, (node, port) -> port == node % 20 + 1);
        assertThat(mostOpen).isEqualTo(8);
        assertThat(choice.portFor(20)).isOne();
    }

    @Test
    @Timeout(60)
    void aRealCallerGetsPastAPathThatDropsItsFirstTwoPorts() throws Exception {
        var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        var cluster = ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));
        var answer = new CompletableFuture<PathProbe.Echo>();
        try (var book = new AddressBook();
                var loop = EventLoop.start("test", answer::completeExceptionally);
                var path = DatagramChannel.open().bind(anyPort)) {
            path.configureBlocking(false);
            book.put(7, AddressBook.textOf((InetSocketAddress) path.getLocalAddress()));
            Transport server = Transport.open(loop, anyPort, cluster, book);
            Party node = server.node(7, null);
            Party client = Transport.open(loop, anyPort, cluster, book).client(null);
            loop.runAndWait(() -> {
                PathProbe.serve(new Dispatcher(node, loop, new SplittableRandom(1)));
                new Rpc(client, loop, new SplittableRandom(2))
                        .ask(
                                List.of(7),
                                PathProbe.ECHO,
                                Priority.CLIENT,
                                new PathProbe.Echo(Bytes.utf8("no probe")),
                                Timeouts.LONGEST_NS,
                                answer::complete);
            });
            var dead = new HashSet<SocketAddress>();
            SocketAddress caller = null;
            var packet = ByteBuffer.allocate(2_000);
            while (!answer.isDone()) {
                SocketAddress from = path.receive(packet.clear());
                if (from == null) {
                    Thread.sleep(1);
                } else if (from.equals(server.localAddress())) {
                    path.send(packet.flip(), caller);
                } else if (dead.size() < 2) {
                    dead.add(from);
                } else if (!dead.contains(from)) {
                    caller = from;
                    path.send(packet.flip(), server.localAddress());
                }
            }
        }
        assertThat(answer.join()).isNotNull();
    }
}
