package dev.tidepool.health;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import java.util.Map;

/** What one member is worth to its cell just now. */
public enum Presence {
    /** It answers, with a seat that it can prove. */
    VOTING,
    /** It answers, but has rebooted since it took its seat, so its disk may be an old copy. */
    SUSPECT,
    /** The same, but its witnesses know of no loss. A cell with such members needs five answers. */
    UNWITNESSED,
    /** It answers, but casts no vote: it is asking its witnesses, or its folder is a copy that they do not confirm. */
    WITHHELD,
    /** It is silent, or its disk takes no writes. It may come back. */
    ABSENT,
    /** Its seat is gone for good. */
    LOST;

    public boolean votes() {
        return this == VOTING || this == SUSPECT || this == UNWITNESSED;
    }

    /** Whether it runs, and would count in full if an operator vouched for its disk. */
    public boolean isUnproven() {
        return this == SUSPECT || this == UNWITNESSED || this == WITHHELD;
    }

    /**
     * The presence of a seat on a node that answers.
     *
     * @param announced the node's incarnation, or 0 if it has announced none
     * @param unusual what the node says of other incarnations, and of that one if it is in doubt
     */
    public static Presence of(Seat seat, int announced, Map<Integer, Standing> unusual) {
        Standing standing = unusual.isEmpty() ? null : unusual.get(seat.incarnation());
        if (standing != null) {
            return of(standing);
        }
        return announced == 0 || announced == seat.incarnation() ? VOTING : LOST;
    }

    public static Presence of(Standing standing) {
        return switch (standing) {
            case CURRENT, INTACT -> VOTING;
            case SUSPECT -> SUSPECT;
            case UNWITNESSED -> UNWITNESSED;
            case WITHHELD -> WITHHELD;
            case VOID -> LOST;
        };
    }
}
