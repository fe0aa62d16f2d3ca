package dev.tidepool.refill;

import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/** One read of a cell at its present members and at those that a swap names. */
final class SwapInquiry {
    private final long slot;
    private final long generation;
    private final boolean anchored;
    private final List<Seat> present;
    private final Map<Integer, AcceptorState> replies = new HashMap<>();
    private int awaited;

    SwapInquiry(Rpc rpc, ReplicaRow row, Membership next, long timeoutNs) {
        slot = row.slot();
        generation = row.generation();
        anchored = row.isAnchored();
        present = List.copyOf(row.seats());
        var nodes = new TreeSet<>(next.nodes());
        present.forEach(seat -> nodes.add(seat.node()));
        awaited = nodes.size();
        var read = new Prepare(row.cell(), Long.MAX_VALUE, Ballot.NONE, 0, null, null);
        for (int node : nodes) {
            rpc.ask(List.of(node), Consensus.PREPARE, Priority.CLIENT, read, timeoutNs, reply -> {
                awaited--;
                if (reply != null) {
                    replies.put(node, reply);
                }
            });
        }
    }

    /** Whether the seat has answered, and would outlast the swap. One that was only offered shows no more than its row. */
    boolean hasHeard(Seat seat) {
        AcceptorState reply = replies.get(seat.node());
        if (reply == null || reply.slot() < 0) {
            return false;
        }
        return !present.contains(seat)
                || (seat.equals(reply.seat())
                        && (anchored || !reply.boots().fills().in(generation).isClaimedAmong(seat, present)));
    }

    /** Whether the members that have not voted may be a quorum, now or once the silent ones are back. */
    boolean mayGoRound(IntPredicate isGivenUp) {
        var free = new ArrayList<AcceptorState>();
        int mayReturn = 0;
        for (Seat seat : present) {
            AcceptorState reply = replies.get(seat.node());
            if (reply == null) {
                mayReturn += awaited > 0 || !isGivenUp.test(seat.node()) ? 1 : 0;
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
