package dev.tidepool.server.gateway.api;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Scheduler;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.watch.Watcher;
import java.util.List;
import java.util.function.Consumer;

/** One watch request, which is answered when the volume has passed its epoch, has other keys or cannot be heard, or its time is up. Only on the loop. */
final class WaitingWatch implements Watcher.Listener {
    private final Watcher watcher;
    private final Order.Watch order;
    private final Backend backend;
    private final Consumer<Answer> done;
    private Scheduler.Timer timer = () -> {};
    private boolean ended;
    private boolean heard;

    WaitingWatch(Watcher watcher, Order.Watch order, Backend backend, Consumer<Answer> done) {
        this.backend = backend;
        this.watcher = watcher;
        this.order = order;
        this.done = done;
    }

    /** With no news there is no record, as the one that is known here may be older than the caller's. */
    void start(Scheduler scheduler, long timeoutNs) {
        timer = scheduler.after(timeoutNs, this::endWithoutNews);
        watcher.watch(order.volume(), this);
    }

    void endWithoutNews() {
        if (!ended) {
            Outcome.Reason trouble = watcher.trouble(order.volume());
            trouble = trouble == null && !heard ? Outcome.Reason.NO_MAJORITY : trouble;
            end(trouble == null ? new Answer(Code.OK, Answer.reply(Code.OK).build()) : Answer.notApplied(trouble));
        }
    }

    @Override
    public long knownEpoch() {
        return order.epoch();
    }

    @Override
    public void changed(VolumeRecord record) {
        heard = true;
        if (order.keyPrefix() == null && record.epoch() > order.epoch()) {
            end(Answer.of(new Result(Verdict.OK, record, List.of())));
            backend.watched(order.volume(), record);
        }
    }

    @Override
    public boolean wantsKeys() {
        return order.keyPrefix() != null;
    }

    @Override
    public void read(CellState state) {
        Answer keys = order.keyPrefix() == null ? null : Answer.ofKeys(state, order.keyPrefix());
        if (keys != null && !keys.reply().getVersion().equals(order.keysVersion())) {
            end(keys);
        }
    }

    /** Overload is waited out, since the caller's next watch would add to it. */
    @Override
    public void cannotHear(Outcome.Reason why) {
        if (why != Outcome.Reason.OVERLOADED) {
            end(Answer.notApplied(why));
        }
    }

    @Override
    public void deleted() {
        end(Answer.notApplied(Outcome.Reason.GONE));
        backend.watched(order.volume(), null);
    }

    private void end(Answer answer) {
        ended = true;
        timer.cancel();
        watcher.unwatch(order.volume(), this);
        done.accept(answer);
    }
}
