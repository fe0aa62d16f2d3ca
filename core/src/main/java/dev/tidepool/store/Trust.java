package dev.tidepool.store;

import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Standing;

/** How far a node can trust the seats on its disk. A {@link Store} judges by its mark alone. */
public interface Trust {
    /** Of the seats granted now. Random and never 0. It is drawn anew when the earlier seats cannot be proven. */
    int incarnation();

    Standing standing(int incarnation);

    /** Of one seat. It can be {@link Standing#INTACT} where later seats of its incarnation are current. */
    default Standing standing(int incarnation, int serial) {
        return standing(incarnation);
    }

    /** The boot that the node has drawn since it last rebooted, if any. Only under it can a seat have rejoined. */
    default Boot boot() {
        return Boot.NONE;
    }

    /** Whether every seat that votes has been found to count in full. That is for counting cells, and never for a vote. */
    default boolean hasRejoined() {
        return false;
    }

    /** From a reboot until its seats have rejoined, or have stalled. */
    default boolean isRejoining() {
        return false;
    }

    /** False from a reboot until the next incarnation is drawn. */
    default boolean grantsProvenSeats() {
        return true;
    }

    /** Takes an operator's word that the disk was not restored: every seat that is not void counts in full. */
    void vouch();
}
