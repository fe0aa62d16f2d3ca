package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two rivals in a cell with rebooted members, where a promise waits for a sync and a refused vote does not. */
class SlowDiskRivalsTest {
    private static final int VOLUMES = 60;
    private static final Bytes KEY = Bytes.utf8("k");

    private final Pool pool = new Pool(1, 7, 3, 1, VOLUMES);

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 100, 300})
    void oneOfTwoPromotesIsGrantedWithinAFewSyncs(int syncMs) {
        race(syncMs, 0, (primary, caller) -> new Action.Promote(caller, 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 100, 300})
    void andOneOfTwoPuts(int syncMs) {
        race(syncMs, 0, (primary, caller) -> Transaction.put(primary, 1, KEY, Bytes.utf8(caller)));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 400, 800})
    void andOneOfTwoFarPromotes(int roundTripMs) {
        List.of(-2, -3).forEach(rival -> pool.network.distance(rival, roundTripMs * MS / 2));
        race(1, roundTripMs, (primary, caller) -> new Action.Promote(caller, 1));
    }

    private void race(int syncMs, int roundTripMs, BiFunction<String, String, Action> action) {
        pool.change(new RosterChange().stopRepair(true));
        for (int id : List.of(pool.id(0), pool.id(3))) {
            pool.losePower(id);
            pool.start(id);
        }
        pool.clock.runFor(10 * SECOND);
        pool.kill(pool.id(6));
        pool.running.keySet().forEach(id -> pool.storage(id).disk().setSyncNs(() -> syncMs * MS));
        List<Submitter> rivals = List.of(driver(-2), driver(-3));

        var phases = new ArrayList<Long>();
        for (int volume = 0; volume < VOLUMES; volume++) {
            var outcomes = new ArrayList<Outcome>();
            long startNs = pool.clock.nowNs();
            for (int i = 0; i < 2; i++) {
                Action own = action.apply("s" + volume % 3, "s" + (volume + i) % 3);
                rivals.get(i).submit(pool.routes.get(volume).copy(), Request.of(own, 20 * SECOND), outcomes::add);
            }
            pool.clock.runUntil(() -> !outcomes.isEmpty(), 30 * SECOND);
            phases.add((pool.clock.nowNs() - startNs) / MS / (syncMs + roundTripMs));
            pool.clock.runUntil(() -> outcomes.size() == 2, 30 * SECOND);
        }
        assertThat(phases).allMatch(each -> each <= 25);
    }

    private Submitter driver(int id) {
        SimHost host = pool.network.start(id);
        return Callers.on(new Rpc(host, host, new SplittableRandom(id)));
    }
}
