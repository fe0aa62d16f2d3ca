package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A start goes on with the moves that the catalog had yet to write, and asks about no other cell. */
@Medium
class ForgottenMovesTest {
    private final Pool pool = new Pool(1, 9, 9, 1, 1_500);

    @Test
    void nodesThatStoppedSoonAfterAMoveTellTheCatalog() {
        pool.clock.runFor(130 * SECOND);
        pool.network.cutMethod(MethodCode.CATALOG_PUBLISH.code);
        replaceANode();
        restartAll();
        pool.network.heal();
        pool.clock.runFor(45 * SECOND);

        assertThat(IntStream.range(0, pool.routes.size()))
                .allMatch(volume -> pool.listed(volume).nodes().equals(pool.members(volume)));
    }

    @Test
    void andAskItNothing() {
        replaceANode();
        restartAll();
        pool.clock.runFor(45 * SECOND);

        assertThat(lookUps()).as("those of the scrub").isLessThan(1_000);
    }

    @Test
    void thoseThatStoppedLongAfterItAskNothing() {
        replaceANode();
        pool.clock.runFor(150 * SECOND);
        restartAll();
        pool.clock.runFor(45 * SECOND);

        assertThat(lookUps()).as("those of the scrub").isLessThan(1_000);
    }

    private long lookUps() {
        return pool.running.values().stream()
                .flatMap(each -> each.node().requestCounts().stream())
                .filter(count -> count.method().equals("catalog.look-up"))
                .mapToLong(RequestCount::received)
                .sum();
    }

    private void replaceANode() {
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(10 * SECOND);
    }

    private void restartAll() {
        List<Integer> nodes = List.copyOf(pool.running.keySet());
        nodes.forEach(pool::kill);
        nodes.forEach(pool::start);
    }
}
