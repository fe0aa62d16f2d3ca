package dev.tidepool.antientropy;

import dev.tidepool.antientropy.SyncRequest.Known;
import dev.tidepool.antientropy.SyncRequest.Reply;
import dev.tidepool.antientropy.SyncRequest.Seated;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.health.Presence;
import dev.tidepool.health.WorkWindow;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.refill.FillNews;
import dev.tidepool.roster.Standings.Rejoining;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes every partner's states, promises and votes after a reboot. Whatever an old disk has lost was also on three of
 * them. The same request has each partner sync the node's boot, and a seat counts in full again once its cell's answers
 * make a {@link SeatProof}. See journal/rejoining.md.
 */
public final class Rejoin implements PartnerSync.Mode, Replicas.Listener {
    private static final int SWEPT_ROWS = 128;

    private final Store store;
    private final Replicas replicas;
    private final Health health;
    private final Rpc rpc;
    private final PartnerSync partners;

    /** By cell, the seats that vote and have yet to rejoin. */
    private final Map<Long, SeatProof> open = new HashMap<>();

    /** A seat of each incarnation that has had to rejoin. */
    private final Set<Seat> claimed = new LinkedHashSet<>();

    private final Progress progress;

    /** Where the log holds the boot. A crash must not lose one that a partner keeps, or a true disk would be outbid. */
    private long bootPosition;

    private boolean wantsAllRows;
    private boolean watchesForStall;
    private int stops;

    /** Whether a pass has found all seats that have to rejoin. */
    private boolean counted;

    /** Hears how far the node has got. */
    public interface Progress {
        void seatRejoined();

        /** It is slow to hear of a stall, since repair then renews all the node's cells. */
        void reached(Rejoining stage);

        Rejoining rejoining();
    }

    public Rejoin(Store store, Replicas replicas, Health health, Rpc rpc, Progress progress) {
        this.health = health;
        this.store = store;
        this.progress = progress;
        this.replicas = replicas;
        this.rpc = rpc;
        partners = new PartnerSync(store, replicas, health, rpc.scheduler(), this);
        replicas.listen(this);
        replicas.leftovers().onChange(this::reconsider);
        health.onChange(partners::healthChanged);
    }

    /** The listener hears of each cell in which a partner had a vote that was news. */
    public void onOpenSlot(LongConsumer listener) {
        partners.onOpenSlot(listener);
    }

    /**
     * Starts afresh, as a new boot requires. {@code done} runs once every partner has answered or had its time, and all
     * that they said is synced.
     *
     * @param allRows whether to ask also about the cells in which the node has no seat to prove
     */
    public void start(boolean allRows, Runnable done) {
        stop();
        wantsAllRows = allRows;
        bootPosition = store.position();
        int run = stops;
        partners.catchUp(() -> {
            counted |= run == stops;
            done.run();
            review();
        });
    }

    /** Gives the partners that have been silent one more try, and then runs {@code done} as {@link #start} does. */
    public void finish(Runnable done) {
        partners.finish(() -> {
            done.run();
            review();
        });
    }

    public void stop() {
        stops++;
        counted = false;
        open.clear();
        partners.stop();
    }

    /** A partner with a new boot has only just begun to answer in a way that counts. */
    public void heard(Boots claims) {
        partners.heard(claims.claims().get(0));
        if (replicas.boots().beginSweep()) {
            replicas.pass(
                    PassPace.steady(rpc.scheduler(), SWEPT_ROWS, Scheduler.MS),
                    (cell, bytes) -> Optional.ofNullable(replicas.row(cell)).ifPresent(replicas::bootsIn),
                    () -> replicas.boots().endSweep(replicas.quarantine().size() == 0));
        }
    }

    /** Whether each other member has answered or had its time. Never so if the seats have changed since the pass. */
    public boolean hasCaughtUp(ReplicaRow row) {
        SeatProof proof = open.get(row.cell());
        return proof != null
                && proof.foundByPass
                && proof.generation == row.generation()
                && !partners.awaitsAnyOf(row.seats());
    }

    public long waitInLinksNs() {
        return partners.waitInLinksNs();
    }

    /** Judges all open seats again, since the node's own standing has a part in each proof. */
    public void review() {
        List.copyOf(open.keySet()).forEach(this::judge);
        idle();
    }

    @Override
    public List<Integer> partnersAmong(List<Seat> seats) {
        return seats.stream().map(Seat::node).toList();
    }

    @Override
    public WorkWindow.Rank rank() {
        return WorkWindow.Rank.REJOIN;
    }

    @Override
    public void pause(Runnable nextSlice) {
        rpc.scheduler().after(0, nextSlice);
    }

    @Override
    public boolean wants(ReplicaRow row) {
        if (!reopen(row)) {
            return wantsAllRows;
        }
        Objects.requireNonNull(open.get(row.cell())).foundByPass = true;
        return true;
    }

    /** The newcomers of another generation know nothing of this node's boot. */
    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (old == null || old.generation() != state.generation()) {
            reconsider(state.cell());
        } else if (!open.isEmpty() && open.containsKey(state.cell())) {
            open.get(state.cell()).slot = state.slot();
        }
    }

    private void reconsider(long cell) {
        open.remove(cell);
        if (!replicas.trust().boot().isNone() && withRow(cell, this::reopen)) {
            partners.askAbout(Objects.requireNonNull(replicas.state(cell)));
        }
        report();
    }

    @Override
    public void dropped(long cell, Replica before) {
        open.remove(cell);
        report();
    }

    @Override
    public Known known(long cell) {
        SeatProof proof = open.get(cell);
        return proof == null ? Known.in(replicas, cell) : new Known(cell, proof.slot);
    }

    @Override
    public void ask(int node, List<Known> cells, long patienceNs, Consumer<@Nullable Reply> done) {
        var refilled = new ArrayList<FillNews.OfCell>();
        for (Known known : cells) {
            SeatProof proof = replicas.fills().isEmpty() ? null : open.get(known.cell());
            if (proof != null) {
                Fill own = replicas.fills().in(known.cell(), proof.generation).of(replicas.node());
                if (own.seated()) {
                    refilled.add(new FillNews.OfCell(known.cell(), new Fills(proof.generation, List.of(own))));
                }
            }
        }
        Boots claims = replicas.boots().of(List.copyOf(claimed));
        var request = new SyncRequest(cells, claims, new FillNews(refilled));
        // A probe goes to a node that may be swamped, so it is not soon repeated.
        Priority priority = cells.isEmpty() ? Priority.BACKGROUND : Priority.CLIENT;
        long timeoutNs = rpc.answerTimes().patienceNs(patienceNs);
        Runnable send = () ->
                rpc.askSparingly(node, SyncRequest.METHOD, priority, request, partners.overdueNs(), timeoutNs, done);
        if (claims.isEmpty() || store.isDurable(bootPosition)) {
            send.run();
        } else {
            store.whenDurable(send);
        }
    }

    /** A partner counts only if it affirms a seat in this generation, and its state and pledge could be taken. */
    @Override
    public void answered(int node, List<Known> cells, Reply reply) {
        LongFunction<Boots> lives = reply.livesOf(node, replicas.node());
        var answer = new SeatProof.Answer(node, Standing.VOID, Boots.NONE);
        for (int i = 0; i < Math.min(cells.size(), reply.seats().size()); i++) {
            long cell = cells.get(i).cell();
            Seated seated = reply.seats().get(i);
            SeatProof proof = open.get(cell);
            if (proof != null
                    && seated.standing().votes()
                    && seated.generation() == proof.generation
                    && seated.slot() <= proof.slot
                    && !replicas.quarantine().holds(cell)) {
                // Most cells get the same answer, and a large node keeps millions.
                if (answer.standing() != seated.standing() || !Objects.equals(answer.lives(), lives.apply(cell))) {
                    answer = new SeatProof.Answer(node, seated.standing(), lives.apply(cell));
                }
                proof.add(answer);
                judge(cell);
            }
        }
        report();
    }

    @Override
    public boolean needsMoreOf(int node, long cell) {
        SeatProof proof = open.get(cell);
        return proof != null && isClaimed(proof) && !isAsGoodAsNeeded(proof.standingOf(node), standingOfDisk(proof));
    }

    /** One unwitnessed seat in a quorum costs as much as several. */
    private static boolean isAsGoodAsNeeded(Standing partner, Standing own) {
        return partner.isProven() || (partner == Standing.UNWITNESSED && own == Standing.UNWITNESSED);
    }

    private Standing standingOfDisk(SeatProof proof) {
        return replicas.trust().standing(proof.incarnation);
    }

    private void judge(long cell) {
        SeatProof proof = open.get(cell);
        if (proof != null && (standingOfDisk(proof).isProven() || proof.mayBeComplete(standingOfDisk(proof)))) {
            withRow(cell, row -> judge(row, proof));
        }
    }

    /** Returns whether the seat is done. Its proof is logged after what was fetched, so no crash keeps only the proof. */
    private boolean judge(ReplicaRow row, SeatProof proof) {
        if (isUnproven(row) && incarnationOf(row) == proof.incarnation && isClaimed(proof)) {
            Seat own = Objects.requireNonNull(row.seat());
            // The node has learned every boot and fill that an answer named.
            if (row.generation() == proof.generation
                    && proof.isComplete(row.seats(), own, replicas.standing(row), replicas.bootsIn(row))) {
                replicas.noteRejoined(row);
                progress.seatRejoined();
            }
        }
        return !isUnproven(row) && open.remove(row.cell()) != null;
    }

    /** Of the disk that granted the row's seat, or refilled it. */
    public int incarnationOf(ReplicaRow row) {
        return replicas.fills()
                .in(row)
                .asClaimed(Objects.requireNonNull(row.seat()))
                .incarnation();
    }

    private boolean reopen(ReplicaRow row) {
        boolean unproven = isUnproven(row) && !replicas.leftovers().has(row.cell());
        if (unproven) {
            int incarnation = incarnationOf(row);
            open.put(row.cell(), new SeatProof(row.generation(), incarnation, row.slot()));
            claimed.add(new Seat(replicas.node(), incarnation, 0));
        }
        return unproven;
    }

    private boolean isUnproven(ReplicaRow row) {
        Standing standing = replicas.standing(row);
        return standing.votes() && !standing.isProven();
    }

    /** Whether the seat's replies name the boot that the node has drawn since it rebooted. */
    private boolean isClaimed(SeatProof proof) {
        Boot boot = replicas.trust().boot();
        return !boot.isNone() && replicas.boots().held(proof.incarnation).isSameAs(boot);
    }

    @Override
    public void idle() {
        if (counted && open.keySet().stream().allMatch(this::lacksVoters)) {
            progress.reached(open.isEmpty() ? Rejoining.DONE : Rejoining.DONE_WHERE_POSSIBLE);
        }
        if (counted && !open.isEmpty() && !watchesForStall) {
            watchesForStall = true;
            open.keySet().forEach(replicas.leftovers()::doubt);
            Map<Long, SeatProof> before = new HashMap<>(open);
            // Time for each partner to be asked once more.
            rpc.scheduler().after(Timeouts.USUAL_NS + partners.repeatPauseNs(), () -> lookForStall(before));
        }
    }

    /** One seat that stays open ends a node's claim that all have rejoined. Until that claim, any progress will do. */
    private void lookForStall(Map<Long, SeatProof> before) {
        watchesForStall = false;
        boolean progressed = before.entrySet().retainAll(open.entrySet());
        if ((progressed && progress.rejoining() == Rejoining.UNDER_WAY)
                || before.keySet().stream().allMatch(this::lacksVoters)) {
            idle();
        } else {
            progress.reached(Rejoining.STALLED);
        }
    }

    /** Every node can see that such a cell's seats cannot rejoin, so it casts no doubt on this node's other seats. */
    private boolean lacksVoters(long cell) {
        return withRow(cell, row -> {
            List<Seat> seats = replicas.fills().in(row).asHeld(row.seats());
            return !new CellHealth(seats.stream().map(this::presenceOf).toList()).allowsRejoining();
        });
    }

    private Presence presenceOf(Seat seat) {
        int node = seat.node();
        return health.state(node) == NodeState.UP
                ? Presence.of(
                        seat, health.incarnation(node), health.standings(node).byIncarnation())
                : Presence.ABSENT;
    }

    private void report() {
        if (open.isEmpty()) {
            idle();
        }
    }

    /** False if the row is gone or quarantined. */
    private boolean withRow(long cell, Function<ReplicaRow, Boolean> test) {
        return replicas.quarantine()
                .call(
                        cell,
                        () -> {
                            ReplicaRow row = replicas.row(cell);
                            return row != null && test.apply(row);
                        },
                        false);
    }
}
