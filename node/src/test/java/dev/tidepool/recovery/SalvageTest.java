package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Installer;
import dev.tidepool.creation.Refounder;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.member.Pledge;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Table;
import dev.tidepool.testing.SimHost;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class SalvageTest {
    private static final Vote PROMOTE = new Vote(
            new Ballot(99, 1), new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Promote("s1", 1)))));

    private final Pool pool = new Pool(1, 14, 7, 1, 1);
    private final List<Integer> members = pool.members(0);
    private final List<Integer> majority = members.subList(0, Seat.MAJORITY);
    private final int survivor = members.get(Seat.MAJORITY);
    private final CellState first = ((Outcome.Answered) pool.run(0, Transaction.READ)).state();

    @Test
    void silenceProvesNothing() {
        majority.forEach(pool::kill);
        RollCall nodes = rollCall();
        examine(new Salvage(nodes, new CopiedSeats()));
        assertThat(nodes.silentNodes()).hasSize(Seat.MAJORITY);
    }

    @Test
    void rebootedMembersStillCountAndWipedOnesDoNot() {
        pool.change(new RosterChange().stopRepair(true));
        pool.losePowerOutOfTouch(members);
        members.subList(0, 3).forEach(pool::startEmpty);
        members.subList(3, 7).forEach(pool::start);
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);
        assertThat(examine(salvage()).isLost()).isFalse();
        pool.kill(survivor);
        pool.startEmpty(survivor);
        assertThat(examine(salvage()).isLost()).isTrue();
    }

    @Test
    void aPromoteThatOneSurvivorVotedForIsKept() {
        pool.change(new RosterChange().stopRepair(true));
        pool.ask(survivor, Consensus.ACCEPT, new Accept(first.cell(), first.slot() + 1, PROMOTE, null));
        loseMajority();
        assertThat(examine(salvage()).image().record()).isEqualTo(new VolumeRecord(2, "s1", null));
    }

    @Test
    void aBackupIsUsedOnlyIfItIsNewerThanTheSurvivors() {
        loseMajority();
        Wreck wreck = examine(salvage());
        Image newer = Image.of(Batch.TAKEOVER.applyTo(first));
        assertThat(wreck.yieldsTo(newer, true)).isTrue();

        var sameAge = new Image(first.name(), 7, newer.slot(), first.record(), Keys.NONE);
        var heir = new Image(first.name(), 7, 0, new VolumeRecord(3, "s1", null), Keys.NONE);
        assertThat(wreck.yieldsTo(sameAge, true)).isFalse();
        assertThat(wreck.yieldsTo(heir, true)).isTrue();
        assertThat(wreck.yieldsTo(heir, false)).isFalse();

        var blank = new Wreck(first.name(), first.location());
        assertThat(blank.yieldsTo(Image.of(first), true)).isTrue();
        assertThat(blank.yieldsTo(sameAge, true)).as("perhaps a deleted volume").isFalse();
    }

    @Test
    void aBackupsDecidedStateBeatsAVoteInItsSlot() {
        pool.change(new RosterChange().stopRepair(true));
        pool.ask(survivor, Consensus.ACCEPT, new Accept(first.cell(), first.slot() + 1, PROMOTE, null));
        loseMajority();
        var granted =
                new Image(first.name(), first.cell(), first.slot() + 1, new VolumeRecord(2, "s0", null), Keys.NONE);
        Salvage salvage = salvage();
        Wreck wreck = examine(salvage);
        assertThat(wreck.recordIsUndecided()).isTrue();
        assertThat(wreck.yieldsTo(granted, true)).isTrue();
        assertThat(wreck.yieldsTo(Image.of(first), true)).isFalse();

        pool.<Boolean>await(done -> salvage.seal(List.of(wreck), Installer.PLAIN, done));
        assertThat(examine(salvage()).yieldsTo(granted, true)).isTrue();
    }

    @Test
    void aPromoteThatOneSurvivorOverheardIsKept() {
        pool.change(new RosterChange().stopRepair(true));
        loseMajority();
        pool.at(survivor)
                .node()
                .replicas()
                .overhear(first, new Pledge(first.slot() + 1, Vote.TAKEOVER.ballot(), Vote.TAKEOVER));
        assertThat(examine(salvage()).image().record()).isEqualTo(new VolumeRecord(2, "s1", null));
    }

    @Test
    void aSealedCellAnswersNoMoreWhenALostMemberReturns() {
        majority.forEach(pool::kill);
        Salvage salvage = salvage();
        Wreck wreck = examine(salvage);
        pool.<Boolean>await(done -> salvage.seal(List.of(wreck), Installer.PLAIN, done));
        pool.start(majority.get(0));
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);

        Wreck again = examine(salvage());
        assertThat(again.sealed()).isEqualTo(wreck.sealed());
        assertThat(again.image().record()).isEqualTo(first.record());
    }

    @Test
    void aRemovedMajorityThatReturnsStopsVoting() {
        loseMajority();
        majority.forEach(pool::start);
        pool.clock.runFor(3 * SECOND);
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);
    }

    @Test
    void aStateThatThrowsStopsNoSearchAndIsNotTakenForLost() {
        makeUnreadable(pool, first);
        RollCall nodes = rollCall();
        var salvage = new Salvage(nodes, new CopiedSeats());
        int shard = Shards.keyOf(first.name()) % Shards.count(nodes.roster);

        assertThat(examine(salvage).survivors()).isEqualTo(Seat.PER_CELL);
        assertThat(pool.<List<Wreck>>await(done -> salvage.volumesOf(List.of(shard), done)))
                .extracting(Wreck::name)
                .containsExactly(first.name());
        assertThat(nodes.silentNodes()).isEmpty();
    }

    /** Its creator installed the first state, and died before it claimed the name. */
    @Test
    void theCellOfAStoppedCreationGetsNoName() {
        Node asker = pool.at(survivor).node();
        List<Seat> seats = members.stream()
                .map(node -> pool.ask(node, Consensus.OFFER, new Offer(List.of(77L), List.of()))
                        .seats()
                        .get(0)
                        .orElseThrow())
                .toList();
        var install = new Install(List.of(CellState.first(77, seats, "stopped", first.record())));
        members.forEach(node -> pool.ask(node, Consensus.INSTALL, install));
        Outcome read = pool.await(done -> asker.submit("stopped", Request.of(Transaction.READ, SECOND), done));
        assertThat(read.reason()).isEqualTo(Outcome.Reason.GONE);

        pool.change(new RosterChange().stopRepair(true));
        RosterView roster = asker.roster().view();
        int shard = Shards.keyOf("stopped") % Shards.count(roster);
        List<Integer> wiped = Objects.requireNonNull(roster.shard(shard)).nodes().stream()
                .filter(node -> node != survivor)
                .limit(Seat.MAJORITY)
                .toList();
        wiped.forEach(pool::kill);
        wiped.forEach(pool::startEmpty);
        pool.clock.runFor(SECOND);

        var salvage = new Salvage(new RollCall(asker.rpc(), roster), new CopiedSeats());
        Wreck wreck = pool.<List<Wreck>>await(salvage::examineShards).get(shard);
        assertThat(wreck.isLost()).isTrue();
        var rebuild = new ShardRebuild(
                wreck, pool.await(done -> salvage.volumesOf(List.of(shard), done)), ShardRebuild.Word.NONE, null);
        CatalogEntry entry =
                CatalogEntry.findAll(rebuild.keys(), List.of("stopped")).get(0);
        assertThat(entry.names(77)).as("named by the rebuilt shard").isFalse();
        assertThat(rebuild.doubts()).extracting(doubt -> doubt.image().cell()).containsExactly(77L);
    }

    @Test
    void aCellThatMovesDuringTheSearchIsNotLost() {
        int searcher = -77;
        SimHost host = pool.network.start(searcher);
        RosterView roster = pool.at(survivor).node().roster().view();
        var salvage =
                new Salvage(new RollCall(new Rpc(host, host, new SplittableRandom(1)), roster), new CopiedSeats());
        var wrecks = new ArrayList<Wreck>();
        pool.network.cut(party -> party == searcher, members::contains);
        salvage.examine(List.of(new Page.Volume(first.name(), first.location())), wrecks::addAll);
        pool.clock.runFor(SECOND / 10);

        var drain = new RosterChange();
        members.forEach(
                node -> drain.setRole(Objects.requireNonNull(roster.node(node)).name(), NodeRole.DRAINING));
        pool.change(drain);
        pool.clock.runFor(7 * SECOND);
        assertThat(pool.members(0)).doesNotContainAnyElementsOf(members);
        pool.network.heal();
        pool.clock.runFor(SECOND);

        assertThat(wrecks).singleElement().matches(wreck -> !wreck.isLost());
    }

    @Test
    void aTurnOutlastsAnyPauseAndARestartUntilItIsLeftOrTakenOver() {
        var slow = new Turn(rollCall(), "the slow one");
        assertThat(take(slow, false)).isEmpty();
        pool.kill(survivor);
        pool.start(survivor);
        pool.clock.runFor(600 * SECOND);

        var next = new Turn(rollCall(), "the next");
        assertThat(take(next, false).orElseThrow()).endsWith("the slow one");
        assertThat(take(next, true)).isEmpty();
        assertThat(pool.await(slow::confirm).orElseThrow()).endsWith("the next");
        leave(slow);
        assertThat(pool.await(next::confirm)).isEmpty();
        leave(next);
        assertThat(pool.await(slow::confirm)).isPresent();
        assertThat(take(new Turn(rollCall(), "the last"), false)).isEmpty();
    }

    @Test
    void aRunThatWasTakenOverCanNeitherSealNorMakeAShard() {
        RollCall nodes = rollCall();
        var slow = new Turn(nodes, "the slow one");
        assertThat(take(slow, false)).isEmpty();
        var refounder = new Refounder(nodes.rpc, nodes.roster, slow.installer());
        Wreck wreck = examine(salvage());
        Location before = nodes.roster.shard(0);
        var next = new Turn(rollCall(), "the next");
        assertThat(take(next, true)).isEmpty();

        assertThat(pool.<Boolean>await(done -> salvage().seal(List.of(wreck), slow.installer(), done)))
                .isFalse();
        assertThat(pool.<Boolean>await(
                        done -> refounder.remake(0, 1L << 50, Keys.NONE, made -> done.accept(made != null))))
                .isFalse();
        pool.clock.runFor(5 * SECOND);
        assertThat(nodes.roster.shard(0)).isEqualTo(before);
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.Answered.class);
        assertThat(pool.<Boolean>await(done -> salvage().seal(List.of(wreck), next.installer(), done)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1_500, 3_000})
    void aShardIsRemadeOnSlowDisks(int syncMs) {
        RollCall nodes = rollCall();
        var turn = new Turn(nodes, "the only one");
        assertThat(take(turn, false)).isEmpty();
        nodes.roster.nodeIds().forEach(node -> pool.storage(node).disk().setSyncNs(() -> syncMs * MS));
        var refounder = new Refounder(nodes.rpc, nodes.roster, turn.installer());
        assertThat(pool.<Boolean>await(
                        done -> refounder.remake(0, 1L << 50, Keys.NONE, made -> done.accept(made != null))))
                .isTrue();
    }

    @Test
    void aNodeThatKeepsAShardFromBeingRemadeIsNamed() {
        var seven = new Pool(1, 7, 3, 1, 1);
        RosterView roster = seven.at(seven.id(0)).node().roster().view();
        var refounder = new Refounder(seven.client, roster, Installer.PLAIN);
        seven.kill(seven.id(6));
        assertThat(seven.<Boolean>await(
                        done -> refounder.remake(0, 1L << 50, Keys.NONE, made -> done.accept(made != null))))
                .isFalse();
        assertThat(refounder.silentNodes())
                .containsExactly(
                        Objects.requireNonNull(roster.node(seven.id(6))).name());
    }

    @Test
    void ofTwoThatStartAtOnceAtMostOneHasTheTurn() {
        pool.network.loss(0.05);
        for (int race = 0; race < 200; race++) {
            List<Turn> rivals = List.of(new Turn(rollCall(), "a"), new Turn(rollCall(), "b"));
            var objections = new ArrayList<Optional<String>>();
            rivals.forEach(turn -> turn.take(false, objections::add));
            pool.clock.runUntil(() -> objections.size() == 2, 60 * SECOND);
            assertThat(objections).hasSize(2).anyMatch(Optional::isPresent);
            rivals.forEach(this::leave);
        }
    }

    /** Cuts the last byte off each member's row. The members restart first, so as to contain faults. */
    public static void makeUnreadable(Pool pool, CellState state) {
        pool.faults = (consequence, fault) -> {};
        List<Integer> holders = state.membership().nodes();
        holders.forEach(pool::kill);
        holders.forEach(pool::start);
        pool.clock.runFor(5 * SECOND);
        for (int node : holders) {
            byte[] row = Objects.requireNonNull(pool.at(node).store().get(Table.REPLICAS, state.cell()));
            pool.at(node).store().put(Table.REPLICAS, state.cell(), Arrays.copyOf(row, row.length - 1));
        }
    }

    private void loseMajority() {
        majority.forEach(pool::kill);
        var change = new RosterChange();
        RosterView roster = pool.at(survivor).node().roster().view();
        majority.forEach(
                node -> change.setRole(Objects.requireNonNull(roster.node(node)).name(), NodeRole.REMOVED));
        pool.change(change);
        pool.clock.runFor(SECOND);
    }

    private Optional<String> take(Turn turn, boolean takeOver) {
        return pool.await(done -> turn.take(takeOver, done));
    }

    private void leave(Turn turn) {
        pool.await(done -> turn.leave(() -> done.accept(true)));
    }

    private Salvage salvage() {
        return new Salvage(rollCall(), new CopiedSeats());
    }

    private RollCall rollCall() {
        Node node = pool.at(members.get(Seat.PER_CELL - 1)).node();
        return new RollCall(node.rpc(), node.roster().view());
    }

    private Wreck examine(Salvage salvage) {
        List<Page.Volume> volumes = List.of(new Page.Volume(first.name(), first.location()));
        return pool.<List<Wreck>>await(done -> salvage.examine(volumes, done)).get(0);
    }
}
