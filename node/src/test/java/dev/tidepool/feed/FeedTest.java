package dev.tidepool.feed;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.feed.FeedPage.Change;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Volume i is on the servers i and i + 1, modulo the number of racks. A rack has five nodes. */
class FeedTest {

    private static final int RACKS = 6;
    private static final Change V0_ALONE = new Change("v0", new VolumeRecord(2, "s1", null));

    private final Pool pool = new Pool(1, 30, RACKS, 1, 60);

    @Test
    void eachKindOfChangeIsShownOnceAndNothingElse() {
        var reader = new Reader(pool, "");
        pool.answer(0, new Action.Promote("s1", 1));
        pool.answer(1, new Action.Attach("s1", 1, "s4"));
        pool.answer(2, new Action.Switchover("s2", 1));
        pool.answer(3, new Action.Delete());
        pool.answer(4, Transaction.put("s4", 1, Bytes.utf8("k"), Bytes.utf8("v")));
        create("new");

        assertThat(reader.catchUp())
                .containsExactlyInAnyOrder(
                        V0_ALONE,
                        new Change("v1", new VolumeRecord(2, "s1", "s4")),
                        new Change("v2", new VolumeRecord(3, "s3", "s2")),
                        new Change("v3", null),
                        new Change("new", new VolumeRecord(1, "s0", "s1")));
        pool.clock.runFor(40 * SECOND);
        assertThat(reader.catchUp()).isEmpty();
        assertThat(reader.gaps).isZero();
    }

    @Test
    void anOldBookmarkShowsNoOldRecord() {
        var reader = new Reader(pool, "");
        String old = reader.place;
        pool.answer(0, new Action.Promote("s1", 1));
        assertThat(reader.catchUp()).containsExactly(V0_ALONE);
        pool.answer(0, new Action.Attach("s1", 2, "s3"));

        reader.place = old;
        reader.restart();
        assertThat(reader.catchUp()).containsExactly(new Change("v0", new VolumeRecord(3, "s1", "s3")));
    }

    @Test
    void aVoteThatIsCompletedLateIsShownThoughItsLastVoterDies() {
        var reader = new Reader(pool, "");
        pool.change(new RosterChange().stopRepair(true));
        List<Integer> voters =
                pool.members(0).stream().filter(node -> node != pool.id(0)).toList();
        Accept accept = promoteOfV0();
        voters.subList(0, 3).forEach(node -> pool.ask(node, Consensus.ACCEPT, accept));
        pool.network.cut(voters.subList(0, 3)::contains, pool.running::containsKey);
        assertThat(reader.next(3 * SECOND).changes()).isEmpty();
        pool.network.heal();
        pool.ask(voters.get(3), Consensus.ACCEPT, accept);
        pool.kill(voters.get(3));

        reader.restart();
        assertThat(reader.catchUp()).containsExactly(V0_ALONE);
    }

    @Test
    void aLoneVoteIsNotShownAndDoesNotStayInTheBookmark() {
        var reader = new Reader(pool, "");
        pool.change(new RosterChange().stopRepair(true));
        leaveALoneVote();
        assertThat(reader.catchUp()).containsExactly(new Change("v0", new VolumeRecord(1, "s0", "s1")));
        assertThat(Objects.requireNonNull(Bookmark.parse(reader.place, "")).open())
                .isEmpty();
    }

    @Test
    void aCreationThatStalledSinceLongBeforeTheFirstPageIsShown() {
        SimHost creator = pool.network.start(-10);
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        long before = notes();
        new Creator(new Rpc(creator, creator, new SplittableRandom(1)), roster)
                .create(new NewVolume("late", "s0", "s1"), creation -> {});
        while (notes() < before + Seat.PER_CELL) {
            pool.clock.runFor(SECOND / 100_000);
        }
        creator.pause();
        pool.clock.runFor(6 * SECOND);

        var reader = new Reader(pool, "");
        creator.resume();
        pool.clock.runFor(5 * SECOND);
        assertThat(reader.catchUp()).containsExactly(new Change("late", new VolumeRecord(1, "s0", "s1")));
    }

    @Test
    void aDeadRackAndItsReturnCauseNoGap() {
        var reader = new Reader(pool, "");
        pool.idsIn(1).forEach(pool::losePower);
        pool.answer(1, new Action.Promote("s2", 1));
        assertThat(reader.catchUp()).containsExactly(new Change("v1", new VolumeRecord(2, "s2", null)));

        pool.idsIn(1).forEach(pool::start);
        pool.clock.runFor(20 * SECOND);
        reader.next();
        reader.catchUp();
        assertThat(reader.gaps).isZero();
    }

    @Test
    void aRepairOrARefillIsNoChange() {
        var reader = new Reader(pool, "");
        pool.kill(pool.id(1));
        pool.kill(pool.id(2));
        pool.startEmpty(pool.id(2));
        pool.clock.runFor(60 * SECOND);
        reader.restart();
        assertThat(reader.catchUp()).isEmpty();
    }

    @Test
    void aSilentMajorityIsBehindAndOneThatLostItsNotesIsAGap() {
        var reader = new Reader(pool, "");
        List<Integer> members = pool.members(0);
        pool.answer(0, new Action.Promote("s1", 1));
        members.forEach(pool::kill);
        assertThat(List.of(reader.next(), reader.next(), reader.next())).noneMatch(FeedPage::current);
        assertThat(reader.gaps).isZero();

        members.forEach(pool::start);
        pool.clock.runFor(5 * SECOND);
        reader.catchUp();
        assertThat(reader.gaps).isOne();
    }

    @Test
    void aLastVolumesDeletionThatAllNodesForgetIsAGap() {
        assertThat(gapsAfterAForgottenDeletion(7)).isOne();
    }

    @Test
    void soIsOneThatOnlyItsMembersForget() {
        assertThat(gapsAfterAForgottenDeletion(60)).isOne();
    }

    private static int gapsAfterAForgottenDeletion(int nodes) {
        var small = new Pool(1, nodes, 2, 1, 1);
        List<Integer> all = small.members(0);
        var reader = new Reader(small, "");
        RosterView roster = small.at(small.id(0)).node().roster().view();
        var caller = new Volumes(small.client, new ShardMap(roster, null));
        small.<Outcome>await(done -> caller.submit("v0", Request.of(new Action.Delete(), 5 * SECOND), done));
        small.clock.runFor(SECOND);
        all.forEach(small::kill);
        all.forEach(small::start);
        small.clock.runFor(10 * SECOND);

        reader.catchUp();
        return reader.gaps;
    }

    @Test
    void nodesThatRestartInTurnCauseNoGap() {
        var reader = new Reader(pool, "");
        var shown = new ArrayList<Change>();
        for (int i = 1; i < 13; i++) {
            pool.answer(i, new Action.Promote("s" + i % RACKS, 1));
            pool.kill(pool.id(i));
            pool.start(pool.id(i));
            pool.clock.runFor(2 * SECOND);
            shown.addAll(reader.catchUp());
        }
        assertThat(shown.stream().distinct()).hasSize(12);
        assertThat(reader.gaps).isZero();
    }

    @Test
    void aReaderThatIsAwayWhileTheNotesOverflowIsToldOfAGap() {
        var reader = new Reader(pool, "");
        pool.running.values().forEach(each -> each.node().replicas().changes().keepAtMost(0));
        for (int epoch = 1; epoch < 1_000; epoch++) {
            pool.answer(0, new Action.Attach("s0", epoch, "s1"));
        }
        reader.catchUp();
        assertThat(reader.gaps).isOne();
    }

    @Test
    void aVolumeWithNoQuorumHoldsUpNoOtherAndIsShownWhenItAnswers() {
        pool.change(new RosterChange().stopRepair(true));
        var reader = new Reader(pool, "");
        pool.answer(0, new Action.Promote("s1", 1));
        pool.answer(3, new Action.Promote("s4", 1));
        List<Integer> cutOff = pool.members(0).stream()
                .filter(node -> node != pool.id(0) && !pool.members(3).contains(node))
                .limit(Seat.MAJORITY)
                .toList();
        cutOff.forEach(node -> pool.at(node).host().pause());

        assertThat(List.of(reader.next(), reader.next())).noneMatch(FeedPage::current);
        assertThat(reader.shown).containsExactly(new Change("v3", new VolumeRecord(2, "s4", null)));
        cutOff.forEach(node -> pool.at(node).host().resume());
        reader.restart();
        assertThat(reader.catchUp()).contains(V0_ALONE);
        assertThat(reader.gaps).isZero();
    }

    @Test
    void aTenantSeesOnlyItsPrefixWhateverItsBookmarkSays() {
        var reader = new Reader(pool, "v1");
        pool.answer(0, new Action.Promote("s1", 1));
        pool.answer(12, new Action.Promote("s1", 1));
        assertThat(reader.catchUp()).extracting(Change::volume).containsExactly("v12");

        Bookmark own = Objects.requireNonNull(Bookmark.parse(reader.place, "v1"));
        var forged = new Bookmark(1, "v1", true, own.positions(), Set.of(), List.of(new Hint("v0", 1, 1, 0, 0)));
        assertThatIllegalArgumentException().isThrownBy(() -> Feed.check("v1", forged.text()));
        assertThatIllegalArgumentException().isThrownBy(() -> Feed.check("v", reader.place));
        for (int length = 1; length < reader.place.length(); length++) {
            String cut = reader.place.substring(0, length);
            assertThatIllegalArgumentException().isThrownBy(() -> Feed.check("v1", cut));
        }
    }

    @Test
    void aBacklogComesInPagesWithEachVolumeOnce() {
        var reader = new Reader(pool, "");
        List<NewVolume> many = IntStream.range(0, 6_000)
                .mapToObj(i -> new NewVolume("w" + i, "s0", "s1"))
                .toList();
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        pool.await(done -> new Creator(pool.client, roster)
                .createAll(many, Creator.Share.ALL, (position, creation) -> {}, () -> done.accept(true)));

        assertThat(reader.next().changes()).hasSizeLessThan(many.size());
        assertThat(reader.catchUp()).hasSameSizeAs(many).doesNotHaveDuplicates();
    }

    @Test
    void theHistoryHasEachGrantedChangeInOrderAndNoLoneVote() {
        pool.answer(6, new Action.Promote("s1", 1));
        pool.answer(6, new Action.Attach("s1", 2, "s3"));
        pool.answer(2, new Action.Switchover("s2", 1));
        pool.answer(3, new Action.Delete());
        pool.answer(4, new Action.Promote("s5", 1));
        create("new");
        leaveALoneVote();
        pool.idsIn(2).forEach(pool::kill);

        FleetHistory.Found found = pool.await(new FleetHistory(Reader.inventoryOf(pool), 3_000, "", 0)::find);
        assertThat(found.changes().stream()
                        .filter(it -> it.was() != null || it.volume().equals("new"))
                        .map(it -> it.volume() + " " + it.kind()))
                .containsExactly("v6 PROMOTE", "v6 ATTACH", "v2 SWITCHOVER", "v3 DELETE", "v4 PROMOTE", "new CREATE");
        assertThat(found.completeMs()).isEqualTo(3_000);
        assertThat(found.silentNodes()).containsExactlyInAnyOrderElementsOf(pool.idsIn(2));
    }

    @Test
    void theHistorySaysFromWhenOnItIsComplete() {
        List<Integer> members = pool.members(0);
        members.forEach(pool::kill);
        members.forEach(pool::start);
        pool.clock.runFor(4 * SECOND);
        FleetHistory.Found found = pool.await(new FleetHistory(Reader.inventoryOf(pool), 8_000, "", 0)::find);
        assertThat(found.completeMs()).isBetween(4_000L, 4_500L);
    }

    @Test
    void aDeadRackLeavesTheHistoryCompleteSinceTheNodesStarted() {
        pool.idsIn(1).forEach(pool::kill);
        FleetHistory.Found found = pool.await(new FleetHistory(Reader.inventoryOf(pool), 3_600_000, "", 0)::find);
        assertThat(found.completeMs()).isBetween(10_000L, 600_000L);
    }

    /** Its voter answers the reader, and no other node. */
    private void leaveALoneVote() {
        int voter = pool.members(0).stream()
                .filter(node -> node != pool.id(0))
                .findFirst()
                .orElseThrow();
        pool.ask(voter, Consensus.ACCEPT, promoteOfV0());
        pool.network.cut(node -> node == voter, pool.running::containsKey);
    }

    private long notes() {
        return pool.running.values().stream()
                .mapToLong(each -> each.node().replicas().changes().end())
                .sum();
    }

    private Accept promoteOfV0() {
        CellState state = pool.newest(pool.routes.get(0).cell());
        var promote = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Promote("s1", 1))));
        return new Accept(state.cell(), state.slot() + 1, new Vote(new Ballot(99, 1), promote), state);
    }

    private void create(String name) {
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        pool.<Creation>await(done -> new Creator(pool.client, roster).create(new NewVolume(name, "s0", "s1"), done));
    }
}
