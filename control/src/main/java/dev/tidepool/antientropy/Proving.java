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
import dev.tidepool.health.Health;
import dev.tidepool.member.KnownRuns;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has each partner sync a node's present life, and counts the answers for each seat in a {@link SeatProof}. A subclass
 * says which seats need that, and what they gain.
 */
abstract class Proving implements PartnerSync.Mode, Replicas.Listener {
    final Store store;
    final Replicas replicas;
    final Rpc rpc;
    final PartnerSync partners;

    /** By cell, the seats that have yet to be proven. */
    final Map<Long, SeatProof> open = new HashMap<>();

    /** A seat of each incarnation that has needed a proof. */
    private final Set<Seat> claimed = new LinkedHashSet<>();

    /** Where the log holds the boot. A crash must not lose one that a partner keeps, or a true disk would be outbid. */
    long bootPosition;

    Proving(Store store, Replicas replicas, Health health, Rpc rpc) {
        this.store = store;
        this.replicas = replicas;
        this.rpc = rpc;
        partners = new PartnerSync(store, replicas, health, rpc.scheduler(), this);
        replicas.listen(this);
        replicas.leftovers().onChange(this::reconsider);
        health.onChange(partners::healthChanged);
    }

    abstract boolean isUnproven(ReplicaRow row);

    /** Whether seats that turn up are to be asked about. */
    abstract boolean hasBegun();

    /** Whether the requests name the life that is to be proven. */
    abstract boolean isClaimed(SeatProof proof);

    /** Whether the partner had synced that life when it gave this reply. */
    abstract boolean affirms(Reply reply, SeatProof proof);

    /** The standing with which the seat's own answer counts, before its row is read. */
    abstract Standing ownStanding(SeatProof proof);

    abstract void proven(ReplicaRow row);

    @Override
    public List<Integer> partnersAmong(List<Seat> seats) {
        return seats.stream().map(Seat::node).toList();
    }

    @Override
    public void pause(Runnable nextSlice) {
        rpc.scheduler().after(0, nextSlice);
    }

    /** A proof that is under way counts the seats of one generation. */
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

    final void reconsider(long cell) {
        open.remove(cell);
        if (hasBegun() && withRow(cell, this::reopen)) {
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
        KnownRuns runs = replicas.lives().runs();
        var request = new SyncRequest(cells, claims, new FillNews(refilled), runs.begun());
        // A probe goes to a node that may be swamped, so it is not soon repeated.
        Priority priority = cells.isEmpty() ? Priority.BACKGROUND : Priority.CLIENT;
        long timeoutNs = rpc.answerTimes().patienceNs(patienceNs);
        Runnable send = () ->
                rpc.askSparingly(node, SyncRequest.METHOD, priority, request, partners.overdueNs(), timeoutNs, done);
        if ((claims.isEmpty() || store.isDurable(bootPosition)) && runs.areSynced()) {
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
                    && affirms(reply, proof)
                    && !replicas.quarantine().holds(cell)) {
                // Most cells get the same answer, and a large node keeps millions.
                if (answer.standing() != seated.standing() || !Objects.equals(answer.lives(), lives.apply(cell))) {
                    answer = new SeatProof.Answer(node, seated.standing(), lives.apply(cell));
                }
                proof.add(answer);
                judge(cell);
            } else if (proof != null && seated.standing() == Standing.VOID && seated.slot() <= proof.slot) {
                proof.addSeatless(node);
                judge(cell);
            }
        }
        report();
    }

    @Override
    public boolean needsMoreOf(int node, long cell) {
        SeatProof proof = open.get(cell);
        return proof != null && isClaimed(proof) && !isAsGoodAsNeeded(proof.standingOf(node), ownStanding(proof));
    }

    /** One unwitnessed seat in a quorum costs as much as several. */
    private static boolean isAsGoodAsNeeded(Standing partner, Standing own) {
        return partner.isProven() || (partner == Standing.UNWITNESSED && own == Standing.UNWITNESSED);
    }

    final void judge(long cell) {
        SeatProof proof = open.get(cell);
        if (proof != null && mayBeDone(proof)) {
            withRow(cell, row -> judge(row, proof));
        }
    }

    /** Whether the row is worth reading. */
    boolean mayBeDone(SeatProof proof) {
        return proof.mayBeComplete(ownStanding(proof));
    }

    /** Returns whether the seat is done. Its proof is logged after what was fetched, so no crash keeps only the proof. */
    private boolean judge(ReplicaRow row, SeatProof proof) {
        if (isUnproven(row) && incarnationOf(row) == proof.incarnation && isClaimed(proof)) {
            Seat own = Objects.requireNonNull(row.seat());
            // The node has learned every boot and fill that an answer named.
            if (row.generation() == proof.generation
                    && proof.isComplete(row.seats(), own, replicas.standing(row), replicas.bootsIn(row))) {
                proven(row);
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

    /** Returns whether the seat needs a proof, which then begins afresh. */
    boolean reopen(ReplicaRow row) {
        boolean unproven = isUnproven(row) && !replicas.leftovers().has(row.cell());
        if (unproven) {
            int incarnation = incarnationOf(row);
            open.put(row.cell(), new SeatProof(row.generation(), incarnation, row.slot()));
            claimed.add(new Seat(replicas.node(), incarnation, 0));
        }
        return unproven;
    }

    private void report() {
        if (open.isEmpty()) {
            idle();
        }
    }

    /** False if the row is gone or quarantined. */
    final boolean withRow(long cell, Function<ReplicaRow, Boolean> test) {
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
