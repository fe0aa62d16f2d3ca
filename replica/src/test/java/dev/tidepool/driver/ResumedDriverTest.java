package dev.tidepool.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Two drivers with one seed stand for a process that was copied after it had drawn a ballot. */
class ResumedDriverTest {
    private static final Bytes KEY = Bytes.utf8("k");

    private final OneCell cell = new OneCell(1, OneCell.Path.PROPOSER);

    @Test
    void aBallotFromBeforeAJumpOfTheClockIsGivenNoValue() {
        cell.network.delay(Scheduler.MS, Scheduler.MS);
        var outcomes = new ArrayList<Outcome>();
        SimHost copy = start(501, new Request.Key(3, 1), "copy", outcomes);
        start(500, new Request.Key(5, 1), "original", outcomes);
        cell.clock.runFor(3 * Scheduler.MS / 2); // All have promised, and the promises are on their way.
        copy.pause();
        cell.clock.runFor(Scheduler.MS); // The original has asked for votes, and will never announce the result.
        cell.network.cut(from -> from == 500, to -> true);
        cell.clock.runUntil(() -> outcomes.size() == 1, OneCell.TIMEOUT_NS);
        copy.stepWallClock(60 * Scheduler.SECOND);
        copy.resume();
        cell.clock.runUntil(() -> outcomes.size() == 2, OneCell.TIMEOUT_NS);

        assertThat(outcomes.stream()
                        .map(each -> ((Outcome.Answered) each).state().slot()))
                .containsExactly(1L, 2L);
        var read = (Outcome.Answered) cell.client().run(Transaction.get(KEY));
        assertThat(read.result().values()).containsExactly(Bytes.utf8("copy"));
    }

    private SimHost start(int id, Request.Key key, String value, List<Outcome> outcomes) {
        SimHost host = cell.network.start(id);
        var driver = new Driver(new Rpc(host, host, new SplittableRandom(7)), (lost, priority) -> {});
        var route = new Route("v", new Location(OneCell.CELL, 0, List.of(1, 2, 3, 4, 5, 6, 7)), OneCell.FIRST);
        Request plain = Request.of(Transaction.put("east", 1, KEY, Bytes.utf8(value)), OneCell.TIMEOUT_NS);
        driver.submit(route, new Request(plain.action(), plain.priority(), plain.timeoutNs(), key), outcomes::add);
        return host;
    }
}
