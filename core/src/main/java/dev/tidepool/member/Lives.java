package dev.tidepool.member;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Life;
import dev.tidepool.consensus.Run;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.LongMap;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest {@link Life} that a node knows of each seat, and the cells in which it may propose as the anchor. */
public final class Lives {
    private final int self;
    private final Trust trust;
    private final KnownBoots boots;
    private final KnownFills fills;
    private final KnownRuns runs;
    private final int incarnationAtStart;
    private final int serialAtStart;

    /** By cell, where this node has the last seat. They end with the process, whose successor has another life. */
    private final LongMap<Proof> proofs = new LongMap<>();

    /** Most are alike, so they share one object. */
    private @Nullable Proof lastProof;

    /**
     * @param life without its run, which only this process raises
     * @param lasts whether it holds in later generations too
     */
    private record Proof(Life life, long generation, boolean lasts) {}

    Lives(int self, Store store, Trust trust, KnownBoots boots, KnownFills fills) {
        this.self = self;
        this.trust = trust;
        this.boots = boots;
        this.fills = fills;
        runs = new KnownRuns(self, store);
        incarnationAtStart = trust.incarnation();
        serialAtStart = new Serials(store).last();
    }

    public KnownRuns runs() {
        return runs;
    }

    /** Of one of the row's seats. To know a life is to have promised its anchor's ballot, in every slot. */
    public Life latest(ReplicaRow row, Seat seat) {
        Fill fill = fills.in(row).of(seat.node());
        int holder = fill.isNone() ? seat.incarnation() : fill.holder();
        long boot = boots.isEmpty() ? 0 : boots.of(seat.node(), holder).count();
        Run run = runs.of(seat.node(), holder);
        return run != null && run.boot() >= boot ? Life.of(fill, run.boot(), run.count()) : Life.of(fill, boot, 0);
    }

    /** Adds the run that this node knows of the row's anchor, if any. Whoever takes the row's pledge must take that too. */
    public void addRunOfAnchor(ReplicaRow row, Collection<Run> found) {
        if (!runs.isEmpty()) {
            Seat anchor = fills.in(row).asClaimed(row.anchor());
            Run run = runs.of(anchor.node(), anchor.incarnation());
            if (run != null) {
                found.add(run);
            }
        }
    }

    /**
     * This node's life in the cell, if no earlier life's proposal can be decided unless the row shows it. Otherwise null,
     * and the node needs two phases.
     */
    public @Nullable Life proven(ReplicaRow row) {
        Seat seat = row.seat();
        if (seat == null || !runs.areSynced()) {
            return null;
        }
        Life life = latest(row, seat);
        return isProven(row, seat, life) ? life : null;
    }

    /** Whether this node is the row's anchor, and may not propose as such. */
    public boolean awaitsProof(ReplicaRow row) {
        Seat seat = row.seat();
        return seat != null
                && row.isAnchored()
                && row.anchor().node() == self
                && !isProven(row, seat, latest(row, seat));
    }

    private boolean isProven(ReplicaRow row, Seat seat, Life life) {
        if (life.fill() == 0 && life.boot() == 0 && wasGrantedInThisRun(seat)) {
            return true;
        }
        Proof proof = proofs.get(row.cell());
        return proof != null
                && (proof.lasts || proof.generation == row.generation())
                && proof.life.differsOnlyInRun(life);
    }

    /** Such a seat has had no earlier life. */
    private boolean wasGrantedInThisRun(Seat seat) {
        return seat.incarnation() == trust.incarnation()
                && (seat.incarnation() != incarnationAtStart || seat.serial() > serialAtStart)
                && trust.standing(seat.incarnation(), seat.serial()) == Standing.CURRENT;
    }

    /** Gives the incarnation's seats a life that no earlier process had. */
    public Run beginRun(int incarnation) {
        return runs.begin(incarnation, boots.held(incarnation).count());
    }

    /** A quorum has synced a life that this process began, and the row has all that those members showed. */
    void noteProven(ReplicaRow row, boolean lasts) {
        if (row.anchor().node() == self) {
            var proof = new Proof(latest(row, Objects.requireNonNull(row.seat())), row.generation(), lasts);
            lastProof = proof.equals(lastProof) ? lastProof : proof;
            proofs.put(row.cell(), Objects.requireNonNull(lastProof));
        }
    }

    void forget(long cell) {
        proofs.remove(cell);
    }
}
