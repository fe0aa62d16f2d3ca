package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Medium;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What swaps cost, and the cells that a batch cannot simply decide. */
class BatchingTest {
    @Test
    @Medium
    void aSwapTakesAboutOneRequest() {
        var pool = new Pool(1, 12, 6, 1, 8_600);
        long before = requests(pool, "repair.steps", "query", "accept", "decide", "offer", "install");
        pool.kill(pool.id(5));
        pool.becomesWholeWithin(4 * SECOND);
        assertThat(requests(pool, "repair.steps", "query", "accept", "decide", "offer", "install") - before)
                .isLessThan(3 * pool.census().swapped() / 2);
    }

    /** Their decisions are announced only much later, so the members hold nothing but votes. */
    @Test
    void takeoversThatNobodyAnnouncedAreKept() {
        var pool = new Pool(3, 12, 6, 1, 300);
        var driver = Callers.on(pool.client);
        for (Route route : pool.routes) {
            String secondary = Objects.requireNonNull(
                    Objects.requireNonNull(route.record()).secondary());
            Outcome outcome = pool.await(
                    done -> driver.submit(route, Request.of(new Action.Promote(secondary, 1), SECOND), done));
            assertThat(outcome).isInstanceOf(Outcome.Answered.class);
            pool.clock.runFor(SECOND / 125); // Any faster would be a wave, which repair waits for.
        }
        long before = requests(pool, "accept");
        pool.kill(pool.id(5));
        pool.within(4 * SECOND, pool::whole);

        assertThat(requests(pool, "accept") - before)
                .as("accepts outside batches")
                .isLessThan(pool.census().swapped());
        for (int volume = 0; volume < pool.routes.size(); volume++) {
            assertThat(pool.answer(volume, Transaction.READ).state().record().epoch())
                    .isEqualTo(2);
        }
    }

    /** What a cut leaves when it meets whole groups of swaps. One by one, they would wait behind each other. */
    @Test
    void halfVotedSwapsAreFinishedInBatches() {
        var pool = new Pool(3, 12, 6, 1, 300);
        int doomed = pool.id(5);
        var cells = new ArrayList<Long>();
        for (Route route : pool.routes) {
            CellState state = pool.newest(route.cell());
            var others = new ArrayList<>(state.membership().nodes());
            if (others.remove(Integer.valueOf(doomed))) {
                cells.add(state.cell());
                var same =
                        new Action.Reseat(new Membership(1, state.membership().seats()));
                var vote = new Vote(new Ballot(1, 2), new Batch(List.of(new Command(Command.ANONYMOUS, 0, same))));
                for (int voter : others.subList(0, 3)) {
                    pool.ask(voter, Consensus.ACCEPT, new Accept(state.cell(), state.slot() + 1, vote, null));
                }
            }
        }
        long before = requests(pool, "accept");

        pool.kill(doomed);

        pool.within(4 * SECOND, pool::whole);
        assertThat(requests(pool, "accept") - before)
                .as("accepts outside batches")
                .isLessThan(cells.size());
        assertThat(cells)
                .as("the dead member may have cast the fourth vote, so that swap comes first")
                .allMatch(cell -> pool.newest(cell).generation() == 2);
    }

    @Test
    @Medium
    void cellsThatAreLostDoNotKeepTheirNodesBusy() {
        var pool = new Pool(1, 7, 7, 1, 3_000);
        IntStream.range(3, 7).forEach(node -> pool.startEmpty(pool.id(node)));
        pool.clock.runFor(30 * SECOND);
        long before = requests(pool, "repair.steps");

        pool.clock.runFor(10 * SECOND);

        assertThat(requests(pool, "repair.steps") - before).isLessThan(pool.cells());
    }

    @Test
    void aCellThatIsWrittenWithoutAPauseIsRepaired() {
        var pool = new Pool(4, 12, 6, 1, 1);
        keepWriting(pool, Callers.on(pool.client));
        pool.kill(pool.members(0).get(2));
        pool.within(6 * SECOND, pool::whole);
    }

    @Test
    @Medium
    void aPowerCutCostsOneSwapForEachCell() {
        var pool = Pool.unanchored(5, 12, 6, 2_000);
        pool.infos.forEach(node -> pool.losePower(node.id()));
        pool.infos.forEach(node -> pool.start(node.id()));
        pool.clock.runFor(180 * SECOND);
        for (Route route : pool.routes) {
            CellState state = pool.newest(route.cell());
            assertThat(state.generation()).isOne();
            assertThat(state.membership().seats())
                    .extracting(seat ->
                            pool.at(seat.node()).node().replicas().trust().standing(seat.incarnation(), seat.serial()))
                    .containsOnly(Standing.CURRENT);
        }
    }

    private static void keepWriting(Pool pool, Submitter driver) {
        Action put = Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("v" + pool.clock.nowNs()));
        driver.submit(pool.routes.get(0), Request.of(put, 2 * SECOND), outcome -> {
            assertThat(outcome).isInstanceOf(Outcome.Answered.class);
            keepWriting(pool, driver);
        });
    }

    /** Served by the nodes that survive the test. */
    private static long requests(Pool pool, String... methods) {
        return pool.running.entrySet().stream()
                .filter(node -> node.getKey() != pool.id(5))
                .flatMap(node -> node.getValue().node().requestCounts().stream())
                .filter(count -> List.of(methods).contains(count.method()))
                .mapToLong(RequestCount::received)
                .sum();
    }
}
