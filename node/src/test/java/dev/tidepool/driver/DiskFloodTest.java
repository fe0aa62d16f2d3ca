package dev.tidepool.driver;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The nodes' cores are idle, and only their disks are slow. All times are simulated. */
class DiskFloodTest {
    private static final int WRITTEN = 300;
    private static final int PROMOTED = 20;

    private final Pool pool = new Pool(1, 7, 3, 1, WRITTEN + PROMOTED);
    private final List<Outcome> puts = new ArrayList<>();

    /** Many clients with one put each are slowed by no limiter. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000})
    @Medium
    void failoversPassAFloodThatFillsTheDisks(int clients) {
        pool.running.keySet().forEach(id -> pool.storage(id).disk().setBytesPerSecond(500_000));
        flood(clients, 1_000, 10 * MS, 7_000);
        Submitter server = driver(-2);
        var waitsNs = new ArrayList<Long>();
        for (int volume = WRITTEN; volume < WRITTEN + PROMOTED; volume++) {
            pool.clock.runFor(500 * MS);
            long startNs = pool.clock.nowNs();
            submit(server, volume, new Action.Promote("s" + volume % 3, 1), outcome -> {
                assertThat(outcome).isInstanceOf(Outcome.Answered.class);
                waitsNs.add(pool.clock.nowNs() - startNs);
            });
        }
        pool.clock.runFor(11 * SECOND);

        assertThat(waitsNs).hasSize(PROMOTED).allMatch(ns -> ns < 4 * SECOND);
        assertThat(puts).hasSize(1_000).anyMatch(Outcome.Answered.class::isInstance);
        assertThat(puts).allMatch(put -> put instanceof Outcome.Answered || put.reason() == Outcome.Reason.OVERLOADED);
    }

    @Test
    void syncsThatAreMerelySlowHoldNoClientBack() {
        pool.running.keySet().forEach(id -> pool.storage(id).disk().setSyncNs(() -> 400 * MS));
        flood(1, WRITTEN, 10 * MS, 10);
        pool.clock.runFor(4 * SECOND);
        assertThat(puts).hasSize(WRITTEN).allMatch(Outcome.Answered.class::isInstance);
    }

    private void flood(int clients, int count, long gapNs, int valueBytes) {
        var drivers = new ArrayList<Submitter>();
        for (int i = 0; i < clients; i++) {
            drivers.add(driver(-10 - i));
        }
        for (int i = 0; i < count; i++) {
            int volume = i % WRITTEN;
            Submitter driver = drivers.get(i % clients);
            Action put = Transaction.put("s" + volume % 3, 1, Bytes.utf8("k"), Bytes.utf8(i + "x".repeat(valueBytes)));
            pool.clock.after(i * gapNs, () -> submit(driver, volume, put, puts::add));
        }
    }

    private void submit(Submitter driver, int volume, Action action, Consumer<Outcome> done) {
        driver.submit(pool.routes.get(volume).copy(), Request.of(action, 10 * SECOND), done);
    }

    private Submitter driver(int id) {
        SimHost host = pool.network.start(id);
        return Callers.on(new Rpc(host, host, new SplittableRandom(id)));
    }
}
