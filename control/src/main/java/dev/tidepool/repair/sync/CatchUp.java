package dev.tidepool.repair.sync;

import dev.tidepool.antientropy.PartnerSync;
import dev.tidepool.antientropy.SyncRequest;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Diagnosis;
import dev.tidepool.health.Health;
import dev.tidepool.health.Pacer;
import dev.tidepool.health.Returns;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.detect.ClusterView.SeatHealth;
import dev.tidepool.repair.detect.ClusterViewTracker;
import dev.tidepool.roster.Roster;
import dev.tidepool.store.Store;
import dev.tidepool.store.Trust;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** After a start or an absence, compares every row with two other members': that brings missed writes and lost seats. */
public final class CatchUp {
    /** The second makes up for one that is behind too, or does not answer. */
    private static final int PARTNERS = 2;

    private static final long SLICE_COST_NS = Scheduler.MS;

    private final Replicas replicas;
    private final StateRelay relay;
    private final Roster roster;
    private final ClusterViewTracker cluster;
    private final Pacer pacer;
    private final PartnerSync partners;
    private final Trust trust;
    private boolean wanted;
    private boolean running;

    public CatchUp(
            Store store,
            Replicas replicas,
            Scheduler scheduler,
            StateRelay relay,
            Roster roster,
            Health health,
            ClusterViewTracker cluster,
            Pacer pacer) {
        this.replicas = replicas;
        this.relay = relay;
        this.roster = roster;
        this.cluster = cluster;
        this.pacer = pacer;
        partners = new PartnerSync(store, replicas, health, scheduler, new StatesOnly());
        trust = replicas.trust();
        wanted = !trust.isRejoining();
        int self = replicas.node();
        // A paused or cut-off node hears afterwards that it was found silent, and overrides that a moment later.
        health.onChange(node -> {
            wanted |= node == self && health.diagnosis(self) != Diagnosis.FIT;
            // A twin that took the name may have claimed the seats too, which only the partners can tell.
            wanted |= node == self && health.incarnation(self) != trust.incarnation();
            scheduler.soon(this::startIfWanted);
        });
        cluster.onChange((before, after) -> {
            wanted |= after.cutOff();
            startIfWanted();
        });
    }

    public boolean behind() {
        return wanted || running;
    }

    /** While a zone returns, each of its nodes has several reasons to catch up, and one round after them will do. */
    private void startIfWanted() {
        // Rejoining asks all partners about all rows, and waits for those that are silent.
        wanted &= !trust.isRejoining();
        if (wanted
                && !running
                && cluster.now().usableCount() > 0
                && cluster.now().returns() != Returns.UNDER_WAY) {
            wanted = false;
            running = true;
            partners.catchUp(() -> {
                running = false;
                startIfWanted();
            });
        }
    }

    private final class StatesOnly implements PartnerSync.Mode {
        @Override
        public List<Integer> partnersAmong(List<Seat> seats) {
            var ranked = new TreeMap<Long, Integer>();
            for (Seat seat : seats) {
                if (seat.node() != roster.self().id() && cluster.now().isUp(seat.node())) {
                    ranked.put(rankOf(seat), seat.node());
                }
            }
            return new ArrayList<>(ranked.values()).subList(0, Math.min(PARTNERS, ranked.size()));
        }

        /**
         * A stale member may have been wiped, and a node of this one's rack may have been away with it. Otherwise the
         * order is this node's own and the same for all cells, which fills the requests.
         */
        private long rankOf(Seat seat) {
            NodeInfo partner = roster.view().node(seat.node());
            long stale = cluster.now().of(seat) == SeatHealth.STALE ? 2 : 0;
            long sameRack =
                    partner == null || partner.site().equals(roster.self().site()) ? 1 : 0;
            return ((stale + sameRack) << Integer.SIZE)
                    + Integer.toUnsignedLong(seat.node() ^ roster.self().id());
        }

        @Override
        public SyncRequest.Known known(long cell) {
            return SyncRequest.Known.in(replicas, cell);
        }

        @Override
        public void ask(
                int node, List<SyncRequest.Known> cells, long patienceNs, Consumer<SyncRequest.@Nullable Reply> done) {
            relay.ask(node, cells, patienceNs, done);
        }

        /** The news of its next swaps will not come either. */
        @Override
        public boolean needsMoreOf(int node, long cell) {
            return relay.isStillCutFrom(node);
        }

        @Override
        public void pause(Runnable nextSlice) {
            pacer.pause(Pauses.BACKGROUND_SLICE_NS, SLICE_COST_NS, nextSlice);
        }
    }
}
