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

/** Data folders from before level 4. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3})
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
    void aHeldUpgradeIsRefused() {
        ids.forEach(id -> assertRefusedAndStillOld(id, "an operator holds it"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeOfAnEarlierReleaseIsNamedThoughAllOthersAreNew(boolean tellsItsVersion) {
        stopAllUnheld();
        int old = pool.id(4);
        SimHost host = pool.network.start(old);
        var dispatcher = new Dispatcher(host, host, new SplittableRandom(1));
        if (tellsItsVersion) {
            var reply = new VersionReply(new NodeVersion("earlier", Protocol.V4), false);
            dispatcher.serve(VersionReply.METHOD, (nothing, responder) -> responder.answer(reply));
        }
        List<Integer> others = ids.stream().filter(id -> id != old).toList();
        others.forEach(pool::start);
        pool.clock.runFor(30 * SECOND);
        others.forEach(id -> assertRefusedAndStillOld(id, "n4 runs an earlier release"));
    }

    @Test
    void aClusterThatIsStartedOnThisReleaseAloneRisesAllTheWay() {
        stopAllUnheld();
        ids.forEach(pool::start);
        pool.clock.runFor(70 * SECOND);

        assertThat(ids).allSatisfy(id -> {
            assertThat(node(id).refusal().cause()).isNull();
            assertThat(node(id).roster().view().protocol()).isEqualTo(Protocol.LATEST);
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
        pool.change(new RosterChange().holdUpgrade(false));
        pool.clock.runFor(5 * SECOND);
        ids.forEach(pool::kill);
    }

    private void assertRefusedAndStillOld(int id, String evidence) {
        assertThat(node(id).refusal().cause()).contains(evidence, "tidepool upgrade finish");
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
