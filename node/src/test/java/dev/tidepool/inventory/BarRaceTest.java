package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimHost;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A bar among half-done promotes and attaches of its server, wipes and cuts. {@code -Dseeds=N} tries more. */
@Medium
class BarRaceTest {
    private static final int VOLUMES = 12;
    private static final String BARRED = "s0";

    private final List<SimHost> paused = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyVolumeAnswersAndNoneNamesTheServerOnceItsBarHasSucceeded(int seed) {
        var random = new Random(Seeds.shifted(seed));
        var pool = new Pool(seed, 9, 3, 1, VOLUMES);
        pool.change(new RosterChange().stopRepair(random.nextBoolean()));
        var nodes = new ArrayList<>(pool.running.keySet());
        Collections.shuffle(nodes, random);
        List<Integer> wiped = nodes.subList(0, random.nextInt(3));
        List<Integer> unaware = nodes.subList(3, 3 + random.nextInt(2));
        List<Integer> spare = nodes.subList(6, 9 - wiped.size());

        beginWrites(pool, random);
        for (int node : wiped) {
            pool.kill(node);
            pool.startEmpty(node);
        }
        pool.clock.runFor(random.nextInt(3_000) * MS);
        RosterView roster = pool.at(nodes.get(5)).node().roster().view();
        var inventory = new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, nodes, node -> {});
        // Only the writers, whose ids are below that of the pool's own client, still reach it.
        pool.network.cut(from -> from >= -1, unaware::contains);
        var ended = new ArrayList<ServerChange>();
        inventory.bar(BARRED, ended::add);
        pool.clock.runFor(random.nextInt(20) * MS);
        beginWrites(pool, random);
        pool.within(600 * SECOND, () -> !ended.isEmpty());

        beginWrites(pool, random);
        spare.forEach(pool::kill);
        paused.forEach(SimHost::resume);
        pool.clock.runFor(2 * SECOND);
        pool.network.heal();
        for (int volume = 0; volume < VOLUMES; volume++) {
            VolumeRecord record = pool.answer(volume, Transaction.READ).result().record();
            if (ended.get(0).status() != ServerChange.Status.UNKNOWN) {
                assertThat(record.hasCopyOn(BARRED))
                        .as("v%d is %s", volume, record)
                        .isFalse();
            }
        }
    }

    /** Each writer loses some members at one moment, and is paused or dies at another. */
    private void beginWrites(Pool pool, Random random) {
        for (Route created : pool.routes) {
            var state = pool.newest(created.cell());
            VolumeRecord record = state.record();
            Action action = record.hasCopyOn(BARRED)
                    ? new Action.Promote(BARRED, record.epoch())
                    : new Action.Attach(record.primary(), record.epoch(), BARRED);
            int id = -10 - random.nextInt(1 << 30);
            SimHost host = pool.network.start(id);
            var rpc = new Rpc(host, host, new SplittableRandom(random.nextLong()));
            Callers.on(rpc).submit(new Route(state), Request.of(action, 60 * SECOND), outcome -> {});
            var lost = new ArrayList<>(state.membership().nodes());
            Collections.shuffle(lost, random);
            List<Integer> unreached = lost.subList(0, random.nextInt(7));
            pool.clock.after(random.nextLong(2 * MS), () -> pool.network.cut(from -> from == id, unreached::contains));
            boolean dies = random.nextBoolean();
            pool.clock.after(random.nextLong(10 * MS), dies ? host::kill : host::pause);
            if (!dies) {
                paused.add(host);
            }
        }
        pool.clock.runFor(10 * MS);
    }
}
