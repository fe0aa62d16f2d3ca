package dev.tidepool.bench.peer;

import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.HistoryRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Plays calls open loop: a wait runs from when the call was due, so time spent queued here counts. */
final class Driver {
    private static final int LANES = 4;

    /** 4,000 in all, under the backlog of 5,000 at which etcd starts to refuse requests. */
    private static final int MAX_IN_FLIGHT_PER_LANE = 1000;

    private static final long LEAD_US = 5000;
    private static final long TURN_NS = 100_000;
    private static final long BOOT_NS = System.nanoTime();

    private final Peer peer;
    private final Volumes volumes;
    private final Duration patience;

    /** @param patience how long to go on after the last call fell due */
    Driver(Peer peer, Volumes volumes, Duration patience) {
        this.peer = peer;
        this.volumes = volumes;
        this.patience = patience;
    }

    static long nowUs() {
        return (System.nanoTime() - BOOT_NS) / 1000;
    }

    /** The calls are in the order of their due times, and so are the rows. */
    List<HistoryRow> play(List<Call> calls) {
        long originUs = nowUs() + LEAD_US;
        IntStream.range(0, LANES)
                .mapToObj(lane -> CompletableFuture.runAsync(
                        () -> runLane(calls, lane, originUs), task -> new Thread(task, "lane").start()))
                .toList()
                .forEach(CompletableFuture::join);
        return calls.stream().map(call -> call.row(volumes, originUs)).toList();
    }

    private void runLane(List<Call> calls, int lane, long originUs) {
        var inFlight = new ArrayList<Call>();
        int next = lane;
        while (next < calls.size() || !inFlight.isEmpty()) {
            long nowUs = nowUs();
            if (nowUs - originUs - calls.get(calls.size() - 1).arrival().dueUs() > patience.toMillis() * 1000) {
                return;
            }
            for (;
                    next < calls.size()
                            && inFlight.size() < MAX_IN_FLIGHT_PER_LANE
                            && originUs + calls.get(next).arrival().dueUs() <= nowUs;
                    next += LANES) {
                inFlight.add(calls.get(next));
            }
            for (Call call : inFlight) {
                if (!call.isAnswered() && call.needsSending(nowUs)) {
                    peer.route(call.arrival().volume())
                            .filter(link -> !link.isBroken())
                            .ifPresent(call::send);
                }
            }
            LockSupport.parkNanos(TURN_NS);
            inFlight.removeIf(Call::isAnswered);
        }
    }
}
