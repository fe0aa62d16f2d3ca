package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.driver.Crowd.Ended;
import dev.tidepool.env.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Primaries promote in two rounds, on nodes that can serve 5,000 requests a second. */
class QueuedPromotesTest {
    private static final int PROMOTES = 1_000;

    private final Crowd crowd = new Crowd(6, 400);
    private int promoted;

    @Test
    void behindQueuesOnlyTheMembersThatPromisedAreAskedToVote() {
        List<Ended> promotes = promoteWithin(100);

        assertThat(promotes).hasSize(PROMOTES).allMatch(Ended::answered);
        assertThat(requests()).isLessThan(12L * PROMOTES);
    }

    @Test
    void withNoQueueAllAreAsked() {
        assertThat(promoteWithin(5_000)).hasSize(PROMOTES).allMatch(Ended::answered);
        assertThat(requests()).isEqualTo(14L * PROMOTES);
    }

    @Test
    void theOthersAreAskedSoonIfMembersDieBetweenTheRounds() {
        crowd.clock.after(100 * Scheduler.MS, () -> crowd.network.isolate(node -> node <= 3));
        List<Ended> promotes = promoteWithin(100);

        assertThat(promotes).hasSize(PROMOTES).allMatch(Ended::answered);
        // The four that are left need 400 ms for both rounds of all promotes.
        assertThat(Crowd.percentileMs(promotes, 100)).isLessThan(450);
    }

    private List<Ended> promoteWithin(int ms) {
        List<Ended> promotes =
                crowd.stream(0, ms, PROMOTES, crowd::anyClient, () -> promoted++, () -> new Action.Promote("east", 1));
        crowd.clock.runFor(10 * Scheduler.SECOND);
        return promotes;
    }

    private long requests() {
        return crowd.loops.stream().mapToLong(loop -> loop.received).sum();
    }
}
