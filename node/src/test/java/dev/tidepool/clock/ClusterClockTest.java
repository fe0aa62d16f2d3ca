package dev.tidepool.clock;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimNetwork;
import dev.tidepool.testing.SimScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 1 keeps the time of 30. */
class ClusterClockTest {
    private static final long START_US = 1_800_000_000_000_000L;
    private static final long HOUR_US = 3_600_000_000L;
    private static final List<Integer> NODES =
            IntStream.rangeClosed(1, 30).boxed().toList();

    private final SimScheduler scheduler = new SimScheduler();
    private final SplittableRandom random = new SplittableRandom(Seeds.shifted(1));
    private final SimNetwork network = new SimNetwork(scheduler, random.split());
    private final long[] errorUs = new long[NODES.size() + 1];
    private ClusterClock clock;
    private SimHost own;

    ClusterClockTest() {
        for (int node : NODES) {
            SimHost host = network.start(node);
            new Dispatcher(host, host, random.split())
                    .serve(TimeOfDay.METHOD, (nothing, responder) -> responder.answer(new TimeOfDay(timeOf(node))));
            if (node == 1) {
                own = host;
                clock = new ClusterClock(new Rpc(host, host, random.split()), () -> NODES, () -> timeOf(1));
            }
        }
    }

    @Test
    void aThirdOfTheNodesWithThisOneAmongThemNeverSetTheTime() {
        Arrays.fill(errorUs, 1, 11, HOUR_US);
        assertThat(clock.isKnown()).isFalse();
        for (int second = 0; second < 600; second++) {
            scheduler.runFor(SECOND);
            assertErrorIs(0);
        }
    }

    @Test
    void itFollowsAtOnceWhenAllClocksAreSet() {
        Arrays.fill(errorUs, HOUR_US);
        scheduler.runFor(SECOND);
        assertErrorIs(HOUR_US);
        Arrays.fill(errorUs, 0);
        scheduler.runFor(2 * SECOND);
        assertErrorIs(0);
    }

    @Test
    void theSmallSideOfAPartitionKeepsItsTime() {
        scheduler.runFor(SECOND);
        Arrays.fill(errorUs, 1, 11, HOUR_US);
        network.cut(from -> from == 1, to -> to > 10);
        scheduler.runFor(600 * SECOND);
        assertErrorIs(0);
    }

    @Test
    void aCallerIsNeverToldOfAPollThatFailedBeforeTheNodesCameBack() {
        network.cut(from -> from == 1, to -> true);
        scheduler.runFor(SECOND / 2 - 1);
        network.heal();
        var known = new ArrayList<Boolean>();
        clock.recheck(() -> known.add(clock.isKnown()));
        scheduler.runFor(SECOND);
        assertThat(known).containsExactly(true);
    }

    @Test
    void repliesThatWaitedOutAPauseDoNotSetTheTimeBack() {
        network.cut(from -> from == 1, to -> true);
        scheduler.runFor(SECOND / 2 + 1);
        network.heal();
        network.delay(SECOND / 100, SECOND / 100);
        clock.recheck(() -> {});
        scheduler.runFor(SECOND / 200);
        own.pause();
        scheduler.runFor(80 * SECOND);
        own.resume();
        assertErrorIs(0);
    }

    private long timeOf(int node) {
        return START_US + scheduler.nowNs() / 1_000 + errorUs[node];
    }

    private void assertErrorIs(long expectedUs) {
        assertThat(clock.nowUs() - timeOf(0) + errorUs[0]).isCloseTo(expectedUs, within(100_000L));
    }
}
