package dev.tidepool.refill;

import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** What a cell's present members, and those that a swap names, have said of the slot in which that swap is open. */
final class SwapInquiry {
    private final long slot;
    private final long generation;
    private final boolean anchored;
    private final List<Seat> present;
    private final Map<Integer, AcceptorState> replies = new HashMap<>();

    SwapInquiry(long slot, Membership members, boolean anchored) {
        this.slot = slot;
        this.anchored = anchored;
        generation = members.generation();
        present = members.seats();
    }

    void heard(int node, AcceptorState reply) {
        replies.put(node, reply);
    }

    boolean leavesAQuorum(List<Seat> left) {
        return left.stream().filter(this::hasHeard).count() >= Seat.MAJORITY;
    }

    /** Whether the seat has answered, and would outlast the swap. One that was only offered shows no more than its row. */
    private boolean hasHeard(Seat seat) {
        AcceptorState reply = replies.get(seat.node());
        if (reply == null || reply.slot() < 0) {
            return false;
        }
        return !present.contains(seat)
                || (seat.equals(reply.seat())
                        && (anchored || !reply.boots().fills().in(generation).isClaimedAmong(seat, present)));
    }

    /** Whether the members that have not voted may be a quorum, now or once the silent ones are back. */
    boolean mayGoRound(IntPredicate mayYetAnswer) {
        var free = new ArrayList<AcceptorState>();
        int mayReturn = 0;
        for (Seat seat : present) {
            AcceptorState reply = replies.get(seat.node());
            if (reply == null) {
                mayReturn += mayYetAnswer.test(seat.node()) ? 1 : 0;
            } else if (seat.equals(reply.seat()) && isFree(reply)) {
                free.add(reply);
            }
        }
        return mayReturn > 0 ? free.size() + mayReturn >= Seat.MAJORITY : new Tally(slot, generation, free).answered();
    }

    /** Any other value may be vetoed too, and a proposer then leaves out the voters of both. */
    private boolean isFree(AcceptorState reply) {
        Vote vote = reply.highestKnown();
        return reply.slot() < slot || (reply.slot() == slot && (vote == null || vote.equals(Vote.TAKEOVER)));
    }
}
