package dev.tidepool.inventory;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.driver.Tally;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the members that saved a change are a quorum of their cell. A read does not show that, as those that
 * missed the change may answer it. Nor do their names, as a node may have saved it on a disk that has no seat.
 * Its own disk may be back by now, so a revocation goes with the question.
 */
final class InformedQuorum {
    private final Rpc rpc;
    private final Consumer<Boolean> done;
    private final Map<Integer, @Nullable AcceptorState> replies = new HashMap<>();
    private CellState newest;
    private boolean ended;

    /** {@code done} runs once, and may do so at once. */
    static Listing.QuorumCheck without(Rpc rpc, Set<Integer> unaware, List<Entry> revocations) {
        return (read, timeoutNs, done) ->
                new InformedQuorum(rpc, read, done).seekWithout(unaware, revocations, timeoutNs);
    }

    private InformedQuorum(Rpc rpc, CellState read, Consumer<Boolean> done) {
        this.rpc = rpc;
        this.newest = read;
        this.done = done;
    }

    private void seekWithout(Set<Integer> unaware, List<Entry> revocations, long timeoutNs) {
        List<Integer> informed = newest.membership().nodes().stream()
                .filter(node -> !unaware.contains(node))
                .toList();
        if ((informed.size() == Seat.PER_CELL && revocations.isEmpty()) || informed.size() < Seat.MAJORITY) {
            done.accept(informed.size() == Seat.PER_CELL);
            return;
        }
        var read = new InformedRead(revocations, newest.cell(), newest.slot());
        for (int node : informed) {
            Consumer<@Nullable AcceptorState> heard = reply -> take(node, reply, informed.size());
            if (revocations.isEmpty()) {
                rpc.ask(List.of(node), Consensus.PREPARE, Priority.CLIENT, read.asRead(), timeoutNs, heard);
            } else {
                rpc.ask(List.of(node), InformedRead.METHOD, Priority.CLIENT, read, timeoutNs, heard);
            }
        }
    }

    private void take(int node, @Nullable AcceptorState reply, int asked) {
        replies.put(node, reply);
        CellState shown = reply == null ? null : reply.state();
        if (shown != null && shown.slot() > newest.slot()) {
            newest = shown;
        }
        boolean reached = new Tally(newest, replies::get).answered();
        if (!ended && (reached || replies.size() == asked)) {
            ended = true;
            done.accept(reached);
        }
    }
}
