package dev.tidepool.roster;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Verdict;
import dev.tidepool.repair.Pool;
import dev.tidepool.testing.Medium;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Medium
class CheapAttachTest {
    private static final int RACKS = 12;
    private static final int VOLUMES = 60;

    @ParameterizedTest(name = "power cut: {0}")
    @ValueSource(booleans = {false, true})
    void attachesTakeOnePhaseSoonAfterEveryNodeHasRestarted(boolean powerCut) {
        var pool = new Pool(1, 48, RACKS, 1, VOLUMES);
        List<Integer> all = List.copyOf(pool.running.keySet());
        all.forEach(powerCut ? pool::losePower : pool::kill);
        all.forEach(pool::start);
        pool.clock.runFor(15 * SECOND);

        for (int volume = 0; volume < VOLUMES; volume++) {
            var attach = new Action.Attach("s" + volume % RACKS, 1, "s" + (volume + 2) % RACKS);
            assertThat(pool.answer(volume, attach).result().verdict()).isEqualTo(Verdict.OK);
        }

        var counts =
                all.stream().map(node -> pool.at(node).node().anchor().counts()).toList();
        assertThat(counts.stream().mapToLong(each -> each.writes()).sum()).isEqualTo(VOLUMES);
        assertThat(counts.stream().mapToLong(each -> each.sparesAsked()).sum()).isZero();
    }
}
