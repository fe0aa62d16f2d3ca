package dev.tidepool.witness;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.refill.SeatPoll;
import dev.tidepool.roster.Roster;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The seats of a disk that was away while its node ran on another. A recovery or a forced deletion took that other disk's
 * word that the node held nothing, so each of these seats votes only once the catalog has named its cell again.
 * If the catalog is silent, partners that still vote will do: either command would have ended their seats.
 */
public final class ReturnedSeats {
    /** In {@link Table#NODE} while some seat waits. A restart then asks about all of them again. */
    private static final long WAITING_ROW = 17;

    private static final int ASKED_AT_ONCE = 32;

    /** One may be on an old disk, or have yet to learn that it has returned too. */
    private static final int PARTNERS_NEEDED = 2;

    private final Store store;
    private final Replicas replicas;
    private final Roster roster;
    private final CatalogClient catalog;
    private final Rpc rpc;
    private final Set<Long> waiting = new LinkedHashSet<>(0);

    /** Those of them that the catalog has yet to answer for. */
    private final Set<Long> unasked = new LinkedHashSet<>(0);

    /** The witnesses that heard the other disk, until the roster has been level with one. The other peers may all be back too. */
    private final Set<Integer> informants = new LinkedHashSet<>(0);

    private final Alarm nextRound = new Alarm(this::beginRound);
    private boolean asking;
    private boolean doubted;

    public ReturnedSeats(
            Store store,
            Replicas replicas,
            DiskTrust trust,
            DiskCheck check,
            Roster roster,
            CatalogClient catalog,
            Rpc rpc) {
        this.store = store;
        this.replicas = replicas;
        this.roster = roster;
        this.catalog = catalog;
        this.rpc = rpc;
        replicas.sitOutWhere(cell -> !waiting.isEmpty() && waiting.contains(cell));
        check.onOtherDisk(witness -> {
            informants.add(witness);
            doubtAll();
        });
        roster.gossip().onLevel(peer -> {
            if (informants.contains(peer)) {
                informants.clear();
            }
        });
        roster.view().listen(new RosterListener() {
            @Override
            public void incarnationChanged(int node) {
                if (node == replicas.node() && trust.ranElsewhere(roster.view().incarnation(node))) {
                    doubtAll();
                }
            }
        });
        if (store.get(Table.NODE, WAITING_ROW) != null) {
            doubtAll();
        }
    }

    /** Whether some seat may yet be let in, so that stopping another node would cost its cell more than it seems to. */
    public boolean awaitCatalog() {
        return !unasked.isEmpty();
    }

    /** Once is enough for a run, since a recovery that comes later asks this process. */
    private void doubtAll() {
        if (doubted) {
            return;
        }
        doubted = true;
        replicas.scan(Table.REPLICAS, 0, Integer.MAX_VALUE, (cell, bytes) -> {
            waiting.add(cell); // Also if the row throws.
            if (!mayVote(bytes)) {
                waiting.remove(cell);
            }
        });
        unasked.addAll(waiting);
        if (!waiting.isEmpty()) {
            store.put(Table.NODE, WAITING_ROW, new byte[1]);
        }
        nextRound.soon(rpc.scheduler());
    }

    /** An offer counts, since it may have been decided unheard. */
    private boolean mayVote(byte[] bytes) {
        ReplicaRow row = ReplicaRow.of(bytes, replicas.node());
        return (row != null && replicas.standing(row) != Standing.VOID)
                || Replica.readGrants(new WireReader(bytes)).stream()
                        .anyMatch(grant -> replicas.trust().standing(grant.incarnation()) != Standing.VOID);
    }

    /** A shard's seats are judged in every round, as the look-ups that are under way may need their votes. */
    private void beginRound() {
        informants.forEach(roster.gossip()::pullFrom);
        int shards = Shards.count(roster.view());
        var byShard = new TreeMap<Integer, List<CellState>>();
        for (long cell : List.copyOf(waiting)) {
            CellState head = replicas.head(cell);
            if (store.get(Table.REPLICAS, cell) == null || (head != null && head.deleted())) {
                letIn(cell);
            } else if (head == null || replicas.leftovers().has(cell)) {
                unasked.remove(cell);
            } else if (head.isSystem()) {
                if (informants.isEmpty() && roster.freshness().isCrossChecked()) {
                    judge(cell, roster.view().shard(Shards.numberOf(head)));
                }
            } else if (!asking && shards > 0) {
                byShard.computeIfAbsent(Shards.keyOf(head.name()) % shards, shard -> new ArrayList<>())
                        .add(head);
            }
        }
        if (!byShard.isEmpty()) {
            asking = true;
            BoundedWork.over(List.copyOf(byShard.values()), ASKED_AT_ONCE, this::ask, this::askPartners);
        }
        if (waiting.isEmpty()) {
            store.remove(Table.NODE, WAITING_ROW);
        } else {
            nextRound.after(rpc.scheduler(), awaitCatalog() ? Timeouts.BRIEF_NS : Pauses.CHORE_RETRY_NS);
        }
    }

    private void ask(List<CellState> ofShard, Runnable done) {
        List<CellState> page = ofShard.subList(0, Math.min(ofShard.size(), Amend.MAX_AMENDMENTS));
        List<String> names = page.stream().map(CellState::name).toList();
        catalog.lookUp(names, true, Priority.CLIENT, Timeouts.USUAL_NS, reply -> {
            Entries entries = reply.answer();
            for (int i = 0; entries != null && i < page.size(); i++) {
                judge(page.get(i).cell(), entries.list().get(i).location());
            }
            if (entries != null && page.size() < ofShard.size()) {
                ask(ofShard.subList(page.size(), ofShard.size()), done);
            } else {
                done.run();
            }
        });
    }

    private void askPartners() {
        var byPartner = new TreeMap<Integer, List<ReplicaRow>>();
        for (long cell : unasked) {
            ReplicaRow row = replicas.quarantine().callOrNull(cell, () -> replicas.row(cell));
            if (row != null && !row.isSystem()) {
                row.seats()
                        .forEach(seat -> byPartner
                                .computeIfAbsent(seat.node(), node -> new ArrayList<>())
                                .add(row));
            }
        }
        byPartner.remove(replicas.node());
        var voters = new HashMap<Long, Integer>();
        LongConsumer count = cell -> {
            if (voters.merge(cell, 1, Integer::sum) == PARTNERS_NEEDED) {
                letIn(cell);
            }
        };
        BoundedWork.over(
                List.copyOf(byPartner.entrySet()),
                ASKED_AT_ONCE,
                (partner, next) -> SeatPoll.ask(rpc, partner.getKey(), partner.getValue(), count, next),
                () -> asking = false);
    }

    /** A cell that is not named stays out, and is asked about again until the clean-up has set it aside. */
    private void judge(long cell, @Nullable Location listed) {
        if (listed != null && listed.cell() == cell) {
            letIn(cell);
        } else {
            unasked.remove(cell);
            replicas.leftovers().doubt(cell);
        }
    }

    private void letIn(long cell) {
        waiting.remove(cell);
        unasked.remove(cell);
    }
}
