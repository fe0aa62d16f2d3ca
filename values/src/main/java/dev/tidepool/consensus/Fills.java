package dev.tidepool.consensus;

import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/**
 * The latest {@link Fill} that a member knows for each seat of a cell. They end with their generation, since the
 * newcomers of the next could make a quorum with the disks that were taken for lost. An anchored cell's swap
 * {@linkplain SwapLives names} them for the next.
 */
public record Fills(long generation, List<Fill> all) implements Writable {
    public static final Fills NONE = new Fills(0, List.of());

    public static Fills read(WireReader in) {
        List<Fill> all = in.list(Fill::read);
        return all.isEmpty() ? NONE : new Fills(in.varint(), all);
    }

    @Override
    public void write(WireWriter out) {
        out.list(all);
        if (!isEmpty()) {
            out.varint(generation);
        }
    }

    public boolean isEmpty() {
        return all.isEmpty();
    }

    /** Those that hold in this generation. */
    public Fills in(long present) {
        return generation == present ? this : NONE;
    }

    /** Whether the others hold no news for whoever knows these. */
    public boolean covers(Fills others) {
        for (int i = 0; i < others.all.size(); i++) {
            Fill other = others.all.get(i);
            if (generation != others.generation || other.isNewsTo(of(other.node()))) {
                return false;
            }
        }
        return true;
    }

    /** With this fill in the place of its node's last. */
    public Fills with(long present, Fill fill) {
        var next = new ArrayList<Fill>(all.size() + 1);
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).node() != fill.node()) {
                next.add(all.get(i));
            }
        }
        next.add(fill);
        return new Fills(present, next);
    }

    public Fill of(int node) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).node() == node) {
                return all.get(i);
            }
        }
        return Fill.NONE;
    }

    /** Whether the seat is one of this generation's, and a fill has claimed it. A swap that keeps it ends that fill. */
    public boolean isClaimedAmong(Seat seat, List<Seat> present) {
        return !of(seat.node()).isNone() && present.contains(seat);
    }

    /** The seat under the incarnation whose disk now speaks for it. */
    public Seat asHeld(Seat seat) {
        Fill fill = of(seat.node());
        return fill.isNone() ? seat : new Seat(seat.node(), fill.heldBy(), seat.serial());
    }

    /** The seat as its boots name it: under the incarnation of its latest fill, finished or not. */
    public Seat asClaimed(Seat seat) {
        Fill fill = of(seat.node());
        return fill.isNone() ? seat : new Seat(seat.node(), fill.holder(), seat.serial());
    }

    /** The seats, and then each refilled one as it is claimed: all whose boots a member names. */
    public List<Seat> withHolders(List<Seat> seats) {
        if (isEmpty()) {
            return seats;
        }
        var named = new ArrayList<>(seats);
        all.forEach(fill -> named.add(new Seat(fill.node(), fill.holder(), 0)));
        return named;
    }

    /** As {@link #asHeld} if the cell is anchored. In any other, a refilled seat is a lost one until it is renewed. */
    public Seat asOwned(Seat seat, boolean anchored) {
        return anchored || of(seat.node()).isNone()
                ? asHeld(seat)
                : new Seat(seat.node(), Membership.NO_INCARNATION, seat.serial());
    }

    public List<Seat> asHeld(List<Seat> seats) {
        if (isEmpty()) {
            return seats;
        }
        var held = new ArrayList<>(seats);
        held.replaceAll(this::asHeld);
        return held;
    }
}
