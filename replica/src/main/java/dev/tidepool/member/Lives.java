package dev.tidepool.member;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Life;
import dev.tidepool.consensus.Standing;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import org.jspecify.annotations.Nullable;

/** The latest {@link Life} that a node knows of each seat, and the seats in which its own present life is proven. */
public final class Lives {
    private final Trust trust;
    private final KnownBoots boots;
    private final KnownFills fills;
    private final int incarnationAtStart;
    private final int serialAtStart;

    Lives(Store store, Trust trust, KnownBoots boots, KnownFills fills) {
        this.trust = trust;
        this.boots = boots;
        this.fills = fills;
        incarnationAtStart = trust.incarnation();
        serialAtStart = new Serials(store).last();
    }

    /** Of one of the row's seats. To know a life is to have promised its anchor's ballot, in every slot. */
    public Life latest(ReplicaRow row, Seat seat) {
        Fill fill = fills.in(row).of(seat.node());
        int incarnation = fill.isNone() ? seat.incarnation() : fill.holder();
        return Life.of(
                fill, boots.isEmpty() ? 0 : boots.of(seat.node(), incarnation).count(), 0);
    }

    /**
     * This node's life in the cell, if no earlier life's proposal can be decided unless the row shows it. Otherwise null,
     * and the node needs two phases.
     */
    public @Nullable Life proven(ReplicaRow row) {
        Seat seat = row.seat();
        if (seat == null || !wasGrantedInThisRun(seat)) {
            return null;
        }
        Life life = latest(row, seat);
        return life.fill() == 0 && life.boot() == 0 ? life : null;
    }

    /** Such a seat has had no earlier life. */
    private boolean wasGrantedInThisRun(Seat seat) {
        return seat.incarnation() == trust.incarnation()
                && (seat.incarnation() != incarnationAtStart || seat.serial() > serialAtStart)
                && trust.standing(seat.incarnation(), seat.serial()) == Standing.CURRENT;
    }
}
