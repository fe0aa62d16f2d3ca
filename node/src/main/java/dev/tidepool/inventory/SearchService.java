package dev.tidepool.inventory;

import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.member.Acceptor;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Pledge;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.member.Selection;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.ServerStanding;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import dev.tidepool.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's side of a search. The searches that wait, and that count on the same nodes, are served in one round. It proves
 * once that nothing is overlooked, and then reads for each only the rows that may match. See journal/indexed-lists.md.
 */
public final class SearchService {
    /** At some 600 bytes each. Those that find no room come again and again, which costs more than serving them. */
    private static final int MAX_WAITING = 16_384;

    /** Each vote is put to each search of a round. */
    private static final int MOST_IN_A_ROUND = 512;

    /** A search for no server may take a pass of its own, and keeps a full page of names until its round ends. */
    private static final int MAX_WAITING_FOR_ALL_ROWS = 64;

    /** About a tenth of a millisecond each, which is all that a promote waits for. */
    private static final int ROWS_PER_SLICE = 128;

    private static final int ROWS_PER_TURN = 4 * ROWS_PER_SLICE;

    /** What beginning a pass costs. */
    private static final long ROWS_PER_PASS = 8;

    private static final int VOTES_PER_SLICE = 32;

    private final Replicas replicas;
    private final Roster roster;
    private final Scheduler scheduler;
    private final ProvenSeats provenSeats;
    private final CatalogCheck catalogCheck;
    private final Map<Terms, List<Search>> waiting = new LinkedHashMap<>();

    /** The ids of the searches that wait or are being served, and the claims of their askers. */
    private final Set<Long> ids = new HashSet<>();

    private final Set<Claims> askers = new HashSet<>();
    private boolean serving;

    /** Rows too damaged to name their volumes. While it has one, the node cannot speak for its seats, and is silent. */
    private final Set<Long> nameless = new HashSet<>();

    public SearchService(Replicas replicas, Roster roster, Health health, Rpc rpc) {
        this.replicas = replicas;
        this.roster = roster;
        this.scheduler = rpc.scheduler();
        provenSeats = new ProvenSeats(roster.view());
        catalogCheck = new CatalogCheck(replicas, roster.view(), rpc, node -> health.state(node) == NodeState.UP);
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
        int most = server.isEmpty() ? MAX_WAITING_FOR_ALL_ROWS : MAX_WAITING;
        if (askers.contains(claims) || ids.contains(search.id()) || ids.size() >= most) {
            responder.busy(0);
            return;
        }
        // A node that is taken for silent is asked only once, and the asker would not wait for a long pass.
        // Nor would it wait for a slow sync, during which the search is no longer among the waiting.
        if (search.silent().contains(replicas.node()) || !inquiry.revocations().isEmpty()) {
            responder.busy(0);
        }
        // Before any pledge is read, or the member could vote for an override behind the back of a settled bar.
        roster.take(inquiry.revocations());
        ids.add(search.id());
        if (claims != null) {
            askers.add(claims);
        }
        var terms = new Terms(
                Set.copyOf(search.silent()),
                inquiry.asked(),
                inquiry.thorough(),
                inquiry.everyVote(),
                inquiry.summed());
        waiting.computeIfAbsent(terms, first -> new ArrayList<>())
                .add(new Search(inquiry, responder, claims, new RowFilter(search)));
        serveNext();
    }

    /** A search that comes during a round waits for the next, as this one may have missed a change that came before it. */
    private void serveNext() {
        if (!serving && !waiting.isEmpty()) {
            serving = true;
            // An asker that takes a running node for silent needs a pass over that node's rows, and must not hold up a
            // crowd.
            Terms next = Collections.max(
                            waiting.entrySet(),
                            Comparator.comparingInt(each -> each.getValue().size()))
                    .getKey();
            List<Search> all = Objects.requireNonNull(waiting.get(next));
            List<Search> first = all.subList(0, Math.min(all.size(), MOST_IN_A_ROUND));
            var round = new Round(List.copyOf(first));
            first.clear();
            waiting.remove(next, List.of());
            round.start();
        }
    }

    /** By the disk's own standings, which the roster follows only later. */
    private List<Findings.Seats> ownSeats() {
        Trust trust = replicas.trust();
        var incarnations = new TreeSet<>(
                roster.view().standings(replicas.node()).byIncarnation().keySet());
        incarnations.add(trust.incarnation());
        var own = new ArrayList<Findings.Seats>();
        for (int each : incarnations) {
            Standing standing = trust.standing(each);
            own.add(new Findings.Seats(replicas.node(), each, standing));
            // After another reboot the disk may be an image from that boot, until it has drawn the next.
            Boot boot = replicas.boots().held(each);
            if (!boot.isNone() && (standing.isProven() || boot.isSameAs(trust.boot()))) {
                own.add(Findings.Seats.under(boot, replicas.node(), each, standing));
            }
        }
        return own;
    }

    /** All that a {@link Coverage} takes from an inquiry. */
    private record Terms(Set<Integer> silent, long asked, boolean thorough, boolean everyVote, boolean summed) {}

    private record Search(
            Findings.Inquiry inquiry,
            Responder<Findings> responder,
            @Nullable Claims claims,
            RowFilter filter) {
        /**
         * A silent node, or a disk that is away, may have a new cell's first state already, and no notice could reach it
         * in that cell. A seat with no state does not tell who else has one.
         */
        boolean endsCreations() {
            return inquiry.everyVote() && inquiry.search().after().isEmpty() && claims == null;
        }
    }

    /** The votes come first, since one that is decided meanwhile moves into the states. */
    private final class Round {
        private final List<Search> searches;
        private final boolean everyVote;
        private final Coverage coverage;
        private long turnBeganAt = replicas.rowsVisited();
        private int passesInTurn;
        private final Set<Long> emptyCells = new TreeSet<>();
        private final Set<Long> shardCells = new TreeSet<>();

        Round(List<Search> searches) {
            this.searches = searches;
            everyVote = searches.get(0).inquiry().everyVote();
            coverage = new Coverage(roster.view(), searches.get(0).inquiry(), provenSeats, replicas);
        }

        void start() {
            List<Consumer<Runnable>> steps = List.of(
                    next -> replicas.passOverPledges(
                            PassPace.steady(scheduler, VOTES_PER_SLICE, 0),
                            orDoubt((cell, row) -> visitVote(cell)),
                            next),
                    this::visitDoubtful,
                    next -> BoundedWork.over(searches, 1, this::visitMatching, next),
                    next -> catalogCheck.run(shardCells, coverage, next));
            BoundedWork.over(steps, 1, Consumer::accept, this::end);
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
            ReplicaRow row = replicas.row(cell);
            if (row == null || row.isSystem()) {
                return;
            }
            Pledge pledge = replicas.pledge(cell, row.slot() + 1);
            Vote vote = pledge.highestKnown();
            if (everyVote && (pledge.mayHideVote() || mayHaveSeenALostVote(row, pledge))) {
                searches.forEach(search -> search.filter().add(row.encodedName()));
            }
            if (vote != null) {
                Replica replica = Objects.requireNonNull(replicas.read(cell));
                CellState voted = vote.value().applyTo(Objects.requireNonNull(replica.state()));
                visitForAll(ReplicaRow.of(new Replica(replica.grants(), voted).encode(), replicas.node()));
            }
        }

        /** The proposer that has this promise may have heard from a disk that is gone. */
        private boolean mayHaveSeenALostVote(ReplicaRow row, Pledge pledge) {
            return row.isAnchored()
                    && !pledge.isBlank()
                    && !replicas.bootsIn(row).isEmpty();
        }

        private void visitForAll(@Nullable ReplicaRow row) {
            if (row != null) {
                cover(row);
                searches.forEach(search -> search.filter().visit(row));
            }
        }

        /** A former member may be the only one that answers and knows who took its seat. */
        private void cover(ReplicaRow row) {
            coverage.visitCell(row, everyVote && row.hasGrants());
        }

        private void visitDoubtful(Runnable done) {
            Selection rows = coverage.rowsIn(replicas.index()).of(RowIndex.Kind.SHARD);
            replicas.quarantine().cells().forEach(rows::cell);
            Store.Visitor visitor = (cell, bytes) -> {
                ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
                if (row == null) {
                    emptyCells.add(cell);
                } else if (row.isSystem()) {
                    shardCells.add(cell);
                } else {
                    cover(row);
                }
            };
            PassPace untilGivenUp = slice -> pace().whenDue(coverage.givenUp() ? unused -> done.run() : slice);
            replicas.pass(rows, untilGivenUp, orDoubt(visitor), () -> {
                if (searches.stream().anyMatch(Search::endsCreations)) {
                    emptyCells.forEach(cell -> replicas.quarantine().run(cell, () -> dropIfEmpty(cell)));
                }
                done.run();
            });
        }

        /** Its creator then starts again with a new cell. */
        private void dropIfEmpty(long cell) {
            Replica replica = replicas.read(cell);
            if (replica != null && replica.state() != null) {
                orDoubt((same, row) -> visitForAll(ReplicaRow.of(row, replicas.node())))
                        .visit(cell, replica.encode());
            } else if (replica != null) {
                replicas.drop(cell);
            }
        }

        private void visitMatching(Search search, Runnable done) {
            Store.Visitor visitor = (cell, bytes) -> {
                ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
                if (row != null) {
                    search.filter().visit(row);
                }
            };
            replicas.pass(search.filter().rowsIn(replicas.index()), pace(), orDoubt(visitor), done);
        }

        /** Small passes share a turn of the loop, or a crowd's new searches would come in faster than they are served. */
        private PassPace pace() {
            return slice -> {
                boolean sharesTurn =
                        replicas.rowsVisited() - turnBeganAt + ROWS_PER_PASS * passesInTurn++ < ROWS_PER_TURN;
                if (sharesTurn) {
                    slice.accept(ROWS_PER_SLICE);
                    return;
                }
                scheduler.after(0, () -> {
                    turnBeganAt = replicas.rowsVisited();
                    passesInTurn = 0;
                    slice.accept(ROWS_PER_SLICE);
                });
            };
        }

        private void end() {
            List<Findings.Seats> own = ownSeats();
            for (Search search : searches) {
                ids.remove(search.inquiry().search().id());
                askers.remove(search.claims());
                if (nameless.isEmpty()) {
                    answer(search, search.filter().findings(coverage, own));
                }
            }
            serving = false;
            serveNext();
        }

        /** Nothing is saved if the asker does not count on this node, whose disk may be the reason. */
        private void answer(Search search, Findings findings) {
            Findings.Inquiry inquiry = search.inquiry();
            if (inquiry.revocations().isEmpty() || inquiry.search().silent().contains(replicas.node())) {
                search.responder().answer(findings);
            } else {
                roster.answerOnceSaved(inquiry.revocations(), search.responder(), findings);
            }
        }
    }
}
