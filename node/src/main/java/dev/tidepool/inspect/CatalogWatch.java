package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.driver.Driver;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.health.Health;
import dev.tidepool.health.Pacer;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.member.Replica;
import dev.tidepool.member.ReplicaRow;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.repair.Repair;
import dev.tidepool.roster.RosterListener;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts the cells that no member can, because none is left. Only the catalog still knows of those, so each node keeps
 * a {@link ShardAudit} of its share of the shards. Unless a command takes it, a seat vanishes only with a change to its
 * node. So a shard is audited whole once, and after that only for the volumes that list a node that has changed.
 */
final class CatalogWatch {
    /** Lets the changes of one outage gather. */
    private static final long DELAY_NS = 10 * Scheduler.SECOND;

    /** A silent rack has every node ask after dozens of cells. So 2,800 nodes begin within 28 s, and not at once. */
    private static final long STAGGER_NS_PER_NODE = 10 * Scheduler.MS;

    /** While cells are unseated, since this member may miss the write that ends that. */
    private static final long RECHECK_NS = 60 * Scheduler.SECOND;

    /** An entry that was out of date did not list the node whose change mattered. */
    private static final long WHOLE_AUDIT_NS = 3_600 * Scheduler.SECOND;

    /** The bytes of entries that are audited between pauses: some 400 volumes. */
    private static final int STRETCH_WEIGHT = 20_000;

    /** Unless somebody waits. */
    private static final long PAUSE_NS = 100 * Scheduler.MS;

    /** What a shard is charged on a loaded node. */
    private static final long SHARD_COST_NS = 5 * Scheduler.MS;

    /** A changed node puts a few volumes of each shard in doubt. They gather until a request carries about so many. */
    private static final int CELLS_PER_REQUEST = 32;

    /** Shards that need no audit, passed over in one turn of the loop. */
    private static final int SLICE_SHARDS = 128;

    private final Replicas replicas;
    private final Rpc rpc;
    private final Driver driver;
    private final Health health;
    private final Repair repair;
    private final RosterView roster;
    private final Scheduler scheduler;
    private final BitSet audited = new BitSet();
    private final Map<Integer, List<Judgement>> unseatedByShard = new TreeMap<>();
    private final Set<Integer> changedNodes = new HashSet<>();
    private final ArrayDeque<Runnable> awaitingNextPass = new ArrayDeque<>();
    private @Nullable Pass pass;
    private BooleanSupplier recovering = () -> false;
    private boolean allInDoubt;
    private boolean outdated;
    private boolean passPlanned;
    private long volumesAudited;
    private final Alarm recheck = new Alarm(this::outdate);

    CatalogWatch(Replicas replicas, Rpc rpc, Driver driver, RosterView roster, Health health, Repair repair) {
        this.replicas = replicas;
        this.rpc = rpc;
        this.driver = driver;
        this.health = health;
        this.repair = repair;
        this.roster = roster;
        scheduler = rpc.scheduler();
        health.onChange(node -> {
            changedNodes.add(node);
            outdate();
        });
        roster.listen(new RosterListener() {
            @Override
            public void shardMoved(int shard) {
                Location location = Objects.requireNonNull(roster.shard(shard));
                if (audited.get(shard)
                        || unseatedByShard.containsKey(shard)
                        || location.nodes().contains(replicas.node())) {
                    outdate();
                }
            }
        });
        replicas.listen(this::learned);
        auditWhole();
    }

    /** The cells that were last found to have no seat in sight. */
    Impact found() {
        var impact = new Impact();
        unseatedByShard.values().forEach(cells -> cells.forEach(cell -> cell.addTo(impact)));
        return impact;
    }

    long volumesAudited() {
        return volumesAudited;
    }

    /** A recovery may seal any cell at any moment, and may be killed before it makes the next. */
    void doubtAllWhile(BooleanSupplier recoveryRuns) {
        recovering = recoveryRuns;
    }

    void doubtAll() {
        allInDoubt = true;
        outdate();
    }

    /** Runs the task once {@link #found} takes in every change so far. */
    void whenCurrent(Runnable task) {
        // A loss is never told from memory: this member may have missed the write that recovered the volume.
        outdated |= pass == null && (found().get(Count.NEEDS_RECOVERY) > 0 || recovering.getAsBoolean());
        if (pass == null && !outdated) {
            task.run();
        } else if (pass != null && !outdated) {
            SharedWork.join(pass.waiters, task);
        } else {
            SharedWork.join(awaitingNextPass, task);
            begin();
        }
    }

    /** A shard that has moved may be another node's to audit, and one that is written may tell of a recovery. */
    private void learned(Replica before, Replica after) {
        CellState old = before.state();
        CellState state = Objects.requireNonNull(after.state());
        int shard = Shards.numberOf(state);
        if (shard >= 0
                && (old == null || old.generation() != state.generation() || unseatedByShard.containsKey(shard))) {
            outdate();
        }
    }

    private void auditWhole() {
        doubtAll();
        scheduler.after(WHOLE_AUDIT_NS, this::auditWhole);
    }

    private void outdate() {
        outdated = true;
        if (!passPlanned) {
            passPlanned = true;
            int turn = Math.max(0, Collections.binarySearch(roster.nodeIds(), replicas.node()));
            scheduler.after(
                    DELAY_NS + turn * STAGGER_NS_PER_NODE,
                    () -> repair.pacer().whenFree(Pacer.Rank.CHORE, () -> {
                        passPlanned = false;
                        begin();
                    }));
        }
    }

    private void begin() {
        if (pass == null && outdated) {
            outdated = false;
            if (allInDoubt || recovering.getAsBoolean()) {
                audited.clear();
            }
            allInDoubt = false;
            pass = new Pass();
            scheduler.after(Pauses.SLICE_NS, pass::step);
        }
    }

    /** One look at each shard. */
    private final class Pass {
        final ArrayDeque<Runnable> waiters = new ArrayDeque<>(awaitingNextPass);
        private final Set<Integer> changed = new HashSet<>(changedNodes);
        private final ShardAudit audit =
                new ShardAudit(replicas, roster, health, driver, new SeatSearch(rpc, roster), scheduler);
        private final List<ShardAudit.Part> parts = new ArrayList<>();
        private int sought;
        private int next;
        private int weight;

        Pass() {
            awaitingNextPass.clear();
            changedNodes.clear();
        }

        void step() {
            int shards = Shards.count(roster);
            for (int end = Math.min(shards, next + SLICE_SHARDS); next < end && weight < STRETCH_WEIGHT; ) {
                gather(next++);
            }
            Runnable then = next < shards ? this::pause : this::finish;
            if (next < shards && sought < CELLS_PER_REQUEST * roster.nodeIds().size()) {
                then.run();
                return;
            }
            List<ShardAudit.Part> batch = List.copyOf(parts);
            parts.clear();
            sought = 0;
            audit.run(batch, this::note, then);
        }

        private void pause() {
            boolean rests = weight >= STRETCH_WEIGHT && waiters.isEmpty() && awaitingNextPass.isEmpty();
            weight = weight >= STRETCH_WEIGHT ? 0 : weight;
            repair.pacer().pause(rests ? PAUSE_NS : Pauses.SLICE_NS, rests ? SHARD_COST_NS : 0, this::step);
        }

        private void gather(int shard) {
            Location location = health.cutOff() ? null : roster.shard(shard);
            ReplicaRow row = location != null && location.nodes().contains(replicas.node())
                    ? audit.rowIfSeated(location.cell())
                    : null;
            if (location == null || !audit.isMine(shard, location, row == null ? null : replicas.head(row.cell()))) {
                audited.clear(shard);
                unseatedByShard.remove(shard);
                return;
            }
            if (audited.get(shard) && changed.isEmpty() && !unseatedByShard.containsKey(shard)) {
                return;
            }
            CellState own = row == null ? null : replicas.state(row.cell());
            weight += ShardCounter.LEAST_WEIGHT + (own == null ? 0 : own.keys().sizeBytes());
            List<Page.Volume> cells = own == null
                    ? List.of(new Page.Volume(Shards.cellName(shard), location))
                    : audit.toSeek(own, inDoubt(shard));
            volumesAudited += cells.size();
            var part = new ShardAudit.Part(shard, own, cells);
            if (cells.isEmpty()) {
                note(part, List.of());
            } else {
                parts.add(part);
                sought += cells.size();
            }
        }

        private void note(ShardAudit.Part part, @Nullable List<Judgement> found) {
            CellState own = part.own();
            audited.set(part.shard(), found != null && own != null);
            if (found != null) {
                unseatedByShard.compute(part.shard(), (same, before) -> found.isEmpty() ? null : found);
            }
            if (found == null || (!found.isEmpty() && own != null && isOvertaken(own))) {
                outdate();
            }
        }

        private Predicate<Page.Volume> inDoubt(int shard) {
            boolean all = !audited.get(shard);
            Set<String> unseated = unseatedByShard.getOrDefault(shard, List.of()).stream()
                    .map(Judgement::name)
                    .collect(Collectors.toSet());
            return volume -> all
                    || unseated.contains(volume.name())
                    || !Collections.disjoint(changed, volume.location().nodes());
        }

        private boolean isOvertaken(CellState shard) {
            CellState now = replicas.state(shard.cell());
            return now != null && now.slot() > shard.slot();
        }

        private void finish() {
            pass = null;
            if (outdated) {
                outdate(); // The pass that was planned for it may have found this one in its way.
            } else if (!unseatedByShard.isEmpty() || recovering.getAsBoolean()) {
                recheck.after(scheduler, RECHECK_NS);
            }
            waiters.forEach(Runnable::run);
            if (!awaitingNextPass.isEmpty()) {
                begin();
            }
        }
    }
}
