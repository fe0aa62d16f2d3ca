package dev.tidepool.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Network;
import dev.tidepool.transport.Traffic.Count;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two parties with the same numbers in their fields, as a snapshot of a process's memory leaves them. */
@Timeout(60)
class ResumedPartyTest {
    private static final int NODE = 7;
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final ClusterFile cluster =
            ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));
    private final AddressBook book = new AddressBook();
    private EventLoop loop;
    private Party original;
    private Party copy;

    @BeforeEach
    void start() throws IOException, IllegalAccessException {
        loop = EventLoop.start("test", Throwable::printStackTrace);
        original = Transport.open(loop, ANY_PORT, cluster, book).client(null);
        copy = Transport.open(loop, ANY_PORT, cluster, book).client(null);
        for (Field field : Party.class.getDeclaredFields()) {
            if (field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
                field.setAccessible(true);
                field.set(copy, field.get(original));
            }
        }
    }

    @AfterEach
    void stop() {
        loop.close();
        book.close();
    }

    @Test
    void theyNeverShareANonce() throws IOException {
        try (var node = new DatagramSocket(ANY_PORT)) {
            book.put(NODE, "127.0.0.1:" + node.getLocalPort());
            assertThat(nextNonce(copy, node)).isNotEqualTo(nextNonce(original, node));
        }
    }

    @Test
    void theCopyIsHeardThoughTheOriginalRanFarAhead() throws IOException, InterruptedException {
        Transport server = Transport.open(loop, ANY_PORT, cluster, book);
        server.node(NODE, null).onRequest(Network.Caller::reply);
        book.put(NODE, "127.0.0.1:" + server.localAddress().getPort());
        for (int i = 0; i < 1_000; i++) {
            echo(original);
        }
        echo(copy);
        echo(original);
        assertThat(server.traffic().get(Count.REPLAYED)).isBetween(1L, 100L);
    }

    private byte[] nextNonce(Party party, DatagramSocket node) throws IOException {
        loop.execute(() -> party.send(NODE, new byte[1]));
        var packet = new byte[Header.MAX_PACKET_BYTES];
        node.receive(new DatagramPacket(packet, packet.length));
        return Arrays.copyOfRange(packet, Header.NONCE_AT, Header.BYTES);
    }

    private void echo(Party party) throws InterruptedException {
        BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
        loop.runAndWait(() -> party.onReply((sender, reply) -> replies.add(reply)));
        do {
            loop.execute(() -> party.send(NODE, new byte[1]));
        } while (replies.poll(200, MILLISECONDS) == null);
    }
}
