package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.roster.ServerStanding.Query;
import dev.tidepool.roster.ServerTrouble;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerReportsTest {
    private final Pool pool = new Pool(1, 7, 7, 1, 1);

    @Test
    void statusShowsFailedDiskUntilItsReportIsOld() {
        pool.client.ask(
                List.of(pool.id(3)), ServerTrouble.FAILED_DISK, Priority.CLIENT, Nothing.NOTHING, SECOND, reply -> {});
        pool.clock.runFor(2 * SECOND);
        assertThat(advice()).contains("storage server's disk has failed");

        pool.clock.runFor(200 * SECOND);
        assertThat(advice()).doesNotContain("storage server's disk has failed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statusNamesAwaitedOrSlowServerIfItIsKnown(boolean slow) {
        for (String server : List.of("s1", "nobody")) {
            pool.client.ask(
                    List.of(pool.id(3)),
                    slow ? ServerTrouble.SLOW : ServerTrouble.AWAITED,
                    Priority.CLIENT,
                    new Query(server),
                    SECOND,
                    reply -> {});
        }
        pool.clock.runFor(2 * SECOND);

        assertThat(advice())
                .contains(
                        slow
                                ? List.of("has slowed", "Among them: s1.")
                                : List.of("waited for a storage server", "Among those: s1."));
    }

    private String advice() {
        var node = pool.at(pool.id(0)).node();
        Sighting seen = pool.await(node.inspection()::survey);
        return StatusReport.of(null, Roll.of(node.roster().view()), seen, List.of(), 0)
                .advice()
                .toString();
    }
}
