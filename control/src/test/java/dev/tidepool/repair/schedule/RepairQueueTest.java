package dev.tidepool.repair.schedule;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.repair.schedule.RepairTask.MEND_ONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.RepairSettings;
import dev.tidepool.testing.SimScheduler;
import java.util.ArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RepairQueueTest {
    private static final long MANY = 10_000;

    private final SimScheduler clock = new SimScheduler();
    private final RepairQueue queue = new RepairQueue(clock, RepairSettings.DEFAULT);

    @Test
    void cellsThatKeepFailingDoNotStarveFirstTries() {
        LongStream.range(0, MANY).forEach(cell -> queue.retry(MEND_ONE, cell));
        clock.runFor(SECOND);
        queue.add(MEND_ONE, MANY);
        queue.add(MEND_ONE, MANY + 1);

        var mended = new ArrayList<Long>();
        for (int look = 0; look < 3 * MANY; look++) {
            long cell = queue.take(MEND_ONE);
            if (cell < MANY) {
                queue.retry(MEND_ONE, cell);
            } else {
                mended.add(cell);
            }
            clock.runFor(MS);
        }

        assertThat(mended).containsExactly(MANY, MANY + 1);
    }

    @Test
    void retriesDoNotWaitForABacklogOfFirstTries() {
        LongStream.range(0, MANY).forEach(cell -> queue.add(MEND_ONE, cell));
        queue.retry(MEND_ONE, MANY);
        queue.retry(MEND_ONE, MANY + 1);
        clock.runFor(SECOND);

        assertThat(LongStream.generate(() -> queue.take(MEND_ONE)).limit(4)).contains(MANY, MANY + 1);
    }
}
