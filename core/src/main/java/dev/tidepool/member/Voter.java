package dev.tidepool.member;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.store.Standing;
import dev.tidepool.store.Store;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Promises and votes: the acceptor of Paxos, for all of a node's cells. */
public final class Voter {
    /** Answers that may wait for the disk, at some 500 bytes each. Past it the node is of no use to a quorum anyway. */
    private static final int MAX_AWAITING_SYNC = 16_384;

    private static final int MAX_AWAITING_SYNC_FOR_FAILOVER = 65_536;
    private static final int SLOW_DISK_HINT_MS = 200;

    private final Store store;
    private final Replicas replicas;

    /** How many changes to each cell's pledge await their sync. An answer that shows one must wait too. */
    private final Map<Long, Integer> unsynced = new HashMap<>();

    private int awaitingSync;

    public Voter(Store store, Replicas replicas) {
        this.store = store;
        this.replicas = replicas;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serveAbout(Prepare::cell, Consensus.PREPARE, replicas.unlessFaulty(this::onQuery));
        dispatcher.serveSequels(Consensus.ACCEPT, replicas.unlessFaulty(this::onAccept));
        dispatcher.serveSequels(Consensus.DECIDE, replicas.unlessFaulty((decision, responder) -> onDecision(decision)));
    }

    private void onQuery(Prepare query, Responder<AcceptorState> responder) {
        Post post = post(query.cell(), query.carried(), query.knownSlot(), responder);
        if (post == null) {
            return;
        }
        VolumeRecord copies = post.state().record();
        String secondary = copies.secondary();
        if (isFailover(responder) && secondary != null) {
            replicas.promoteLeavesOut(secondary.equals(query.claimant()) ? copies.primary() : secondary);
        }
        Pledge pledge = post.pledge();
        Ballot ballot = query.ballot();
        if (!ballot.isNone() && !isFailover(responder)) {
            responder.tellOf(replicas.limits().notice());
        }
        if (ballot.isNone() || post.state().record().epoch() > query.lastEpoch() || post.forbids(ballot)) {
            show(post.status(pledge), query.cell(), responder);
        } else if (mayTakeOver(query, post)) {
            syncThenAnswer(post, new Pledge(pledge.slot(), ballot, Vote.TAKEOVER), responder, true);
        } else if (ballot.isLight()) {
            var promise = pledge.promising(ballot);
            replicas.put(query.cell(), pledge, promise);
            AcceptorState status = post.status(promise);
            store.whenWritten(() -> show(status, query.cell(), responder));
        } else {
            syncThenAnswer(post, pledge.promising(ballot), responder, true);
        }
    }

    private static boolean mayTakeOver(Prepare query, Post post) {
        String claimant = query.claimant();
        return claimant != null
                && post.state().record().isSecondary(claimant, query.lastEpoch())
                && !post.forbids(Ballot.TAKEOVER);
    }

    private void onAccept(Accept accept, Responder<AcceptorState> responder) {
        Post post = post(accept.cell(), accept.carried(), accept.slot() - 1, responder);
        if (post == null) {
            return;
        }
        Vote vote = accept.vote();
        Pledge pledge = post.pledge();
        boolean repeated = pledge.vote() != null && pledge.vote().ballot().equals(vote.ballot());
        if (pledge.slot() != accept.slot() || repeated || post.forbids(vote.ballot())) {
            show(post.status(withoutValue(pledge)), accept.cell(), responder);
        } else if (!replicas.limits().admitsVote(vote.value(), post.state(), isFailover(responder))) {
            replicas.refuseForRoom(responder);
        } else {
            syncThenAnswer(post, new Pledge(pledge.slot(), vote.ballot(), vote), responder, false);
        }
    }

    private void onDecision(Decision decision) {
        Replica replica = replicas.get(decision.cell());
        CellState state = replica == null ? null : replica.state();
        if (replica != null && state != null && state.slot() + 1 == decision.slot()) {
            CellState decided = decision.value().applyTo(state);
            if (replicas.hasRoomFor(replica, decided, false)) {
                replicas.learn(replica, decided);
            }
        }
    }

    /** The node's post in the cell. If it has none it answers so, with a state that points to the members. */
    private @Nullable Post post(
            long cell, @Nullable CellState carried, long knownSlot, Responder<AcceptorState> responder) {
        Replica replica = replicas.catchUp(cell, carried, isFailover(responder));
        CellState state = replica == null ? null : replica.state();
        if (replica == null || state == null) {
            responder.answer(AcceptorState.NO_SUCH_CELL);
            return null;
        }
        CellState news = state.slot() > knownSlot ? state : null;
        Seat seat = replica.seat(replicas.node());
        Standing standing = seat == null ? Standing.VOID : replicas.trust().standing(seat.incarnation(), seat.serial());
        if (seat == null || !standing.votes()) {
            responder.answer(new AcceptorState(state.slot(), news, null, false, Ballot.NONE, null));
            return null;
        }
        return new Post(state, news, seat, standing, replicas.pledge(state));
    }

    private void syncThenAnswer(Post post, Pledge pledge, Responder<AcceptorState> responder, boolean withValue) {
        if (refusedForSlowDisk(responder)) {
            return;
        }
        long cell = post.state().cell();
        replicas.put(cell, post.pledge(), pledge);
        unsynced.merge(cell, 1, Integer::sum);
        AcceptorState status = post.status(withValue ? pledge : withoutValue(pledge));
        awaitingSync++;
        store.whenDurable(() -> {
            awaitingSync--;
            unsynced.computeIfPresent(cell, (key, count) -> count == 1 ? null : count - 1);
            answer(responder, status);
        });
    }

    /** Four answers that show one vote make it a decision, so a vote that a crash could erase is never shown. */
    private void show(AcceptorState status, long cell, Responder<AcceptorState> responder) {
        if (status.vote() == null || !unsynced.containsKey(cell)) {
            answer(responder, status);
        } else if (!refusedForSlowDisk(responder)) {
            awaitingSync++;
            store.whenDurable(() -> {
                awaitingSync--;
                answer(responder, status);
            });
        }
    }

    /** A client of 0.3.0 cannot read that a seat is unwitnessed, so it is first told that the seat is suspect. */
    private static void answer(Responder<AcceptorState> responder, AcceptorState status) {
        if (status.unwitnessed() && status.hearsay() == null) {
            responder.answer(status.asSuspect());
        }
        responder.answer(status);
    }

    private boolean refusedForSlowDisk(Responder<AcceptorState> responder) {
        boolean full = awaitingSync >= (isFailover(responder) ? MAX_AWAITING_SYNC_FOR_FAILOVER : MAX_AWAITING_SYNC);
        if (full) {
            responder.busy(SLOW_DISK_HINT_MS);
        }
        return full;
    }

    private static boolean isFailover(Responder<AcceptorState> responder) {
        return responder.priority() == Priority.FAILOVER;
    }

    private static Pledge withoutValue(Pledge pledge) {
        Vote vote = pledge.vote();
        return vote == null
                ? pledge
                : new Pledge(pledge.slot(), pledge.promised(), new Vote(vote.ballot(), Batch.EMPTY));
    }

    /** A seat that this node can vote with, as one request finds it. */
    private record Post(CellState state, @Nullable CellState news, Seat seat, Standing standing, Pledge pledge) {
        boolean forbids(Ballot ballot) {
            return promised(pledge).outranks(ballot);
        }

        AcceptorState status(Pledge shown) {
            return new AcceptorState(
                    state.slot(),
                    news,
                    seat,
                    !standing.isProven(),
                    promised(shown),
                    shown.vote(),
                    standing == Standing.UNWITNESSED,
                    shown.hearsay());
        }

        /** A seat from before a reboot may have lost any light promise, so it keeps them all. */
        private Ballot promised(Pledge by) {
            return standing != Standing.CURRENT && by.promised().isLight() ? Ballot.TOP_LIGHT : by.promised();
        }
    }
}
