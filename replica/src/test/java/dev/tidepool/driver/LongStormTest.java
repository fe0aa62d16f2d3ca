package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Crowd.Ended;
import dev.tidepool.testing.Medium;
import java.util.List;
import org.junit.jupiter.api.Test;

/** For seconds, more failovers come than the nodes can serve, as when a zone dies. */
@Medium
class LongStormTest {
    private static final int STORM_MS = 4_000;
    private static final int FAILING_CELLS = 3_000;
    private static final int SURVIVORS = 1_000;
    private static final int BYSTANDERS = 300;

    @Test
    void otherWorkDoesNotWaitForItsEnd() {
        var crowd = new Crowd(1, SURVIVORS + BYSTANDERS);
        int capacity = Crowd.CAPACITY_PER_SECOND * STORM_MS / 1_000;
        List<Ended> promotes = crowd.stream(
                0,
                STORM_MS,
                capacity * 11 / 10,
                () -> crowd.random.nextInt(SURVIVORS),
                () -> crowd.random.nextInt(FAILING_CELLS),
                () -> new Action.Promote("west", 1));
        List<Ended> reads = crowd.stream(
                0,
                STORM_MS,
                capacity / 5,
                () -> SURVIVORS + crowd.random.nextInt(BYSTANDERS),
                () -> crowd.random.nextInt(FAILING_CELLS, Crowd.CELLS),
                () -> Transaction.READ);
        crowd.run();
        assertThat(promotes).hasSize(capacity * 11 / 10).allMatch(Ended::answered);
        assertThat(reads).hasSize(capacity / 5);
        assertThat(Crowd.percentileMs(reads, 100)).isLessThan(1_000);
    }
}
