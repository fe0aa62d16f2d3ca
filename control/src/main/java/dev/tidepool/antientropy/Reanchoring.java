package dev.tidepool.antientropy;

import dev.tidepool.antientropy.SyncRequest.Reply;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Standing;
import dev.tidepool.health.Health;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.member.RowIndex;
import dev.tidepool.member.Selection;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import java.util.Objects;
import java.util.Set;

/**
 * Proves a node's run in the cells that it anchors, with one request to each partner. That stands for the first phase of
 * all their slots. It is for seats that count in full without a new boot, as after a restart or a vouch. The node tells
 * nobody else, and until it is done its writes only take two phases. See journal/lives.md.
 */
public final class Reanchoring extends Proving {
    private Set<Integer> trusted = Set.of();

    public Reanchoring(Store store, Replicas replicas, Health health, Rpc rpc) {
        super(store, replicas, health, rpc);
    }

    /** These incarnations from before the start now vote. It looks through the rows again if any of them is news. */
    public void follow(Set<Integer> incarnations) {
        boolean isNews = !trusted.containsAll(incarnations);
        trusted = incarnations;
        if (isNews) {
            open.clear();
            partners.catchUp(() -> {});
        }
    }

    public void stop() {
        trusted = Set.of();
        open.clear();
        partners.stop();
    }

    @Override
    public Selection rowsIn(RowIndex index) {
        return index.select().of(RowIndex.Kind.ANCHOR);
    }

    @Override
    public boolean wants(ReplicaRow row) {
        return reopen(row);
    }

    @Override
    public void learned(Replica before, Replica after) {
        super.learned(before, after);
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (old != null && old.isAnchored() != state.isAnchored() && old.generation() == state.generation()) {
            reconsider(state.cell());
        }
    }

    /** A boot that an earlier process drew proves nothing of this one. */
    @Override
    public void rejoined(long cell) {
        reconsider(cell);
    }

    @Override
    boolean isUnproven(ReplicaRow row) {
        return replicas.lives().awaitsProof(row) && replicas.standing(row).isProven();
    }

    @Override
    boolean reopen(ReplicaRow row) {
        boolean unproven = super.reopen(row);
        if (unproven) {
            replicas.lives().beginRun(incarnationOf(row));
        }
        return unproven;
    }

    @Override
    boolean hasBegun() {
        return true;
    }

    @Override
    boolean isClaimed(SeatProof proof) {
        return true;
    }

    /** A partner that knows a later run has heard another copy of this disk. */
    @Override
    boolean affirms(Reply reply, SeatProof proof) {
        return reply.runs().contains(replicas.lives().beginRun(proof.incarnation));
    }

    @Override
    Standing ownStanding(SeatProof proof) {
        return Standing.INTACT;
    }

    @Override
    void proven(ReplicaRow row) {
        replicas.noteRunProven(row);
    }
}
