package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.health.NodeState;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimNetwork;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A thousand drivers see the same of one node, and must not all come back to it together. */
class RestsTest {
    private static final NodeInfo WEAK = new NodeInfo("n1", new Site("z1", "r1"), "m1", "127.0.0.1:7001");

    private final SimScheduler clock = new SimScheduler();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimHost host = new SimNetwork(clock, random).start(-1);
    private final Rpc rpc = new Rpc(host, host, random);

    @Test
    void driversReturnToAFlappingNodeOverAMinuteAndToOneThatGoesOnOverTwo() {
        List<Rests> drivers = drivers(2_800);
        drivers.forEach(each -> each.nodesChanged(fitness(NodeState.HELD, 1), fitness(NodeState.UP, 1), node -> true));
        assertThat(restingAfter(30 * SECOND, drivers)).isBetween(400L, 600L);

        drivers.forEach(each -> each.nodesChanged(fitness(NodeState.DOWN, 1), fitness(NodeState.UP, 1), node -> true));
        assertThat(restingAfter(60 * SECOND, drivers)).isBetween(400L, 600L);
        assertThat(restingAfter(60 * SECOND, drivers)).isZero();
    }

    @Test
    void neitherASingleReturnNorARestartIsWaitedFor() {
        List<Rests> drivers = drivers(2_800);
        drivers.forEach(each -> each.nodesChanged(fitness(NodeState.HELD, 1), fitness(NodeState.UP, 1), node -> false));
        assertThat(restingAfter(0, drivers)).isZero();

        drivers.forEach(each -> each.missed(WEAK.id(), clock.nowNs()));
        drivers.forEach(each -> each.nodesChanged(fitness(NodeState.HELD, 1), fitness(NodeState.UP, 2), node -> true));
        assertThat(restingAfter(0, drivers)).isZero();
    }

    @Test
    void offersMissedTogetherAreOneSignAndAnAnswerClearsIt() {
        List<Rests> drivers = drivers(2_800);
        long sentNs = clock.nowNs();
        for (int offer = 0; offer < 20; offer++) {
            clock.runFor(MS);
            drivers.forEach(each -> each.missed(WEAK.id(), sentNs));
        }
        assertThat(restingAfter(3_750 * MS, drivers)).isBetween(400L, 600L);

        drivers.forEach(each -> each.answered(WEAK.id()));
        assertThat(restingAfter(0, drivers)).isZero();
    }

    @Test
    void aSmallClusterDoesNotWait() {
        List<Rests> drivers = drivers(0);
        drivers.forEach(each -> each.missed(WEAK.id(), clock.nowNs()));
        drivers.forEach(each -> each.nodesChanged(fitness(NodeState.HELD, 1), fitness(NodeState.UP, 1), node -> true));
        assertThat(restingAfter(0, drivers)).isZero();
    }

    private List<Rests> drivers(int crowd) {
        return Stream.generate(() -> new Rests(rpc, () -> crowd)).limit(1_000).toList();
    }

    private long restingAfter(long delayNs, List<Rests> drivers) {
        clock.runFor(delayNs);
        return drivers.stream().filter(each -> each.resting(WEAK.id())).count();
    }

    private static Fitness fitness(NodeState state, int incarnation) {
        return Fitness.of(List.of(new Fitness.Belief(WEAK, state, false, incarnation)), false);
    }
}
