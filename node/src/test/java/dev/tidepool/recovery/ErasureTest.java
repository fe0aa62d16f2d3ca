package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.rpc.Priority;
import dev.tidepool.store.Table;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cells that cannot decide their own deletion. */
class ErasureTest {
    private final Pool pool = new Pool(1, 14, 7, 1, 1);
    private final CellState first = pool.answer(0, Transaction.READ).state();
    private final List<Integer> members = pool.members(0);
    private final Node outsider = pool.at(pool.running.keySet().stream()
                    .filter(node -> !members.contains(node))
                    .findFirst()
                    .orElseThrow())
            .node();
    private final RollCall nodes = new RollCall(pool.client, outsider.roster().view());
    private final Erasure erasure = new Erasure(nodes, first.cell());

    ErasureTest() {
        assertThat(byName(Transaction.READ)).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void aVolumeWhoseStateThrowsCanBeDeleted() {
        SalvageTest.makeUnreadable(pool, first);
        assertThat(pool.run(0, new Action.Delete())).isNotInstanceOf(Outcome.Answered.class);

        deleteByForce();

        assertThat(erasure.lastEpoch()).isEqualTo(1);
        pool.clock.runFor(60 * SECOND);
        assertThat(members)
                .allMatch(node -> pool.at(node).node().replicas().quarantine().size() == 0);
    }

    @Test
    void soCanOneWithAMadeUpStateInTheLastSlot() {
        pool.faults = (consequence, fault) -> {};
        var forged = new CellState(
                first.cell(),
                Long.MAX_VALUE,
                first.membership(),
                "v0",
                new VolumeRecord(Long.MAX_VALUE, "s0", null),
                0,
                false,
                first.keys(),
                new Receipts(Long.MAX_VALUE - 1, List.of()));
        members.forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(forged.anchored()))));

        deleteByForce();
        assertThat(List.of(erasure.lastEpoch(), erasure.lastStamp()))
                .as("what the name's next volume starts above")
                .containsOnly(0L);
    }

    @Test
    void aCellThatMovesToNodesThatWereAskedIsErasedThereToo() {
        var erased = new ArrayList<Boolean>();
        var drain = new RosterChange();
        members.forEach(node -> drain.setRole(nodes.roster.node(node).name(), NodeRole.DRAINING));
        pool.network.cut(party -> party == -1, members::contains);
        erasure.erase(erased::add);
        new RosterEditor(pool.rpc(-2), members, node -> {})
                .apply(drain, problem -> assertThat(problem).isNull());
        pool.within(8 * SECOND, () -> !members.containsAll(pool.members(0)));
        pool.network.heal();
        pool.within(5 * SECOND, () -> !erased.isEmpty());

        assertThat(erased).containsExactly(true);
        assertNoRows();
    }

    @Test
    void aLookFindsASilentNodeAndChangesNothing() {
        pool.kill(members.get(0));

        pool.<Boolean>await(done -> erasure.look(() -> done.accept(true)));

        assertThat(nodes.silentNodes()).hasSize(1);
        assertThat(byName(Transaction.READ)).isInstanceOf(Outcome.Answered.class);
    }

    private void deleteByForce() {
        assertThat(pool.<Boolean>await(erasure::erase)).isTrue();
        members.forEach(pool::losePower);
        members.forEach(pool::start);
        assertNoRows();
        List<Amendment> burial = List.of(new Amendment.Bury("v0", first.cell(), 1, 0));
        pool.<CatalogReply<Entries>>await(
                done -> outsider.volumes().catalog().amend(burial, Priority.CLIENT, 30 * SECOND, done));
        assertThat(byName(Transaction.READ).reason()).as("on the old route").isEqualTo(Outcome.Reason.GONE);
    }

    private void assertNoRows() {
        assertThat(nodes.silentNodes()).isEmpty();
        assertThat(pool.running.values()).allMatch(node -> node.store().get(Table.REPLICAS, first.cell()) == null);
    }

    private Outcome byName(Action action) {
        return pool.await(done -> outsider.submit("v0", Request.of(action, 5 * SECOND), done));
    }
}
