package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.SwapLives;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.SimStorage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A disk that was taken for lost returns while a swap is chosen and not yet learned. */
class ReturningDiskSwapTest extends AnchoredStories {
    private CellState before;

    @Test
    void twoDisksOfOneSeatDoNotBothCountAfterTheSwap() {
        beginAnchored(8);
        assertThat(primariesOfEpochTwo()).hasSizeLessThan(2);
    }

    @Test
    void norInACellThatIsNotAnchored() {
        pool = Pool.unanchored(8, 7, 7, 1);
        name();
        holdSwapsUp();
        assertThat(primariesOfEpochTwo()).containsExactly("s1");
    }

    private List<String> primariesOfEpochTwo() {
        SimStorage first = pool.storage(node("A"));
        kill("A");
        wipe("A");
        SimStorage second = pool.storage(node("A"));
        before = pool.newest(cell);
        pool.network.cutMethod(Consensus.PREPARE.code());
        pool.network.cutMethod(MethodCode.REFILL_STEPS.code);
        CellState namesSecond = choose(1, "BCDE");

        kill("A");
        pool.startOn(node("A"), first);
        pool.clock.runFor(10 * SECOND);
        CellState namesFirst = choose(2, "DEFG");

        pool.network.heal();
        pool.network.cut(from -> from > 0, to -> to > 0);
        install(namesFirst, "AEFG");
        install(namesSecond, "BCD");
        reachOnly("AEFG");
        String one = promoteFrom(namesFirst, "s1");

        kill("A");
        pool.startOn(node("A"), second);
        pool.clock.runFor(SECOND);
        reachOnly("ABCD");
        install(namesSecond, "A");
        return Stream.of(one, promoteFrom(namesSecond, "s0"))
                .filter(primary -> !primary.equals(NO_ANSWER))
                .distinct()
                .toList();
    }

    private String promoteFrom(CellState state, String server) {
        var driver = new Driver(pool.client, (lost, priority) -> {});
        Request request = Request.of(new Action.Promote(server, 1), 2 * SECOND);
        return primaryIn(pool.await(done -> driver.submit(new Route(state), request, done)));
    }

    /** As a proposer would, which names all lives that these members know. It outbids their own tries. */
    private CellState choose(int round, String voters) {
        Batch swap = SwapLives.naming(
                valueOf(new Action.Reseat(new Membership(1, before.membership().seats()))),
                before,
                List.of(replicas("D").bootsIn(replicas("D").row(cell))));
        var vote = new Vote(Ballot.draw(2L * round * Ballot.FIRST_DURABLE_ROUND, false, new SplittableRandom(1)), swap);
        for (int node : nodes(voters)) {
            var accept = new Accept(cell, before.slot() + 1, vote, before);
            assertThat(pool.ask(node, Consensus.ACCEPT, accept).vote().ballot()).isEqualTo(vote.ballot());
        }
        return swap.applyTo(before);
    }

    private void install(CellState state, String names) {
        nodes(names).forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(state))));
    }

    private void reachOnly(String names) {
        pool.network.heal();
        pool.network.cut(from -> from > 0, to -> to > 0);
        pool.network.cut(from -> from < 0, to -> !nodes(names).contains(to));
    }
}
