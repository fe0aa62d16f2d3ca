package dev.tidepool.transport;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.transport.Traffic.Count;
import dev.tidepool.transport.system.Datagrams;
import dev.tidepool.transport.system.Endpoint;
import dev.tidepool.transport.system.NativeBuffer;
import dev.tidepool.wire.MalformedException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
    private final LongMap<Party> requesters = new LongMap<>();
    private final SessionTable callers = new SessionTable();
    private final Fragments fragments;
    private final long[] lastRequestNsByKey = new long[KeyRing.MAX_ID + 1];
    private final long[] sessions = new long[Transport.PACKETS_PER_CALL];
    private final byte[] opened = new byte[Header.MAX_PACKET_BYTES];
    private @Nullable Party node;
    private long batchNs;

    /** A credential that is refused anyway must not hold up the retiring of its key. */
    Predicate<Claims> isGood = claims -> true;

    /** Hears of each client's request that could not be authenticated. Its claims may be made up. */
    BiConsumer<@Nullable Claims, InetSocketAddress> onRejection = (claims, source) -> {};

    Inbox(Scheduler scheduler, Sealer sealer, Traffic traffic, Detours detours, SentFragments sent) {
        fragments = new Fragments(scheduler, sent);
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

    void accept(Datagrams batch) {
        batchNs = scheduler.nowNs();
        if (node != null && batch.size() > 1) {
            for (int i = 0; i < batch.size(); i++) {
                sessions[i] = Header.session(batch.data.bytes, batch.startOf(i));
            }
            callers.prefetch(sessions, batch.size());
        }
        for (int i = 0; i < batch.size(); i++) {
            accept(batch.data, batch.startOf(i), batch.receivedLength(i), batch.source(i));
        }
    }

    /** Takes any bytes at all, and opens them where they lie. */
    void accept(NativeBuffer data, int at, int length, Endpoint source) {
        Header header = Header.read(data.bytes, at, length);
        if (header == null) {
            traffic.add(Count.MALFORMED);
            return;
        }
        Party party = header.reply() ? requesters.get(header.session()) : node;
        if (party == null || party.node != header.destination()) {
            traffic.add(Count.MISDIRECTED);
            return;
        }
        if (header.reply() && Header.isRejection(data.bytes, at)) {
            party.rejectedBy(header.sender(), Header.causeOfRejection(data.bytes, at, sealer.clusterTag));
            party.checkRetirement(header, Header.proofInRejection(data.bytes, at));
            return;
        }
        int from = at + header.bytes();
        int to = at + length - Header.TAG_BYTES;
        SessionKey key = header.reply() ? party.keyFor(header.session(), header.keyId()) : keyOfCaller(header);
        if (key == null || !sealer.open(key, data, at, from, to - from)) {
            unauthentic(party, header, key != null, source);
        } else if (header.reply() && from == to) {
            party.fellBehindIn(header.session());
        } else if (header.reply() || admit(party, header, key, source, Header.counter(data.bytes, at))) {
            data.copyTo(opened, from, to - from);
            filter(party, header, key, source, to - from);
        }
    }

    private @Nullable SessionKey keyOfCaller(Header request) {
        SessionKey cached = callers.keyOf(request.session(), request.claims());
        return sealer.keyOf(request.session(), request.keyId(), request.claims(), cached);
    }

    private void unauthentic(Party party, Header header, boolean hasKey, Endpoint source) {
        traffic.add(Count.UNAUTHENTIC);
        if (!header.reply()) {
            party.reject(header, Rejection.of(header.keyId(), hasKey, sealer.activeKeyId()), source);
            if (header.sender() == Party.CLIENT) {
                onRejection.accept(header.claims(), source.toSocketAddress());
            }
        }
    }

    /** Returns whether an authentic request is new. */
    private boolean admit(Party party, Header request, SessionKey key, Endpoint source, long counter) {
        Claims claims = request.claims();
        if (!callers.admit(request.session(), claims, key, counter)) {
            traffic.add(Count.REPLAYED);
            if (callers.isBehindWindow(counter)) {
                party.refuseAsTooOld(request, key, source);
            }
            return false;
        }
        if (lastRequestNsByKey[request.keyId()] < batchNs && (claims == null || isGood.test(claims))) {
            lastRequestNsByKey[request.keyId()] = batchNs;
        }
        return true;
    }

    private void filter(Party party, Header header, SessionKey key, Endpoint source, int size) {
        int verdict = Detours.verdict(party, header.sender(), LinkFilter.Direction.INBOUND);
        if (verdict == LinkFilter.PASS) {
            deliver(party, header, key, source, opened, size);
        } else {
            detours.divert(verdict, opened, size, held -> deliver(party, header, key, source, held, size));
        }
    }

    private void deliver(Party party, Header header, SessionKey key, Endpoint source, byte[] payload, int size) {
        if (header.fragment()) {
            byte[] message =
                    join(new Addressee(party, header.reversed(), key, source), ByteBuffer.wrap(payload, 0, size));
            if (message != null) {
                party.deliver(header, key, source, message);
            }
            return;
        }
        // Each message follows its length. An empty first one is only a mark; see Outbox.
        for (int at = 0; at < size; ) {
            int from = at + Short.BYTES;
            int length = from > size ? -1 : (payload[at] << Byte.SIZE) | (payload[at + 1] & 0xFF);
            if (length < 0 || length > size - from) {
                traffic.add(Count.MALFORMED);
                return;
            }
            if (length > 0 || at > 0) {
                party.deliver(header, key, source, Arrays.copyOfRange(payload, from, from + length));
            }
            at = from + length;
        }
    }

    private byte @Nullable [] join(Addressee sender, ByteBuffer fragment) {
        try {
            return fragments.join(sender, fragment);
        } catch (MalformedException e) {
            traffic.add(Count.MALFORMED);
            return null;
        }
    }
}
