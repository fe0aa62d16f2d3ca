package dev.tidepool.consensus;

import java.util.List;

/** How far a node can trust what it wrote for a seat. The order is sent and stored. */
public enum Standing {
    /** Nothing written is lost, synced or not. */
    CURRENT,
    /** All that was synced is still here, as the mark showed or an operator vouched. */
    INTACT,
    /** The mark is gone, as after a reboot, and no witnesses have spoken: the disk may be an old copy. */
    SUSPECT,
    /** Unknown here, or known to have lost synced data. The seat never counts again. */
    VOID,
    /** The mark is gone, and the witnesses know of nothing that the disk lacks. But none saw its last votes. */
    UNWITNESSED,
    /** The seat casts no vote: the witnesses are still being asked, or the folder is a copy that none confirmed. */
    WITHHELD;

    public static final List<Standing> ALL = List.of(values());

    /** Whether the seat is sure to remember every vote that it has cast. */
    public boolean isProven() {
        return this == CURRENT || this == INTACT;
    }

    public boolean votes() {
        return this != VOID && this != WITHHELD;
    }

    /** What it becomes once the seat has rejoined. A lost light promise stays lost, so that is never current. */
    public Standing rejoined() {
        return votes() && !isProven() ? INTACT : this;
    }

    /** The one that is trusted less. */
    public Standing orWorse(Standing other) {
        return other.doubt() > doubt() ? other : this;
    }

    private int doubt() {
        return switch (this) {
            case CURRENT -> 0;
            case INTACT -> 1;
            case UNWITNESSED -> 2;
            case SUSPECT -> 3;
            case WITHHELD -> 4;
            case VOID -> 5;
        };
    }
}
