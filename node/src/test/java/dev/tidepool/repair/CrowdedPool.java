package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.Shards;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.testing.SimCore;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Three zones whose nodes share cores with their neighbours, and serve clients. Half of the volumes span two zones. */
final class CrowdedPool {
    /** About what a packet costs a small virtual machine, with the wake-up and its share of a sync. */
    static final long SLOW_MESSAGE_NS = MS / 2;

    /** The same on a server. */
    static final long FAST_MESSAGE_NS = MS / 20;

    private static final int RACKS = 12;
    private static final long STEP_NS = SECOND / 4;

    final Pool pool;
    private final Map<Integer, SimCore> cores = new HashMap<>();
    private final Set<Integer> takenForDead = new HashSet<>();
    private final Set<Integer> stopped = new HashSet<>();
    private ClientLoad clients;
    private ClientLoad.Waits calm = new ClientLoad.Waits(0, 0, 0);

    /**
     * How a repair went.
     *
     * @param censuses one for each step
     * @param calm the clients' waits before it
     * @param busy their waits from its first swap to its end
     * @param takenForDead the nodes that some node found silent though they ran
     * @param cpuNs of all cores, for clients and heartbeats too
     */
    record Course(
            boolean ended,
            List<Census> censuses,
            ClientLoad.Waits calm,
            ClientLoad.Waits busy,
            int takenForDead,
            long messages,
            long cpuNs) {
        long tookNs() {
            return censuses.size() * STEP_NS;
        }

        /** The last step at which more than so many cells had fewer than four healthy members. */
        int lastStepWithoutMajority(int cells) {
            int step = censuses.size() - 1;
            while (step > 0 && censuses.get(step).cellsWithAtMost(3) <= cells) {
                step--;
            }
            return step;
        }
    }

    CrowdedPool(long seed, int nodes, int volumes, int nodesPerCore, long messageNs) {
        pool = new Pool(seed, nodes, RACKS, 3, volumes, Shards.countFor(volumes), v -> v / RACKS % 2 == 0 ? 3 : 1);
        SimCore core = null;
        for (int rack = 0; rack < RACKS; rack++) {
            for (int id : pool.idsIn(rack)) {
                core = core == null || cores.size() % nodesPerCore == 0 ? new SimCore(pool.clock, messageNs) : core;
                cores.put(id, core);
                pool.at(id).host().runOn(core);
                var health = pool.at(id).node().health();
                health.onChange(node -> {
                    if (health.diagnosis(node).silent() && !stopped.contains(node) && !stopped.contains(id)) {
                        takenForDead.add(node);
                    }
                });
            }
        }
        clients = new ClientLoad(pool, 0);
    }

    /** Starts the clients, and takes their waits with no repair. */
    CrowdedPool serve(int perSecond) {
        clients = new ClientLoad(pool, perSecond);
        pool.clock.runFor(3 * SECOND);
        calm = clients.take();
        return this;
    }

    /** The core is in another zone than the one that is rebooted. */
    CrowdedPool slowOneCore(int times) {
        coreOf(zone("z0").get(0).id()).slowDown(times);
        return this;
    }

    /** The nodes are of one zone, and die one after another. The time runs from the last death. */
    Course kill(int nodes, long apartNs, long limitNs) {
        List<NodeInfo> alive =
                zone("z1").stream().filter(node -> !stopped.contains(node.id())).toList();
        for (int i = 0; i < nodes; i++) {
            pool.clock.runFor(i == 0 ? 0 : apartNs);
            stopped.add(alive.get(i).id());
            pool.kill(alive.get(i).id());
        }
        return follow(this::isWhole, nodes == 1, limitNs);
    }

    /** Its switches lose power first, so every seat in it must be renewed. */
    Course rebootAZone(long limitNs) {
        return rebootAZone(0, limitNs);
    }

    /** Clients begin to ask once the zone's nodes have found each other. */
    Course rebootAZone(int requestsPerSecond, long limitNs) {
        cutPowerOfAZone();
        pool.clock.after(2 * SECOND, () -> clients = new ClientLoad(pool, requestsPerSecond));
        return follow(this::isWhole, true, limitNs);
    }

    void cutPowerOfAZone() {
        List<Integer> zone = zone("z1").stream().map(NodeInfo::id).toList();
        stopped.addAll(zone);
        pool.losePowerOutOfTouch(zone);
        pool.clock.runFor(5 * SECOND);
        for (int node : zone) {
            pool.start(node);
            pool.at(node).host().runOn(coreOf(node));
        }
    }

    Course drainHalfAZone(long limitNs) {
        List<NodeInfo> zone = zone("z2");
        var drained = new ArrayList<NodeInfo>();
        var change = new RosterChange();
        for (int i = 0; i < zone.size(); i++) {
            if (i / (RACKS / 3) % 2 == 0) {
                drained.add(zone.get(i));
                change.setRole(zone.get(i).name(), NodeRole.DRAINING);
            }
        }
        pool.change(change);
        return follow(() -> drained.stream().allMatch(this::isEmpty), true, limitNs);
    }

    private boolean isWhole() {
        return pool.census().cellsWithAtMost(6) == 0 && pool.whole();
    }

    private boolean isEmpty(NodeInfo node) {
        return pool.at(node.id()).node().repair().census().seats() == 0;
    }

    private Course follow(BooleanSupplier done, boolean fromFirstSwap, long limitNs) {
        var censuses = new ArrayList<Census>();
        long swapped = pool.census().swapped();
        long messages = messages();
        long cpuNs = cpuNs();
        boolean ended = false;
        for (long spentNs = 0; !ended && spentNs < limitNs; spentNs += STEP_NS) {
            if (fromFirstSwap && pool.census().swapped() == swapped) {
                clients.take();
                messages = messages();
                cpuNs = cpuNs();
            }
            pool.clock.runFor(STEP_NS);
            censuses.add(pool.census());
            ended = done.getAsBoolean();
        }
        return new Course(
                ended, censuses, calm, clients.take(), takenForDead.size(), messages() - messages, cpuNs() - cpuNs);
    }

    private long messages() {
        return pool.running.values().stream()
                .mapToLong(each -> each.host().messagesSent())
                .sum();
    }

    private long cpuNs() {
        return cores.values().stream().distinct().mapToLong(SimCore::usedNs).sum();
    }

    private SimCore coreOf(int node) {
        return Objects.requireNonNull(cores.get(node));
    }

    private List<NodeInfo> zone(String name) {
        return pool.infos.stream()
                .filter(node -> node.site().zone().equals(name))
                .toList();
    }
}
