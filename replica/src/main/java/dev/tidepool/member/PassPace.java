package dev.tidepool.member;

import dev.tidepool.env.Scheduler;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/** How fast a {@linkplain Replicas#pass pass over a node's rows} goes. Background work takes its pace from repair's pacer. */
@FunctionalInterface
public interface PassPace {
    /** A flooded node has few turns to spare, and so many rows are not worth one. */
    int FEW_ROWS = 32;

    /** Calls {@code slice} with a number of rows, when the pass may go on by so many. If it never does, the pass ends. */
    void whenDue(IntConsumer slice);

    /** Lets its turns go by while the condition holds. */
    default PassPace unless(BooleanSupplier waits) {
        return slice -> whenDue(rows -> {
            if (waits.getAsBoolean()) {
                unless(waits).whenDue(slice);
            } else {
                slice.accept(rows);
            }
        });
    }

    /** For one pass, which ends in this turn of the loop if it has no more rows than this. */
    default PassPace afterAtOnce(int rows) {
        boolean[] begun = {false};
        return slice -> {
            if (begun[0]) {
                whenDue(slice);
            } else {
                begun[0] = true;
                slice.accept(rows);
            }
        };
    }

    /** For a pass that a caller waits for, which goes on whatever the load. */
    static PassPace steady(Scheduler scheduler, int rows, long pauseNs) {
        return slice -> scheduler.after(pauseNs, () -> slice.accept(rows));
    }
}
