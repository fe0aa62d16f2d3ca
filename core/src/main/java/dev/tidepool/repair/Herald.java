package dev.tidepool.repair;

import dev.tidepool.catalog.Catalog;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.member.Replicas;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tells the catalog of moves, until it has written them. Once a cell's former members are gone, nothing else leads to
 * it. So a move that leaves few of them is told by one who leaves and by one who comes, besides its driver.
 */
final class Herald implements Replicas.Listener {
    /** After the publisher has given up, or had no room. */
    private static final long RETRY_NS = 5 * Scheduler.SECOND;

    private final int self;
    private final Catalog catalog;
    private final Scheduler scheduler;
    private final Outlook outlook;

    /** By cell, the generation that the catalog has yet to write. There is at most one for each of the node's rows. */
    private final Map<Long, Long> unwritten = new HashMap<>();

    Herald(Parts parts, Outlook outlook) {
        this.outlook = outlook;
        self = parts.replicas().node();
        catalog = parts.catalog();
        scheduler = parts.rpc().scheduler();
    }

    int unwrittenMoves() {
        return unwritten.size();
    }

    /** The members of a shard tell the roster themselves. */
    void announce(CellState moved) {
        if (!moved.isSystem() && unwritten.getOrDefault(moved.cell(), -1L) < moved.generation()) {
            unwritten.put(moved.cell(), moved.generation());
            publish(moved);
        }
    }

    @Override
    public void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        if (old != null && old.generation() != state.generation() && mustAnnounce(old, state)) {
            announce(state);
        }
    }

    private boolean mustAnnounce(CellState old, CellState state) {
        List<Integer> former = old.membership().nodes();
        List<Integer> members = state.membership().nodes();
        List<Integer> newcomers =
                members.stream().filter(node -> !former.contains(node)).toList();
        long staying = members.stream()
                .filter(node -> former.contains(node) && outlook.now().isUsable(node))
                .count();
        // The first in line is mostly the driver. But a driver that timed out does not know that its swap was decided.
        return !newcomers.isEmpty()
                && staying < Seat.MAJORITY
                && (newcomers.get(0) == self || new Checkup(old, outlook.now()).turnOf(self) == 0);
    }

    private void publish(CellState moved) {
        catalog.publish(moved.name(), moved.location(), written -> {
            if (written) {
                unwritten.remove(moved.cell(), moved.generation());
            } else if (unwritten.getOrDefault(moved.cell(), -1L) == moved.generation()) {
                scheduler.after(RETRY_NS, () -> publish(moved));
            }
        });
    }
}
