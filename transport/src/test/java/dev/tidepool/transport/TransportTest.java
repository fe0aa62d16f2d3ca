package dev.tidepool.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.transport.Traffic.Count;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An echoing node and its clients, over loopback. */
@Timeout(60)
class TransportTest {
    private static final int NODE = 7;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final ClusterFile cluster =
            ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));
    private final AddressBook book = new AddressBook();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
    private EventLoop loop;
    private Transport server;
    private Transport clients;
    private Party node;

    @BeforeEach
    void start() throws IOException {
        loop = EventLoop.start("test", failures::add);
        server = Transport.open(loop, ANY_PORT, cluster, book);
        clients = Transport.open(loop, ANY_PORT, cluster, book);
        node = server.node(NODE, null);
        node.onRequest(Network.Caller::reply);
        book.put(NODE, "127.0.0.1:" + server.localAddress().getPort());
    }

    @AfterEach
    void stop() {
        loop.close();
        book.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void messagesOfEverySizeComeBackWhole() throws Exception {
        Party client = listening(clients.client(null));
        int edge = Outbox.MAX_WHOLE_BYTES;
        for (int size : new int[] {0, 1, edge, edge + 1, 2 * Fragments.PIECE_BYTES, 50_000}) {
            var message = new byte[size];
            new SplittableRandom(size).nextBytes(message);
            loop.execute(() -> client.send(NODE, message));
            assertThat(replies.take()).isEqualTo(message);
        }
    }

    @Test
    void aPrefixArrivesWithMessagesOfEverySize() throws Exception {
        Claims claims = Claims.of(Role.READER, "host", 0, 60).within("é".repeat(Names.MAX_BYTES / 2));
        node.onRequest((caller, request) -> caller.reply(claims.equals(caller.claims()) ? request : new byte[0]));
        Party client = listening(clients.client(null, Credential.issue(cluster, "host", claims)));
        int edge = Outbox.MAX_WHOLE_BYTES - 1 - Names.MAX_BYTES;
        for (int size : new int[] {1, edge / 2, edge / 2 + 1, edge, edge + 1, Outbox.MAX_WHOLE_BYTES, 50_000}) {
            var message = new byte[size];
            new SplittableRandom(size).nextBytes(message);
            byte[] other = message.clone();
            other[0]++;
            loop.execute(() -> List.of(message, other).forEach(each -> client.send(NODE, each)));
            assertThat(List.of(replies.take(), replies.take())).containsExactlyInAnyOrder(message, other);
        }
    }

    @Test
    void aNodeThatWasBannedAfterItWasAskedIsNotHeard() throws Exception {
        Transport other = Transport.open(loop, ANY_PORT, cluster, book);
        book.put(NODE + 1, "127.0.0.1:" + other.localAddress().getPort());
        Party client = clients.client(null);
        client.onReply((sender, reply) -> replies.add(reply));
        other.node(NODE + 1, null).onRequest(Network.Caller::reply);
        node.onRequest((caller, request) -> {
            book.ban(NODE);
            caller.reply(request);
            client.send(NODE + 1, new byte[] {2});
        });

        loop.execute(() -> client.send(NODE, new byte[] {1}));
        assertThat(replies.take()).containsExactly(2);
    }

    @Test
    void aBacklogOfRepliesDoesNotHoldUpUrgentWork() throws Exception {
        int count = 200;
        var heard = new AtomicInteger();
        var heardBeforeUrgentWork = new LinkedBlockingQueue<Integer>();
        loop.execute(() -> {
            for (int i = 0; i < count; i++) {
                Party client = clients.client(null);
                client.onReply((from, reply) -> {
                    if (heard.incrementAndGet() == 1) {
                        loop.executeFirst(() -> loop.soon(() -> heardBeforeUrgentWork.add(heard.get())));
                    }
                });
                client.send(NODE, new byte[1]);
            }
            // Replies too large to share a packet leave at once, so all are in the socket when it is next read.
            node.onRequest((caller, request) -> caller.reply(new byte[Outbox.MAX_WHOLE_BYTES + 1]));
        });

        assertThat(heardBeforeUrgentWork.take()).isLessThanOrEqualTo(32);
    }

    @Test
    void aNodesLargeRequestAndItsReplyCrossALossyPathWithNoRepeat() throws Exception {
        var packets = new AtomicInteger();
        Party peer = listening(clients.node(
                NODE + 1, (other, way) -> packets.incrementAndGet() % 5 == 0 ? LinkFilter.DROP : LinkFilter.PASS));
        var message = new byte[50_000];
        new SplittableRandom(1).nextBytes(message);

        loop.execute(() -> peer.send(NODE, message));

        assertThat(replies.take()).isEqualTo(message);
        assertThat(clients.traffic().get(Count.FILTERED)).isGreaterThan(16);
    }

    @Test
    void packetsAreThoseThatTheManualDescribes() throws Exception {
        Credential credential = credentialUntil(60).credential();
        Party client = listening(clients.client(null, credential));
        try (var peer = new DatagramSocket(ANY_PORT)) {
            book.put(NODE, "127.0.0.1:" + peer.getLocalPort());
            loop.execute(() -> client.send(NODE, new byte[] {4, 5}));
            var heard = new DatagramPacket(new byte[2_000], 2_000);
            peer.receive(heard);
            byte[] request = Arrays.copyOf(heard.getData(), heard.getLength());
            long session = ByteBuffer.wrap(request).getLong(3);
            byte[] key = ReferencePackets.sessionKey(credential.secret(), cluster.clusterId(), session);
            assertThat(ReferencePackets.open(request, key)).containsExactly(0, 0, 0, 2, 4, 5);

            var header = new Header(true, false, credential.keyId(), session, NODE, Party.CLIENT, null);
            heard.setData(ReferencePackets.seal(header, 1, new byte[] {0, 0, 0, 1, 6}, key));
            peer.send(heard);
            assertThat(replies.take()).containsExactly(6);
        }
    }

    @Test
    void socketOnTheWildcardAddressAsksNodesOfBothFamilies() throws Exception {
        InetAddress six = AddressBook.resolve("[::1]:0").getAddress();
        assumeTrue(NetworkInterface.getByInetAddress(six) != null, "the machine has IPv6");
        Party client = listening(
                Transport.open(loop, new InetSocketAddress(0), cluster, book).client(null));
        loop.execute(() -> client.send(NODE, new byte[] {4}));
        assertThat(replies.take()).containsExactly(4);

        Transport other = Transport.open(loop, new InetSocketAddress(six, 0), cluster, book);
        other.node(NODE, null).onRequest(Network.Caller::reply);
        book.put(NODE, "[::1]:" + other.localAddress().getPort());
        loop.execute(() -> client.send(NODE, new byte[] {6}));
        assertThat(replies.take()).containsExactly(6);
        assertThat(other.localAddress().getAddress()).isEqualTo(six);
    }

    @Test
    void packetThatTheKernelRefusesHoldsUpNoOtherOfItsBatch() throws Exception {
        book.put(NODE + 1, "[::1]:1"); // The socket has IPv4 alone.
        List<Party> parties = List.of(listening(clients.client(null)), listening(clients.client(null)));
        loop.execute(() -> parties.forEach(party -> {
            party.send(NODE + 1, new byte[] {1});
            party.send(NODE, new byte[] {2});
        }));
        assertThat(List.of(replies.take(), replies.take())).allMatch(reply -> reply[0] == 2);
        assertThat(clients.traffic().get(Count.UNSENT)).isEqualTo(2);
    }

    @Test
    void portIsTakenUntilItsLoopIsClosed() throws Exception {
        try (EventLoop next = EventLoop.start("next", failures::add)) {
            assertThatThrownBy(() -> Transport.open(next, server.localAddress(), cluster, book))
                    .isInstanceOf(IOException.class)
                    .hasMessageStartingWith("cannot listen on /127.0.0.1:");
            loop.close();
            assertThat(Transport.open(next, server.localAddress(), cluster, book)
                            .localAddress())
                    .isEqualTo(server.localAddress());
        }
    }

    @Test
    void onePartysMessagesShareAPacketAndTwoPartiesNever() throws Exception {
        List<Party> parties = List.of(listening(clients.client(null)), listening(clients.client(null)));
        loop.execute(() -> {
            for (int i = 0; i < 20; i++) {
                parties.get(i % 2).send(NODE, new byte[10]);
            }
        });
        for (int i = 0; i < 20; i++) {
            assertThat(replies.take()).hasSize(10);
        }
        assertThat(clients.traffic().get(Count.SENT)).isEqualTo(2);
    }

    @Test
    void everyReplyOfALargeBurstArrives() throws Exception {
        var callers = new ArrayList<Network.Caller>();
        int count = 5 * ReplyThread.LEAST_BURST;
        loop.runAndWait(() -> node.onRequest((caller, request) -> {
            callers.add(caller);
            for (int i = 0; callers.size() == count && i < count; i++) {
                callers.get(i).reply(new byte[] {(byte) i});
            }
        }));
        for (int i = 0; i < count; i++) {
            Party client = listening(clients.client(null));
            loop.execute(() -> client.send(NODE, new byte[1]));
        }
        var heard = new HashSet<Byte>();
        for (int i = 0; i < count; i++) {
            heard.add(replies.take()[0]);
        }
        assertThat(heard).hasSize(count);
    }

    @Test
    void nodeAsksItselfWithoutThePacket() throws Exception {
        listening(node);
        loop.execute(() -> node.send(NODE, new byte[] {4}));
        assertThat(replies.take()).containsExactly(4);
        assertThat(server.traffic().get(Count.SENT)).isZero();
    }

    @Test
    void repeatsOfTheLargestMessageFillEachOthersHoles() throws Exception {
        var random = new SplittableRandom(1);
        Party client =
                listening(clients.client((peer, way) -> random.nextInt(100) < 30 ? LinkFilter.DROP : LinkFilter.PASS));
        var message = new byte[Network.MAX_MESSAGE_BYTES];
        random.nextBytes(message);
        byte[] reply = null;
        // The node sends back whatever it gets, also the echoes that its silence causes.
        while (reply == null || Arrays.equals(reply, PathProbe.smallEcho())) {
            loop.execute(() -> client.send(NODE, message));
            reply = replies.poll(20, MILLISECONDS);
        }
        assertThat(reply).isEqualTo(message);
        assertThat(clients.traffic().get(Count.FILTERED)).isPositive();
    }

    @Test
    void filterDelaysBothDirections() throws Exception {
        Party client = listening(clients.client((peer, way) -> peer == NODE ? 30 : LinkFilter.DROP));
        long startNs = loop.nowNs();
        loop.execute(() -> client.send(NODE, new byte[] {1}));
        assertThat(replies.take()).containsExactly(1);
        assertThat(loop.nowNs() - startNs).isGreaterThanOrEqualTo(60 * Scheduler.MS);
    }

    @Test
    void keysRotateWithoutLossAndARemovedKeyStopsWorking() throws Exception {
        Party client = listening(clients.client(null));
        KeyRing both = cluster.keys().withNewKey(2);
        for (KeyRing step : List.of(both, both.activating(2), both.activating(2).without(1))) {
            for (Transport side : List.of(server, clients)) {
                side.use(cluster.withKeys(step));
                loop.execute(() -> client.send(NODE, new byte[] {1}));
                assertThat(replies.poll(30, SECONDS)).isNotNull();
            }
        }
        clients.use(cluster.withKeys(both));
        loop.execute(() -> client.send(NODE, new byte[] {1}));
        awaitOne(Count.UNAUTHENTIC);
        assertThat(obstacleOf(clients)).startsWith("The key is refused at 127.").contains("It has been retired:");
    }

    @Test
    void aKeptResponderEndsWithItsKeyEvenIfTheIdIsUsedAgain() throws Exception {
        var method = new Method<Nothing, Nothing>(MethodCode.WATCH, Nothing::read, Nothing::read);
        var kept = new CompletableFuture<Responder<Nothing>>();
        loop.execute(() -> {
            new Dispatcher(node, loop, new SplittableRandom(1)).serve(method, (nothing, asker) -> kept.complete(asker));
            new Rpc(clients.client(null), loop, new SplittableRandom(2))
                    .ask(List.of(NODE), method, Priority.CLIENT, Nothing.NOTHING, Timeouts.LONGEST_NS, reply -> {});
        });
        Responder<Nothing> responder = kept.get();
        KeyRing both = cluster.keys().withNewKey(2).activating(2);
        server.use(cluster.withKeys(both));
        assertThat(loop.call(responder::denyIfEnded)).isFalse();
        server.use(cluster.withKeys(both.without(1)));
        assertThat(loop.call(responder::denyIfEnded)).isTrue();
        server.use(cluster.withKeys(both.without(1).withNewKey(1)));
        assertThat(loop.call(responder::denyIfEnded)).isTrue();
    }

    @Test
    void callerIsToldWhetherItsKeyIsTooNewOrNotTheNodesOwn() throws Exception {
        assertThat(obstacleUnder(cluster.withKeys(cluster.keys().withNewKey(2).activating(2))))
                .contains("It is newer than");
        assertThat(obstacleUnder(cluster.withKeys(KeyRing.generate()))).contains("another key under its number");
        assertThat(obstacleUnder(ClusterFile.generate(1, true, cluster.seeds())))
                .contains("Those nodes are of another cluster");
    }

    private String obstacleUnder(AccessFile file) throws IOException, InterruptedException {
        Transport socket = Transport.open(loop, ANY_PORT, file, book);
        loop.execute(() -> socket.client(null).send(NODE, new byte[] {1}));
        return obstacleOf(socket);
    }

    private String obstacleOf(Transport socket) throws InterruptedException {
        while (loop.call(socket::obstacles).isEmpty()) {
            Thread.sleep(5);
        }
        return String.join(" ", loop.call(socket::obstacles));
    }

    @Test
    void credentialIsRenewedWithRepliesUnderWayAndIsToldOfARetiredKey() throws Exception {
        Transport socket = Transport.open(loop, ANY_PORT, credentialUntil(60), book);
        Party client = listening(socket.client(null));
        var rejectedBy = new LinkedBlockingQueue<Integer>();
        client.onRejection(rejectedBy::add);
        loop.execute(() -> {
            client.send(NODE, new byte[Outbox.MAX_WHOLE_BYTES]);
            socket.use(credentialUntil(120));
            client.send(NODE, new byte[20_000]);
        });
        assertThat(replies.take().length + replies.take().length).isEqualTo(Outbox.MAX_WHOLE_BYTES + 20_000);

        server.use(cluster.withKeys(cluster.keys().withNewKey(2).activating(2).without(1)));
        loop.execute(() -> client.send(NODE, new byte[] {1}));
        assertThat(rejectedBy.take()).isEqualTo(NODE);
        assertThat(replies).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyANodeThatHadTheKeyProvesItRetired(boolean withCredential, @TempDir Path folder) throws Exception {
        Transport socket = Transport.open(loop, ANY_PORT, withCredential ? credentialUntil(60) : cluster, book);
        Party client = listening(socket.client(null));
        var rejectedBy = new LinkedBlockingQueue<Integer>();
        client.onRejection(rejectedBy::add);
        KeyRing both = cluster.keys().withNewKey(2).activating(2);
        Path file = folder.resolve("cluster");
        cluster.withKeys(both.retiringOthers().withNewKey(3).activating(3).retiringOthers())
                .write(file);
        KeyRing retired = ClusterFile.read(file).keys();
        KeyRing foreign = KeyRing.generate().withNewKey(2).activating(2).retiringOthers();

        for (KeyRing ring : List.of(both.without(1), foreign, retired)) {
            server.use(cluster.withKeys(ring));
            loop.execute(() -> client.send(NODE, new byte[] {1}));
            rejectedBy.take();
            assertThat(loop.call(socket::isKeyRetired)).isEqualTo(ring.equals(retired));
        }
        assertThat(replies).isEmpty();

        server.use(cluster);
        loop.execute(() -> client.send(NODE, new byte[] {1}));
        replies.take();
        assertThat(socket.isKeyRetired()).isFalse();
    }

    private CredentialFile credentialUntil(long seconds) {
        return CredentialFile.of(
                cluster, Credential.issue(cluster, Role.SERVER, "east", 0, Instant.ofEpochSecond(seconds)));
    }

    @Test
    void requestForTheAddressesFormerOwnerIsDropped() throws Exception {
        book.put(NODE + 1, "127.0.0.1:" + server.localAddress().getPort());
        loop.execute(() -> listening(clients.client(null)).send(NODE + 1, new byte[] {1}));
        awaitOne(Count.MISDIRECTED);
    }

    @Test
    void anotherClusterWithTheSameKeyIsNotHeard() throws Exception {
        var other = new ClusterFile(cluster.clusterId() + 1, cluster.keys(), 1, true, cluster.seeds());
        Party stranger = listening(Transport.open(loop, ANY_PORT, other, book).client(null));
        loop.execute(() -> stranger.send(NODE, new byte[] {1}));
        awaitOne(Count.UNAUTHENTIC);
    }

    @Test
    void hostNameIsLookedUpInTheBackground() throws Exception {
        assertThat(book.put(9, "no port")).isFalse();
        assertThat(book.put(9, "localhost:7400")).isTrue();
        while (book.get(9) == null) {
            Thread.sleep(5);
        }
        assertThat(book.get(9).toSocketAddress().getAddress().isLoopbackAddress())
                .isTrue();
    }

    private Party listening(Party party) {
        party.onReply((sender, reply) -> {
            assertThat(sender).isEqualTo(NODE);
            replies.add(reply);
        });
        return party;
    }

    private void awaitOne(Count count) throws InterruptedException {
        while (server.traffic().get(count) == 0) {
            Thread.sleep(5);
        }
        assertThat(replies).isEmpty();
    }
}
