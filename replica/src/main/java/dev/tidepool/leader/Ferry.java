package dev.tidepool.leader;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.driver.DriverTimes;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.Claims;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Signer;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Detour;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a leader's callers carry its messages to the members that it cannot reach, and takes those that others' callers
 * bring. A parcel is sealed, so a carrier can do only what a network can: lose it, delay it or repeat it.
 */
final class Ferry implements Detour {
    /** For so long after a reply that came only by carrier, the next request to that node does not wait for silence. */
    private static final long CUT_NS = 5 * Scheduler.SECOND;

    /** Of readers, and as many of other callers, so that no reader displaces a server. They take turns by their repeats. */
    private static final int MAX_CARRIERS = 3;

    /** A quorum that has answered this lately is likely to answer a repeat too. */
    private static final long IN_REACH_NS = Scheduler.SECOND;

    /** The pace of all repeats to cells with no such quorum. A few may come at once. */
    private static final long BLIND_REPEAT_NS = 25 * Scheduler.MS;

    private static final int BLIND_REPEATS_AT_ONCE = 8;

    private final Replicas replicas;
    private final Shortcut shortcut;
    private final Rpc rpc;
    private final Dispatcher dispatcher;
    private final Signer signer;
    private final Desks desks;
    private final LongMap<Peer> peers = new LongMap<>();
    private long blindRepeatsPaidNs;
    private boolean wasUsed;

    /** When a node last replied directly, and when it was asked for its last reply by carrier. */
    private static final class Peer {
        long directNs;
        long carriedNs;
        long tripNs;
    }

    Ferry(Replicas replicas, Shortcut shortcut, Rpc rpc, Dispatcher dispatcher, Signer signer, Desks desks) {
        this.replicas = replicas;
        this.shortcut = shortcut;
        this.rpc = rpc;
        this.dispatcher = dispatcher;
        this.signer = signer;
        this.desks = desks;
        blindRepeatsPaidNs = nowNs();
    }

    /** By any way, and within this time or a second. */
    boolean hasHeardQuorum(List<Integer> members, long withinNs) {
        long sinceNs = nowNs() - Math.min(withinNs, IN_REACH_NS);
        int heard = 0;
        for (int node : members) {
            Peer peer = peer(node);
            boolean replied = peer.directNs - sinceNs >= 0 || peer.carriedNs + 3 * peer.tripNs - sinceNs >= 0;
            heard += node == replicas.node() || replied || shortcut.hasHeard(node, sinceNs) ? 1 : 0;
        }
        return heard >= Seat.MAJORITY;
    }

    /**
     * Cells with no quorum would swamp their last members. So they share a few repeats, and one that finds its members back
     * frees all other cells of those.
     */
    boolean mayRepeatTo(List<Integer> members) {
        if (hasHeardQuorum(members, IN_REACH_NS)) {
            return true;
        }
        long nowNs = nowNs();
        long owedNs = Math.max(0, blindRepeatsPaidNs - nowNs) + BLIND_REPEAT_NS;
        boolean may = owedNs <= BLIND_REPEATS_AT_ONCE * BLIND_REPEAT_NS;
        blindRepeatsPaidNs = may ? nowNs + owedNs : blindRepeatsPaidNs;
        return may;
    }

    /** How long a phase takes by carrier: as measured, or else by a writer's word if a ferry is about to begin. */
    long tripNs(long cell, List<Integer> members) {
        long measuredNs = wasUsed ? measuredTripNs(members) : 0;
        Desks.Desk desk = measuredNs > 0 ? null : desks.find(cell);
        if (desk == null || nowNs() - desk.jobs.get(0).startNs < RpcTimes.SILENCE_NS) {
            return measuredNs;
        }
        long silent = members.stream()
                .filter(node -> node != replicas.node() && needsCarrier(node, desk.jobs.get(0)))
                .count();
        return silent < Seat.MAJORITY
                ? 0
                : 2
                        * desk.jobs.stream()
                                .filter(job -> job.hasTries)
                                .mapToLong(Job::roundTripNs)
                                .max()
                                .orElse(0);
    }

    /** The longest that one of these members has lately taken by carrier, or 0 if a majority has since answered directly. */
    private long measuredTripNs(List<Integer> members) {
        Peer slowest = null;
        for (int i = 0; i < members.size(); i++) {
            Peer peer = peer(members.get(i));
            slowest = isCut(peer) && (slowest == null || peer.tripNs > slowest.tripNs) ? peer : slowest;
        }
        if (slowest == null) {
            return 0;
        }
        long askedNs = slowest.carriedNs;
        long inReach = members.stream()
                .filter(node -> peer(node).directNs - askedNs >= 0)
                .count();
        return inReach < Seat.MAJORITY ? slowest.tripNs : 0;
    }

    @Override
    public void heardDirectly(int node) {
        peer(node).directNs = nowNs();
    }

    @Override
    public void sent(long cell, int node, byte[] request) {
        Desks.Desk desk = desks.find(cell);
        if (desk != null && node != replicas.node() && needsCarrier(node, desk.jobs.get(0))) {
            handOver(desk, node, request);
        }
    }

    private void handOver(Desks.Desk desk, int node, byte[] request) {
        long slot = Objects.requireNonNull(desk.route.state()).slot();
        Parcel parcel = Parcel.request(desk.route.cell(), slot, replicas.node(), node, nowNs(), request, signer);
        // Four hops lose twice as much as two, and a loss costs a phase its repeat. So a calm node sends each parcel
        // twice.
        int copies = dispatcher.isBusy() ? 1 : 2;
        carriers(desk, false).forEach(job -> job.carry(parcel, copies));
        // A reader may see all that a round says, which is not so of the roster's entries.
        if (request[0] == Consensus.PREPARE.code() || request[0] == Consensus.ACCEPT.code()) {
            carriers(desk, true).forEach(job -> job.carry(parcel, copies));
        }
    }

    /** A node that has told of a queue is in reach, and more messages would only lengthen that. */
    private boolean needsCarrier(int node, Job oldest) {
        Peer peer = peer(node);
        return isCut(peer)
                || (nowNs() - oldest.startNs >= dispatcher.silenceNs()
                        && nowNs() - peer.directNs >= dispatcher.silenceNs()
                        && !rpc.congestion().isSwamped(node));
    }

    private boolean isCut(Peer peer) {
        return nowNs() - peer.carriedNs < CUT_NS + 2 * peer.tripNs && peer.carriedNs - peer.directNs > 0;
    }

    private static Stream<Job> carriers(Desks.Desk desk, boolean readers) {
        var callers = new HashSet<Long>();
        return desk.jobs.stream()
                .filter(job -> job.isOfReader() == readers)
                .sorted(Comparator.comparingLong(job -> -job.heardNs()))
                .filter(job -> callers.add(job.callerId))
                .limit(MAX_CARRIERS);
    }

    void onParcel(Parcel parcel, Responder<Parcel> carrier) {
        if (parcel.to() != replicas.node() || !parcel.isSealedBy(signer) || !mayCarry(parcel, carrier.claims())) {
            return;
        }
        byte[] message = parcel.message().toArray();
        if (!parcel.isReply()) {
            dispatcher.heard(new Sender(parcel, carrier, mayBid(parcel, carrier.claims())), message);
            return;
        }
        // A reply that the carrier has kept may be from a disk that has been restored since.
        long ageNs = nowNs() - parcel.sentNs();
        if (ageNs >= 0 && ageNs < DriverTimes.CARRIED_REPLY_LIFE_NS) {
            Peer peer = peer(parcel.from());
            if (parcel.sentNs() - peer.carriedNs >= 0) {
                wasUsed = true;
                peer.carriedNs = parcel.sentNs();
                peer.tripNs = Math.max(1, ageNs);
            }
            rpc.heardByDetour(parcel.from(), message, ageNs);
        }
    }

    /** The reply would show the cell to a carrier that got the parcel from another tenant. */
    private boolean mayCarry(Parcel parcel, @Nullable Claims carrier) {
        CellState head = carrier == null || !carrier.isBound() ? null : replicas.head(parcel.cell());
        return head == null || Claims.reach(carrier, head.name());
    }

    /** A first phase names no slot. Only a server with a copy may disturb a later one than the parcel was made for. */
    private boolean mayBid(Parcel parcel, @Nullable Claims carrier) {
        CellState own = replicas.state(parcel.cell());
        return carrier == null
                || own == null
                || own.slot() <= parcel.slot()
                || own.record().hasCopyOn(carrier);
    }

    private Peer peer(int node) {
        Peer peer = peers.get(node);
        if (peer == null) {
            peer = new Peer();
            peer.directNs = nowNs() - 2 * CUT_NS;
            peer.carriedNs = peer.directNs;
            peers.put(node, peer);
        }
        return peer;
    }

    private long nowNs() {
        return rpc.scheduler().nowNs();
    }

    /** The node that sealed a request, as the dispatcher sees it. */
    private final class Sender implements Network.Caller {
        private final Parcel parcel;
        private final Responder<Parcel> carrier;
        private final boolean mayBid;

        Sender(Parcel parcel, Responder<Parcel> carrier, boolean mayBid) {
            this.parcel = parcel;
            this.carrier = carrier;
            this.mayBid = mayBid;
        }

        @Override
        public long id() {
            return carrier.callerId();
        }

        @Override
        public boolean mayBid() {
            return mayBid;
        }

        @Override
        public void reply(byte[] reply) {
            carrier.answer(parcel.reply(reply, signer));
        }
    }
}
