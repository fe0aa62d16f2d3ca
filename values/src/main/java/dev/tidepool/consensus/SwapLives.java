package dev.tidepool.consensus;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * How boots and fills get through a swap of an anchored cell. A member votes only for a swap that names all that it knows,
 * and some voter knows each life that has a lasting proof. So every state of the next generation names that life.
 *
 * <p>Whoever finishes a swap may name more, or a stale one could never be finished. That is the only way in which two
 * chosen values of a slot differ. See journal/lives.md.
 */
public final class SwapLives {
    private SwapLives() {}

    /** Those with which the state's generation began. */
    public static Boots namedBy(CellState state) {
        return decode(state.lives());
    }

    /** The value, with these lives added if it is a swap. */
    public static Batch naming(Batch value, CellState before, List<Boots> known) {
        Action.Reseat swap = before.isAnchored() ? value.swapAfter(before.generation()) : null;
        if (swap == null) {
            return value;
        }
        var all = new ArrayList<Boots>(List.of(decode(swap.lives())));
        known.forEach(each -> all.add(new Boots(each.claims(), each.fills().in(before.generation()))));
        var claims = new ArrayList<Boots.Claim>();
        Fills fills = Fills.NONE;
        for (Seat seat : swap.next().seats()) {
            Boots latest = before.membership().seats().contains(seat) ? latestOf(seat, all) : Boots.NONE;
            Fill fill = latest.fills().of(seat.node());
            Boot boot = latest.ofHolder(seat);
            fills = fill.isNone() ? fills : fills.with(swap.next().generation(), fill);
            if (!boot.isNone()) {
                claims.add(new Boots.Claim(
                        seat.node(), latest.fills().asClaimed(seat).incarnation(), boot));
            }
        }
        var named = new Boots(claims, fills);
        return named.isEmpty()
                ? value
                : value.replacing(swap, new Action.Reseat(swap.next(), Bytes.wrap(named.encode())));
    }

    /** Of two that name one life, it takes the one that knows its refill to be finished. */
    private static Boots latestOf(Seat seat, List<Boots> all) {
        Boots latest = Boots.NONE;
        for (Boots each : all) {
            int order = each.lifeOf(seat).compareTo(latest.lifeOf(seat));
            if (order > 0 || (order == 0 && each.fills().of(seat.node()).seated())) {
                latest = each;
            }
        }
        return latest;
    }

    /** Whether the swap keeps one of the present seats, and names an earlier life of it than is known. */
    public static boolean omits(Action.Reseat swap, List<Seat> present, Boots known) {
        Boots named = decode(swap.lives());
        return swap.next().seats().stream()
                .anyMatch(seat -> present.contains(seat) && known.lifeOf(seat).isAfter(named.lifeOf(seat)));
    }

    private static Boots decode(Bytes lives) {
        return lives.isEmpty() ? Boots.NONE : lives.reader().whole(Boots::read);
    }
}
