package dev.tidepool.health;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Quorum;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The one rule for how a cell is doing, which status, what-if, explain and repair's census all go by.
 *
 * @param members in the order of the cell's seats
 */
public record CellHealth(List<Presence> members) {
    public int count(Presence presence) {
        int count = 0;
        for (int i = members.size() - 1; i >= 0; i--) {
            count += members.get(i) == presence ? 1 : 0;
        }
        return count;
    }

    public Prognosis prognosis() {
        int suspects = count(Presence.SUSPECT);
        int unwitnessed = count(Presence.UNWITNESSED);
        int answers = count(Presence.VOTING) + suspects + unwitnessed;
        if (Quorum.reached(answers, suspects, unwitnessed)) {
            return Prognosis.COMMITS;
        }
        answers += count(Presence.WITHHELD);
        if (answers >= Seat.MAJORITY) {
            return Prognosis.NEEDS_PROOF;
        }
        return answers + count(Presence.ABSENT) >= Seat.MAJORITY ? Prognosis.NEEDS_NODES : Prognosis.NEEDS_RECOVERY;
    }

    public boolean commits() {
        return prognosis() == Prognosis.COMMITS;
    }

    /** Whether enough members vote for a rebooted one to rejoin. */
    public boolean allowsRejoining() {
        return count(Presence.VOTING) + count(Presence.UNWITNESSED) + count(Presence.SUSPECT) > Seat.MAJORITY;
    }

    /** With the members at these positions counted in full if they can have rejoined, as their nodes say they then have. */
    public CellHealth withRejoined(IntPredicate doneWherePossible) {
        if (!members.contains(Presence.UNWITNESSED) || !allowsRejoining()) {
            return this;
        }
        var counted = new ArrayList<>(members);
        for (int i = 0; i < counted.size(); i++) {
            if (counted.get(i) == Presence.UNWITNESSED && doneWherePossible.test(i)) {
                counted.set(i, Presence.VOTING);
            }
        }
        return new CellHealth(counted);
    }

    /** How many more members, whichever they are, a cell that commits can lose. */
    public int slack() {
        int unwitnessed = Math.max(0, count(Presence.UNWITNESSED) - 1);
        return Math.max(0, count(Presence.VOTING) + unwitnessed - Seat.MAJORITY);
    }

    /** From 0 to 7, such that a cell commits with 4 or more. Members with unproven disks count for what they are worth. */
    public int healthyMembers() {
        return commits() ? Seat.MAJORITY + slack() : count(Presence.VOTING);
    }

    /**
     * The position of the member that counts the cell, or -1. It is the first that votes, or else the first that runs: a
     * node that has just rebooted may be behind.
     */
    public int counter() {
        int voting = members.indexOf(Presence.VOTING);
        return voting >= 0
                ? voting
                : members.stream().map(Presence::isUnproven).toList().indexOf(true);
    }
}
