package dev.tidepool.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.env.Role;
import dev.tidepool.transport.Traffic.Count;
import dev.tidepool.transport.system.Endpoint;
import dev.tidepool.transport.system.NativeBuffer;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import javax.crypto.AEADBadTagException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Hands packets, good and bad, straight to the reader. */
class InboxTest {
    private static final int NODE = 7;
    private static final InetSocketAddress LOOPBACK = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final Header REQUEST = new Header(false, false, 1, 42, 0, NODE, null);
    private static final byte[] ONE_MESSAGE = {0, 3, 1, 2, 3};

    private final ClusterFile cluster =
            ClusterFile.generate(1, true, List.of(new ClusterFile.Seed("n", "127.0.0.1:1")));
    private final NativeBuffer received = new NativeBuffer(2 * Header.MAX_PACKET_BYTES);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> heard = new ArrayList<>();
    private final List<Optional<Claims>> heardFrom = new ArrayList<>();
    private final Credential east = Credential.issue(cluster, Role.SERVER, "east", 0, Instant.ofEpochSecond(60));
    private final Credential west = Credential.issue(cluster, Role.SERVER, "west", 0, Instant.ofEpochSecond(60));
    private EventLoop loop;
    private Transport transport;

    @BeforeEach
    void start() throws IOException {
        loop = EventLoop.start("test", failure -> {});
        transport = Transport.open(loop, LOOPBACK, cluster, new AddressBook());
        transport.node(NODE, null).onRequest((caller, request) -> {
            heard.add(request);
            heardFrom.add(Optional.ofNullable(caller.claims()));
        });
    }

    @AfterEach
    void stop() {
        loop.close();
    }

    @Test
    void everyFlippedBitAndEveryTruncationIsRejected() {
        byte[] good = seal(REQUEST, 1, ONE_MESSAGE);
        for (int bit = 0; bit < good.length * Byte.SIZE; bit++) {
            byte[] bad = good.clone();
            bad[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            accept(bad);
            accept(Arrays.copyOf(good, bit / Byte.SIZE));
        }
        assertThat(heard).isEmpty();
        accept(good);
        assertThat(heard).containsExactly(new byte[] {1, 2, 3});
    }

    @Test
    void duplicateIsDroppedAndALatePacketIsNot() {
        byte[] early = seal(REQUEST, 1, ONE_MESSAGE);
        byte[] late = seal(REQUEST, 900_000, ONE_MESSAGE);
        List.of(late, early, late, early).forEach(this::accept);
        assertThat(heard).hasSize(2);
        assertThat(transport.traffic().get(Count.REPLAYED)).isEqualTo(2);
    }

    @Test
    void noiseIsNeverDelivered() {
        for (int i = 0; i < 20_000; i++) {
            byte[] noise = noise(Header.MAX_PACKET_BYTES + 1);
            if (noise.length > Header.BYTES && random.nextBoolean()) {
                REQUEST.write(ByteBuffer.wrap(noise), 0, 0, i);
            }
            accept(noise);
        }
        assertThat(heard).isEmpty();
        assertThat(transport.traffic().get(Count.UNAUTHENTIC)).isPositive();
    }

    @Test
    void wellSealedNonsenseNeverThrows() {
        for (int i = 0; i < 30_000; i++) {
            byte[] payload = noise(random.nextBoolean() ? 40 : Header.MAX_PAYLOAD_BYTES);
            for (int at = 0; at < Math.min(payload.length, 22); at++) {
                payload[at] = random.nextInt(4) > 0 ? 0 : payload[at]; // So that lengths are often plausible.
            }
            accept(seal(random.nextBoolean() ? REQUEST : REQUEST.asFragment(), i, payload));
        }
        assertThat(heard).isNotEmpty();
        assertThat(transport.traffic().get(Count.MALFORMED)).isPositive();
    }

    @Test
    void unfinishedMessagesAreGivenUpBeforeTheyFillMemory() {
        var fragments = new Fragments(loop, new SentFragments(null));
        var sender = new Addressee(null, REQUEST.reversed(), null, null);
        for (int i = 0; i < 40; i++) {
            var message = new byte[Network.MAX_MESSAGE_BYTES];
            message[0] = (byte) i;
            Fragments.split(message, Fragments.PIECE_BYTES).stream()
                    .skip(1)
                    .forEach(piece -> fragments.join(sender, ByteBuffer.wrap(piece)));
        }
        assertThat(fragments.heldBytes()).isBetween(Fragments.MAX_HELD_BYTES / 2, Fragments.MAX_HELD_BYTES);
    }

    @Test
    void credentialOpensOnlyUnderItsOwnClaims() {
        byte[] good = sealAs(east, claiming(east.claims()), 1);
        accept(good); // The node now has the session's key at hand.
        for (int bit = 0; bit < good.length * Byte.SIZE; bit++) {
            byte[] bad = sealAs(east, claiming(east.claims()), 2 + bit);
            bad[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            accept(bad);
        }
        accept(sealAs(east, REQUEST, 1_000));
        accept(sealAs(east, claiming(west.claims()), 1_001));
        accept(sealAs(east, claiming(Claims.of(Role.SERVER, "east", 1, 60)), 1_002));
        accept(sealAs(east, claiming(Claims.of(Role.SERVER, "east", 0, 120)), 1_003));
        accept(sealAs(east, claiming(new Claims(0, 2)), 1_004));
        accept(sealAs(east, new Header(false, false, 1, 42, /* sender= */ 9, NODE, east.claims()), 1_005));
        assertThat(heardFrom).containsExactly(Optional.of(east.claims()));
    }

    @Test
    void aPrefixCannotBeChangedOrLeftOut() {
        Claims all = Claims.of(Role.READER, "host", 0, 60);
        Credential bound = Credential.issue(cluster, "host", all.within("a/"));
        accept(sealAs(bound, claiming(bound.claims()), 1)); // Its key must not stay at hand for other claims.
        accept(sealAs(bound, claiming(all), 2));
        accept(sealAs(bound, claiming(all.within("b/")), 3));
        accept(sealAs(bound, claiming(all.within("a")), 4));
        accept(sealAs(bound, claiming(Claims.of(Role.PROVISIONER, "host", 0, 60).within("a/")), 5));
        assertThat(heardFrom).containsExactly(Optional.of(bound.claims()));
    }

    @Test
    void borrowedSessionIdDisturbsNobodyAndOpensNothing() {
        accept(sealAs(west, claiming(west.claims()), 1));
        accept(seal(REQUEST, 1, ONE_MESSAGE));
        for (int i = 0; i <= SessionTable.WINDOW; i++) {
            accept(sealAs(east, claiming(east.claims()), 1_000_000 + i));
        }
        heardFrom.clear();
        byte[] ofWest = sealAs(west, claiming(west.claims()), 2);
        byte[] ofOperator = seal(REQUEST, 2, ONE_MESSAGE);
        accept(ofWest);
        accept(ofOperator);

        assertThat(heardFrom).containsExactly(Optional.of(west.claims()), Optional.empty());
        for (byte[] packet : List.of(ofWest, ofOperator)) {
            assertThatThrownBy(() -> ReferencePackets.open(packet, keyOf(east.secret())))
                    .isInstanceOf(AEADBadTagException.class);
        }
    }

    private static Header claiming(Claims claims) {
        return new Header(false, false, 1, REQUEST.session(), 0, NODE, claims);
    }

    private byte[] sealAs(Credential credential, Header header, long counter) {
        return ReferencePackets.seal(header, counter, ONE_MESSAGE, keyOf(credential.secret()));
    }

    private byte[] noise(int mostBytes) {
        var bytes = new byte[random.nextInt(mostBytes + 1)];
        random.nextBytes(bytes);
        return bytes;
    }

    private byte[] seal(Header header, long counter, byte[] payload) {
        return ReferencePackets.seal(
                header, counter, payload, keyOf(cluster.keys().activeKey()));
    }

    private byte[] keyOf(Bytes secret) {
        return ReferencePackets.sessionKey(secret, cluster.clusterId(), REQUEST.session());
    }

    /** The loop has no traffic of its own, so this thread can stand in for it. */
    private void accept(byte[] packet) {
        received.bytes.put(5, packet);
        transport.inbox.accept(received, 5, packet.length, Endpoint.of(transport.localAddress()));
    }
}
