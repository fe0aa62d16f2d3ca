package dev.tidepool.inventory;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.gossip.Entry;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.ServerStanding;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A node's side of a search: one pass over its rows for each, in slices, and one search at a time. */
public final class SearchService {
    private static final int MAX_WAITING = 64;

    /** About a tenth of a millisecond each, which is all that a promote waits for. */
    private static final int ROWS_PER_SLICE = 128;

    private static final int VOTES_PER_SLICE = 32;

    private final Replicas replicas;
    private final Roster roster;
    private final Scheduler scheduler;
    private final ProvenSeats provenSeats;
    private final CatalogCheck catalogCheck;
    private final Map<Long, Pass> waiting = new LinkedHashMap<>();

    /** Rows too damaged to name their volumes. While it has one, the node cannot speak for its seats, and is silent. */
    private final Set<Long> nameless = new HashSet<>();

    public SearchService(Replicas replicas, Roster roster, Health health, Rpc rpc) {
        this.replicas = replicas;
        this.roster = roster;
        this.scheduler = rpc.scheduler();
        provenSeats = new ProvenSeats(roster.view());
        catalogCheck = new CatalogCheck(replicas, rpc, node -> health.state(node) == NodeState.UP);
    }

    public void serve(Dispatcher dispatcher, Acceptor acceptor) {
        dispatcher.serve(Findings.METHOD, this::onSearch);
        dispatcher.serve(InformedRead.METHOD, (read, responder) -> {
            AcceptorState shown =
                    replicas.quarantine().callOrNull(read.cell(), acceptor.prepare(read.asRead(), false)::decode);
            if (shown != null) {
                roster.answerOnceSaved(read.entries(), responder, shown.withoutVotes());
            }
        });
        dispatcher.serve(HeldCells.METHOD, (query, responder) -> {
            if (roster.own().holdsName()) {
                responder.answer(catalogCheck.held(query));
            }
        });
        dispatcher.serve(ServerStanding.METHOD, (query, responder) -> {
            // A node that has been away may have missed a bar, or its end.
            if (roster.gossip().caughtUp()) {
                responder.answer(ServerStanding.of(query.server(), roster.view()));
            }
        });
    }

    /** A server may search only for itself, once at a time. "Busy" shows the asker that this node is alive, and so worth waiting for. */
    private void onSearch(Findings.Inquiry inquiry, Responder<Findings> responder) {
        Candidates.Search search = inquiry.search();
        Claims claims = responder.claims();
        String server = new String(search.server().toArray(), StandardCharsets.UTF_8);
        if (claims != null
                && (!claims.isServer(server) || !inquiry.revocations().isEmpty())) {
            responder.deny(Denial.FORBIDDEN);
            return;
        }
        nameless.removeIf(cell -> !replicas.quarantine().holds(cell));
        if (!roster.own().holdsName() || !nameless.isEmpty()) {
            return;
        }
        boolean hasOwnWaiting =
                claims != null && waiting.values().stream().anyMatch(pass -> claims.equals(pass.responder.claims()));
        if (hasOwnWaiting || waiting.containsKey(search.id()) || waiting.size() == MAX_WAITING) {
            responder.busy(0);
            return;
        }
        // A node that is taken for silent is asked only once, and the asker would not wait for a long pass.
        // Nor would it wait for a slow sync, during which the search is no longer among the waiting.
        if (search.silent().contains(replicas.node()) || !inquiry.revocations().isEmpty()) {
            responder.busy(0);
        }
        var pass = new Pass(inquiry, responder);
        waiting.put(search.id(), pass);
        if (waiting.size() == 1) {
            pass.start();
        }
    }

    /** By the disk's own standings, which the roster follows only later. */
    private List<Findings.Seats> ownSeats() {
        Trust trust = replicas.trust();
        var incarnations = new TreeSet<>(
                roster.view().standings(replicas.node()).byIncarnation().keySet());
        incarnations.add(trust.incarnation());
        return incarnations.stream()
                .map(each -> new Findings.Seats(replicas.node(), each, trust.standing(each)))
                .toList();
    }

    /** The votes come first, since one that is decided meanwhile moves into the states. */
    private final class Pass {
        private final long id;
        private final Coverage coverage;
        private final RowFilter filter;
        private final Responder<Findings> responder;
        /**
         * A silent node, or a disk that is away, may have a new cell's first state already, and no notice could reach it
         * in that cell. A seat with no state does not tell who else has one.
         */
        private final boolean endsCreations;

        /** None if the asker does not count on this node, whose disk may be the reason. */
        private final List<Entry> toSave;

        Pass(Findings.Inquiry inquiry, Responder<Findings> responder) {
            this.id = inquiry.search().id();
            this.coverage = new Coverage(roster.view(), inquiry, provenSeats, replicas);
            this.filter = new RowFilter(inquiry, coverage);
            this.responder = responder;
            endsCreations = inquiry.everyVote() && inquiry.search().after().isEmpty() && responder.claims() == null;
            toSave = inquiry.search().silent().contains(replicas.node()) ? List.of() : inquiry.revocations();
        }

        void start() {
            replicas.passOverPledges(
                    PassPace.steady(scheduler, VOTES_PER_SLICE, 0),
                    orDoubt((cell, row) -> visitVote(cell)),
                    this::visitStates);
        }

        /** A row that cannot be read may be the one that matches. The pass quarantines it. */
        private Store.Visitor orDoubt(Store.Visitor visitor) {
            return (cell, row) -> {
                try {
                    visitor.visit(cell, row);
                } catch (RuntimeException | AssertionError fault) {
                    String name = replicas.quarantine().readableName(cell);
                    if (name == null) {
                        nameless.add(cell);
                    } else if (!name.startsWith(CellState.SYSTEM_PREFIX)) {
                        coverage.doubt(Bytes.utf8(name));
                    }
                    throw fault;
                }
            };
        }

        /** A change that was granted may be no more than a vote on every member. */
        private void visitVote(long cell) {
            Replica replica = replicas.read(cell);
            CellState state = replica == null ? null : replica.state();
            if (replica == null || state == null) {
                return;
            }
            Pledge pledge = replicas.pledge(state);
            Vote vote = pledge.highestKnown();
            if (pledge.mayHideVote() && !state.isSystem()) {
                filter.visitHiddenVote(state.name());
            }
            if (vote != null) {
                filter.visit(cell, new Replica(replica.grants(), vote.value().applyTo(state)).encode());
            }
        }

        private void visitStates() {
            replicas.pass(PassPace.steady(scheduler, ROWS_PER_SLICE, 0), orDoubt(filter::visit), () -> {
                if (endsCreations) {
                    filter.emptyCells().forEach(cell -> replicas.quarantine().run(cell, () -> dropIfEmpty(cell)));
                }
                catalogCheck.run(filter.shardCells(), coverage, this::end);
            });
        }

        /** Its creator then starts again with a new cell. */
        private void dropIfEmpty(long cell) {
            Replica replica = replicas.read(cell);
            if (replica != null && replica.state() != null) {
                orDoubt(filter::visit).visit(cell, replica.encode());
            } else if (replica != null) {
                replicas.drop(cell);
            }
        }

        private void end() {
            if (nameless.isEmpty()) {
                Findings findings = filter.findings(ownSeats());
                if (toSave.isEmpty()) {
                    responder.answer(findings);
                } else {
                    roster.answerOnceSaved(toSave, responder, findings);
                }
            }
            waiting.remove(id);
            waiting.values().stream().findFirst().ifPresent(Pass::start);
        }
    }
}
