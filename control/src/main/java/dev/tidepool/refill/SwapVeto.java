package dev.tidepool.refill;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.env.Timeouts;
import dev.tidepool.health.Health;
import dev.tidepool.health.NodeState;
import dev.tidepool.health.Presence;
import dev.tidepool.member.KnownFills;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a member's vote from a swap that would end fills, unless it has seen that four seats stay. The proposer then
 * looks for a quorum without the swap's voters, and overrides the veto if it finds none. See journal/fills-across-a-swap.md.
 * An anchored cell keeps its fills, so there it asks only about a swap that seems to leave fewer.
 */
final class SwapVeto implements KnownFills.SwapJudge {
    private final Rpc rpc;
    private final Health health;
    private final Map<Subject, Reading> inquiries = new HashMap<>(0);

    private record Subject(long cell, long slot, Membership next) {}

    SwapVeto(Rpc rpc, Health health) {
        this.rpc = rpc;
        this.health = health;
    }

    @Override
    public boolean vetoes(Batch value, ReplicaRow row, Fills known, @Nullable Vote shown) {
        Membership next = value.seatsAfter(row.generation());
        if (next == null) {
            return false;
        }
        List<Seat> present = row.seats();
        var left = new ArrayList<>(next.seats());
        // One more vote of a voter's takes no way round from anybody.
        boolean isVoter = shown != null && next.equals(shown.value().seatsAfter(row.generation()));
        boolean endsFills = !row.isAnchored() && left.removeIf(seat -> known.isClaimedAmong(seat, present));
        if (!(endsFills || row.isAnchored()) || (isVoter && value.overridesVeto())) {
            return false;
        }
        UnaryOperator<Seat> asHeld = seat -> present.contains(seat) ? known.asHeld(seat) : seat;
        left.removeIf(seat -> !known.isClaimedAmong(seat, present) && stateOf(seat) == NodeState.DOWN);
        List<Seat> up = left.stream().map(asHeld).filter(this::seemsAlive).toList();
        if (up.size() >= Seat.MAJORITY && (!endsFills || isVoter || dropsOneAtMost(present, up, known))) {
            return false;
        }
        Reading reading = inquiries.computeIfAbsent(
                new Subject(row.cell(), row.slot(), next), subject -> new Reading(row, subject));
        if (reading.inquiry.leavesAQuorum(left)) {
            return false;
        }
        // With no way round the cell would be stuck where no tool sees it, while one that is lost can be recovered.
        // If all seven run, the voters or the others are a quorum.
        return !value.overridesVeto()
                || known.asHeld(present).stream().allMatch(this::seemsAlive)
                || reading.inquiry.mayGoRound(node -> reading.awaited > 0 || !health.isGivenUp(node));
    }

    /** It may be many seconds behind, and so proves no life. */
    private boolean seemsAlive(Seat seat) {
        return stateOf(seat) == NodeState.UP;
    }

    /** Without regard to fills. */
    private NodeState stateOf(Seat seat) {
        int node = seat.node();
        Presence ofDisk = Presence.of(
                seat, health.incarnation(node), health.standings(node).byIncarnation());
        return ofDisk == Presence.LOST ? NodeState.DOWN : health.state(node);
    }

    /** A way round takes a voter and four others. So if there is one, such a swap leaves four, whoever has died unnoticed. */
    private boolean dropsOneAtMost(List<Seat> present, List<Seat> left, Fills known) {
        return present.stream()
                        .filter(seat -> known.isClaimedAmong(seat, present) || seemsAlive(seat))
                        .filter(seat -> left.stream().noneMatch(stays -> stays.node() == seat.node()))
                        .count()
                <= 1;
    }

    /** Its findings outlast the proposer's next rounds, and are then sought anew. */
    private final class Reading {
        final SwapInquiry inquiry;
        int awaited;

        Reading(ReplicaRow row, Subject subject) {
            inquiry = new SwapInquiry(
                    row.slot(), new Membership(row.generation(), List.copyOf(row.seats())), row.isAnchored());
            long timeoutNs = rpc.answerTimes().patienceNs(Timeouts.SILENT_NS);
            rpc.scheduler().after(2 * timeoutNs, () -> inquiries.remove(subject));
            var nodes = new TreeSet<>(subject.next.nodes());
            nodes.addAll(row.nodes());
            awaited = nodes.size();
            var read = new Prepare(row.cell(), Long.MAX_VALUE, Ballot.NONE, 0, null, null);
            for (int node : nodes) {
                rpc.ask(List.of(node), Consensus.PREPARE, Priority.CLIENT, read, timeoutNs, reply -> {
                    awaited--;
                    if (reply != null) {
                        inquiry.heard(node, reply);
                    }
                });
            }
        }
    }
}
