package dev.tidepool.supervisor;

import dev.tidepool.cell.Condition;
import dev.tidepool.cell.GuardedKeys;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.client.Reply;
import dev.tidepool.wire.Bytes;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Gives out a volume's tenures, and knows the newest that was served. The key {@code last-connection} carries that to
 * the next primary. Thread-safe. See testing/model/tenure.pml.
 */
final class Tenures {
    /** A guest must be able to start while Tidepool is down. The key is then put later. */
    private static final long PATIENCE_MS = 500;

    private final Gates.Surroundings world;
    private long epoch;
    private Tenure issued = Tenure.NONE;
    private Tenure newest = Tenure.NONE;
    private Tenure recorded = Tenure.NONE;

    /** The latest that did not come from the present gates, and so may have written at earlier ones. */
    private Tenure inherited = Tenure.NONE;

    private Bytes put = Bytes.EMPTY;
    private CompletableFuture<Boolean> recording = CompletableFuture.completedFuture(true);
    private Bytes asRead = Bytes.EMPTY;
    private long nextPutMs;

    /** A former primary that has saved the next record could otherwise put its tenure over its successor's. */
    private boolean serving;

    Tenures(Gates.Surroundings world) {
        this.world = world;
    }

    /** With {@code endsAll}, no earlier tenure outlasts this. */
    synchronized void serveIn(long next, boolean endsAll) {
        epoch = next;
        serving = true;
        if (endsAll) {
            var unused = begin(issue());
        }
        inherited = inherited.orLater(newest);
    }

    synchronized void stop() {
        serving = false;
    }

    synchronized Tenure issue() {
        var now = new Tenure(epoch, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        issued = now.orLater(new Tenure(issued.epoch(), issued.stamp() + 1));
        return issued;
    }

    /** Returns whether this primary, or an earlier one, can have given it. */
    synchronized boolean know(Tenure shown) {
        boolean possible = shown.epoch() <= epoch && shown.equals(Tenure.parse(shown.value()));
        if (possible) {
            issued = issued.orLater(shown);
            inherited = inherited.orLater(shown);
        }
        return possible;
    }

    /** Whether a later guest may have written before the present gates opened. */
    synchronized boolean mayBeOverwritten(Tenure tenure) {
        return tenure.precedes(inherited);
    }

    synchronized boolean isOver(Tenure tenure) {
        return tenure.precedes(newest);
    }

    /** Ends all earlier ones. Its first request may go on once this is complete. */
    synchronized CompletableFuture<Boolean> begin(Tenure tenure) {
        if (newest.precedes(tenure)) {
            newest = tenure;
            recording = new CompletableFuture<Boolean>().completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS);
            world.soon(this::record);
        }
        return recording;
    }

    synchronized void learn(Bytes value) {
        Tenure read = Tenure.parse(value);
        boolean known = value.equals(put) || (value.equals(asRead) && read.equals(recorded));
        asRead = value;
        recorded = known || know(read) ? read : Tenure.NONE;
        newest = newest.orLater(recorded);
        if (recorded.equals(newest)) {
            recording.complete(true);
        }
    }

    /** Puts the key if it is behind. Only the supervisor's thread calls it. */
    synchronized void record() {
        if (!serving || recorded.equals(newest) || world.nowMs() < nextPutMs) {
            return;
        }
        nextPutMs = Long.MAX_VALUE;
        Bytes key = GuardedKeys.LAST_CONNECTION;
        put = newest.value();
        var conditions = List.<Condition>of(new Condition.EpochIs(world.epoch()), new Condition.Holds(key, asRead));
        world.ask(
                new Transaction(conditions, List.of(key), List.of(new Transaction.Write(key, put))), true, this::take);
    }

    private synchronized void take(Reply reply) {
        Bytes expected = asRead;
        if (reply instanceof Reply.Refused refused && refused.why() == Verdict.TOO_LARGE) {
            world.log(
                    "its keys leave no room for last-connection, so after a failover a replaced guest could write again");
            recorded = newest;
            recording.complete(false);
        } else if (reply instanceof Reply.Ok) {
            learn(put);
        } else if (reply instanceof Reply.Refused refused && !refused.values().isEmpty()) {
            learn(refused.values().get(0));
        }
        nextPutMs = asRead.equals(expected) ? world.nowMs() + Copy.BEAT_MS : 0;
        record();
    }
}
