package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Judges a stop for the cells that this node has in quarantine, whose other members take it for a voter. If the whole node
 * counted as down, one such cell would bar every step of the rollout that is to mend it.
 */
record QuarantinedCells(Replicas replicas, Rpc rpc, World world, CellCount share) {
    private static final int CELLS_AT_ONCE = 32;

    void count(Runnable done) {
        List<Long> cells = world.isOfAStop() ? replicas.quarantine().cells() : List.of();
        BoundedWork.over(cells, CELLS_AT_ONCE, this::begin, done);
    }

    private void begin(long cell, Runnable done) {
        CellState head = replicas.head(cell);
        if (head == null) {
            share.impact.example(replicas.quarantine().nameOf(cell));
            rpc.scheduler().soon(done);
        } else {
            askMembers(head, done);
        }
    }

    private void askMembers(CellState known, Runnable done) {
        List<Integer> members =
                known.membership().nodes().stream().filter(world::answers).toList();
        Holding.ask(rpc, known.cell(), members, Priority.BACKGROUND, held -> {
            CellState newest = known;
            for (Holding holding : held.values()) {
                CellState state = holding.replica().state();
                if (state != null && state.generation() >= newest.generation() && state.slot() > newest.slot()) {
                    newest = state;
                }
            }
            if (newest.generation() > known.generation()) {
                askMembers(newest, done);
            } else {
                judge(newest, held);
                done.run();
            }
        });
    }

    private void judge(CellState state, Map<Integer, Holding> held) {
        if (state.deleted()) {
            share.visit(state);
        } else if (state.membership().nodes().contains(replicas.node())) {
            Judgement asCounted = world.judge(state);
            if (share.isMine(asCounted)) {
                asCounted.addTo(share.impact);
            }
            if (asCounted.then().commits()
                    && share.isFirst(state, node -> Holding.QUARANTINED.equals(held.get(node)))) {
                correct(state, held);
            }
        }
    }

    /** Adds what the count misses by taking these members for voters. A stop that takes no voter costs no slack. */
    private void correct(CellState state, Map<Integer, Holding> held) {
        List<Integer> mute = state.membership().nodes().stream()
                .filter(node -> held.getOrDefault(node, Holding.QUARANTINED).equals(Holding.QUARANTINED))
                .toList();
        Judgement found = world.judge(state, List.of(), mute);
        if (!found.now().commits()) {
            share.impact.count(Count.STUCK_ALREADY);
        }
        // Silent members may be voting, so only a majority's own word proves that the stop can do no more harm.
        boolean provenStuck = Collections.frequency(held.values(), Holding.QUARANTINED) >= Seat.MAJORITY;
        if (!provenStuck && !found.then().equals(found.now())) {
            share.impact.count(found.margin());
            if (found.margin() == Count.LOSE_QUORUM) {
                share.impact.example(state.name());
            }
        }
    }
}
