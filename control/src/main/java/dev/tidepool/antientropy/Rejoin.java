package dev.tidepool.antientropy;

import dev.tidepool.antientropy.SyncRequest.Known;
import dev.tidepool.antientropy.SyncRequest.Reply;
import dev.tidepool.antientropy.SyncRequest.Seated;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.WorkWindow;
import dev.tidepool.member.PassPace;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.refill.FillNews;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes every partner's states, promises and votes after a reboot. Whatever an old disk has lost was also on three of
 * them. The same request has each partner sync the node's boot, and a seat counts in full again once its cell's answers
 * make a {@link SeatProof}. See journal/rejoining.md.
 */
public final class Rejoin implements PartnerSync.Mode, Replicas.Listener {
    private static final int SWEPT_ROWS = 128;

    /** Time for each partner to be asked once more. */
    private static final long STALL_NS = 2 * Scheduler.SECOND;

    private final Store store;
    private final Replicas replicas;
    private final Rpc rpc;
    private final PartnerSync partners;

    /** By cell, the seats that vote and have yet to rejoin. */
    private final Map<Long, SeatProof> open = new HashMap<>();

    /** What each partner claimed in its last request. */
    private final Map<Integer, Boots> claimed = new HashMap<>();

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

        /** It hears false only once the rest have stalled, since repair then renews all the node's cells. */
        void allRejoined(boolean all);
    }

    public Rejoin(Store store, Replicas replicas, Health health, Rpc rpc, Progress progress) {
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
        int node = claims.claims().get(0).node();
        if (!claims.equals(claimed.put(node, claims))) {
            partners.askAgain(node);
        }
        if (replicas.boots().beginSweep()) {
            replicas.pass(
                    PassPace.steady(rpc.scheduler(), SWEPT_ROWS, Scheduler.MS),
                    (cell, bytes) -> Optional.ofNullable(replicas.row(cell)).ifPresent(replicas::bootsIn),
                    () -> replicas.boots().endSweep(replicas.quarantine().size() == 0));
        }
    }

    /** Judges all open seats again, since the node's own standing has a part in each proof. */
    public void review() {
        List.copyOf(open.keySet()).forEach(cell -> withRow(cell, this::judge));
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
        return reopen(row) || wantsAllRows;
    }

    /** The newcomers of another generation know nothing of this node's boot. */
    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (old == null || old.generation() != state.generation()) {
            reconsider(state.cell());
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
    public void ask(int node, List<Known> cells, long patienceNs, Consumer<@Nullable Reply> done) {
        var claims = new LinkedHashSet<Boots.Claim>();
        var refilled = new ArrayList<FillNews.OfCell>();
        for (Known known : cells) {
            withRow(known.cell(), row -> {
                Seat seat = row.seat();
                Fills fills = replicas.fills().in(row);
                Fill own = fills.of(replicas.node());
                if (own.seated()) {
                    refilled.add(new FillNews.OfCell(row.cell(), new Fills(row.generation(), List.of(own))));
                }
                return seat != null
                        && claims.addAll(replicas.boots()
                                .of(List.of(fills.asClaimed(seat)))
                                .claims());
            });
        }
        // A probe goes to a node that may be swamped, so it is not soon repeated.
        Priority priority = cells.isEmpty() ? Priority.BACKGROUND : Priority.CLIENT;
        var request = new SyncRequest(cells, new Boots(List.copyOf(claims)), new FillNews(refilled));
        Runnable send = () -> rpc.ask(List.of(node), SyncRequest.METHOD, priority, request, patienceNs, done);
        if (claims.isEmpty() || store.isDurable(bootPosition)) {
            send.run();
        } else {
            store.whenDurable(send);
        }
    }

    @Override
    public void answered(int node, List<Known> cells, Reply reply) {
        Function<ReplicaRow, Boots> named = reply.bootsByCell();
        for (int i = 0; i < Math.min(cells.size(), reply.seats().size()); i++) {
            Seated seated = reply.seats().get(i);
            SeatProof proof = open.get(cells.get(i).cell());
            if (proof != null) {
                withRow(cells.get(i).cell(), row -> count(proof, row, node, seated, named.apply(row)) && judge(row));
            }
        }
        report();
    }

    @Override
    public boolean needsMoreOf(int node, long cell) {
        SeatProof proof = open.get(cell);
        return proof != null
                && withRow(cell, row -> {
                    int position = positionOf(node, row.seats());
                    return position >= 0
                            && isClaimed(row)
                            && !isAsGoodAsNeeded(proof.standingOf(position), replicas.standing(row));
                });
    }

    /** One unwitnessed seat in a quorum costs as much as several. */
    private static boolean isAsGoodAsNeeded(Standing partner, Standing own) {
        return partner.isProven() || (partner == Standing.UNWITNESSED && own == Standing.UNWITNESSED);
    }

    /** A partner counts only if it affirms a seat in this generation, holds this very fill and boot, and its state found room. */
    private boolean count(SeatProof proof, ReplicaRow row, int node, Seated seated, Boots boots) {
        List<Seat> seats = row.seats();
        int self = replicas.node();
        boolean counts = seated.standing().votes()
                && seated.generation() == row.generation()
                && seated.slot() <= row.slot()
                && positionOf(node, seats) >= 0
                && isClaimed(row)
                && boots.fills().of(self).isSameAs(replicas.fills().in(row).of(self))
                && boots.ofHolder(Objects.requireNonNull(row.seat()))
                        .isSameAs(replicas.trust().boot());
        if (counts) {
            proof.add(seats, positionOf(node, seats), seated.standing(), boots);
        }
        return counts;
    }

    /** Returns whether the seat is done. Its proof is logged after what was fetched, so no crash keeps only the proof. */
    private boolean judge(ReplicaRow row) {
        SeatProof proof = open.get(row.cell());
        if (proof != null && isUnproven(row) && isClaimed(row)) {
            List<Seat> seats = row.seats();
            proof.add(seats, positionOf(replicas.node(), seats), replicas.standing(row), replicas.bootsIn(row));
            if (proof.isComplete()) {
                replicas.noteRejoined(row);
                progress.seatRejoined();
            }
        }
        return !isUnproven(row) && open.remove(row.cell()) != null;
    }

    private boolean reopen(ReplicaRow row) {
        boolean unproven = isUnproven(row) && !replicas.leftovers().has(row.cell());
        if (unproven) {
            open.put(row.cell(), new SeatProof());
        }
        return unproven;
    }

    private boolean isUnproven(ReplicaRow row) {
        Standing standing = replicas.standing(row);
        return standing.votes() && !standing.isProven();
    }

    /** Whether the seat's replies name the boot that the node has drawn since it rebooted. */
    private boolean isClaimed(ReplicaRow row) {
        Seat seat = row.seat();
        return seat != null
                && !replicas.trust().boot().isNone()
                && replicas.boots()
                        .of(replicas.fills().in(row).asClaimed(seat))
                        .isSameAs(replicas.trust().boot());
    }

    @Override
    public void idle() {
        if (counted && open.isEmpty()) {
            progress.allRejoined(true);
        } else if (counted && !watchesForStall) {
            watchesForStall = true;
            open.keySet().forEach(replicas.leftovers()::doubt);
            Map<Long, SeatProof> before = new HashMap<>(open);
            rpc.scheduler().after(STALL_NS + partners.repeatPauseNs(), () -> lookForStall(before));
        }
    }

    /** One seat that stays open ends a node's claim that all have rejoined. Until that claim, any progress will do. */
    private void lookForStall(Map<Long, SeatProof> before) {
        watchesForStall = false;
        long stuck =
                before.entrySet().stream().filter(open.entrySet()::contains).count();
        if (stuck >= (replicas.trust().hasRejoined() ? 1 : before.size())) {
            progress.allRejoined(false);
        } else {
            idle();
        }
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

    private static int positionOf(int node, List<Seat> seats) {
        for (int i = 0; i < seats.size(); i++) {
            if (seats.get(i).node() == node) {
                return i;
            }
        }
        return -1;
    }
}
