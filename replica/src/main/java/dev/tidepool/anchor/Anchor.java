package dev.tidepool.anchor;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Asker;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Life;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Shortcut;
import dev.tidepool.limits.Pressure;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.WaveGauge;
import dev.tidepool.topology.Site;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's part in the lean rounds of all its cells: when it may begin one, and what it does with others' bundles. */
public final class Anchor implements Shortcut {
    /** A full datagram holds fewer items than this. */
    private static final int MOST_READ_AHEAD = 64;

    private final Replicas replicas;
    private final Acceptor acceptor;
    private final Rpc rpc;
    private final WaveGauge waves;
    private final Peers peers;
    private final Voter voter;
    private final Untold untold;
    private final Rounds rounds;
    private final long[] nextCells = new long[MOST_READ_AHEAD];

    /** What the node has heard of others. It only chooses whom to ask first. */
    public interface Surroundings {
        @Nullable
        Site siteOfNode(int node);

        @Nullable
        Site siteOfServer(String server);
    }

    /** It serves other members from now on. */
    public Anchor(Replicas replicas, Acceptor acceptor, Rpc rpc, Dispatcher dispatcher, Surroundings surroundings) {
        this.replicas = replicas;
        this.acceptor = acceptor;
        this.rpc = rpc;
        waves = dispatcher.waves();
        peers = new Peers(replicas, rpc);
        voter = new Voter(acceptor, dispatcher, peers);
        untold = new Untold(rpc.scheduler(), dispatcher, peers, peers.of(replicas.node()), acceptor);
        rounds = new Rounds(
                replicas, acceptor, rpc, dispatcher, peers, voter, untold, new Preference(surroundings, rpc));
        dispatcher.serveSequels(Bundle.METHOD, replicas.unlessFaulty(this::onBundle));
    }

    @Override
    public boolean mayDecide(CellState before) {
        return before.isAnchored() && before.membership().anchor().node() == replicas.node();
    }

    @Override
    public boolean decide(CellState before, Batch value, List<Asker> askers, Priority priority, Listener listener) {
        return replicas.quarantine()
                .call(before.cell(), () -> propose(before, value, askers, priority, listener), false);
    }

    private boolean propose(CellState before, Batch value, List<Asker> askers, Priority priority, Listener listener) {
        Ballot ballot = ballotAfter(before);
        return ballot != null
                && value.seatsAfter(before.generation()) == null
                && mayJudgeAlone(before.cell(), askers)
                && (priority == Priority.FAILOVER || hasRoom(before))
                && rounds.begin(before, new Vote(ballot, value), true, askers, priority, listener);
    }

    @Override
    public boolean confirm(
            CellState state, boolean needsLevel, List<Asker> askers, Priority priority, Listener listener) {
        return replicas.quarantine()
                .call(
                        state.cell(),
                        () -> rowOf(state) != null && rounds.begin(state, null, needsLevel, askers, priority, listener),
                        false);
    }

    @Override
    public void announce(long cell) {
        if (untold.tellAll(cell)) {
            peers.flush();
        }
    }

    @Override
    public void learnOwn(long cell) {
        untold.learnOwn(cell);
    }

    @Override
    public boolean hasHeard(int node, long sinceNs) {
        return peers.of(node).heardNs - sinceNs >= 0;
    }

    /** Since the start. */
    public RoundCounts counts() {
        return rounds.counts;
    }

    /** The anchor's ballot, if this node may give it a value in the slot after this state. */
    private @Nullable Ballot ballotAfter(CellState state) {
        ReplicaRow row = rowOf(state);
        if (row == null || !state.membership().anchor().equals(row.seat())) {
            return null;
        }
        Life life = replicas.lives().proven(row);
        return life != null && replicas.pledge(state).isBlank() ? Ballot.ofAnchor(life) : null;
    }

    /** The next leader can complete this node's lone vote, with no quorum judging the credentials behind it. */
    private boolean mayJudgeAlone(long cell, List<Asker> askers) {
        for (int i = 0; i < askers.size(); i++) {
            if (askers.get(i).claims() != null) {
                return !replicas.bars().mayLackNewsIn(cell);
            }
        }
        return true;
    }

    private @Nullable ReplicaRow rowOf(CellState state) {
        learnOwn(state.cell());
        ReplicaRow row = state.isAnchored() && replicas.canVote() ? replicas.row(state.cell()) : null;
        return row != null && row.slot() == state.slot() && row.seat() != null ? row : null;
    }

    /** Only a first phase lets a proposer refuse a write for the lack of room, before it is in doubt. */
    private boolean hasRoom(CellState state) {
        return !acceptor.isTooFarBehindForNewWrites()
                && replicas.limits().notice() == null
                && (rpc.shortages().isEmpty()
                        || !rpc.shortages()
                                .worstAmong(state.membership().nodes())
                                .atLeast(Pressure.FULL));
    }

    private void onBundle(Bundle bundle, Responder<Nothing> sender) {
        Peer peer = peers.of(bundle.sender());
        peer.heardNs = rpc.scheduler().nowNs();
        if (bundle.shortage() != null) {
            rpc.shortages().heard(peer.node, bundle.shortage());
        }
        List<Item> items = bundle.items();
        readAhead(items);
        for (int i = 0; i < items.size(); i++) {
            Item item = items.get(i);
            if (item instanceof Item.Ack ack) {
                rounds.heard(ack, peer);
            } else if (item instanceof Item.Ask ask) {
                if (ask.forFailover() && i > 0) {
                    waves.heardFailover(); // The dispatcher has counted the bundle as one.
                }
                voter.serve(ask, peer);
            } else if (item instanceof Item.Decided decided) {
                acceptor.learn(new Decision(decided.cell(), decided.slot(), decided.value()));
                if (replicas.limits().notice() != null) {
                    peers.send(peer, new byte[0], Priority.CLIENT); // An anchor that never asks it must hear that too.
                }
            }
        }
        voter.endBundle(peer);
    }

    private void readAhead(List<Item> items) {
        int count = 0;
        for (int i = 0; i < items.size() && count < nextCells.length; i++) {
            if (!(items.get(i) instanceof Item.Ack)) {
                nextCells[count++] = items.get(i).cell();
            }
        }
        replicas.prefetch(nextCells, count);
    }
}
