package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node behind a relay with three ports. Its name has the first two, and its replies may leave from any. */
@Timeout(60)
class TwoAddressesTest {
    private static final int NODE = 7;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final AtomicLong nowNs = new AtomicLong();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final DatagramChannel[] ports = new DatagramChannel[3];
    private final Semaphore answers = new Semaphore(0);
    private final ByteBuffer packet = ByteBuffer.allocate(2_000);
    private DatagramChannel toNode;
    private AddressBook book;
    private EventLoop loop;
    private SocketAddress client;
    private Rpc rpc;
    private int dead;
    private int mostBytesAtDead;
    private int source;
    private int lost;

    @BeforeEach
    void start() throws Exception {
        for (int i = 0; i < ports.length; i++) {
            ports[i] = open();
        }
        var named =
                List.of((InetSocketAddress) ports[0].getLocalAddress(), (InetSocketAddress) ports[1].getLocalAddress());
        book = new AddressBook(nowNs::get, name -> named);
        book.put(NODE, "n:7400");
        var cluster = ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));
        loop = EventLoop.start("test", failures::add);
        Transport server = Transport.open(loop, ANY_PORT, cluster, book);
        Transport clients = Transport.open(loop, ANY_PORT, cluster, book);
        Party node = server.node(NODE, null);
        loop.runAndWait(() -> {
            PathProbe.serve(new Dispatcher(node, loop, new SplittableRandom(1)));
            rpc = new Rpc(clients.client(null), loop, new SplittableRandom(2));
        });
        client = clients.localAddress();
        toNode = open().connect(server.localAddress());
        while (book.found().isEmpty()) {
            Thread.sleep(1);
        }
    }

    @AfterEach
    void stop() throws IOException {
        loop.close();
        book.close();
        toNode.close();
        for (DatagramChannel port : ports) {
            port.close();
        }
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 2", "1, 0", "1, 1", "1, 2"})
    void noRequestNeedsARepeatAndTheDeadAddressIsLeftAlone(int dead, int source) throws Exception {
        this.dead = dead;
        this.source = source;
        for (int i = 0; i < 20; i++) {
            askOnce();
            relayUntil(() -> answers.tryAcquire() || lost > 1);
        }
        assertThat(lost).isEqualTo(1);
    }

    @Test
    void whenTheAddressInUseIsCutTheOtherTakesOverThoughRepliesStillComeFromIt() throws Exception {
        dead = 1;
        askOnce();
        relayUntil(() -> lost == 1 && answers.tryAcquire());
        dead = 0;
        askOnce();
        relayUntil(() -> lost == 2);

        nowNs.addAndGet(100 * Scheduler.MS);
        for (int i = 0; i < 20; i++) {
            askOnce();
            relayUntil(() -> answers.tryAcquire() || lost > 3);
        }
        assertThat(lost).isEqualTo(3);
    }

    @Test
    void aLargeRequestLeavesAnAddressThatDropsEverything() throws Exception {
        assertThat(isLargeRequestAnsweredOnceAddressInUsePasses(0)).isTrue();
    }

    @Test
    void andOneThatDropsOnlyLargePackets() throws Exception {
        assertThat(isLargeRequestAnsweredOnceAddressInUsePasses(1_000)).isTrue();
    }

    /** Large and small requests take turns, a second apart. Every small one must be answered. */
    private boolean isLargeRequestAnsweredOnceAddressInUsePasses(int mostBytes) throws Exception {
        dead = 1;
        askOnce();
        relayUntil(() -> lost == 1 && answers.tryAcquire());
        dead = 0;
        mostBytesAtDead = mostBytes;
        var large = new Semaphore(0);
        for (int i = 0; i < 20 && large.availablePermits() == 0; i++) {
            int lostBefore = lost;
            nowNs.addAndGet(Scheduler.SECOND);
            ask(new PathProbe.Echo(Bytes.wrap(new byte[1_500])), large);
            relayUntil(() -> large.availablePermits() > 0 || lost > lostBefore);
            nowNs.addAndGet(Scheduler.SECOND);
            awaitSmallAnswer();
            // This one comes after the echoes of the trials.
            awaitSmallAnswer();
        }
        return large.availablePermits() > 0;
    }

    private void awaitSmallAnswer() throws Exception {
        var answered = new Semaphore(0);
        ask(PathProbe.Echo.EMPTY, answered);
        relayUntil(answered::tryAcquire);
    }

    private void askOnce() {
        ask(PathProbe.Echo.EMPTY, answers);
    }

    private void ask(PathProbe.Echo request, Semaphore answered) {
        loop.runAndWait(() -> rpc.open(PathProbe.ECHO, Priority.CLIENT, (node, echo) -> answered.release())
                .send(List.of(NODE), request));
    }

    /** Then waits for the loop to finish the packet that it is reading. */
    private void relayUntil(BooleanSupplier done) throws Exception {
        while (!done.getAsBoolean()) {
            for (int i = 0; i < 2; i++) {
                if (ports[i].receive(packet.clear()) == null) {
                    continue;
                }
                if (i == dead && packet.position() > mostBytesAtDead) {
                    lost++;
                } else {
                    toNode.write(packet.flip());
                }
            }
            if (toNode.receive(packet.clear()) != null) {
                ports[source].send(packet.flip(), client);
            }
            Thread.sleep(1);
        }
        loop.runAndWait(() -> {});
    }

    private static DatagramChannel open() throws IOException {
        DatagramChannel channel = DatagramChannel.open().bind(ANY_PORT);
        channel.configureBlocking(false);
        return channel;
    }
}
