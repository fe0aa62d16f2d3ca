package dev.tidepool.repair.sync;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.CellState;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.batch.Links;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks after the cells that this node cannot mend because most members are out of its reach. They may have been mended
 * without it, and it would go on counting them as short. It sends one request at a time.
 */
public final class MissedSwaps {

    /** Those past it come again, as their swaps are tried again. */
    private static final int MOST_CELLS = 2_048;

    private final Rpc rpc;
    private final Replicas replicas;
    private final Links links;
    private final StateRelay relay;

    /** The nodes that may know more of each cell, oldest cell first. */
    private final Map<Long, List<Integer>> cells = new LinkedHashMap<>(0);

    private boolean due;

    public MissedSwaps(Rpc rpc, Replicas replicas, Links links, StateRelay relay) {
        this.rpc = rpc;
        this.replicas = replicas;
        this.links = links;
        this.relay = relay;
    }

    /** For a cell whose swap could not begin. Another driver would have planned the same nodes, so a newcomer may know too. */
    public void suspect(CellState state, List<Integer> planned) {
        if (cells.size() < MOST_CELLS && state.membership().nodes().stream().anyMatch(links::isOutOfReach)) {
            cells.put(state.cell(), planned);
            askSoon();
        }
    }

    private void askSoon() {
        if (!due && !cells.isEmpty()) {
            due = true;
            rpc.scheduler().after(Pauses.BACKGROUND_GATHER_NS, this::ask);
        }
    }

    /** The oldest cell picks the partner, which is also asked about the others that it is in. */
    private void ask() {
        Integer partner = null;
        var known = new ArrayList<SyncRequest.Known>();
        var each = cells.entrySet().iterator();
        while (each.hasNext() && known.size() < SyncRequest.FEW_CELLS) {
            Map.Entry<Long, List<Integer>> cell = each.next();
            CellState state = replicas.state(cell.getKey());
            if (state != null && partner == null) {
                partner = anyToAsk(cell.getValue());
            }
            if (state == null || partner == null) {
                each.remove();
            } else if (cell.getValue().contains(partner)) {
                known.add(new SyncRequest.Known(state.cell(), state.slot()));
                each.remove();
            }
        }
        if (partner == null) {
            due = false;
            return;
        }
        relay.ask(partner, known, Timeouts.SHORT_NS, reply -> {
            if (reply != null) {
                reply.news().forEach(news -> replicas.catchUp(news.cell(), news.state()));
            }
            due = false;
            askSoon();
        });
    }

    private @Nullable Integer anyToAsk(List<Integer> nodes) {
        List<Integer> calm = nodes.stream().filter(relay::mayAnswer).toList();
        return calm.isEmpty() ? null : calm.get(rpc.random().nextInt(calm.size()));
    }
}
