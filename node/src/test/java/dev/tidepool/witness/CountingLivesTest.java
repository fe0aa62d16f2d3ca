package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.roster.Reservation;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.watch.Watcher;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lists, bars and watches in anchored cells, whose seats have changed hands and are never renewed. */
class CountingLivesTest extends AnchoredStories {
    private static final Batch ATTACH = new Batch(List.of(new Command(1, 1, new Action.Attach("s0", 1, "s3"))));
    private static final Ballot BALLOT = new Ballot(5, 2);
    private static final int WATCHER = -7;

    @Test
    void aListIsCompleteAfterEveryDiskWasWipedThoughThreeNodesAreSilent() {
        beginAnchored(1);
        wipe("ABCDEFG");
        kill("EFG");

        VolumePage page = list("s0");

        assertThat(page.volumes()).hasSize(1);
        assertThat(page.complete()).isTrue();
    }

    /** The disks that A and B had first lack the attach, and with F and G they would be four that show none. */
    @Test
    void aListCountsNoDiskThatAFillHasEnded() {
        beginAnchored(2);
        var first = List.of(pool.storage(node("A")), pool.storage(node("B")));
        kill("AB");
        wipe("AB");
        kill("FG");
        pool.answer(0, new Action.Attach("s0", 1, "s3"));
        kill("ABCDE");
        pool.network.cutMethod(MethodCode.REFILL_CLAIM.code);
        pool.startOn(node("A"), first.get(0));
        pool.startOn(node("B"), first.get(1));
        start("FG");

        assertThat(list("s3").complete()).isFalse();
    }

    @Test
    void aBarWritesToNoIdleCell() {
        beginAnchored(3);
        wipe("AB");
        reboot("BCDEFG");
        pool.clock.runFor(10 * SECOND);
        long slot = pool.newest(cell).slot();

        assertThat(bar("s3")).isEqualTo(ServerChange.Status.OK);
        assertThat(pool.newest(cell).slot()).isEqualTo(slot);
    }

    /** A alone had voted for the attach. A proposer saw that, with the promises of B to D, and was paused. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBarClosesASlotInWhichAProposerMayHaveSeenALostVote(boolean wiped) {
        beginAnchored(4);
        pool.network.cutMethod(WitnessService.TICK.code());
        pool.clock.runFor(5 * SECOND);
        image(nodes("A"));
        long slot = pool.newest(cell).slot();
        askToVote("A", new Vote(new Ballot(4, 2), ATTACH));
        nodes("ABCD")
                .forEach(node -> pool.ask(
                        node, Consensus.PREPARE, new Prepare(cell, slot, BALLOT, Action.ANY_EPOCH, null, null)));
        if (wiped) {
            wipe("A");
        } else {
            restore(nodes("A"), false);
        }
        pool.clock.runFor(10 * SECOND);

        assertThat(bar("s3")).isEqualTo(ServerChange.Status.OK);

        assertThat(pool.newest(cell).slot()).isGreaterThan(slot);
        assertThat(pool.answer(0, Transaction.READ).result().record().secondary())
                .isEqualTo("s1");
    }

    /** The process that answers for A is not the one that its partners know, so another may hide a vote. */
    @Test
    void aBarTakesNoOriginalForItsClone() {
        beginAnchored(5);
        reboot("A");
        pool.network.cutMethod(WitnessService.TICK.code());
        Runnable wakeOriginal = pool.pauseBehindAClone(node("A"));
        pool.clock.runFor(10 * SECOND);
        pool.network.cutMethod(MethodCode.WITNESS_SYNC.code);
        pool.network.cutMethod(WitnessService.SUPERSEDED.code());
        wakeOriginal.run();
        pool.clock.runFor(SECOND);
        long slot = pool.newest(cell).slot();

        boolean succeeded = bar("s3") == ServerChange.Status.OK;

        assertThat(succeeded && pool.newest(cell).slot() == slot).isFalse();
    }

    /** It may have missed a bar, and no notice stops it. So nobody may take up a vote that it casts. */
    @Test
    void theVoteOfAProcessWhoseSeatWasTakenIsNeitherFetchedNorKept() {
        beginAnchored(8);
        SimStorage first = pool.storage(node("A"));
        kill("A");
        wipe("A");
        kill("A");
        pool.network.cut(from -> from > 0, nodes("A")::contains);
        pool.startOn(node("A"), first);
        pool.clock.runFor(3 * SECOND);
        var vote = new Vote(BALLOT, valueOf(new Action.Promote("s1", 1)));
        assertThat(askToVote("A", vote).vote()).isNotNull();

        pool.losePower(node("B"));
        pool.network.heal();
        holdSwapsUp();
        pool.network.cutMethod(MethodCode.REFILL_CLAIM.code);
        pool.network.cutMethod(Consensus.PREPARE.code());
        start("B");
        assertThat(standing("B")).isEqualTo(Standing.INTACT);
        assertThat(replicas("B").pledge(pool.newest(cell)).highestKnown()).isNull();

        pool.network.heal();
        holdSwapsUp();
        pool.network.cutMethod(Consensus.PREPARE.code());
        pool.within(60 * SECOND, () -> standing("A").isProven());
        assertThat(replicas("A").pledge(pool.newest(cell)).highestKnown()).isNull();
    }

    /** Its vote outlasts its rejoin, since a true disk must keep its votes. The cell waits until it can go round that. */
    @Test
    void norDoesAnOriginalThatRejoinsGetABarredServerAttached() {
        beginAnchored(9);
        // A member compares bars with its cell at its first attach.
        askToVote("A", new Vote(BALLOT, valueOf(new Action.Attach("s0", 1, "s2"))));
        long epoch = pool.drive(pool.newest(cell), new Action.Attach("s0", 1, "s2"))
                .record()
                .epoch();
        pool.network.cutMethod(WitnessService.TICK.code());
        Runnable wakeOriginal = pool.pauseBehindAClone(node("A"));
        pool.clock.runFor(10 * SECOND);
        assertThat(bar("s3")).isEqualTo(ServerChange.Status.OK);
        pool.network.cut(from -> from > 0, nodes("A")::contains);
        pool.clock.runFor(SECOND);
        wakeOriginal.run();
        pool.clock.runFor(SECOND);
        askToVote("A", new Vote(BALLOT, valueOf(new Action.Attach("s0", epoch, "s3"))));
        pool.losePower(node("A"));
        pool.network.heal();
        holdSwapsUp();
        pool.network.cutMethod(WitnessService.TICK.code());
        start("A");
        pool.within(30 * SECOND, () -> standing("A").isProven());
        kill("EFG");

        pool.run(0, Transaction.cas(Bytes.utf8("k"), Bytes.EMPTY, Bytes.utf8("v")));
        assertThat(pool.newest(cell).record().secondary()).isEqualTo("s2");
        assertThat(replicas("B").pledge(pool.newest(cell)).vote()).isNull();

        start("E");
        var write = Transaction.cas(Bytes.utf8("l"), Bytes.EMPTY, Bytes.utf8("v"));
        pool.within(SECOND, () -> pool.run(0, write) instanceof Outcome.Answered);
        assertThat(pool.answer(0, Transaction.READ).result().record().secondary())
                .isEqualTo("s2");
    }

    /** The attach was chosen, so only an override can get the cell past its slot. */
    @Test
    void anUnbarWhoseSearchFailedLeavesNoSettlementToHoldAFailoverUp() {
        beginAnchored(11);
        assertThat(bar("s3")).isEqualTo(ServerChange.Status.OK);
        pool.network.cutMethod(MethodCode.INVENTORY_FIND.code);
        pool.<ServerChange>await(done -> inventory().unbar("s3", done));
        pool.change(new RosterChange().stopRepair(true));
        var attach = new Vote(BALLOT, valueOf(new Action.Attach("s0", 1, "s3")));
        for (String member : List.of("A", "E", "F", "G")) {
            askToVote(member, attach); // A member compares bars with its cell at its first attach.
            pool.clock.runFor(SECOND / 10);
            assertThat(askToVote(member, attach).vote()).isNotNull();
        }
        kill("EFG");
        assertThat(bar("s3")).isEqualTo(ServerChange.Status.UNKNOWN);
        assertThat(roster().barred("s3")).isTrue();

        assertThat(pool.run(0, new Action.Promote("s0", 2))).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void anUnbarEndsTheSettlementThoughTheServerIsBarredAgain() {
        beginAnchored(10);
        assertThat(bar("s3")).isEqualTo(ServerChange.Status.OK);
        assertThat(Reservation.isSettled(roster(), "s3")).isTrue();
        pool.<ServerChange>await(done -> inventory().unbar("s3", done));

        pool.network.cutMethod(MethodCode.INVENTORY_FIND.code);
        assertThat(bar("s3")).isEqualTo(ServerChange.Status.UNKNOWN);

        assertThat(roster().barred("s3")).isTrue();
        assertThat(Reservation.isSettled(roster(), "s3")).isFalse();
    }

    @Test
    void aWatchCountsTheVotesOfSeatsThatChangedHandsWithNoRead() {
        beginAnchored(6);
        wipe("A");
        reboot("BC");
        List<String> primaries = watch();
        pool.network.cutMethod(Consensus.PREPARE.code());
        pool.network.cutMethod(MethodCode.LEAD_QUESTION.code);

        promoteAt("ABCD");

        assertThat(primaries).containsExactly("s0", "s1");
    }

    @Test
    void butNotThatOfAnOriginalBesideMembersThatKnowItsClone() {
        beginAnchored(7);
        List<String> primaries = watch();
        pool.network.cutMethod(WitnessService.TICK.code());
        Runnable wakeOriginal = pool.pauseBehindAClone(node("A"));
        pool.clock.runFor(2 * SECOND);
        pool.network.cut(from -> from > 0, to -> to > 0);
        pool.network.cutMethod(Consensus.PREPARE.code());
        pool.network.cutMethod(MethodCode.LEAD_QUESTION.code);
        wakeOriginal.run();

        promoteAt("ABCD");
        assertThat(standing("A").isProven()).isTrue();
        assertThat(primaries).containsExactly("s0");

        promoteAt("E");
        assertThat(primaries).containsExactly("s0", "s1");
    }

    private void promoteAt(String names) {
        var vote = new Vote(BALLOT, valueOf(new Action.Promote("s1", 1)));
        names.chars().forEach(name -> askToVote(Character.toString(name), vote));
        pool.clock.runFor(SECOND);
    }

    private List<String> watch() {
        var primaries = new ArrayList<String>();
        SimHost host = pool.network.start(WATCHER);
        var rpc = new Rpc(host, host, new SplittableRandom(1));
        new Watcher(rpc, new Volumes(rpc, new ShardMap(roster(), null))).watch("v0", new Watcher.Listener() {
            @Override
            public void changed(VolumeRecord record) {
                primaries.add(record.primary());
            }

            @Override
            public void deleted() {}
        });
        pool.clock.runFor(SECOND);
        return primaries;
    }

    private VolumePage list(String server) {
        return pool.await(done -> inventory().list(VolumeQuery.ALL.onServer(server), 10 * SECOND, done));
    }

    private ServerChange.Status bar(String server) {
        return pool.<ServerChange>await(done -> inventory().bar(server, done)).status();
    }

    private DirectInventory inventory() {
        RosterView roster = roster();
        return new DirectInventory(
                pool.client, new ShardMap(roster, null), roster::nodes, roster.nodeIds(), node -> {});
    }

    private RosterView roster() {
        return pool.running.values().iterator().next().node().roster().view();
    }
}
