package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.catalog.Shards;
import dev.tidepool.health.Health;
import dev.tidepool.health.HealthSettings;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimCore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A zone loses power, and its machines of one core and three nodes start one by one. One in 33 stays dead. */
final class ZoneReboot {
    private static final int RACKS = 12;
    private static final int NODES_PER_MACHINE = 3;
    private static final int ONE_DEAD_IN = 33;

    final Pool pool;
    final List<Machine> zone = new ArrayList<>();
    final List<Machine> others = new ArrayList<>();

    /** Those that start on empty disks. */
    final List<Machine> wiped = new ArrayList<>();

    private final SplittableRandom random;
    private int wrongVerdicts;

    record Machine(SimCore core, List<Integer> nodes) {}

    /** Three in ten volumes span two zones. */
    ZoneReboot(long seed, int nodes, int volumes, long messageNs) {
        random = new SplittableRandom(Seeds.shifted(seed));
        int shards = Shards.countFor(volumes);
        pool = new Pool(
                seed, nodes, RACKS, 3, volumes, shards, v -> v / RACKS % 10 < 7 ? 3 : 1, HealthSettings.DEFAULT);
        for (int rack = 0; rack < RACKS; rack++) {
            List<Integer> ids = pool.idsIn(rack);
            for (int from = 0; from < ids.size(); from += NODES_PER_MACHINE) {
                var machine = new Machine(
                        new SimCore(pool.clock, messageNs),
                        ids.subList(from, Math.min(ids.size(), from + NODES_PER_MACHINE)));
                machine.nodes().forEach(id -> pool.at(id).host().runOn(machine.core()));
                (rack % 3 == 1 ? zone : others).add(machine);
            }
        }
    }

    /** Returns as the power does. Nine in ten machines then start in the first half of the spread. */
    void cutPower(long spreadNs, Consumer<Machine> onStart) {
        zone.forEach(machine -> machine.nodes().forEach(pool::losePower));
        pool.clock.runFor(15 * SECOND);
        countWrongVerdicts();
        for (int i = 0; i < zone.size(); i++) {
            Machine machine = zone.get(i);
            if (i % ONE_DEAD_IN != 1) {
                double luck = random.nextDouble();
                pool.clock.after((long) (spreadNs * Math.max(luck * 0.6, luck * 4.6 - 3.6)), () -> {
                    for (int id : machine.nodes()) {
                        if (wiped.contains(machine)) {
                            pool.startEmpty(id);
                        } else {
                            pool.start(id);
                        }
                        pool.at(id).host().runOn(machine.core());
                    }
                    onStart.accept(machine);
                });
            }
        }
    }

    /** How often a running node has been found silent since the power returned. */
    int wrongVerdicts() {
        return wrongVerdicts;
    }

    private void countWrongVerdicts() {
        Health health = pool.at(others.get(0).nodes().get(0)).node().health();
        Set<Integer> fit = new HashSet<>(pool.running.keySet());
        health.onChange(node -> {
            if (!health.diagnosis(node).silent()) {
                fit.add(node);
            } else if (fit.remove(node)) {
                wrongVerdicts++;
            }
        });
    }
}
