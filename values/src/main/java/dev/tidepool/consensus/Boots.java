package dev.tidepool.consensus;

import dev.tidepool.cell.Seat;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The latest boots that a member knows of some seats, and the one rule by which they change a count of replies.
 *
 * <p>A seat counts in full again only after four other members have synced its boot. So every quorum has one of those
 * four. Either that one names the boot, which voids what the seat said before it, or it answered first, and the seat has
 * since fetched that answer. A wiped node's {@link Fill} does the same, in one cell. See docs/disks.md.
 */
public record Boots(List<Claim> claims, Fills fills) implements Writable {
    public static final Boots NONE = new Boots(List.of());

    public Boots(List<Claim> claims) {
        this(claims, Fills.NONE);
    }

    /** The seats that a node granted in this incarnation are now held by this boot. */
    public record Claim(int node, int incarnation, Boot boot) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.int32(node).int32(incarnation).value(boot);
        }
    }

    public static Boots read(WireReader in) {
        return new Boots(in.list(each -> new Claim(each.int32(), each.int32(), Boot.read(each))), Fills.read(in));
    }

    @Override
    public void write(WireWriter out) {
        out.list(claims).value(fills);
    }

    public boolean isEmpty() {
        return claims.isEmpty() && fills.isEmpty();
    }

    public Boot of(Seat seat) {
        for (int i = 0; i < claims.size(); i++) {
            Claim claim = claims.get(i);
            if (claim.node == seat.node() && claim.incarnation == seat.incarnation()) {
                return claim.boot;
            }
        }
        return Boot.NONE;
    }

    /** That of the disk which has the latest claim to the seat. */
    public Boot ofHolder(Seat seat) {
        return of(fills.asClaimed(seat));
    }

    /** The latest life of the seat that these name. They name no run. */
    public Life lifeOf(Seat seat) {
        return Life.of(fills.of(seat.node()), ofHolder(seat).count(), 0);
    }

    /**
     * Stands for the lives that these name of the seats, and is 0 if all are in their first. Replies with one digest void
     * none of each other, so a counter that takes only such replies needs no other rule.
     */
    public long digestOf(List<Seat> seats) {
        long digest = 0;
        for (int i = 0; !isEmpty() && i < seats.size(); i++) {
            Life life = lifeOf(seats.get(i));
            digest = mix(mix(digest + ((long) life.fill() << Integer.SIZE) + life.holder()) + life.boot());
        }
        return digest;
    }

    /** The result is sent, so this never changes. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> Integer.SIZE)) * 0xD6E8FEB86659FD93L;
        return mixed ^ (mixed >>> Integer.SIZE);
    }

    /** Whether a boot or a fill has claimed the seat. */
    public boolean hasChangedHands(Seat seat) {
        return !of(seat).isNone() || !fills.of(seat.node()).isNone();
    }

    /** The replies of a state's seats that count, each with the weight that it then has. */
    public static List<AcceptorState> countable(List<AcceptorState> replies, long slot, long generation) {
        var counted = new ArrayList<AcceptorState>(replies.size());
        for (AcceptorState reply : replies) {
            Seat seat = Objects.requireNonNull(reply.seat());
            Seat claimed = reply.boots().fills.asClaimed(seat);
            Boot own = reply.boots().of(claimed);
            Fill ownFill = reply.boots().fills.of(seat.node());
            boolean superseded = !ownFill.isNone() && reply.boots().fills.generation() != generation;
            for (int i = 0; i < replies.size(); i++) {
                Boots named = replies.get(i).boots();
                superseded |= named.fills.in(generation).of(seat.node()).isAfter(ownFill)
                        || named.of(claimed).isAfter(own);
            }
            if (!superseded) {
                // A member that is behind may have rejoined an earlier generation, whose newcomers know nothing of it.
                counted.add(reply.slot() == slot ? reply : reply.atBest(own.doubt()));
            }
        }
        return counted;
    }

    /**
     * The most that a member which knows these boots of a cell is worth to a counter that reads no boots. Such a counter
     * may also count each run that they have ended. A quorum of five allows for one old disk, and a suspect may be a second.
     */
    public Standing doubt() {
        if (!fills.isEmpty()) {
            return Standing.VOID; // Any number of seats may be refilled, so no quorum makes up for them.
        }
        return claims.stream().map(each -> each.boot.doubt()).reduce(Standing.CURRENT, Standing::orWorse);
    }
}
