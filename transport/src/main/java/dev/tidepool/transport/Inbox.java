package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.Traffic.Count;
import dev.tidepool.wire.MalformedException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks and opens a socket's packets, and gives their messages to the party that they are for. Loop thread only.
 * Replies get no replay window: each echoes the random id of an exchange, so an old one finds nobody waiting.
 */
final class Inbox {
    private final Scheduler scheduler;
    private final Sealer sealer;
    private final Traffic traffic;
    private final Detours detours;
    private final OldPeers oldPeers;
    private final Map<Long, Party> requesters = new HashMap<>();
    private final SessionTable callers = new SessionTable();
    private final Fragments fragments = new Fragments();
    private final byte[] payload = new byte[Header.MAX_PACKET_BYTES];
    private final long[] lastRequestNsByKey = new long[KeyRing.MAX_ID + 1];
    private @Nullable Party node;

    /** A credential that is refused anyway must not hold up the retiring of its key. */
    Predicate<Claims> isGood = claims -> true;

    /** Hears of each client's request that could not be authenticated. Its claims may be made up. */
    BiConsumer<@Nullable Claims, InetSocketAddress> onRejection = (claims, source) -> {};

    Inbox(Scheduler scheduler, Sealer sealer, Traffic traffic, Detours detours, OldPeers oldPeers) {
        this.oldPeers = oldPeers;
        this.scheduler = scheduler;
        this.sealer = sealer;
        this.traffic = traffic;
        this.detours = detours;
        Arrays.fill(lastRequestNsByKey, scheduler.nowNs());
    }

    long quietNs(int keyId) {
        return scheduler.nowNs() - lastRequestNsByKey[keyId];
    }

    void serve(Party party) {
        Invariant.check(node == null, "a socket serves one node");
        node = party;
    }

    boolean servesNode() {
        return node != null;
    }

    void enrol(long session, Party party) {
        requesters.put(session, party);
    }

    void withdraw(long session) {
        requesters.remove(session);
    }

    /** Takes any bytes at all, from the start of a heap buffer to its limit. */
    @SuppressWarnings("ByteBufferBackingArray") // The buffer is never a slice.
    void accept(ByteBuffer packet, InetSocketAddress source) {
        Header header = Header.read(packet);
        if (header == null) {
            traffic.add(Count.MALFORMED);
            return;
        }
        Party party = header.reply() ? requesters.get(header.session()) : node;
        if (party == null || party.node != header.destination()) {
            traffic.add(Count.MISDIRECTED);
            return;
        }
        if (Header.isRejection(packet)) {
            party.rejectedBy(header.sender());
            return;
        }
        Claims claims = header.claims();
        SessionKey key = header.reply()
                ? party.keyFor(header.session(), header.keyId())
                : sealer.keyOf(header.session(), header.keyId(), claims, callers.keyOf(header.session(), claims));
        int length = key == null ? -1 : sealer.open(key, packet.array(), packet.limit(), payload);
        if (key == null || length < 0) {
            traffic.add(Count.UNAUTHENTIC);
            if (!header.reply()) {
                party.reject(header, source);
            }
            if (!header.reply() && header.sender() == Party.CLIENT) {
                onRejection.accept(claims, source);
            }
            return;
        }
        if (!header.reply() && !callers.admit(header.session(), claims, key, Header.counter(packet))) {
            traffic.add(Count.REPLAYED);
            if (callers.isBehindWindow(header.session(), claims, Header.counter(packet))) {
                party.refuseAsTooOld(header, key, source);
            }
            return;
        }
        if (header.reply() && length == 0) {
            party.fellBehindIn(header.session());
            return;
        }
        if (!header.reply() && (claims == null || isGood.test(claims))) {
            lastRequestNsByKey[header.keyId()] = scheduler.nowNs();
        }
        int verdict = Detours.verdict(party, header.sender(), LinkFilter.Direction.INBOUND);
        if (verdict == LinkFilter.PASS) {
            deliver(party, header, key, source, ByteBuffer.wrap(payload, 0, length));
        } else {
            detours.divert(
                    verdict, payload, length, held -> deliver(party, header, key, source, ByteBuffer.wrap(held)));
        }
    }

    private void deliver(Party party, Header header, SessionKey key, InetSocketAddress source, ByteBuffer opened) {
        oldPeers.heard(
                header,
                header.fragment() ? Fragments.sizeOf(opened) == Fragments.Size.OLD : !Outbox.skipMarker(opened));
        while (opened.hasRemaining()) {
            byte[] message;
            try {
                message = header.fragment() ? fragments.join(header, opened, scheduler.nowNs()) : Outbox.unpack(opened);
            } catch (MalformedException e) {
                traffic.add(Count.MALFORMED);
                return;
            }
            if (message != null) {
                party.deliver(header, key, source, message);
            }
        }
    }
}
