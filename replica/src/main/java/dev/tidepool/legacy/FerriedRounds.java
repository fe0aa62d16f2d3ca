package dev.tidepool.legacy;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Signer;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Does the {@link SlotFinisher}'s job for a node that may reach no other. It runs the same read on the same driver, and
 * the callers that wait for the slot are its network. See journal/ferried-rounds.md.
 */
final class FerriedRounds {
    /** By then the slot's proposer, or a node that reaches the others, has usually closed it. */
    private static final long GRACE_NS = 200 * Scheduler.MS;

    /** Each of a dozen phases may take two round trips of a far caller. The read ends sooner if its callers leave. */
    private static final long TIMEOUT_NS = 4 * Timeouts.LONGEST_NS;

    /** Callers of further cells offer again with each round. */
    private static final int MAX_CELLS = 256;

    /** For one cell. The one that was heard longest ago makes room. */
    private static final int MAX_CARRIERS = 4;

    /** A reader may see all that these say, which is not so of the roster's entries. */
    private static final Set<Integer> CARRIED =
            Set.of(Consensus.PREPARE.code(), Consensus.ACCEPT.code(), Consensus.DECIDE.code());

    private final Replicas replicas;
    private final Permissions permissions;
    private final Signer signer;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Dispatcher dispatcher;
    private final Map<Long, Crossing> crossings = new HashMap<>();

    private record Carrier(Responder<Parcel> responder, long heardNs) {}

    FerriedRounds(Replicas replicas, Permissions permissions, Signer signer, Rpc rpc, Dispatcher dispatcher) {
        this.replicas = replicas;
        this.permissions = permissions;
        this.signer = signer;
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.dispatcher = dispatcher;
    }

    void onOffer(Attestation.Request offer, Responder<Parcel> responder) {
        long cell = offer.cell();
        if (!crossings.containsKey(cell) && crossings.size() < MAX_CELLS && permissions.knowsOfAVoteIn(cell)) {
            var crossing = new Crossing(Objects.requireNonNull(replicas.state(cell)));
            crossings.put(cell, crossing);
            scheduler.after(GRACE_NS, crossing::begin);
        }
        Crossing crossing = crossings.get(cell);
        if (crossing != null) {
            crossing.heardFrom(responder);
        }
    }

    void onParcel(Parcel parcel, Responder<Parcel> responder) {
        if (parcel.to() != replicas.node() || !parcel.isSealedBy(signer)) {
            return;
        }
        Crossing crossing = crossings.get(parcel.cell());
        // A reply that the carrier has kept may be from a disk that has been restored since.
        if (parcel.isReply() && crossing != null && scheduler.nowNs() - parcel.sentNs() < Timeouts.PATIENT_NS) {
            crossing.heardFrom(responder);
            crossing.replies.heard(parcel.from(), parcel.message().toArray());
        } else if (!parcel.isReply() && !isPast(parcel.cell(), parcel.slot())) {
            dispatcher.heard(new Sender(parcel, responder), parcel.message().toArray());
        }
    }

    private boolean isPast(long cell, long slot) {
        CellState state = replicas.state(cell);
        return state != null && state.slot() > slot;
    }

    /** The node that sealed a request, as the dispatcher sees it. */
    private final class Sender implements Network.Caller {
        private final Parcel parcel;
        private final Responder<Parcel> carrier;

        Sender(Parcel parcel, Responder<Parcel> carrier) {
            this.parcel = parcel;
            this.carrier = carrier;
        }

        @Override
        public long id() {
            return carrier.callerId();
        }

        @Override
        public void reply(byte[] reply) {
            carrier.answer(parcel.reply(reply, signer));
        }
    }

    /** One read of one cell, and the network that it runs on. */
    private final class Crossing implements Network {
        private final Route route;
        private final Map<Long, Carrier> carriers = new LinkedHashMap<>();
        private ReplyListener replies = (node, reply) -> {};
        private Runnable giveUp = () -> {};

        Crossing(CellState state) {
            route = new Route(state);
        }

        void heardFrom(Responder<Parcel> responder) {
            carriers.remove(responder.callerId());
            carriers.put(responder.callerId(), new Carrier(responder, scheduler.nowNs()));
            if (carriers.size() > MAX_CARRIERS) {
                carriers.remove(carriers.keySet().iterator().next());
            }
        }

        void begin() {
            long cell = route.cell();
            var carried = new Rpc(this, scheduler, rpc.random());
            carried.containWith(rpc.faults());
            Driver driver = Driver.ferried(carried);
            giveUp = () -> driver.abandon(cell);
            driver.submit(route, Request.of(Transaction.READ, TIMEOUT_NS), outcome -> crossings.remove(cell));
        }

        @Override
        public void send(int node, byte[] request) {
            long slot = Objects.requireNonNull(route.stateOrOutline()).slot();
            carriers.values()
                    .removeIf(each ->
                            scheduler.nowNs() - each.heardNs > Timeouts.PATIENT_NS || each.responder.denyIfEnded());
            if (carriers.isEmpty() || isPast(route.cell(), slot)) {
                scheduler.soon(giveUp);
            } else if (CARRIED.contains((int) request[0])) {
                Parcel parcel =
                        Parcel.request(route.cell(), slot, replicas.node(), node, scheduler.nowNs(), request, signer);
                carriers.values().forEach(each -> each.responder.answer(parcel));
            }
        }

        @Override
        public void onRequest(RequestListener listener) {
            throw new UnsupportedOperationException("requests come through the node's dispatcher");
        }

        @Override
        public void onReply(ReplyListener listener) {
            replies = listener;
        }
    }
}
