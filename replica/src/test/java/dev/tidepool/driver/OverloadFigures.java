package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Crowd.Ended;
import dev.tidepool.wire.Bytes;
import java.util.List;

/** Prints the simulated figures of journal/overload.md. */
public final class OverloadFigures {
    private static final int SECONDS = 4;
    private static final int FLOODED_CELLS = 3_000;

    private int values;
    private int promoted;

    private OverloadFigures() {}

    public static void main(String[] args) {
        for (int clients : List.of(20, 300, 1_000, 3_000, 10_000)) {
            new OverloadFigures().flood(clients, 2, false);
            new OverloadFigures().flood(clients, 10, false);
        }
        new OverloadFigures().flood(300, 2, true);
        new OverloadFigures().flood(300, 10, true);
        new OverloadFigures().flood(3_000, 2, true);
        new OverloadFigures().flood(3_000, 10, true);
        slightExcess(300, 170, 10, 0);
        slightExcess(3_000, 170, 10, 0);
        slightExcess(1_000, 180, 10, 0);
        slightExcess(3_000, 200, 4, 80);
        slightExcess(300, 1_000, 1, 50);
        for (int writers : List.of(2, 10, 100, 600)) {
            new OverloadFigures().duel(writers);
        }
    }

    private void flood(int clients, int times, boolean writes) {
        var crowd = new Crowd(1, clients);
        int capacity = writes ? Crowd.WRITES_PER_SECOND : Crowd.CAPACITY_PER_SECOND;
        List<Ended> flood = crowd.stream(
                0,
                1_000 * SECONDS,
                SECONDS * times * capacity,
                crowd::anyClient,
                () -> crowd.random.nextInt(FLOODED_CELLS),
                () -> writes ? put() : Transaction.READ);
        List<Ended> promotes = crowd.stream(
                0,
                1_000 * SECONDS,
                200,
                crowd::anyClient,
                () -> FLOODED_CELLS + promoted++,
                () -> new Action.Promote("west", 1));
        List<Ended> after = crowd.stream(
                1_000 * (SECONDS + 2),
                1_000 * (SECONDS + 3),
                500,
                crowd::anyClient,
                crowd::anyCell,
                () -> Transaction.READ);
        crowd.run();
        System.out.printf(
                "%d clients, %d times, %s: goodput %d%%, promotes %s, afterwards %s%n",
                clients,
                times,
                writes ? "writes" : "reads",
                100 * Crowd.goodput(flood, SECONDS) / capacity,
                waits(promotes),
                waits(after));
    }

    /** Reads that are retried as hinted, at one share of the capacity and then for 5 s at another. */
    private static void slightExcess(int clients, int percent, int seconds, int thenPercent) {
        var crowd = new Crowd(1, clients);
        crowd.retryAsHinted();
        List<Ended> reads = reads(crowd, 0, seconds, percent);
        List<Ended> later = reads(crowd, seconds, 5, thenPercent);
        crowd.run();
        reads.addAll(later);
        System.out.printf(
                "%d clients, %d%% for %d s: %s, longest %d ms, %d over the timeout%n",
                clients,
                percent,
                seconds,
                waits(reads),
                Crowd.percentileMs(reads, 100),
                reads.stream().filter(each -> each.waitNs() > Crowd.TIMEOUT_NS).count());
    }

    private static List<Ended> reads(Crowd crowd, int fromSecond, int seconds, int percent) {
        return crowd.stream(
                1_000 * fromSecond,
                1_000 * (fromSecond + seconds),
                seconds * Crowd.CAPACITY_PER_SECOND * percent / 100,
                crowd::anyClient,
                crowd::anyCell,
                () -> Transaction.READ);
    }

    private void duel(int writers) {
        var crowd = new Crowd(1, writers);
        List<Ended> writes = crowd.stream(0, 1_000 * SECONDS, 1_000 * SECONDS, crowd::anyClient, () -> 0, this::put);
        crowd.run();
        long answered = writes.stream().filter(Ended::answered).count();
        System.out.printf("%d writers of one volume: %d answered, %s%n", writers, answered, waits(writes));
    }

    private Action put() {
        return Transaction.put("east", 1, Bytes.utf8("k"), Bytes.utf8("v" + values++));
    }

    private static String waits(List<Ended> ended) {
        return "p50 " + Crowd.percentileMs(ended, 50) + " ms, p99 " + Crowd.percentileMs(ended, 99) + " ms";
    }
}
