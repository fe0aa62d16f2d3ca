package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.KnownBug;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What recovery does not get right. Each has its page in journal/bugs. */
class LimitsOfRecoveryTest {
    private final Pool pool = new Pool(1, 14, 7, 1, 1);
    private final List<Integer> lost = pool.members(0).subList(0, Seat.MAJORITY);
    private final List<Integer> survivors = pool.members(0).subList(Seat.MAJORITY, Seat.PER_CELL);
    private final Node survivor = pool.at(survivors.get(0)).node();
    private final CellState first = pool.answer(0, Transaction.READ).state();

    @Test
    void removedNodesThatHearNobodyGrantNothing() {
        pool.change(new RosterChange().stopRepair(true));
        removeLost();
        pool.network.cut(lost::contains, node -> node > 0 && !lost.contains(node));
        pool.network.cut(node -> node > 0 && !lost.contains(node), lost::contains);
        pool.network.cut(node -> node < 0, survivors::contains);
        lost.forEach(pool::start);
        pool.clock.runFor(3 * SECOND);

        Outcome promote = pool.run(0, new Action.Promote("s1", 1));
        KnownBug.expect(
                "up-starts-removed-nodes",
                "a promote by removed nodes",
                () -> assertThat(promote).as("a promote by removed nodes").isNotInstanceOf(Outcome.Answered.class));
    }

    @Test
    void theSurvivorsNameTheLastPrimary() {
        pool.change(new RosterChange().stopRepair(true));
        pool.network.cut(node -> true, survivors::contains);
        assertThat(pool.answer(0, new Action.Promote("s1", 1)).state().record().primary())
                .isEqualTo("s1");
        lost.forEach(pool::kill);
        pool.clock.runFor(30 * SECOND);
        pool.network.heal();
        removeLost();

        var salvage = new Salvage(new RollCall(survivor.rpc(), survivor.roster().view()), new CopiedSeats());
        List<Wreck> wrecks =
                pool.await(done -> salvage.examine(List.of(new Page.Volume("v0", first.location())), done));
        KnownBug.expect(
                "recovery-with-wrong-clocks",
                "the plan's primary",
                () -> assertThat(wrecks.get(0).image().record().primary())
                        .as("the plan's primary")
                        .isEqualTo("s1"));
    }

    /** Its creator installed the first state, and died before it claimed the name. */
    @Test
    void theCellOfAStoppedCreationGetsNoName() {
        List<Integer> members = pool.members(0);
        List<Seat> seats = members.stream()
                .map(node -> pool.ask(node, Consensus.OFFER, new Offer(List.of(77L), List.of()))
                        .seats()
                        .get(0)
                        .orElseThrow())
                .toList();
        var install = new Install(List.of(CellState.first(77, seats, "stopped", first.record())));
        members.forEach(node -> pool.ask(node, Consensus.INSTALL, install));
        Outcome read = pool.await(done -> survivor.submit("stopped", Request.of(Transaction.READ, SECOND), done));
        assertThat(read.reason()).isEqualTo(Outcome.Reason.GONE);

        pool.change(new RosterChange().stopRepair(true));
        RosterView roster = survivor.roster().view();
        int shard = Shards.keyOf("stopped") % Shards.count(roster);
        List<Integer> wiped = Objects.requireNonNull(roster.shard(shard)).nodes().stream()
                .filter(node -> !node.equals(survivors.get(0)))
                .limit(Seat.MAJORITY)
                .toList();
        wiped.forEach(pool::kill);
        wiped.forEach(pool::startEmpty);
        pool.clock.runFor(SECOND);

        var salvage = new Salvage(new RollCall(survivor.rpc(), roster), new CopiedSeats());
        Wreck wreck = pool.<List<Wreck>>await(salvage::examineShards).get(shard);
        assertThat(wreck.isLost()).isTrue();
        var rebuild = new ShardRebuild(wreck, pool.await(done -> salvage.volumesOf(List.of(shard), done)));
        CatalogEntry entry =
                CatalogEntry.findAll(rebuild.keys(), List.of("stopped")).get(0);
        KnownBug.expect(
                "recover-revives-barred-primary",
                "named by the rebuilt shard",
                () -> assertThat(entry.names(77))
                        .as("named by the rebuilt shard")
                        .isFalse());
    }

    @Test
    void aVolumeWhoseStateThrowsCanBeDeleted() {
        SalvageTest.makeUnreadable(pool, first);
        Outcome deletion = pool.run(0, new Action.Delete());
        KnownBug.expect(
                "unreadable-state-blocks-recovery",
                "the deletion",
                () -> assertThat(deletion).as("the deletion").isInstanceOf(Outcome.Answered.class));
    }

    private void removeLost() {
        var removal = new RosterChange();
        for (int node : lost) {
            if (pool.running.containsKey(node)) {
                pool.kill(node);
            }
            removal.setRole(
                    Objects.requireNonNull(survivor.roster().view().node(node)).name(), NodeRole.REMOVED);
        }
        pool.change(removal);
        pool.clock.runFor(SECOND);
    }
}
