package dev.tidepool.supervisor;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.driver.Effort;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The surroundings of a gate, with a cell that keeps keys and answers at once. */
final class FakeCell implements Gates.Surroundings {
    final Map<Bytes, Bytes> keys = new ConcurrentHashMap<>();
    volatile long epoch = 2;
    volatile boolean silent;
    volatile Executor thread = Runnable::run;

    @Override
    public long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public long draw() {
        return System.nanoTime();
    }

    @Override
    public long epoch() {
        return epoch;
    }

    @Override
    public void ask(Action action, boolean urgent, Consumer<Reply> done) {
        var asked = (Transaction) action;
        List<Bytes> values = asked.reads().stream().map(this::get).toList();
        var record = new VolumeRecord(epoch, "east", null);
        if (silent) {
            done.accept(new Reply.Unknown(Reply.Reason.NO_MAJORITY, Effort.NONE));
        } else if (asked.conditions().stream()
                .anyMatch(each ->
                        each instanceof Condition.Holds holds && !holds.value().equals(get(holds.key())))) {
            done.accept(new Reply.Refused(Verdict.REFUSED, record, values, Effort.NONE));
        } else {
            asked.writes().forEach(write -> keys.put(write.key(), write.value()));
            done.accept(new Reply.Ok(record, values, Effort.NONE));
        }
    }

    Bytes get(Bytes key) {
        return keys.getOrDefault(key, Bytes.EMPTY);
    }

    @Override
    public void soon(Runnable task) {
        thread.execute(task);
    }

    @Override
    public void log(String news) {}

    @Override
    public boolean hasExpired() {
        return false;
    }

    @Override
    public boolean isKeyRetired() {
        return false;
    }

    @Override
    public void beforeWrite() {}

    @Override
    public void afterWrite(long tookNs) {}

    @Override
    public void confirm(Runnable done) {}

    @Override
    public BooleanSupplier askForWord() {
        return () -> false;
    }

    @Override
    public Turns.@Nullable Image image() {
        return null;
    }

    @Override
    public boolean wasCut(long size) {
        return false;
    }
}
