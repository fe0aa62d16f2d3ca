package dev.tidepool.watch;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Claims;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.watch.Notices.Notice;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A member's side of watching. A vote only marks its cell; the notices are made after the grant has been answered. */
public final class WatchService implements Replicas.Listener {
    /** And as many more as fit the room that the rows leave. A watcher that finds none reads at each renewal instead. */
    private static final int LEASES_IN_ANY_CASE = 65_536;

    private static final int LEASE_BYTES = 256;

    /** Lets the vote's sync and its answer go first, and gathers a storm's notices into fewer packets. */
    static final long DELAY_NS = 30 * Scheduler.MS;

    private static final int CELLS_PER_TURN = 16;
    private static final int CELLS_SWEPT_PER_TURN = 1_024;

    private final Store store;
    private final Replicas replicas;
    private final Scheduler scheduler;
    private final Dispatcher dispatcher;
    private final RosterView roster;
    private final ArrivalService arrivals;

    /** The first of each cell's, which leads to the others. */
    private final LongMap<Lease> leasesByCell = new LongMap<>();

    private final Set<Long> changed = new LinkedHashSet<>();
    private int leases;

    /** One watcher's interest in one cell, and what it has been told. */
    private static final class Lease {
        final long watcher;
        final long cell;
        Responder<Notices> responder;
        long endsNs;
        long epoch;
        long generation;
        /** The last that it knows of, if it watches keys. Otherwise no slot is later. */
        long slot;

        Notices.@Nullable Round round;

        /** What the vote of that round leads to. Its decision is no news: a watcher that could not count it has read. */
        @Nullable
        VolumeRecord voted;

        @Nullable
        Lease next;

        Lease(long watcher, long cell, Responder<Notices> responder) {
            this.watcher = watcher;
            this.cell = cell;
            this.responder = responder;
        }
    }

    public WatchService(Store store, Replicas replicas, RosterView roster, Rpc rpc, Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
        this.store = store;
        this.replicas = replicas;
        this.roster = roster;
        scheduler = rpc.scheduler();
        arrivals = new ArrivalService(replicas, roster, rpc);
    }

    public void serve() {
        dispatcher.serve(
                RosterNumber.LEVEL, (nothing, responder) -> responder.answer(new RosterNumber(roster.protocol())));
        replicas.listen(this);
        dispatcher.serve(Subscription.METHOD, replicas.unlessFaulty(this::onSubscription));
        dispatcher.serve(Arrivals.METHOD, replicas.unlessFaulty((interest, responder) -> {
            replicas.onPledge(this::pledged);
            arrivals.onInterest(interest, responder);
        }));
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState state = Objects.requireNonNull(after.state());
        arrivals.moved(before.state(), state);
        if (isWatched(state.cell())) {
            mark(state.cell());
        }
    }

    /** A forced deletion decides nothing, and only drops the rows. */
    @Override
    public void dropped(long cell, Replica before) {
        if (isWatched(cell)) {
            mark(cell);
        }
    }

    private void pledged(long cell) {
        if (arrivals.hasFollowers() || isWatched(cell)) {
            mark(cell);
        }
    }

    private boolean isWatched(long cell) {
        return leasesByCell.get(cell) != null;
    }

    private void onSubscription(Subscription subscription, Responder<Notices> responder) {
        var notices = new ArrayList<Notice>();
        long[] cells = subscription.cells().stream()
                .mapToLong(Subscription.Known::cell)
                .toArray();
        replicas.prefetch(cells, cells.length);
        for (Subscription.Known known : subscription.cells()) {
            Lease lease = leaseOf(subscription.watcher(), known.cell(), responder);
            Notice notice = Notice.unclear(known.cell());
            if (lease != null) {
                lease.responder = responder;
                lease.endsNs = scheduler.nowNs() + WatchTimes.LEASE_NS;
                lease.epoch = known.epoch();
                lease.generation = known.generation();
                lease.slot = subscription.slots().getOrDefault(known.cell(), Long.MAX_VALUE);
                lease.round = null;
                lease.voted = null;
                notice = new View(known.cell()).atRenewalOf(lease);
            }
            if (notice != null) {
                notices.add(notice);
            }
        }
        send(Map.of(responder, notices), subscription.number());
    }

    /** Null if there is no room. If the rows have grown into the leases' room, those lapse. */
    private @Nullable Lease leaseOf(long watcher, long cell, Responder<Notices> responder) {
        long most = LEASES_IN_ANY_CASE + replicas.limits().ampleBytes() / LEASE_BYTES;
        Lease last = null;
        for (Lease each = leasesByCell.get(cell); each != null; each = each.next) {
            if (each.watcher == watcher) {
                return leases > most ? null : each;
            }
            last = each;
        }
        if (leases >= most) {
            return null;
        }
        if (++leases == 1) {
            replicas.onPledge(this::pledged);
            scheduler.after(
                    WatchTimes.LEASE_NS, () -> dropEnded(leasesByCell.values().iterator()));
        }
        return append(last, new Lease(watcher, cell, responder));
    }

    private Lease append(@Nullable Lease last, Lease lease) {
        if (last == null) {
            leasesByCell.put(lease.cell, lease);
        } else {
            last.next = lease;
        }
        return lease;
    }

    private void dropEnded(Iterator<Lease> firsts) {
        for (int left = CELLS_SWEPT_PER_TURN; left > 0 && firsts.hasNext(); left--) {
            Lease last = null;
            for (Lease each = leasesByCell.remove(firsts.next().cell), next; each != null; each = next) {
                next = each.next;
                each.next = null;
                if (scheduler.nowNs() - each.endsNs < 0) {
                    last = append(last, each);
                } else {
                    leases--;
                }
            }
        }
        if (firsts.hasNext()) {
            scheduler.after(Pauses.SLICE_NS, () -> dropEnded(firsts));
        } else if (leases > 0) {
            scheduler.after(
                    WatchTimes.LEASE_NS, () -> dropEnded(leasesByCell.values().iterator()));
        } else if (!arrivals.hasFollowers()) {
            replicas.onPledge(null);
        }
    }

    private void mark(long cell) {
        if (changed.add(cell) && changed.size() == 1) {
            scheduler.after(DELAY_NS, this::notifyOfChanges);
        }
    }

    private void notifyOfChanges() {
        if (dispatcher.hasFailoversWaiting()) {
            scheduler.after(Pauses.SLICE_NS, this::notifyOfChanges);
            return;
        }
        var notices = new LinkedHashMap<Responder<Notices>, List<Notice>>();
        Iterator<Long> cells = changed.iterator();
        for (int i = 0; i < CELLS_PER_TURN && cells.hasNext(); i++) {
            long cell = cells.next();
            cells.remove();
            var view = new View(cell);
            if (view.voted != null) {
                arrivals.moved(view.state, view.voted);
            }
            for (Lease lease = leasesByCell.get(cell); lease != null; lease = lease.next) {
                Notice notice = view.newsFor(lease);
                if (notice != null) {
                    notices.computeIfAbsent(lease.responder, any -> new ArrayList<>())
                            .add(notice);
                }
            }
        }
        send(notices, 0);
        if (!changed.isEmpty()) {
            scheduler.after(0, this::notifyOfChanges);
        }
    }

    /** Four notices of one vote make it a decision, so a vote that a crash could erase is never sent. */
    private void send(Map<Responder<Notices>, List<Notice>> notices, long subscription) {
        Runnable send = () -> notices.forEach((responder, list) -> {
            if (!responder.denyIfEnded()) {
                responder.answer(new Notices(subscription, list));
            }
        });
        if (notices.values().stream().flatMap(List::stream).anyMatch(notice -> notice.round() != null)) {
            store.whenDurable(send);
        } else {
            send.run();
        }
    }

    /** What this node has of one cell just now. */
    private final class View {
        private final long cell;
        private final @Nullable CellState state;

        /** The state that the node's vote leads to. */
        private @Nullable CellState voted;

        private Notices.@Nullable Round round;
        private boolean counts;

        View(long cell) {
            this.cell = cell;
            state = replicas.quarantine().callOrNull(cell, this::read);
        }

        private @Nullable CellState read() {
            Replica replica = replicas.read(cell);
            CellState decided = replica == null ? null : replica.state();
            Vote vote = decided == null ? null : replicas.pledge(decided).vote();
            if (replica != null && decided != null && vote != null) {
                voted = vote.value().applyTo(decided);
                ReplicaRow row = Objects.requireNonNull(replicas.row(cell));
                Boots lives = replicas.bootsIn(row);
                round = new Notices.Round(voted.slot(), vote.ballot(), lives.digestOf(row.seats()));
                // Where there are boots or fills, the watcher of a cell that is not anchored has to read.
                counts = replicas.standing(row).isProven()
                        && (lives.isEmpty() || (row.isAnchored() && stands(vote, row)));
            }
            return decided;
        }

        /** Whether no later promise is against the vote, which a seat that has changed hands would then show as hearsay. */
        private boolean stands(Vote vote, ReplicaRow row) {
            Ballot floor = Ballot.ofAnchor(replicas.lives().latest(row, row.anchor()));
            return !replicas.pledge(cell, row.slot() + 1).promised().outranks(vote.ballot())
                    && !floor.outranks(vote.ballot())
                    && vote.value().swapAfter(row.generation()) == null;
        }

        /** A wiped member may have the state and no seat. Its answer must not pass for a sign that the cell has a quorum. */
        @Nullable
        Notice atRenewalOf(Lease lease) {
            Notice news = newsFor(lease);
            return news == null && (isHiddenFrom(lease) || replicas.quarantine().call(cell, this::lacksSeat, true))
                    ? Notice.unclear(cell)
                    : news;
        }

        /** To another tenant the node looks like no member, and says nothing when the cell changes. */
        private boolean isHiddenFrom(Lease lease) {
            return state != null && !Claims.reach(lease.responder.claims(), state.name());
        }

        private boolean lacksSeat() {
            ReplicaRow row = replicas.row(cell);
            return row == null || replicas.standing(row) == Standing.VOID;
        }

        /** A member that may have missed a revocation shows no record. The watcher then reads, and a quorum judges it. */
        @Nullable
        Notice newsFor(Lease lease) {
            Notice news = isHiddenFrom(lease) ? null : untoldTo(lease);
            boolean mayBeRevoked =
                    lease.responder.claims() != null && replicas.bars().mayLackNewsIn(cell);
            return news != null && mayBeRevoked ? Notice.unclear(cell) : news;
        }

        private @Nullable Notice untoldTo(Lease lease) {
            if (state == null || state.deleted() || state.generation() > lease.generation) {
                lease.generation = state == null ? lease.generation : state.generation();
                // A read for each moved cell would compete with the repair that moves them.
                return state == null || state.deleted() || state.membership().isSealed()
                        ? Notice.unclear(cell)
                        : new Notice(cell, null, null, state.location());
            }
            // Keys can be large, so their watcher is only told to read. A decided slot has a quorum of votes, and each
            // says so.
            if (state.slot() > lease.slot
                    || (voted != null && voted.slot() > lease.slot && !Objects.equals(round, lease.round))) {
                lease.slot = Math.max(lease.slot, state.slot());
                lease.round = round;
                return Notice.unclear(cell);
            }
            if (voted != null
                    && !Objects.equals(round, lease.round)
                    && (voted.deleted()
                            || voted.record().epoch()
                                    > Math.max(lease.epoch, state.record().epoch()))) {
                lease.round = round;
                lease.voted = voted.record();
                return counts && !voted.deleted() ? new Notice(cell, voted.record(), round) : Notice.unclear(cell);
            }
            if (state.record().epoch() > lease.epoch) {
                lease.epoch = state.record().epoch();
                return state.record().equals(lease.voted) ? null : new Notice(cell, state.record(), null);
            }
            return null;
        }
    }
}
