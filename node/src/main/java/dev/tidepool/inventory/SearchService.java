package dev.tidepool.inventory;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;

/** A node's side of a search: one pass over its rows for each, in slices, and one search at a time. */
public final class SearchService {
    private static final int MAX_WAITING = 64;

    /** About a tenth of a millisecond each, which is all that a promote waits for. */
    private static final int ROWS_PER_SLICE = 128;

    private static final int VOTES_PER_SLICE = 32;

    /** Several times what gossip takes to reach every node. */
    private static final long ANNOUNCEMENT_NS = 5 * Scheduler.SECOND;

    private final Replicas replicas;
    private final Roster roster;
    private final Scheduler scheduler;
    private final Map<Long, Pass> waiting = new LinkedHashMap<>();
    private long silentUntilNs;

    public SearchService(Replicas replicas, Roster roster, Scheduler scheduler) {
        this.replicas = replicas;
        this.roster = roster;
        this.scheduler = scheduler;
        silentUntilNs = scheduler.nowNs();
        roster.view().listen(new RosterListener() {
            @Override
            public void tookName() {
                silentUntilNs = scheduler.nowNs() + ANNOUNCEMENT_NS;
            }
        });
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(Candidates.METHOD, this::onSearch);
        dispatcher.serve(ServerStanding.METHOD, (query, responder) -> {
            // A node that has been away may have missed a bar, or its end.
            if (roster.gossip().caughtUp()) {
                responder.answer(ServerStanding.of(query.server(), roster.view()));
            }
        });
    }

    /** A server may search only for itself, once at a time. "Busy" shows the asker that this node is alive, and so worth waiting for. */
    private void onSearch(Candidates.Search search, Responder<Candidates> responder) {
        Claims claims = responder.claims();
        if (claims != null && !claims.isServer(new String(search.server().toArray(), StandardCharsets.UTF_8))) {
            responder.deny(Denial.FORBIDDEN);
            return;
        }
        // Until the others know that this node has a new disk or boot, they would take its answer for that of its old
        // seats.
        if (!roster.own().holdsName() || scheduler.nowNs() - silentUntilNs < 0) {
            return;
        }
        boolean hasOwnWaiting =
                claims != null && waiting.values().stream().anyMatch(pass -> claims.equals(pass.responder.claims()));
        if (hasOwnWaiting || waiting.containsKey(search.id()) || waiting.size() == MAX_WAITING) {
            responder.busy(0);
            return;
        }
        var pass = new Pass(search, responder);
        waiting.put(search.id(), pass);
        if (waiting.size() == 1) {
            pass.start();
        }
    }

    /** The votes come first, since one that is decided meanwhile moves into the states. */
    private final class Pass {
        private final long id;
        private final RowFilter filter;
        private final Responder<Candidates> responder;

        Pass(Candidates.Search search, Responder<Candidates> responder) {
            this.id = search.id();
            this.filter = new RowFilter(search, roster.view());
            this.responder = responder;
        }

        void start() {
            replicas.passOverPledges(
                    PassPace.steady(scheduler, VOTES_PER_SLICE, 0), (cell, row) -> visitVote(cell), this::visitStates);
        }

        /** A change that was granted may be no more than a vote on every member. */
        private void visitVote(long cell) {
            Replica replica = replicas.get(cell);
            CellState state = replica == null ? null : replica.state();
            Vote vote = state == null ? null : replicas.pledge(state).vote();
            if (replica != null && state != null && vote != null) {
                filter.visit(new Replica(replica.grants(), vote.value().applyTo(state)).encode());
            }
        }

        private void visitStates() {
            replicas.pass(PassPace.steady(scheduler, ROWS_PER_SLICE, 0), (cell, row) -> filter.visit(row), this::end);
        }

        private void end() {
            responder.answer(filter.candidates());
            waiting.remove(id);
            waiting.values().stream().findFirst().ifPresent(Pass::start);
        }
    }
}
