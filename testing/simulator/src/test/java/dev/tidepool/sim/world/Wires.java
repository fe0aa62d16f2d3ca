package dev.tidepool.sim.world;

import dev.tidepool.anchor.Bundles;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.repair.batch.Step;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimCore;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A network that does all that {@link Network} allows it to. Its messages outlive their senders and receivers. */
public final class Wires {
    private static final long LEAST_DELAY_NS = Scheduler.MS / 20;
    private static final long LONGEST_STALL_NS = 40 * Scheduler.MS;
    private static final int MAX_RECORDED = 512;

    /** After a reply's exchange and priority, which has a second byte only if there is a delay. */
    private static final int REPORTED_DELAY_AT = Long.BYTES + 1;

    private final World world;
    private final Map<Integer, Port> ports = new HashMap<>();
    private final Map<Integer, Long> distancesNs = new HashMap<>();
    private final List<Predicate<Packet>> cuts = new ArrayList<>();
    private final Set<List<Integer>> clearLinks = new HashSet<>();
    private final List<Packet> recorded = new ArrayList<>();

    private final List<Consumer<Packet>> watchers = new ArrayList<>();
    private final Set<Long> ferries = new HashSet<>();
    private Weather weather = Weather.FAIR;
    private byte @Nullable [] lastMessage;
    private long stallNs;
    private long runs;

    /** One message. */
    @SuppressWarnings("ArrayRecordComponent") // Nobody changes a message, or compares two.
    public record Packet(int from, long run, int to, boolean isRequest, byte[] bytes) {
        public boolean asks(Method<?, ?> method) {
            return isRequest && bytes[0] == method.code();
        }

        public boolean asksForSteps() {
            return asks(StepBatch.METHOD) || asks(StepBatch.FOR_REFILL);
        }

        /** Those of a batch of repair or of a refill, and none for any other message. */
        public List<Step> steps() {
            return asksForSteps() ? StepBatch.read(requestBody()).steps() : List.of();
        }

        public boolean asksForVotes() {
            return asks(Consensus.ACCEPT)
                    || !Bundles.acceptsIn(this).isEmpty()
                    || steps().stream()
                            .anyMatch(step -> step instanceof Step.AskVote || step instanceof Step.AskChange);
        }

        public long exchange() {
            var in = new WireReader(bytes);
            if (isRequest) {
                in.int8();
                in.varint();
            }
            return in.int64();
        }

        /** What follows the exchange, the priority, the delay and the kind, unless the node did not answer. */
        public Optional<WireReader> answerBody() {
            var in = new WireReader(bytes);
            in.int64();
            in.varint();
            in.varint();
            return in.int8() == 0 ? Optional.of(in) : Optional.empty();
        }

        /** What follows the method, the priority and the exchange. */
        public WireReader requestBody() {
            var in = new WireReader(bytes);
            in.int8();
            in.varint();
            in.int64();
            return in;
        }
    }

    Wires(World world) {
        this.world = world;
    }

    /** Starts a process of a party, and kills its previous one. */
    public Port start(int id) {
        var port = new Port(id, ++runs, world.clock.party());
        Port previous = ports.put(id, port);
        if (previous != null) {
            previous.loop.kill();
        }
        return port;
    }

    /** Null if the party has the cluster key. */
    public @Nullable Claims credentialOf(int party) {
        return ports.get(party).credential;
    }

    public void setWeather(Weather newWeather) {
        world.trace.note("%s", newWeather);
        weather = newWeather;
    }

    /** Hears each decision that a sound driver announces, whether or not anyone else gets to know. */
    public void onDecision(Consumer<Decision> listener) {
        watch(packet -> {
            if (packet.asks(Consensus.DECIDE) && !ports.get(packet.from).rogue) {
                listener.accept(Decision.read(packet.requestBody()));
            }
            Bundles.decisionsIn(packet).forEach(listener);
        });
    }

    /** The watcher sees each message as it leaves; of one to many parties, the first copy. */
    public void watch(Consumer<Packet> watcher) {
        watchers.add(watcher);
    }

    /** Drops what the first parties send to the second, until the returned task is run. */
    public Runnable cut(IntPredicate from, IntPredicate to) {
        return drop(packet -> from.test(packet.from) && to.test(packet.to));
    }

    public Runnable drop(Predicate<Packet> cut) {
        cuts.add(cut);
        return () -> cuts.remove(cut);
    }

    /** Cuts some parties off from all others, both ways, until the returned task is run. */
    public Runnable isolate(IntPredicate side) {
        Runnable out = cut(side, side.negate());
        Runnable in = cut(side.negate(), side);
        return () -> {
            out.run();
            in.run();
        };
    }

    /** From now on no cut and no weather touches what these two send each other. */
    public void clearLink(int one, int other) {
        clearLinks.add(List.of(one, other));
        clearLinks.add(List.of(other, one));
    }

    /** Each message to or from the party takes that much longer. */
    public void setDistance(int party, long oneWayNs) {
        distancesNs.put(party, oneWayNs);
    }

    private void transmit(Packet packet) {
        Violation.unless(packet.bytes.length <= Network.MAX_MESSAGE_BYTES, "a message is too large");
        if (packet.bytes != lastMessage) {
            lastMessage = packet.bytes;
            show(packet);
            stallNs = packet.asksForVotes() && world.chance(weather.acceptStall())
                    ? world.random.nextLong(LONGEST_STALL_NS)
                    : 0;
        }
        // A real node asks itself without a socket.
        boolean toSelf = packet.from == packet.to;
        if (toSelf || (!clearLinks.isEmpty() && clearLinks.contains(List.of(packet.from, packet.to)))) {
            deliver(packet, world.random.nextLong(LEAST_DELAY_NS, Scheduler.MS));
        } else if (!isCut(packet) && !world.chance(weather.lossOf(packet))) {
            deliver(
                    packet.isRequest || !world.chance(weather.crowding()) ? packet : withQueue(packet),
                    delayNs(packet));
            if (world.chance(weather.duplication())) {
                deliver(packet, delayNs(packet));
            }
            if (world.chance(weather.replay())) {
                recordAndReplay(packet);
            }
        }
    }

    /** A message that a caller carries for a node is shown too, as it is sealed. */
    private void show(Packet packet) {
        watchers.forEach(watcher -> watcher.accept(packet));
        if (packet.asks(OldMethods.FINISH) || packet.asks(OldMethods.DELIVER) || packet.asks(Lead.CARRY)) {
            ferries.add(packet.exchange());
        } else if (!packet.isRequest && !ferries.isEmpty() && ferries.contains(packet.exchange())) {
            packet.answerBody().map(OldMethods.DELIVER.reply()).ifPresent(parcel -> {
                world.reach("credential: a node's message was ferried");
                show(new Packet(
                        parcel.from(),
                        packet.run,
                        parcel.to(),
                        !parcel.isReply(),
                        parcel.message().toArray()));
            });
        }
    }

    private Packet withQueue(Packet reply) {
        byte[] bytes = reply.bytes.clone();
        if (bytes[REPORTED_DELAY_AT - 1] >= 0 && bytes[REPORTED_DELAY_AT] == 0) {
            bytes[REPORTED_DELAY_AT] = (byte) world.random.nextInt(1, Byte.MAX_VALUE);
        }
        return new Packet(reply.from, reply.run, reply.to, false, bytes);
    }

    private boolean isCut(Packet packet) {
        for (Predicate<Packet> cut : cuts) {
            if (cut.test(packet)) {
                return true;
            }
        }
        return false;
    }

    private long delayNs(Packet packet) {
        long ownNs = world.chance(weather.latenessOf(packet))
                ? world.anyScale(weather.usualDelayNs(), weather.longestDelayNs())
                : world.random.nextLong(LEAST_DELAY_NS, weather.usualDelayNs());
        return stallNs + ownNs + distancesNs.getOrDefault(packet.from, 0L) + distancesNs.getOrDefault(packet.to, 0L);
    }

    private void recordAndReplay(Packet packet) {
        if (recorded.size() < MAX_RECORDED) {
            recorded.add(packet);
        } else {
            recorded.set(world.random.nextInt(MAX_RECORDED), packet);
        }
        deliver(world.pick(recorded), delayNs(packet));
    }

    /** As if its sender had also sent it to that party, and it had been held up. */
    void deliverCopy(Packet packet, int to, long delayNs) {
        deliver(new Packet(packet.from, packet.run, to, packet.isRequest, packet.bytes), delayNs);
    }

    private void deliver(Packet packet, long delayNs) {
        world.clock.after(delayNs, () -> {
            Port port = ports.get(packet.to);
            if (port == null || port.loop.killed()) {
                return;
            }
            if (port.core != null) {
                port.core.hear(packet.bytes.length, () -> port.loop.after(0, () -> port.hear(packet)));
            } else if (port.loop.paused()) {
                port.loop.after(0, () -> port.hear(packet));
            } else {
                port.hear(packet);
            }
        });
    }

    /** The socket and the event loop of one process. */
    public final class Port implements Network {
        public final int id;
        public final SimScheduler.Party loop;
        private final long run;
        private RequestListener requests = (caller, request) -> {};
        private ReplyListener replies = (node, reply) -> {};

        private IntPredicate knownAddresses = node -> true;
        private @Nullable SimCore core;
        private @Nullable Claims credential;
        private boolean rogue;

        private Port(int id, long run, SimScheduler.Party loop) {
            this.id = id;
            this.run = run;
            this.loop = loop;
        }

        /** Drops requests to other nodes than these, as an address book that lacks them does. */
        public void knowOnly(IntPredicate nodes) {
            knownAddresses = nodes;
        }

        /** From now on its messages take time on the core, and so do the timers of the returned scheduler. */
        public Scheduler runOn(SimCore shared) {
            core = shared;
            return shared.timersOf(loop);
        }

        /** From now on it asks under a credential. A rogue's own code is not told so, and holds nothing back. */
        public void useCredential(Claims claims, boolean asRogue) {
            credential = claims;
            rogue = asRogue;
        }

        @Override
        public @Nullable Claims claims() {
            return rogue ? null : credential;
        }

        public Rpc newRpc() {
            return new Rpc(this, loop, world.random.split());
        }

        @Override
        public void send(int node, byte[] request) {
            if (knownAddresses.test(node)) {
                emit(node, true, request);
            }
        }

        @Override
        public void onRequest(RequestListener listener) {
            requests = listener;
        }

        @Override
        public void onReply(ReplyListener listener) {
            replies = listener;
        }

        private void emit(int to, boolean isRequest, byte[] bytes) {
            if (!loop.killed()) {
                transmit(new Packet(id, run, to, isRequest, bytes));
            }
        }

        private void hear(Packet packet) {
            world.trace.delivered(packet);
            if (packet.isRequest) {
                requests.heard(new Sender(ports.get(packet.from), this, packet), packet.bytes);
            } else {
                replies.heard(packet.from, packet.bytes);
            }
        }
    }

    private record Sender(Port asker, Port answerer, Packet request) implements Network.Caller {
        @Override
        public long id() {
            return request.run;
        }

        @Override
        public @Nullable Claims claims() {
            return asker.credential;
        }

        @Override
        public void reply(byte[] reply) {
            answerer.emit(request.from, false, reply);
        }
    }
}
