package dev.tidepool.health;

import dev.tidepool.store.Standing;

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

    /** Whether it runs, and would count in full if an operator vouched for its disk. */
    public boolean isUnproven() {
        return this == SUSPECT || this == UNWITNESSED || this == WITHHELD;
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
