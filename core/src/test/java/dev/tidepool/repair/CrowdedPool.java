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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** Three zones whose nodes share cores with others of their rack. Half of the volumes span two zones. */
final class CrowdedPool {
    private static final int RACKS = 12;
    private static final int NODES_PER_CORE = 4;
    /** About what a packet costs a small virtual machine, with the wake-up and its share of a sync. */
    private static final long MESSAGE_NS = MS / 2;

    private static final long STEP_NS = SECOND / 4;
    /** The census says nothing of a change until the nodes have heard of it. */
    private static final long LEAST_NS = 5 * SECOND;

    final Pool pool;
    private final Map<Integer, SimCore> cores = new HashMap<>();

    /**
     * How a repair went.
     *
     * @param censuses one for each step
     * @param waitsNs for the cores of the zone concerned, shortest first
     */
    record Course(boolean ended, List<Census> censuses, List<Long> waitsNs) {
        long tookNs() {
            return censuses.size() * STEP_NS;
        }

        long waitNs(int percentile) {
            return waitsNs.get(waitsNs.size() * percentile / 100);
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

    CrowdedPool(long seed, int nodes, int volumes) {
        pool = new Pool(seed, nodes, RACKS, 3, volumes, Shards.countFor(volumes), v -> v / RACKS % 2 == 0 ? 3 : 1);
        for (int rack = 0; rack < RACKS; rack++) {
            List<Integer> ids = pool.idsIn(rack);
            for (int i = 0; i < ids.size(); i++) {
                SimCore core = i % NODES_PER_CORE == 0 ? new SimCore(pool.clock, MESSAGE_NS) : coreOf(ids.get(i - 1));
                cores.put(ids.get(i), core);
                pool.at(ids.get(i)).host().runOn(core);
            }
        }
    }

    /** The core is in another zone than the one that is rebooted. */
    void slowOneCore(int times) {
        coreOf(zone("z0").get(0).id()).slowDown(times);
    }

    /** Its switches lose power first, so every seat in it must be renewed. */
    Course rebootAZone(long limitNs) {
        List<NodeInfo> zone = zone("z1");
        pool.losePowerOutOfTouch(zone.stream().map(NodeInfo::id).toList());
        pool.clock.runFor(5 * SECOND);
        for (NodeInfo node : zone) {
            pool.start(node.id());
            pool.at(node.id()).host().runOn(coreOf(node.id()));
        }
        return follow(zone, () -> pool.census().cellsWithAtMost(6) == 0 && pool.whole(), limitNs);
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
        return follow(zone, () -> drained.stream().allMatch(this::isEmpty), limitNs);
    }

    private boolean isEmpty(NodeInfo node) {
        return pool.at(node.id()).node().repair().census().seats() == 0;
    }

    private Course follow(List<NodeInfo> zone, BooleanSupplier done, long limitNs) {
        var censuses = new ArrayList<Census>();
        var waitsNs = new ArrayList<Long>();
        boolean ended = false;
        for (long spentNs = 0; !ended && spentNs < limitNs; spentNs += STEP_NS) {
            pool.clock.runFor(STEP_NS);
            censuses.add(pool.census());
            zone.forEach(node -> waitsNs.add(coreOf(node.id()).queueNs()));
            ended = spentNs >= LEAST_NS && done.getAsBoolean();
        }
        waitsNs.sort(null);
        return new Course(ended, censuses, waitsNs);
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
