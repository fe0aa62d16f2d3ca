package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.BarWord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.inventory.Inventory.Change;
import dev.tidepool.inventory.ServerChange.Status;
import dev.tidepool.repair.ByHand;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.topology.Site;
import dev.tidepool.witness.StandingVouch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that were silent while a bar succeeded, and that callers reach before gossip does. */
@Medium
class MissedBarTest {
    private static final VolumeRecord FIRST = new VolumeRecord(1, "s0", "s1");
    private static final Action ATTACH = new Action.Attach("s0", 1, "s3");

    private final Pool pool = new Pool(1, 30, 6, 1, 1);
    private final long cell = pool.routes.get(0).cell();
    private final List<Integer> members = pool.members(0);
    private final List<Integer> away = members.subList(0, 3);
    private final int informed = members.get(3);
    private final RosterView roster = pool.at(informed).node().roster().view();
    private final DirectInventory inventory =
            new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});

    /** After 100 writes the notice's receipt is gone. */
    @ParameterizedTest
    @CsvSource({
        "false, 3, 0, false",
        "true, 3, 0, false",
        "true, 2, 0, false",
        "false, 3, 100, false",
        "false, 3, 0, true"
    })
    void membersThatMissedItCastNoVoteThatCouldBeForcedThrough(
            boolean removes, int silent, int writes, boolean restart) {
        List<Integer> unaware = away.subList(0, silent);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(unaware::contains);
        if (removes && silent == 3) {
            removeBesideThreeSilentNodes();
        } else {
            assertThat(change(removes ? inventory::remove : inventory::bar)).isEqualTo(Status.OK);
        }
        for (int i = 1; i <= writes; i++) {
            Request write = Request.closingSlotAfter(pool.newest(cell), SECOND, i);
            assertThat(submit(pool.newest(cell), write)).isInstanceOf(Outcome.Answered.class);
        }
        reachedOnlyByCallers(unaware);
        members.subList(4, 7).forEach(pool::kill);
        assertThat(record()).isEqualTo(FIRST);
        if (restart) {
            pool.clock.runFor(SECOND);
            away.forEach(pool::kill);
            away.forEach(pool::start);
            pool.clock.runFor(SECOND);
        }
        assertThat(unaware).noneMatch(this::shutsOut);
        submit(pool.newest(cell), Request.of(ATTACH, 5 * SECOND));
        assertThat(record()).isEqualTo(FIRST);
        assertThat(pool.answer(0, new Action.Promote("s1", 1)).result().verdict())
                .isEqualTo(Verdict.OK);
    }

    @Test
    void aMemberThatOnlyLagsVotesForAnAttachThoughItReachesNobody() {
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(away::contains);
        for (int i = 1; i <= 10; i++) {
            submit(pool.newest(cell), Request.closingSlotAfter(pool.newest(cell), SECOND, i));
        }
        reachedOnlyByCallers(away);
        members.subList(4, 7).forEach(pool::kill);
        assertThat(pool.answer(0, ATTACH).result().verdict()).isEqualTo(Verdict.OK);
    }

    /** With {@code early}, the silent node had the first state before the bar, and the others get it afterwards. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesANodeThatIsSeatedInANewCell(boolean early) {
        List<Integer> outsiders = outsiders(7);
        int silent = outsiders.get(0);
        CellState first = early ? seat(outsiders) : null;
        if (first != null) {
            ByHand.install(pool, List.of(silent), first);
            pool.clock.runFor(SECOND);
        }
        pool.network.isolate(node -> node == silent);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        reachedOnlyByCallers(List.of(silent));
        CellState state = first == null ? seat(outsiders) : first;
        assertThat(ByHand.install(pool, outsiders, state))
                .as("the creation goes on")
                .isEqualTo(!early);
        outsiders.subList(4, 7).forEach(pool::kill);
        assertThat(shutsOut(silent)).isFalse();
        submit(state, Request.of(ATTACH, 5 * SECOND));
        pool.clock.runFor(SECOND);
        assertThat(pool.newest(state.cell()).record()).isEqualTo(FIRST);
    }

    @Test
    void norDoesANodeThatASwapBringsIn() {
        int silent = roster.nodeIds().stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(node -> node == silent);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        reachedOnlyByCallers(List.of(silent));
        ByHand.swapIn(pool, cell, List.of(silent));
        members.subList(4, 7).forEach(pool::kill);
        assertThat(shutsOut(silent)).isFalse();
        submit(pool.newest(cell), Request.of(ATTACH, 5 * SECOND));
        pool.clock.runFor(SECOND);
        assertThat(pool.newest(cell).record()).isEqualTo(FIRST);
    }

    /** There is no bar, but four nodes that have just started cannot tell that. */
    @Test
    void fourNewSeatsAloneGrantAnAttachAfterARestart() {
        List<Integer> four = outsiders(4);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.cut(from -> from >= 0, to -> to >= 0);
        ByHand.swapIn(pool, cell, four);
        four.forEach(pool::kill);
        pool.network.heal();
        pool.network.isolate(party -> party < 0 || four.contains(party));
        four.forEach(pool::start);
        pool.clock.runFor(5 * SECOND);
        assertThat(submit(pool.newest(cell), Request.of(Transaction.READ, SECOND)))
                .isInstanceOf(Outcome.Answered.class);

        Outcome outcome = submit(pool.newest(cell), Request.of(ATTACH, 5 * SECOND));
        KnownBug.expect(
                "proof-of-no-bar", "NO_MAJORITY", () -> assertThat(outcome).isInstanceOf(Outcome.Answered.class));
    }

    @Test
    void membersThatMissedAnUnbarDoNotHaveTheServerRefused() {
        pool.change(new RosterChange().stopRepair(true));
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.network.isolate(away::contains);
        assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
        reachedOnlyByCallers(away);
        assertThat(pool.answer(0, new Action.Promote("s1", 0)).result().record())
                .isEqualTo(FIRST);
        assertThat(denialsOfAnAttachBy(away)).containsExactly(Denial.DEFERRED, Denial.DEFERRED, Denial.DEFERRED);
        pool.network.heal();
        members.subList(4, 7).forEach(pool::kill);
        assertThat(pool.answer(0, ATTACH).result().verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void anEarlierUnbarThatOnlySilentNodesHaveDoesNotUndoIt() {
        pool.network.isolate(party -> party < 0 || away.contains(party));
        var beyond = new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, away, node -> {});
        assertThat(change(beyond::unbar)).isEqualTo(Status.UNKNOWN);
        assertThat(
                        change(new DirectInventory(
                                pool.client, new ShardMap(roster, null), roster::nodes, away, node -> {})::unbar))
                .isEqualTo(Status.UNKNOWN);
        pool.network.heal();
        pool.network.isolate(away::contains);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).allMatch(this::shutsOut);
    }

    /** As by the command of 0.5.0, which only counts. */
    @Test
    void norDoesOneThatCountsUpFromAFastClocksBar() {
        SimHost host = fastHost();
        assertThat(change(callerOn(host)::bar)).isEqualTo(Status.OK);
        pool.network.isolate(party -> party == -9 || away.contains(party));
        countedUnbar(host);
        assertThat(away).noneMatch(this::shutsOut);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).allMatch(this::shutsOut);
    }

    /** The failed bar must not use up the lead that the later one has over counted lifts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneThatFollowsAFailedBar(boolean reserved) {
        SimHost host = fastHost();
        assertThat(change(callerOn(host)::bar)).isEqualTo(Status.OK);
        failBeyondACut(host, Change.BAR, reserved);
        countedUnbar(host);
        assertThat(away).noneMatch(this::shutsOut);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).allMatch(this::shutsOut);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedRemovalAndAFailedAdditionDoNotUndoALaterRemoval(boolean reserved) {
        SimHost host = fastHost();
        RosterChange addition =
                new RosterChange().addServer("s3", pool.infos.get(0).site());
        assertThat(change(callerOn(host)::remove)).isEqualTo(Status.OK);
        pool.change(addition);
        failBeyondACut(host, Change.REMOVE, reserved);
        applyBeyondTheCut(host, addition);
        assertThat(away).noneMatch(this::shutsOut);
        removeBesideThreeSilentNodes();
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).allMatch(this::shutsOut);
    }

    @Test
    void repeatedBarsStayBehindTheClock() {
        for (int i = 0; i < 100; i++) {
            assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        }
        pool.network.isolate(party -> party < 0 || away.contains(party));
        var beyond = new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, away, node -> {});
        assertThat(change(beyond::bar)).isEqualTo(Status.UNKNOWN);
        pool.network.heal();
        pool.network.isolate(away::contains);
        assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).noneMatch(this::shutsOut);
    }

    /** Its node stalls at one moment after another, for longer than the caller waits. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 10, 12, 14, 16, 20, 24, 28})
    void norDoesOneThatTimedOutAndRunsOn(int stallAfterMs) {
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        SimHost host = fastHost();
        callerOn(host).make(Change.UNBAR, "s3", null, () -> true, SECOND, ended -> {});
        pool.clock.runFor(stallAfterMs * MS);
        host.pause();
        pool.clock.runFor(2 * SECOND);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        host.resume();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).allMatch(this::shutsOut);
    }

    @Test
    void norDoesOneThatANodeTookBeforeItKnewOfTheBar() {
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        String version = roster.serverVersion("s3");
        int node = away.get(0);
        pool.network.isolate(party -> party == -9);
        pool.network.isolate(party -> party == node);
        var ended = new ArrayList<ServerChange>();
        callerOn(pool.network.start(-9)).make(Change.UNBAR, "s3", version, () -> true, 60 * SECOND, ended::add);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(ended).containsExactly(ServerChange.STALE);
        assertThat(roster.nodeIds()).allMatch(this::shutsOut);
    }

    /** A proxy lets the earlier request through at each moment around the later one, and its node may then stall. */
    @ParameterizedTest
    @CsvSource({"UNBAR, BAR", "BAR, UNBAR"})
    void aRequestThatWasHeldUpUndoesNoLaterOneThatSucceeded(Change held, Change later) {
        SimHost host = fastHost();
        DirectInventory gateway = callerOn(host);
        int succeeded = 0;
        for (int step = 0; step < 100; step++) {
            assertThat(change(step % 2 == 0 ? inventory::bar : inventory::unbar))
                    .isEqualTo(Status.OK);
            String version = roster.serverVersion("s3");
            var ended = new ArrayList<ServerChange>();
            inventory.make(later, "s3", version, () -> true, 60 * SECOND, ended::add);
            pool.clock.runFor(step < 80 ? step / 20 * MS : SECOND);
            gateway.make(held, "s3", version, () -> true, 60 * SECOND, ignored -> {});
            pool.clock.runFor(step % 20 / 2 * MS);
            host.pause();
            pool.within(10 * SECOND, () -> !ended.isEmpty());
            host.resume();
            pool.clock.runFor(SECOND / 4);
            if (ended.get(0).status() == Status.OK) {
                succeeded++;
                assertThat(roster.barred("s3")).as("step %d", step).isEqualTo(later == Change.BAR);
            }
        }
        assertThat(succeeded).isGreaterThanOrEqualTo(20);
    }

    /** Each is cut off between its last check and its write. */
    @Test
    void aBarDoesNotSucceedWhileAnUnbarMayStillUndoIt() {
        var ended = new ArrayList<ServerChange>();
        callerOn(pool.network.start(-8)).make(Change.BAR, "s3", null, cuttingOff(-8), 60 * SECOND, ended::add);
        pool.clock.runFor(SECOND);
        callerOn(pool.network.start(-9)).make(Change.UNBAR, "s3", null, cuttingOff(-9), 60 * SECOND, ignored -> {});
        pool.clock.runFor(SECOND);
        pool.network.heal();
        pool.network.isolate(party -> party == -9);
        pool.within(10 * SECOND, () -> !ended.isEmpty());
        assertThat(ended).containsExactly(ServerChange.CONTESTED);
    }

    private BooleanSupplier cuttingOff(int caller) {
        return () -> {
            pool.network.isolate(party -> party == caller);
            return true;
        };
    }

    @Test
    void onlyTheFirstUnbarAfterARemovalRaisesAnEpoch() {
        Site site = Objects.requireNonNull(roster.server("s3"));
        assertThat(change(inventory::remove)).isEqualTo(Status.OK);
        pool.change(new RosterChange().addServer("s3", site));
        pool.answer(0, ATTACH);
        for (int tries = 0; tries < 2; tries++) {
            assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
            assertThat(record()).isEqualTo(new VolumeRecord(3, "s0", "s3"));
        }
    }

    @Test
    void anUnbarRaisesAnEpochOnlyAfterABar() {
        pool.answer(0, ATTACH);
        assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
        assertThat(record()).isEqualTo(new VolumeRecord(2, "s0", "s3"));
        pool.change(new RosterChange().barServer("s3", true));
        for (int tries = 0; tries < 2; tries++) {
            assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
            assertThat(record()).isEqualTo(new VolumeRecord(3, "s0", "s3"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneFromAFastClock(boolean reserved) {
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        failBeyondACut(fastHost(), Change.UNBAR, reserved);
        assertThat(away).allMatch(node -> shutsOut(node) != reserved);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).allMatch(this::shutsOut);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierBarFromAFastClockDoesNotUndoAnUnbar(boolean reserved) {
        failBeyondACut(fastHost(), Change.BAR, reserved);
        assertThat(away).allMatch(node -> shutsOut(node) == reserved);
        assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
        pool.network.heal();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).noneMatch(this::shutsOut);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 4, 6, 8, 10, 12, 14, 16, 20, 24, 28})
    void norDoesABarThatTimedOutAndRunsOnOrTakeTheServersNewCopy(int stallAfterMs) {
        SimHost host = fastHost();
        callerOn(host).make(Change.BAR, "s3", null, () -> true, SECOND, ended -> {});
        pool.clock.runFor(stallAfterMs * MS);
        host.pause();
        pool.clock.runFor(2 * SECOND);
        assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
        assertThat(pool.answer(0, ATTACH).result().verdict()).isEqualTo(Verdict.OK);
        host.resume();
        pool.clock.runFor(30 * SECOND);
        assertThat(roster.nodeIds()).noneMatch(this::shutsOut);
        assertThat(record().secondary()).isEqualTo("s3");
    }

    /** Only steps this fine stall it within its search. */
    @Test
    void norDoesItIfItStallsBetweenThoseMoments() {
        SimHost host = fastHost();
        DirectInventory caller = callerOn(host);
        for (int step = 0; step < 80; step++) {
            caller.make(Change.BAR, "s3", null, () -> true, SECOND, ended -> {});
            pool.clock.runFor(step * MS / 4);
            host.pause();
            pool.clock.runFor(1_100 * MS);
            assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
            pool.answer(0, new Action.Attach("s0", record().epoch(), "s3"));
            host.resume();
            pool.clock.runFor(5 * SECOND);
            assertThat(roster.nodeIds()).noneMatch(this::shutsOut);
            assertThat(record().secondary()).as("step %d", step).isEqualTo("s3");
            pool.answer(0, new Action.Promote("s0", record().epoch()));
        }
    }

    /** It stalls at each moment in turn. */
    @Test
    void norDoesItLeaveASoleCopyWithTheStandIn() {
        makeSoleCopy();
        SimHost host = pool.network.start(-9);
        DirectInventory caller = callerOn(host);
        for (int step = 0; step < 30; step++) {
            resumeBarAfterUnbar(host, caller, step * MS);
            pool.clock.runFor(2 * SECOND);
            assertThat(record()).as("step %d", step).isEqualTo(new VolumeRecord(record().epoch(), "s3", null));
        }
    }

    @Test
    void norIfItBeganInAnOutage() {
        makeSoleCopy();
        pool.change(new RosterChange().stopRepair(true));
        SimHost host = pool.network.start(-9);
        DirectInventory caller = callerOn(host);
        List<Integer> silent = pool.running.keySet().stream()
                .filter(node -> !pool.members(0).contains(node))
                .limit(4)
                .toList();
        for (int seconds = 1; seconds < 15; seconds++) {
            pool.network.cut(party -> party == -9, silent::contains);
            pool.network.cutMethod(Consensus.ACCEPT.code());
            caller.make(Change.BAR, "s3", null, () -> true, 60 * SECOND, ended -> {});
            RosterView roster = pool.at(pool.members(0).get(0)).node().roster().view();
            pool.within(30 * SECOND, () -> roster.shutOut("s3"));
            pool.clock.runFor(seconds * SECOND);
            host.pause();
            pool.network.heal();
            assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
            host.resume();
            pool.clock.runFor(60 * SECOND);
            assertThat(record().primary()).as("after %d s", seconds).isEqualTo("s3");
        }
    }

    @Test
    void norDoesItTakeASoleCopyForAMoment() {
        makeSoleCopy();
        SimHost host = pool.network.start(-9);
        DirectInventory caller = callerOn(host);
        for (int step = 0; step < 80; step++) {
            resumeBarAfterUnbar(host, caller, step * MS / 2);
            assertThat(standInTakesOver()).as("step %d", step).isFalse();
        }
    }

    @Test
    void norACopyThatTheServerHadAllAlong() {
        SimHost host = pool.network.start(-9);
        DirectInventory caller = callerOn(host);
        for (int step = 0; step < 80; step++) {
            pool.answer(0, new Action.Attach("s0", record().epoch(), "s3"));
            resumeBarAfterUnbar(host, caller, step * MS / 2);
            VolumeRecord unbarred = pool.newest(cell).record();
            pool.clock.runFor(SECOND);
            assertThat(record()).as("step %d", step).isEqualTo(unbarred);
        }
    }

    /** It stalls at each moment of giving the copy back. */
    @Test
    void anUnbarGivesNoCopyBackAfterALaterBar() {
        makeSoleCopy();
        SimHost host = pool.network.start(-9);
        DirectInventory caller = callerOn(host);
        assertThat(change(inventory::bar)).isEqualTo(Status.IN_USE);
        for (int step = 0; step < 40; step++) {
            caller.make(Change.UNBAR, "s3", roster.serverVersion("s3"), () -> true, 60 * SECOND, ended -> {});
            pool.clock.runFor(step * MS);
            host.pause();
            assertThat(change(inventory::bar)).isEqualTo(Status.IN_USE);
            host.resume();
            pool.clock.runFor(2 * SECOND);
            assertThat(record().hasCopyOn("s3")).as("step %d", step).isFalse();
        }
    }

    private void makeSoleCopy() {
        pool.answer(0, ATTACH);
        pool.answer(0, new Action.Promote("s3", 2));
    }

    private void resumeBarAfterUnbar(SimHost host, DirectInventory caller, long stallAfterNs) {
        caller.make(Change.BAR, "s3", null, () -> true, SECOND, ended -> {});
        pool.clock.runFor(stallAfterNs);
        host.pause();
        pool.clock.runFor(2 * SECOND);
        assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
        host.resume();
    }

    /** Runs until it does, or for 100 ms. */
    private boolean standInTakesOver() {
        for (int step = 0; step < 400; step++) {
            if (pool.newest(cell).record().primary().equals("barred:s3")) {
                return true;
            }
            pool.clock.runFor(MS / 4);
        }
        return false;
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 0", "2, 1, 1", "3, 1, 1", "2, 2, 2", "3, 2, 2", "3, 12, 12"})
    void nodesThatMissedItOrHaveOlderDisksGiveTheServerNoCopy(int silent, int rebooted, int oldDisks) {
        assertThat(attachBesideRebootedNodes(away.subList(0, silent), rebooted, oldDisks))
                .isEqualTo(FIRST);
    }

    /** No notice warns it, as the silent nodes are no members. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAMemberWithAnOlderDiskThatHearsOnlyThoseThatMissedIt(boolean thenRestartsWithItsMark) {
        int restored = members.get(0);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        var image = pool.storage(restored).disk().snapshot();
        var apart = new ArrayList<>(outsiders(3));
        pool.network.isolate(List.copyOf(apart)::contains);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.losePower(restored);
        pool.storage(restored).disk().restore(image);
        apart.add(restored);
        reachedOnlyByCallers(apart);
        pool.start(restored);
        pool.clock.runFor(30 * SECOND);
        if (thenRestartsWithItsMark) {
            pool.kill(restored);
            pool.start(restored);
            pool.clock.runFor(30 * SECOND);
        }
        assertThat(denialsOfAnAttachBy(List.of(restored))).containsExactly(Denial.DEFERRED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fourRebootedMembersAloneGrantAnAttachOnceTheyAreVouchedFor(boolean standing) {
        pool.change(StandingVouch.change(standing).stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        List<Integer> four = members.subList(0, 4);
        four.forEach(pool::losePower);
        pool.network.isolate(party -> party < 0 || four.contains(party));
        four.forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        if (!standing) {
            four.forEach(node -> pool.at(node).node().diskCheck().vouch(false));
        }
        assertThat(pool.answer(0, ATTACH).result().verdict()).isEqualTo(Verdict.OK);
    }

    /** The cell has no notice, and yet five of its members lack the bar. */
    @Test
    void oldDisksDoNotTakeTheWordOfSilentNodesThatWereSeatedSince() {
        List<Integer> restored = members.subList(5, 7);
        List<Integer> silent = outsiders(3);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        // Their witnesses hear no later tick, and so cannot find the disks old.
        pool.network.cut(restored::contains, to -> to >= 0);
        var images = restored.stream()
                .map(node -> pool.storage(node).disk().snapshot())
                .toList();
        pool.network.isolate(silent::contains);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        reachedOnlyByCallers(silent);
        pool.network.cut(restored::contains, to -> to >= 0);
        ByHand.swapIn(pool, cell, silent);

        var lacking = new ArrayList<>(silent);
        lacking.addAll(restored);
        restored.forEach(pool::losePower);
        restored.forEach(node -> pool.storage(node).disk().restore(images.get(restored.indexOf(node))));
        reachedOnlyByCallers(lacking);
        restored.forEach(pool::start);
        pool.clock.runFor(30 * SECOND);
        // The first try brings them the swap.
        assertThat(denialsOfAnAttachBy(restored)).as("first").containsExactly(Denial.DEFERRED, Denial.DEFERRED);
        carryWordsAmong(lacking);
        List<Denial> denials = denialsOfAnAttachBy(restored);

        pool.network.heal();
        pool.clock.runFor(10 * SECOND);
        silent.subList(0, 2).forEach(pool::kill);
        assertThat(record()).as("after %s", denials).isEqualTo(FIRST);
        assertThat(denials).containsExactly(Denial.DEFERRED, Denial.DEFERRED);
    }

    /** The three have not heard of the removal. */
    @Test
    void aRemovedNodeThatStillRunsIsNoFourthSourceForThoseThatMissedIt() {
        pool.change(new RosterChange().stopRepair(true));
        int removed = outsiders(1).get(0);
        var apart = new ArrayList<>(away);
        apart.add(removed);
        pool.network.isolate(away::contains);
        var editor = new RosterEditor(pool.client, List.of(informed), node -> {});
        assertThat(pool.<Set<Integer>>await(done -> editor.dismiss(List.of(removed), done)))
                .isEmpty();
        pool.change(new RosterChange()
                .setRole(pool.at(removed).node().roster().self().name(), NodeRole.REMOVED));
        pool.clock.runFor(5 * SECOND);
        pool.network.isolate(node -> node == removed);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        reachedOnlyByCallers(apart);
        assertThat(attachAfterTheNotice()).isEqualTo(FIRST);
    }

    @Test
    void norIsANodeWhoseCloneAnswersInItsName() {
        int cloned = outsiders(1).get(0);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(away::contains);
        Runnable putBack = pool.replaceWithClone(cloned);
        pool.clock.runFor(20 * SECOND);
        Status status = change(inventory::bar);

        var apart = new ArrayList<>(away);
        apart.add(cloned);
        reachedOnlyByCallers(apart);
        putBack.run();
        pool.clock.runFor(SECOND);
        assertThat(status == Status.OK && !attachAfterTheNotice().equals(FIRST))
                .as("a copy after a bar that succeeded")
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 12})
    void norAreDisksThatWereUnmountedBesideTwoSilentNodes(int besidesAMembers) {
        assertThat(attachBesideReturnedDisks(besidesAMembers)).isEqualTo(FIRST);
    }

    @Test
    void norIfThoseAreMostOfTheCluster() {
        VolumeRecord record = attachBesideReturnedDisks(13);
        assertThat(record).isEqualTo(FIRST);
    }

    private VolumeRecord attachBesideReturnedDisks(int besidesAMembers) {
        var unmounted = new ArrayList<>(List.of(away.get(2)));
        unmounted.addAll(outsiders(besidesAMembers));
        var realDisks = unmounted.stream().map(pool::storage).toList();
        for (int node : unmounted.subList(2, unmounted.size())) {
            unmount(List.of(node)); // In turn, or the catalog would lose its majority.
        }
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(away.subList(0, 2)::contains);
        unmount(unmounted.subList(0, 2));
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);

        var apart = new ArrayList<>(away);
        apart.addAll(unmounted);
        unmounted.forEach(pool::kill);
        reachedOnlyByCallers(apart);
        unmounted.forEach(node -> pool.startOn(node, realDisks.get(unmounted.indexOf(node))));
        pool.clock.runFor(SECOND);
        return attachAfterTheNotice();
    }

    /** The caller carries words among five members that lack the bar. No notice names the one with the old disk. */
    @Test
    void norIfAllOfThemAreMembersAndAFifthHasAnOldDisk() {
        List<Integer> unmounted = members.subList(4, 6);
        int restored = members.get(6);
        var realDisks = unmounted.stream().map(pool::storage).toList();
        unmounted.forEach(node -> unmount(List.of(node)));
        pool.change(new RosterChange().stopRepair(true));
        var image = pool.storage(restored).disk().snapshot();
        pool.network.isolate(away.subList(0, 2)::contains);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        pool.clock.runFor(SECOND);

        var lacking = new ArrayList<>(away.subList(0, 2));
        lacking.addAll(members.subList(4, 7));
        unmounted.forEach(pool::kill);
        pool.losePower(restored);
        pool.storage(restored).disk().restore(image);
        pool.network.heal();
        pool.network.isolate(party -> party < 0 || lacking.contains(party));
        unmounted.forEach(node -> pool.startOn(node, realDisks.get(unmounted.indexOf(node))));
        pool.start(restored);
        denialsOfAnAttachBy(lacking); // It brings them the notices.
        pool.clock.runFor(10 * SECOND);
        carryWordsAmong(lacking);
        assertThat(denialsOfAnAttachBy(List.of(away.get(0), away.get(1), restored)))
                .containsExactly(Denial.DEFERRED, Denial.DEFERRED, Denial.DEFERRED);
    }

    @Test
    void norAreTheRunningOriginalsOfTwoClones() {
        List<Integer> cloned = outsiders(2);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(away.subList(0, 2)::contains);
        List<Runnable> putBack = cloned.stream().map(pool::pauseBehindAClone).toList();
        pool.clock.runFor(20 * SECOND);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);

        var apart = new ArrayList<>(away.subList(0, 2));
        apart.addAll(cloned);
        reachedOnlyByCallers(apart);
        putBack.forEach(Runnable::run);
        pool.clock.runFor(SECOND);
        VolumeRecord record = attachAfterTheNotice();
        assertThat(record).isEqualTo(FIRST);
    }

    /** No notice warns it, and the check that its new seat starts ends well, among the originals and the other silent node. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norForASilentNodeThatIsSeatedLater(boolean inANewVolume) {
        List<Integer> apart = outsiders(4);
        int newcomer = apart.get(0);
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(apart.subList(0, 2)::contains);
        List<Runnable> putBack =
                apart.subList(2, 4).stream().map(pool::pauseBehindAClone).toList();
        pool.clock.runFor(20 * SECOND);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        reachedOnlyByCallers(apart);
        putBack.forEach(Runnable::run);
        CellState state;
        if (inANewVolume) {
            List<Integer> seated = Stream.concat(
                            Stream.of(newcomer), members.stream().limit(6))
                    .toList();
            state = seat(seated);
            ByHand.install(pool, seated, state);
        } else {
            ByHand.swapIn(pool, cell, List.of(newcomer));
            state = pool.newest(cell);
        }
        pool.clock.runFor(10 * SECOND);
        assertThat(shutsOut(newcomer)).isFalse();
        assertThat(denialsOfAnAttachBy(List.of(newcomer), state)).containsExactly(Denial.DEFERRED);
    }

    /** It saves the bar on an empty disk, and is back on its own before the search. It hears no other node. */
    @Test
    void aDiskThatReturnsWhileTheBarRunsSavesItToo() {
        int returned = members.get(0);
        var own = pool.storage(returned);
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        pool.kill(returned);
        pool.startEmpty(returned);
        pool.network.cut(from -> from >= 0, node -> node == returned);
        pool.network.cut(node -> node == returned, to -> to >= 0);
        pool.kill(members.get(1)); // The bar waits for it between its write and its search.
        var ended = new ArrayList<ServerChange>();
        new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, List.of(informed), node -> {})
                .bar("s3", ended::add);
        pool.within(60 * SECOND, () -> shutsOut(returned));
        pool.clock.runFor(100 * MS);
        pool.kill(returned);
        pool.startOn(returned, own);
        assertThat(shutsOut(returned)).isFalse();
        pool.within(60 * SECOND, () -> !ended.isEmpty());
        assertThat(ended.get(0).message()).startsWith("s3 is barred").doesNotContain("could still get a copy");
        assertThat(shutsOut(returned)).isTrue();
    }

    private void unmount(List<Integer> nodes) {
        nodes.forEach(pool::kill);
        nodes.forEach(pool::startEmpty);
        pool.clock.runFor(20 * SECOND);
    }

    private void carryWordsAmong(List<Integer> nodes) {
        List<BarWord> words = List.of();
        for (int round = 0; round < 3; round++) {
            var question = new BarWord.Question(
                    List.of("s0", "s3"),
                    words.stream().map(BarWord::challenge).toList(),
                    round == 2 ? words : List.of());
            words = nodes.stream()
                    .map(node -> pool.ask(node, BarWord.METHOD, question))
                    .toList();
        }
    }

    @Test
    void aRevocationThatACloneLeavesInDoubtStillLeavesItsNotices() {
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(away::contains);
        pool.replaceWithClone(outsiders(1).get(0));
        pool.clock.runFor(20 * SECOND);
        long slot = pool.newest(cell).slot();
        String doubt = pool.await(done -> inventory.leaveNotices(
                roster.nodes(), Set.copyOf(away), List.of(), why -> done.accept(String.valueOf(why))));
        assertThat(doubt).isEqualTo("too many nodes did not answer");
        pool.clock.runFor(SECOND);
        assertThat(pool.newest(cell).slot()).isGreaterThan(slot);
    }

    @Test
    void besideACloneTwoNodesMayStillBeSilent() {
        pool.change(new RosterChange().stopRepair(true));
        pool.network.isolate(away.subList(0, 2)::contains);
        pool.replaceWithClone(outsiders(1).get(0));
        pool.clock.runFor(20 * SECOND);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        assertThat(change(inventory::unbar)).isEqualTo(Status.OK);
    }

    /** The caller never sent it the bar, and cannot tell whether the rosters that it copied had it. */
    @Test
    void aNodeThatJoinsMeanwhileIsNoUncountedMiss() {
        pool.change(new RosterChange().stopRepair(true));
        pool.answer(0, ATTACH);
        pool.network.isolate(away::contains);
        SimHost host = pool.network.start(-9);
        var caller = new DirectInventory(
                new Rpc(host, host, new SplittableRandom(1)),
                new ShardMap(roster, null),
                roster::nodes,
                List.of(informed),
                node -> {});
        var ended = new ArrayList<ServerChange>();
        caller.bar("s3", ended::add);
        assertThat(pool.clock.runUntil(
                        () -> roster.nodeIds().stream().allMatch(node -> away.contains(node) || shutsOut(node)),
                        60 * SECOND))
                .isTrue();
        pool.addNode();
        assertThat(pool.clock.runUntil(() -> !ended.isEmpty(), 600 * SECOND)).isTrue();
        assertThat(ended.get(0).status()).isEqualTo(Status.UNKNOWN);
        assertThat(record().hasCopyOn("s3")).isFalse();
        assertThat(change(caller::bar)).isEqualTo(Status.OK);
    }

    @ParameterizedTest
    @CsvSource({"400, false", "400, true", "1000, false", "1000, true"})
    void rebootedMembersGrantAnAttachOverSlowLinks(int roundTripMs, boolean onlyThroughTheCaller) {
        attachAfterARebootOverSlowLinks(roundTripMs, onlyThroughTheCaller, 30 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 3_000})
    void alsoOverLinksThatTakeSeconds(int roundTripMs) {
        attachAfterARebootOverSlowLinks(roundTripMs, true, 120 * SECOND);
    }

    private void attachAfterARebootOverSlowLinks(int roundTripMs, boolean onlyThroughTheCaller, long timeoutNs) {
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        members.forEach(pool::losePower);
        pool.network.delay(roundTripMs * MS / 2, roundTripMs * MS / 2 + MS);
        if (onlyThroughTheCaller) {
            pool.network.cut(from -> from >= 0, members::contains);
        }
        members.forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        members.forEach(node -> pool.at(node).node().diskCheck().vouch(false));
        submit(pool.newest(cell), Request.of(ATTACH, timeoutNs));
        pool.clock.runFor(5 * SECOND);
        assertThat(pool.newest(cell).record().secondary()).isEqualTo("s3");
    }

    @Test
    void aRebootedMemberComparesRostersOverASlowLink() {
        pool.losePower(informed);
        pool.network.distance(informed, 200 * MS);
        pool.start(informed);
        pool.clock.runFor(20 * SECOND);
        assertThat(pool.at(informed).node().roster().barCheck().holdsUp(cell)).isFalse();
    }

    /** The rebooted nodes are no members. They and those that missed the bar hear only each other, and callers. */
    private VolumeRecord attachBesideRebootedNodes(List<Integer> silent, int count, int oldDisks) {
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        List<Integer> rebooted = outsiders(count);
        var images = rebooted.stream()
                .map(node -> pool.storage(node).disk().snapshot())
                .toList();
        pool.network.isolate(silent::contains);
        assertThat(change(inventory::bar)).isEqualTo(Status.OK);
        rebooted.forEach(pool::losePower);
        for (int i = 0; i < oldDisks; i++) {
            pool.storage(rebooted.get(i)).disk().restore(images.get(i));
        }
        var apart = new ArrayList<>(silent);
        apart.addAll(rebooted);
        reachedOnlyByCallers(apart);
        rebooted.forEach(pool::start);
        return attachAfterTheNotice();
    }

    private VolumeRecord attachAfterTheNotice() {
        members.subList(4, 7).forEach(pool::kill);
        // The write brings them the bar's notice, so they compare rosters before the attach comes.
        assertThat(submit(pool.newest(cell), Request.closingSlotAfter(pool.newest(cell), SECOND, 1)))
                .isInstanceOf(Outcome.Answered.class);
        pool.clock.runFor(60 * SECOND);
        submit(pool.newest(cell), Request.of(ATTACH, 5 * SECOND));
        return record();
    }

    @ParameterizedTest
    @CsvSource({"2, 2, OK", "3, 3, OK", "2, 6, UNKNOWN", "1, 4, UNKNOWN", "3, 7, UNKNOWN"})
    void silentNodesAreCountedSinglyWhateverTheirMachines(int perMachine, int dead, Status status) {
        Pool shared = Pool.sharingMachines(24, perMachine);
        for (int node = 24 - dead; node < 24; node++) {
            shared.kill(shared.id(node));
            shared.becomesWholeWithin(300 * SECOND);
        }
        RosterView view = shared.at(shared.id(0)).node().roster().view();
        var caller = new DirectInventory(
                shared.client, new ShardMap(view, null), view::nodes, List.of(shared.id(0)), node -> {});
        shared.change(new RosterChange().addServer("s3", shared.infos.get(0).site()));
        assertThat(shared.<ServerChange>await(done -> caller.bar("s3", done)).status())
                .isEqualTo(status);
    }

    private List<Integer> outsiders(int count) {
        return roster.nodeIds().stream()
                .filter(node -> !members.contains(node))
                .limit(count)
                .toList();
    }

    private SimHost fastHost() {
        SimHost host = pool.network.start(-9);
        host.stepWallClock(3_600 * SECOND);
        return host;
    }

    private DirectInventory callerOn(SimHost host) {
        var rpc = new Rpc(host, host, new SplittableRandom(pool.clock.nowNs()));
        return new DirectInventory(rpc, new ShardMap(roster, null), roster::nodes, away, node -> {});
    }

    /** The cut comes before the change, or as soon as its version is reserved. */
    private void failBeyondACut(SimHost host, Change change, boolean reserved) {
        Runnable cut = () -> pool.network.isolate(party -> party == -9 || away.contains(party));
        if (!reserved) {
            cut.run();
        }
        BooleanSupplier waits = () -> {
            cut.run();
            return true;
        };
        ServerChange ended = pool.await(done -> callerOn(host).make(change, "s3", null, waits, 600 * SECOND, done));
        assertThat(ended.status()).isEqualTo(Status.UNKNOWN);
    }

    private void countedUnbar(SimHost host) {
        applyBeyondTheCut(host, new RosterChange().barServer("s3", false));
    }

    private void applyBeyondTheCut(SimHost host, RosterChange change) {
        new RosterEditor(new Rpc(host, host, new SplittableRandom(2)), away, node -> {}).apply(change, problem -> {});
        pool.clock.runFor(5 * SECOND);
        host.kill();
    }

    private List<Denial> denialsOfAnAttachBy(List<Integer> nodes) {
        return denialsOfAnAttachBy(nodes, pool.newest(cell));
    }

    private List<Denial> denialsOfAnAttachBy(List<Integer> nodes, CellState state) {
        var value = new Batch(List.of(new Command(1, state.receipts().nextStamp(), ATTACH)));
        var accept = new Accept(state.cell(), state.slot() + 1, new Vote(new Ballot(1 << 21, 2), value), state);
        var denials = new ArrayList<Denial>();
        pool.client
                .open(Consensus.ACCEPT, Priority.CLIENT, new Rpc.Listener<>() {
                    @Override
                    public void answered(int node, AcceptorState reply) {}

                    @Override
                    public void denied(int node, Denial why) {
                        denials.add(why);
                    }
                })
                .send(nodes, accept);
        pool.clock.runFor(10 * MS);
        return denials;
    }

    private void reachedOnlyByCallers(List<Integer> nodes) {
        pool.network.heal();
        pool.network.cut(from -> from >= 0 && !nodes.contains(from), nodes::contains);
    }

    private CellState seat(List<Integer> nodes) {
        List<Seat> seats = nodes.stream()
                .map(node -> pool.ask(node, Consensus.OFFER, new Offer(List.of(77L), List.of()))
                        .seats()
                        .get(0)
                        .orElseThrow())
                .toList();
        return CellState.first(77, seats, "new", FIRST);
    }

    /** With no look-up, as from a client of 0.5.0 that was in doubt. */
    private Outcome submit(CellState state, Request request) {
        return pool.await(done -> Callers.on(pool.client).submit(new Route(state), request, done));
    }

    private boolean shutsOut(int node) {
        return pool.at(node).node().roster().view().shutOut("s3");
    }

    /** A removal also revokes, and so is confirmed only beside two. Nothing else may be in doubt. */
    private void removeBesideThreeSilentNodes() {
        ServerChange removal = pool.await(done -> inventory.remove("s3", done));
        assertThat(removal.status()).isEqualTo(Status.UNKNOWN);
        assertThat(removal.message())
                .isEqualTo(
                        "s3 is removed, and its credentials and tokens are revoked; it could still get a copy, so remove it again once the nodes that did not answer (3) are back or removed");
    }

    private Status change(BiConsumer<String, Consumer<ServerChange>> change) {
        return pool.<ServerChange>await(done -> change.accept("s3", done)).status();
    }

    private VolumeRecord record() {
        return pool.answer(0, Transaction.READ).result().record();
    }
}
