package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.ServerStanding.Query;
import dev.tidepool.roster.ServerTrouble;
import dev.tidepool.roster.ServerTrouble.Pace;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.wire.Writable;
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
            if (slow) {
                report(3, ServerTrouble.PACE, new Pace(server, 0, 0));
            } else {
                report(3, ServerTrouble.AWAITED, new Query(server));
            }
        }
        pool.clock.runFor(2 * SECOND);

        assertThat(advice())
                .contains(
                        slow
                                ? List.of("has slowed", "Among them: s1.")
                                : List.of("waited for a storage server", "Among those: s1."));
    }

    @Test
    void statusShowsEachServersCopyingsOnceWhileTheyAreReported() {
        pool.run(0, new Action.Promote("s1", 1));
        for (int node : List.of(3, 4)) {
            report(node, ServerTrouble.PACE, new Pace("s1", 2, (2_000L - node) << 20));
        }
        pool.clock.runFor(2 * SECOND);
        assertThat(advice())
                .containsOnlyOnce("s1 is copying 2 volumes, with 1,99")
                .doesNotContain("has slowed");

        pool.clock.runFor(20 * SECOND);
        assertThat(advice()).contains("only one copy").doesNotContain("is copying");
    }

    private <Q extends Writable> void report(int node, Method<Q, Nothing> method, Q report) {
        pool.client.ask(List.of(pool.id(node)), method, Priority.CLIENT, report, SECOND, reply -> {});
    }

    private String advice() {
        var node = pool.at(pool.id(0)).node();
        Sighting seen = pool.await(node.inspection()::survey);
        return StatusReport.of(null, Roll.of(node.roster().view()), seen, List.of(), 0)
                .advice()
                .toString();
    }
}
