package dev.tidepool.repair;

import dev.tidepool.cell.CellState;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.store.Table;

/**
 * Keeps a draining node from looking empty while it may be the only way to a cell. A restart forgets which moves the
 * catalog has written, so every forwarding pointer is announced once more when a drain begins or is resumed.
 */
final class Departure {
    private static final int SLICE_ROWS = 128;
    private static final long SLICE_PAUSE_NS = 10 * Scheduler.MS;

    private final Parts parts;
    private final Herald herald;
    private final Stocktake stocktake;

    private boolean sweeping;
    private boolean swept;

    Departure(Parts parts, Outlook outlook, Herald herald, Stocktake stocktake) {
        this.parts = parts;
        this.herald = herald;
        this.stocktake = stocktake;
        outlook.onChange((before, after) -> {
            swept &= draining();
            if (draining() && !swept && !sweeping) {
                sweeping = true;
                sweepFrom(0);
            }
        });
    }

    /** What is left to do besides giving up seats. It is not 0 before the node knows what it holds. */
    int looseEnds() {
        if (!draining()) {
            return 0;
        }
        boolean counted = !stocktake.counts().fitness.equals(Fitness.UNKNOWN);
        return herald.unwrittenMoves() + (swept && counted ? 0 : 1);
    }

    private boolean draining() {
        return parts.roster().view().role(parts.replicas().node()) == NodeRole.DRAINING;
    }

    private void sweepFrom(long cursor) {
        long next = parts.store().scan(Table.REPLICAS, cursor, SLICE_ROWS, (cell, row) -> {
            Replica replica = Replica.decode(row);
            CellState state = replica.state();
            if (state != null
                    && !state.deleted()
                    && replica.seat(parts.replicas().node()) == null) {
                herald.announce(state);
            }
        });
        sweeping = next != 0;
        swept = !sweeping && draining();
        if (sweeping) {
            parts.rpc().scheduler().after(SLICE_PAUSE_NS, () -> sweepFrom(next));
        }
    }
}
