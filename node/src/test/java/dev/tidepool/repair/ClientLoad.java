package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Clients that ask at a steady rate, whatever becomes of their requests: reads, writes and promotes. */
final class ClientLoad {
    private static final int CLIENTS = 24;
    private static final Bytes KEY = Bytes.utf8("k");

    private final Pool pool;
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Submitter> drivers;
    private final List<Long> promoteWaitsNs = new ArrayList<>();
    private final List<Long> otherWaitsNs = new ArrayList<>();
    private int unanswered;

    /** The 99th percentiles of the requests that ended in some stretch of time. */
    record Waits(long promoteNs, long otherNs, int unanswered) {
        long longerNs() {
            return Math.max(promoteNs, otherNs);
        }
    }

    ClientLoad(Pool pool, int perSecond) {
        this.pool = pool;
        drivers = IntStream.range(0, CLIENTS).mapToObj(this::newDriver).toList();
        if (perSecond > 0) {
            keepAsking(SECOND / perSecond);
        }
    }

    /** Since the last call. */
    Waits take() {
        var waits = new Waits(takeP99(promoteWaitsNs), takeP99(otherWaitsNs), unanswered);
        unanswered = 0;
        return waits;
    }

    private Submitter newDriver(int number) {
        SimHost host = pool.network.start(-10 - number);
        return Callers.on(new Rpc(host, host, random.split()));
    }

    private void keepAsking(long meanGapNs) {
        pool.clock.after((long) (random.nextExponential() * meanGapNs), () -> keepAsking(meanGapNs));
        int volume = random.nextInt(pool.routes.size());
        Route route = pool.routes.get(volume);
        Action action = nextAction(Objects.requireNonNull(route.record()));
        long startNs = pool.clock.nowNs();
        drivers.get(volume % CLIENTS).submit(route, Request.of(action, 10 * SECOND), outcome -> {
            unanswered += outcome instanceof Outcome.Answered ? 0 : 1;
            (action instanceof Action.Promote ? promoteWaitsNs : otherWaitsNs).add(pool.clock.nowNs() - startNs);
        });
    }

    private Action nextAction(VolumeRecord record) {
        String secondary = record.secondary();
        int kind = random.nextInt(4);
        if (kind == 0 && secondary != null) {
            return new Action.Promote(secondary, record.epoch());
        }
        return kind == 1 ? Transaction.put(record.primary(), record.epoch(), KEY, KEY) : Transaction.READ;
    }

    private static long takeP99(List<Long> waitsNs) {
        waitsNs.sort(null);
        long p99 = waitsNs.isEmpty() ? 0 : waitsNs.get(waitsNs.size() * 99 / 100);
        waitsNs.clear();
        return p99;
    }
}
