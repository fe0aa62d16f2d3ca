package dev.tidepool.upgrade;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Transaction;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.NodeVersion;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.store.Table;
import dev.tidepool.testing.SimHost;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data folders from before level 6. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5})
class UnfinishedUpgradeTest {
    private final int level;
    private final Pool pool;
    private final List<Integer> ids;

    UnfinishedUpgradeTest(int level) {
        this.level = level;
        pool = Pool.heldAt(level, 1, 9, 3, 5);
        ids = node(pool.id(0)).roster().view().nodeIds();
    }

    @Test
    void aHeldUpgradeWaitsForItsFinish() {
        pool.clock.runFor(30 * SECOND);
        assertRunningAndStillOld(ids);
        pool.change(new RosterChange().finishUpgrade());
        pool.clock.runFor(30 * SECOND);
        assertThat(ids).allMatch(id -> node(id).roster().view().protocol() == Protocol.LATEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesStopIfMostRunAnEarlierRelease(boolean tellsItsVersion) {
        startBesideOldNodes(5, tellsItsVersion).forEach(id -> {
            assertThat(node(id).refusal().cause())
                    .contains("most nodes run an earlier release", "tidepool upgrade finish");
            assertStillOld(id);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butOnlyWaitForAFew(boolean tellsItsVersion) {
        assertRunningAndStillOld(startBesideOldNodes(4, tellsItsVersion));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andForOneThoughAllOthersAreNew(boolean tellsItsVersion) {
        assertRunningAndStillOld(startBesideOldNodes(1, tellsItsVersion));
    }

    private List<Integer> startBesideOldNodes(int count, boolean tellsItsVersion) {
        stopAllUnheld();
        for (int old : ids.subList(0, count)) {
            SimHost host = pool.network.start(old);
            var dispatcher = new Dispatcher(host, host, new SplittableRandom(1));
            if (tellsItsVersion) {
                var reply = new VersionReply(new NodeVersion("earlier", Protocol.OLDEST), false);
                dispatcher.serve(VersionReply.METHOD, (nothing, responder) -> responder.answer(reply));
            }
        }
        List<Integer> others = ids.subList(count, ids.size());
        others.forEach(pool::start);
        pool.clock.runFor(30 * SECOND);
        return others;
    }

    @Test
    void aClusterThatIsStartedOnThisReleaseAloneRisesToTheOldestLevelThatItServes() {
        stopAllUnheld();
        ids.forEach(pool::start);
        pool.clock.runFor(70 * SECOND);

        assertThat(ids).allSatisfy(id -> {
            assertThat(node(id).refusal().cause()).isNull();
            assertThat(node(id).roster().view().protocol()).isEqualTo(Protocol.OLDEST);
        });
        pool.answer(0, Transaction.READ);
    }

    @Test
    void aDeadNodeHoldsItUpUntilItIsRemovedAndIsThenRepaired() {
        String dead = node(ids.get(0)).roster().self().name();
        stopAllUnheld();
        List<Integer> living = ids.subList(1, ids.size());
        living.forEach(pool::start);
        pool.clock.runFor(30 * SECOND);
        assertThat(living).allMatch(id -> node(id).roster().view().protocol() == level);

        pool.change(new RosterChange().setRole(dead, NodeRole.REMOVED));
        pool.clock.runFor(5 * SECOND);
        assertThat(living).allSatisfy(id -> {
            assertThat(node(id).refusal().cause()).isNull();
            assertThat(node(id).roster().view().protocol()).isEqualTo(Protocol.OLDEST);
        });
        pool.becomesWholeWithin(120 * SECOND);
        pool.answer(0, Transaction.READ);
    }

    private void stopAllUnheld() {
        int late = pool.id(8);
        pool.kill(late); // Or the level would rise.
        pool.change(new RosterChange().holdUpgrade(false));
        pool.clock.runFor(5 * SECOND);
        ids.stream().filter(id -> id != late).forEach(pool::kill);
    }

    private void assertRunningAndStillOld(List<Integer> nodes) {
        nodes.forEach(this::assertStillOld);
        assertThat(nodes).allMatch(id -> node(id).refusal().cause() == null);
    }

    private void assertStillOld(int id) {
        assertThat(node(id).roster().view().protocol()).isEqualTo(level);
        node(id).indexNames();
        pool.clock.runFor(10 * SECOND);
        assertThat(level == Protocol.V1 ? List.of(Table.PROTOCOL, Table.WITNESSED, Table.NAMED) : List.of(Table.NAMED))
                .as("tables that the earlier release refuses")
                .allMatch(table -> pool.at(id).store().size(table) == 0);
    }

    private Node node(int id) {
        return pool.at(id).node();
    }
}
