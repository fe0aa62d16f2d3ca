package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.member.Replicas;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Judges a stop for the cells that this node has in quarantine, whose other members take it for a voter. If the whole node
 * counted as down, one such cell would bar every step of the rollout that is to mend it.
 */
record QuarantinedCells(Replicas replicas, Rpc rpc, Assessment assessment) {
    private static final int CELLS_AT_ONCE = 32;

    void count(Runnable done) {
        List<Long> cells = assessment.isOfAStop() ? replicas.quarantine().cells() : List.of();
        BoundedWork.over(cells, CELLS_AT_ONCE, this::begin, done);
    }

    private void begin(long cell, Runnable done) {
        CellState head = replicas.head(cell);
        if (head == null) {
            assessment.impact.example(replicas.quarantine().nameOf(cell));
            rpc.scheduler().soon(done);
        } else {
            askMembers(head, done);
        }
    }

    private void askMembers(CellState known, Runnable done) {
        List<Integer> members =
                known.membership().nodes().stream().filter(assessment::answers).toList();
        var cell = new InspectMethods.CellId(known.cell());
        FanOut.ask(rpc, members, InspectMethods.HOLDING, Priority.BACKGROUND, cell, Inspector.PATIENCE_NS, held -> {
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
        List<Integer> members = state.membership().nodes();
        if (state.deleted()) {
            assessment.judgeDeleted(state);
        } else if (members.contains(replicas.node())) {
            if (assessment.counterOf(state) == replicas.node()) {
                assessment.count(state);
            }
            boolean isFirst = members.stream()
                    .takeWhile(node -> node != replicas.node())
                    .noneMatch(node -> Holding.QUARANTINED.equals(held.get(node)));
            if (isFirst) {
                assessment.countWithout(
                        node -> held.getOrDefault(node, Holding.QUARANTINED).equals(Holding.QUARANTINED),
                        Collections.frequency(held.values(), Holding.QUARANTINED) >= Seat.MAJORITY,
                        state);
            }
        }
    }
}
