package dev.tidepool.repair.gc;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Rpc;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Seats granted for a creation whose state never came. They bear no name to ask the catalog about. But a cell enters
 * the catalog only once four nodes hold its state, so if all but three say that they have none, it never did.
 */
public final class OrphanSeatGc {

    /** Those past it are found again by the scrub. */
    private static final int MAX_CELLS = 4_096;

    private final Replicas replicas;
    private final Rpc rpc;
    private final Roster roster;
    private final Set<Long> waiting = new LinkedHashSet<>();
    private boolean searching;

    public OrphanSeatGc(Replicas replicas, Rpc rpc, Roster roster) {
        this.replicas = replicas;
        this.rpc = rpc;
        this.roster = roster;
    }

    public void add(long cell) {
        if (waiting.size() < MAX_CELLS) {
            waiting.add(cell);
        }
        searchSoon();
    }

    private void searchSoon() {
        if (!searching && !waiting.isEmpty()) {
            searching = true;
            rpc.scheduler().after(Pauses.BACKGROUND_GATHER_NS, () -> {
                List<SyncRequest.Known> cells = waiting.stream()
                        .map(cell -> new SyncRequest.Known(cell, -1))
                        .toList();
                waiting.clear();
                askNext(cells, roster.view().nodeIds().iterator(), 0);
            });
        }
    }

    /** {@code done} hears whether the node answered for all. */
    private void pull(int node, List<SyncRequest.Known> cells, Consumer<Boolean> done) {
        SyncRequest.askForStates(rpc, node, cells, Timeouts.SHORT_NS, reply -> {
            if (reply == null || reply.compared() == 0) {
                done.accept(false);
                return;
            }
            reply.news().forEach(news -> replicas.catchUp(news.cell(), news.state()));
            if (reply.compared() < cells.size()) {
                pull(node, cells.subList(reply.compared(), cells.size()), done);
            } else {
                done.accept(true);
            }
        });
    }

    private void askNext(List<SyncRequest.Known> cells, Iterator<Integer> nodes, int silent) {
        boolean conclusive = silent < Seat.MAJORITY && roster.ready();
        if (conclusive && nodes.hasNext()) {
            int node = nodes.next();
            pull(node, cells, all -> askNext(cells, nodes, silent + (all ? 0 : 1)));
            return;
        }
        // A founding that is run again makes the same cells, and counts on the seats that it was granted before.
        boolean orphaned = conclusive && Shards.allRecorded(roster.view());
        for (SyncRequest.Known known : cells) {
            if (orphaned && replicas.state(known.cell()) == null) {
                replicas.drop(known.cell());
            }
        }
        searching = false;
        searchSoon();
    }
}
