package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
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
import dev.tidepool.driver.Route;
import dev.tidepool.inventory.ServerChange.Status;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bars that meet an open slot. The one volume is on s0 and s1. */
class BarTest {
    private static final VolumeRecord FIRST = new VolumeRecord(1, "s0", "s1");
    private static final Batch PROMOTE = valueOf(new Action.Promote("s0", 1));
    private static final Batch ATTACH = valueOf(new Action.Attach("s0", 1, "s3"));

    private final Pool pool = new Pool(1, 30, 6, 1, 1);
    private final long cell = pool.routes.get(0).cell();
    private final List<Integer> members = pool.members(0);
    private final RosterView roster = pool.at(pool.id(0)).node().roster().view();
    private final DirectInventory inventory =
            new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});

    @Test
    void aBarredSecondarysNextPromoteIsRefused() {
        var small = new Pool(1, 9, 3, 1, 1);
        small.change(new RosterChange().barServer("s1", true));
        var driver = Callers.on(small.client);
        Route route = small.routes.get(0).copy();
        Request promote = Request.of(new Action.Promote("s1", 1), 2 * SECOND);
        Outcome claimed = small.await(done -> driver.submit(route, promote, done));
        assertThat(claimed).isInstanceOf(Outcome.Unknown.class);
        Outcome next = small.await(done -> driver.submit(route, promote, done));
        assertThat(next)
                .isInstanceOfSatisfying(
                        Outcome.Answered.class,
                        answered -> assertThat(answered.result().verdict()).isEqualTo(Verdict.BARRED));
    }

    @Test
    void aGrantedPromoteWhoseVoterIsWipedIsKeptAndThenHandedOn() {
        pool.change(new RosterChange().stopRepair(true));
        askVotes(members.subList(0, 4), 1, PROMOTE);
        wipe(members.get(3));

        assertThat(bar("s0")).isEqualTo(Status.IN_USE);
        assertThat(record()).isEqualTo(new VolumeRecord(4, "barred:s0", null));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMarkThatNobodyFollowsUpStopsNeitherTheVolumeNorItsRepair(boolean removed) {
        askVotes(members.subList(0, 4), 1, ATTACH);
        pool.change(removed ? new RosterChange().removeServer("s3") : new RosterChange().barServer("s3", true));
        wipe(members.get(3));

        pool.becomesWholeWithin(30 * SECOND);
        assertThat(record()).isEqualTo(new VolumeRecord(2, "s0", "s3"));
    }

    @Test
    void aFailoverGetsPastALoneVoteWithOnlyFourMembersUp() {
        askVotes(members.subList(0, 1), 1, valueOf(new Action.Promote("s3", 1)));
        pool.change(new RosterChange().barServer("s3", true));
        members.subList(4, 7).forEach(pool::kill);

        assertThat(pool.answer(0, new Action.Promote("s1", 1)).result().record())
                .isEqualTo(new VolumeRecord(2, "s1", null));
    }

    @Test
    void aBarClearsAwayALoneVote() {
        askVotes(members.subList(0, 1), 1, ATTACH);
        assertThat(bar("s3")).isEqualTo(Status.OK);

        members.subList(4, 7).forEach(pool::kill);
        assertThat(record()).isEqualTo(FIRST);
    }

    @Test
    void aRemovalClearsAwayALoneVote() {
        askVotes(members.subList(0, 1), 1, ATTACH);
        assertThat(change(inventory::remove, "s3").status()).isEqualTo(Status.OK);
        members.subList(4, 7).forEach(pool::kill);
        assertThat(record()).isEqualTo(FIRST);
    }

    /** A roster that was restored from files lacks the last revocation, whose generation was the time of day. */
    @Test
    void aRemovalEndsAGenerationThatTheRosterHasLost() {
        pool.clock.runFor(10 * SECOND);
        long lost = (pool.clock.nowNs() + pool.clock.wallOffsetNs()) / SECOND;
        pool.clock.runFor(SECOND);
        assertThat(change(inventory::remove, "s3").status()).isEqualTo(Status.OK);
        assertThat(roster.generationOf("s3")).isGreaterThan(lost);
    }

    @Test
    void alsoFromAMachineWhoseClockIsSlow() {
        long ownUs = (pool.clock.nowNs() + pool.clock.wallOffsetNs()) / 1_000;
        pool.clocksAheadUs = ownUs + 86_400_000_000L;
        assertThat(change(inventory::remove, "s3").status()).isEqualTo(Status.OK);
        assertThat(roster.generationOf("s3")).isGreaterThanOrEqualTo(pool.clocksAheadUs / 1_000_000);
    }

    @Test
    void theCommandThatItSuggestsQuotesTheName() {
        assertThat(ShutOut.listCommand("barred:east;touch 'x"))
                .isEqualTo("tidepool list --server 'barred:east;touch '\\''x'");
        assertThat(ShutOut.listCommand("--json")).isEqualTo("tidepool list --server=--json");
    }

    /** The attach is decided at each point of the removal in turn. */
    @Test
    @Medium
    void noRemovalSucceedsBesideAnAttach() {
        int raced = 0;
        for (int step = 0; step < 60; step++) {
            String server = "x" + step;
            pool.change(new RosterChange().addServer(server, pool.infos.get(0).site()));
            pool.clock.runFor(SECOND);
            long epoch = record().epoch();
            var ended = new ArrayList<ServerChange>();
            inventory.remove(server, ended::add);
            pool.clock.runFor(step * MS / 2);
            boolean granted = pool.answer(0, new Action.Attach("s0", epoch, server))
                            .result()
                            .verdict()
                    == Verdict.OK;
            pool.within(60 * SECOND, () -> !ended.isEmpty());

            assertThat(ended.get(0).status()).as("step %d", step).isEqualTo(granted ? Status.IN_USE : Status.OK);
            if (roster.removed(server)) {
                assertThat(record().hasCopyOn(server)).isFalse();
                raced += granted ? 1 : 0;
            }
        }
        assertThat(raced).as("attaches between the search and the mark").isPositive();
    }

    /** As a removal that died halfway leaves it, or one of an earlier release. */
    @ParameterizedTest
    @ValueSource(strings = {"s0", "s1"})
    void aVolumeThatNamesARemovedServerCanBeTakenFromEitherCopy(String barred) {
        pool.change(new RosterChange().removeServer("s1"));
        boolean primary = barred.equals("s0");
        assertThat(bar(barred)).isEqualTo(primary ? Status.IN_USE : Status.OK);
        assertThat(record())
                .isEqualTo(primary ? new VolumeRecord(3, "barred:s0", null) : new VolumeRecord(2, "s0", null));
    }

    @Test
    void aRemovalOrAnUnbarThatMissesFourNodesIsUnknownUntilItIsRepeated() {
        assertThat(bar("s3")).isEqualTo(Status.OK);
        pool.network.isolate(fourOutsiders()::contains);
        assertThat(change(inventory::unbar, "s3").status()).isEqualTo(Status.UNKNOWN);
        assertThat(change(inventory::remove, "s4").status()).isEqualTo(Status.UNKNOWN);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(change(inventory::unbar, "s3").status()).isEqualTo(Status.OK);
        assertThat(change(inventory::remove, "s4").status()).isEqualTo(Status.OK);
    }

    @Test
    @Medium
    void aBarListsEverySoleCopy() {
        int count = VolumeQuery.MAX_LIMIT + 5;
        var creator = new Creator(pool.client, roster);
        for (int i = 0; i < count; i++) {
            var volume = new NewVolume("sole" + i, "s3", null);
            pool.<Creation>await(done -> creator.create(volume, done));
        }
        ServerChange barred = change(inventory::bar, "s3");
        assertThat(barred.status()).isEqualTo(Status.IN_USE);
        assertThat(barred.remaining().size()).isEqualTo(count);
        assertThat(barred.message()).contains("no other copy: " + count);
        assertThat(change(inventory::unbar, "s3").message()).endsWith("only copy: " + count);
    }

    /** The unbar stopped between its attach and its promote. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandInIsNotCountedAsTheOtherCopyAfterAnInterruptedUnbar(boolean barsAgain) {
        pool.answer(0, new Action.Promote("s0", 1));
        assertThat(bar("s0")).isEqualTo(Status.IN_USE);
        pool.change(new RosterChange().barServer("s0", false));
        submit(new Action.Attach("barred:s0", record().epoch(), "s0"));
        assertThat(record().secondary()).isEqualTo("s0");

        assertThat(change(barsAgain ? inventory::bar : inventory::unbar, "s0").message())
                .contains(barsAgain ? "their other copy: 0; volumes with no other copy: 1" : "their only copy: 1");
    }

    @Test
    void aBarThatIsLiftedWhileItRunsDoesNotSayThatItHolds() {
        var ended = new ArrayList<ServerChange>();
        inventory.bar("s0", ended::add);
        while (!roster.shutOut("s0")) {
            pool.clock.runFor(MS / 10);
        }
        pool.change(new RosterChange().barServer("s0", false));
        pool.within(60 * SECOND, () -> !ended.isEmpty());
        assertThat(ended.get(0).status()).isEqualTo(Status.UNKNOWN);
    }

    /** The caller loses its network at each point in turn. */
    @Test
    @Medium
    void aBarThatCannotListTheSoleCopiesDoesNotSayThatThereAreNone() {
        pool.answer(0, new Action.Promote("s0", 1));
        assertThat(bar("s0")).isEqualTo(Status.IN_USE);
        for (int step = 0; step < 80; step++) {
            var ended = new ArrayList<ServerChange>();
            inventory.bar("s0", ended::add);
            pool.clock.runFor(step * MS / 2);
            pool.network.isolate(node -> node < 0);
            pool.within(600 * SECOND, () -> !ended.isEmpty());
            pool.network.heal();
            assertThat(ended.get(0).status()).as("step %d", step).isIn(Status.IN_USE, Status.UNKNOWN);
            if (ended.get(0).status() == Status.IN_USE) {
                assertThat(ended.get(0).remaining()).allMatch(volume -> volume.record() != null);
                return;
            }
        }
        fail("no bar ended before its cut");
    }

    /** They have no seat, but could get seats and be each other's peers before gossip reaches them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Medium
    void aBarThatMissedFourNodesSucceedsOnlyOnceOneIsBackOrRemoved(boolean removed) {
        List<Integer> away = fourOutsiders();
        pool.network.isolate(away::contains);
        pool.clock.runFor(60 * SECOND);
        assertThat(bar("s3")).isEqualTo(Status.UNKNOWN);
        if (removed) {
            pool.kill(away.get(0));
            pool.change(new RosterChange()
                    .setRole(requireNonNull(roster.node(away.get(0))).name(), NodeRole.REMOVED));
        } else {
            pool.network.heal();
            pool.network.isolate(away.subList(1, 4)::contains);
        }
        pool.clock.runFor(10 * SECOND);
        assertThat(bar("s3")).isEqualTo(Status.OK);
    }

    @Test
    void aBarFailsIfItsCallerKnowsFewerNodesThanAnotherNodeDoes() {
        List<Integer> nodes = roster.nodeIds();
        List<Integer> informed = nodes.subList(0, 4);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.cut(from -> from < 0 || informed.contains(from), to -> to >= 0 && !informed.contains(to));
        var newcomer = new NodeInfo("new", pool.infos.get(0).site(), "m-new", "127.0.0.1:6999");
        var editor = new RosterEditor(pool.client, informed, node -> {});
        assertThat(pool.<Boolean>await(done ->
                        editor.apply(new RosterChange().addNode(newcomer), problem -> done.accept(problem == null))))
                .isTrue();
        pool.network.heal();
        pool.network.cut(informed::contains, to -> to >= 0 && !informed.contains(to));
        List<Integer> seeds = nodes.subList(4, 7);
        var caller = new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, seeds, node -> {});

        assertThat(pool.<ServerChange>await(done -> caller.bar("s3", done)).status())
                .isEqualTo(Status.UNKNOWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMemberWhoseDiskIsFromBeforeTheBarCastsNoVoteThatCouldBeForcedThrough(boolean thenRestartsWithItsMark) {
        int restored = members.get(0);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        var image = pool.storage(restored).disk().snapshot();
        assertThat(bar("s3")).isEqualTo(Status.OK);

        // With four suspect seats, only all seven members are a quorum.
        List<Integer> rebooted = members.subList(0, 4);
        rebooted.forEach(pool::losePower);
        pool.storage(restored).disk().restore(image);
        pool.network.cut(from -> from >= 0, rebooted::contains);
        rebooted.forEach(pool::start);
        pool.clock.runFor(3 * SECOND);
        if (thenRestartsWithItsMark) {
            pool.kill(restored);
            pool.start(restored);
            pool.clock.runFor(3 * SECOND);
        }
        askVotes(List.of(restored), 1 << 21, ATTACH);

        assertThat(record()).isEqualTo(FIRST);
    }

    @Test
    void membersThatRestartWithTheirMarksGrantAnAttachThoughTheyReachNoPeer() {
        restartApart(pool::kill);
        restartApart(pool::kill);

        assertAttachIsGranted();
    }

    @Test
    void anAttachWaitsForRebootedMembersToCompareRosters() {
        restartApart(pool::losePower);
        pool.clock.after(SECOND / 4, pool.network::heal);

        assertAttachIsGranted();
    }

    @Test
    void rebootedMembersGrantAnAttachThoughTheyReachNoPeer() {
        restartApart(pool::losePower);
        assertAttachIsGranted();
    }

    @Test
    void wordsOnOneServerDoNotLetAMemberWithAnOldDiskVoteForABarredOne() {
        int restored = members.get(0);
        pool.clock.runFor(5 * SECOND);
        var image = pool.storage(restored).disk().snapshot();
        assertThat(bar("s3")).isEqualTo(Status.OK);
        restartApart(node -> {
            pool.losePower(node);
            if (node == restored) {
                pool.storage(node).disk().restore(image);
            }
        });
        submit(new Action.Attach("s0", 1, "s4"));
        assertThat(record()).isEqualTo(new VolumeRecord(2, "s0", "s4"));

        submit(new Action.Attach("s0", 2, "s3"));
        assertThat(record()).isEqualTo(new VolumeRecord(2, "s0", "s4"));
    }

    @Test
    void aBarSucceedsWhileOneNodeIsDead() {
        pool.kill(members.get(6));
        pool.becomesWholeWithin(60 * SECOND);
        ServerChange barred = change(inventory::bar, "s3");
        assertThat(barred.status()).as(barred.message()).isEqualTo(Status.OK);
    }

    @Test
    void aRestartedNodeComparesRostersWithThreePeersAmidNews() {
        int restarted = members.get(0);
        pool.kill(restarted);
        pool.start(restarted);
        var own = pool.at(restarted).node().roster();
        for (int peer : members.subList(1, 4)) {
            own.gossip().sawRoot(peer, own.gossip().root() + 1);
            pool.clock.runFor(5 * MS);
        }

        assertThat(own.freshness().isCurrent()).isTrue();
    }

    @Test
    void aPromoteGetsPastAttachesWhileNoMemberCanCompareRosters() {
        askVotes(members.subList(0, 4), 1, ATTACH);
        restartApart(pool::losePower);

        assertThat(submit(new Action.Attach("s0", 2, "s4"), new Action.Promote("s3", 2)))
                .extracting(outcome -> ((Outcome.Answered) outcome).result().verdict())
                .containsExactly(Verdict.REFUSED, Verdict.OK);
        assertThat(record()).isEqualTo(new VolumeRecord(3, "s3", null));
    }

    @Test
    void theVotesOfMembersThatMissedABarNeitherWinNorBlockAWholeCell() {
        List<Integer> away = members.subList(4, 7);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(away::contains);
        pool.change(new RosterChange().barServer("s3", true));
        pool.network.heal();
        pool.network.cut(from -> from >= 0, away::contains);

        assertThat(pool.answer(0, new Action.Attach("s0", 1, "s3")).result())
                .isEqualTo(new Result(Verdict.BARRED, FIRST, List.of()));
        assertThat(pool.answer(0, new Action.Promote("s1", 1)).result().verdict())
                .isEqualTo(Verdict.OK);
    }

    /** A proposer has seen the vote and is paused. By the time of the bar, no member has that vote any more. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverrideThatWasUnderWayComesTooLate(boolean voterIsWiped) {
        pool.change(new RosterChange().stopRepair(true));
        askVotes(members.subList(0, 1), 1, ATTACH);
        if (voterIsWiped) {
            wipe(members.get(0));
        } else {
            askVotes(members.subList(0, 1), 3, valueOf(Transaction.REFUSAL));
        }
        assertThat(bar("s3")).isEqualTo(Status.OK);

        askVotes(members, 2, ATTACH.overridingVeto());
        assertThat(record()).isEqualTo(FIRST);
    }

    @Test
    void anAttachThatSkippedItsLookUpAndItsFirstPhaseGetsNoVote() {
        var accept = new Accept(cell, 1, new Vote(Ballot.KEPT, valueOf(new Action.Attach("s0", 1, "mistyped"))), null);
        pool.client.tell(members, Consensus.ACCEPT, Priority.CLIENT, accept);
        pool.clock.runFor(SECOND);

        assertThat(record()).isEqualTo(FIRST);
    }

    @Test
    void aVetoIsNotBlamedOnAnotherPromoteWhenTheBarredOneHasRunOutOfTime() {
        pool.change(new RosterChange().barServer("s3", true));
        pool.network.delay(5 * MS, 5 * MS);
        var driver = Callers.on(pool.client);
        var route = new Route(pool.newest(cell));
        var barred = new Request(new Action.Promote("s3", 1), Priority.FAILOVER, 15 * MS, new Request.Key(7, 7));
        driver.submit(route, barred, outcome -> {});
        Outcome sound = pool.await(done -> driver.submit(route, Request.of(new Action.Promote("s0", 1), SECOND), done));

        assertThat(((Outcome.Answered) sound).result().verdict()).isEqualTo(Verdict.OK);
    }

    private List<Integer> fourOutsiders() {
        return IntStream.range(10, 30)
                .mapToObj(pool::id)
                .filter(node -> !members.contains(node))
                .limit(4)
                .toList();
    }

    private static Batch valueOf(Action action) {
        return new Batch(List.of(new Command(1, 1, action)));
    }

    /** As a proposer would that then dies. */
    private void askVotes(List<Integer> voters, long round, Batch value) {
        var accept = new Accept(cell, 1, new Vote(new Ballot(round, 2), value), null);
        voters.forEach(node ->
                pool.client.ask(List.of(node), Consensus.ACCEPT, Priority.CLIENT, accept, 10 * MS, reply -> {}));
        pool.clock.runFor(20 * MS);
    }

    private void assertAttachIsGranted() {
        assertThat(submit(new Action.Attach("s0", 1, "s3")).get(0))
                .isInstanceOfSatisfying(
                        Outcome.Answered.class,
                        answered -> assertThat(answered.result().record()).isEqualTo(new VolumeRecord(2, "s0", "s3")));
    }

    private void restartApart(Consumer<Integer> end) {
        pool.change(new RosterChange().stopRepair(true));
        members.forEach(end);
        pool.network.cut(from -> from >= 0, members::contains);
        members.forEach(pool::start);
        pool.clock.runFor(2 * SECOND);
    }

    /** Through one driver. The outcomes are in the order of the actions. */
    private List<Outcome> submit(Action... actions) {
        var driver = Callers.on(pool.client);
        var route = new Route(pool.newest(cell));
        var outcomes = new HashMap<Action, Outcome>();
        for (Action action : actions) {
            driver.submit(route, Request.of(action, 5 * SECOND), outcome -> outcomes.put(action, outcome));
        }
        pool.within(10 * SECOND, () -> outcomes.size() == actions.length);
        return Stream.of(actions).map(outcomes::get).toList();
    }

    private void wipe(int node) {
        pool.kill(node);
        pool.startEmpty(node);
        pool.clock.runFor(5 * SECOND);
    }

    private Status bar(String server) {
        return change(inventory::bar, server).status();
    }

    private ServerChange change(BiConsumer<String, Consumer<ServerChange>> change, String server) {
        return pool.await(done -> change.accept(server, done));
    }

    private VolumeRecord record() {
        return pool.answer(0, Transaction.READ).result().record();
    }
}
