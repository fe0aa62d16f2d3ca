package dev.tidepool.repair.gc;

import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.Roster;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.LogStore;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Seats granted for a creation whose state never came. They bear no name to ask the catalog about. But a cell enters
 * the catalog only once all seven seats have synced its state, so such a seat is itself the proof that it never did.
 *
 * <p>That does not hold for the seats that an earlier release left, whose creator may have been content with four. One of
 * those goes only if every node says that it has no state, since any that does say so may have lost its disk.
 */
public final class OrphanSeatGc {

    /** Those past it are found again by the scrub. */
    private static final int MAX_CELLS = 4_096;

    /** As many as a row holds, with room for their count. */
    private static final int MAX_INHERITED = LogStore.MOST_VALUE_BYTES / Long.BYTES - 1;

    /** In {@link Table#NODE}: the cells that had no state when this release first opened the log. */
    public static final long INHERITED_ROW = 18;

    private final Set<Long> inherited = new LinkedHashSet<>(0);
    private final Replicas replicas;
    private final Rpc rpc;
    private final Roster roster;
    private final Set<Long> waiting = new LinkedHashSet<>();
    private boolean searching;

    public OrphanSeatGc(Store store, Replicas replicas, Rpc rpc, Roster roster) {
        this.replicas = replicas;
        this.rpc = rpc;
        this.roster = roster;
        byte[] row = store.get(Table.NODE, INHERITED_ROW);
        if (row != null) {
            inherited.addAll(new WireReader(row).whole(in -> in.list(WireReader::int64)));
            return;
        }
        replicas.scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, bytes) -> {
            if (ReplicaRow.of(bytes, replicas.node()) == null && inherited.size() < MAX_INHERITED) {
                inherited.add(cell);
            }
        });
        store.put(
                Table.NODE,
                INHERITED_ROW,
                new WireWriter().list(List.copyOf(inherited), WireWriter::int64).toArray());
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

    private boolean mayBeInherited(long cell) {
        return inherited.contains(cell) || inherited.size() == MAX_INHERITED;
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
            if (orphaned && (silent == 0 || !mayBeInherited(known.cell())) && replicas.state(known.cell()) == null) {
                replicas.drop(known.cell());
            }
        }
        searching = false;
        searchSoon();
    }
}
