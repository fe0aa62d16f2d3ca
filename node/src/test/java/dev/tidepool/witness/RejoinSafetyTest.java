package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Standing;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.legacy.TakeoverClaim;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimHost;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.watch.Watcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each story gives a wrong answer if one rule of rejoining is left out. No witness helps in any. */
class RejoinSafetyTest extends RejoinStories {
    @Test
    void anOldDiskRejoinsWithTheVoteThatItLost() {
        beginWithoutTicks(1);
        image(nodes("A"));
        takeOverAt("ABCD");
        kill("BC");
        restore(nodes("A"), false);
        pool.clock.runFor(3 * SECOND);
        kill("D");

        assertThat(promote("s0")).isEqualTo("s1");
    }

    @Test
    void aVoteFromBeforeTheBootMakesNoQuorumHoweverLongItsCallerWaits() {
        beginWithoutTicks(2);
        image(nodes("A"));
        var replies = takeOverAt("A");
        restore(nodes("A"), false);
        pool.clock.runFor(3 * SECOND);
        replies.putAll(takeOverAt("EFG"));
        Vote chosen = new Tally(pool.newest(cell), replies::get).chosen();
        kill("EFG");

        assertThat(promote("s0")).isEqualTo("s0");
        assertThat(chosen).isNull();
    }

    /** The vote was harmless while A was in doubt, as four answers were then no quorum. */
    @Test
    void aVoteAgainstAForgottenPromiseDoesNotCountOnceTheSeatHasRejoined() {
        beginWithoutTicks(9);
        image(nodes("A"));
        voteAt("ABCD", Ballot.FIRST_DURABLE_ROUND + 1, "s0");
        kill("BCD");
        restore(nodes("A"), false);
        pool.clock.runFor(3 * SECOND);
        voteAt("AEFG", Ballot.FIRST_DURABLE_ROUND, "s1");
        start("B");
        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        kill("B");

        assertThat(promote("s1")).isEqualTo("s0");
    }

    @Test
    void anOriginalThatWakesAfterItsCloneHasRejoinedDoesNotCount() {
        wakeTheOriginalAfterItsCloneGranted("s0");

        assertThat(promote("s1")).isEqualTo(NO_ANSWER);
    }

    @Test
    void norDoesItsNoticeToAWatcher() {
        beginUnanchored(3);
        var primaries = new ArrayList<String>();
        SimHost host = pool.network.start(-7);
        var rpc = new Rpc(host, host, new SplittableRandom(1));
        var shards = new ShardMap(pool.at(node("G")).node().roster().view(), null);
        new Watcher(rpc, new Volumes(rpc, shards)).watch("v0", new Watcher.Listener() {
            @Override
            public void changed(VolumeRecord record) {
                primaries.add(record.primary());
            }

            @Override
            public void deleted() {}
        });
        pool.clock.runFor(SECOND);
        pool.network.isolate(party -> party == -7);
        cloneGrantAndWake("s0");
        pool.clock.runFor(30 * SECOND);

        takeOverAt("AEFG");
        pool.clock.runFor(30 * SECOND);

        assertThat(primaries).containsExactly("s0");
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "4,true"})
    void aCallerFailsOverAfterASuspectIsClearedLate(int seed, boolean byVouch) {
        pool = new Pool(seed, 7, 7, 1, 1);
        name();
        int late = node("A");
        pool.losePower(late);
        pool.network.cutMethod(WitnessService.ASK.code());
        pool.start(late);
        pool.within(700 * SECOND, () -> replicas("A").boots().of(seat("A")).suspect());
        if (byVouch) {
            replicas("A").trust().vouch();
        }
        pool.network.heal();
        pool.within(30 * SECOND, () -> replicas("A").trust().hasRejoined());
        pool.clock.runFor(3 * SECOND);
        assertThat(finding(late)).isNotEqualTo(DiskCheck.Finding.SUSPECT);
        kill("G");

        assertThat(promote("s1")).isEqualTo("s1");
    }

    /** Only G voted in the ballot that A to D had promised. A takeover below it would be granted, and then undone. */
    @Test
    void rejoinedSeatsStillKeepTheLightPromisesThatTheyLost() {
        beginUnanchored(5);
        Ballot light = Ballot.draw(1, false, new SplittableRandom(1));
        kill("EF");
        for (int node : nodes("ABCD")) {
            pool.ask(node, Consensus.PREPARE, new Prepare(cell, 0, light, Action.ANY_EPOCH, null, null));
            pool.losePower(node);
        }
        var rival = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Promote("s0", 1))));
        pool.ask(node("G"), Consensus.ACCEPT, new Accept(cell, 1, new Vote(light, rival), null));
        kill("G");
        start("ABCDEF");
        assertThat(standing("A").isProven()).isTrue();

        assertThat(new Tally(pool.newest(cell), takeOverAt("ABCDEF")::get).chosen())
                .isNull();
    }

    /** Claims name no boots. Two runs of a seat that each kept one could give two promotes a majority. */
    @Test
    void aRejoinedSeatKeepsNoClaimToATakeover() {
        beginUnanchored(8);
        reboot("A");
        Ballot ballot = Ballot.draw(1, false, new SplittableRandom(1));
        nodes("AB").forEach(node -> pool.ask(node, Consensus.PREPARE, new Prepare(cell, 0, ballot, 1, "s1", null)));

        var question = new TakeoverClaim.Question(cell, 1);
        assertThat(pool.ask(node("A"), OldMethods.CLAIM, question)).isEqualTo(TakeoverClaim.UNKNOWN);
        assertThat(pool.ask(node("B"), OldMethods.CLAIM, question).ballot()).isEqualTo(ballot);
    }

    /** E knew of the clone, and a newcomer that does not has taken its place. The clone has missed that swap. */
    @Test
    void aCloneThatIsBehindMakesNoQuorumOfFourInTheNextGeneration() {
        beginUnanchored(6);
        int newcomer = pool.addNode();
        pool.clock.runFor(5 * SECOND);
        kill("FG");
        reboot("A");
        CellState before = pool.newest(cell);
        var seats = new ArrayList<>(before.membership().seats());
        Seat offered = pool.ask(newcomer, Consensus.OFFER, new Offer(List.of(), List.of(before)))
                .seats()
                .get(0)
                .orElseThrow();
        seats.set(seats.indexOf(seat("E")), offered);
        pool.network.isolate(nodes("A")::contains);
        CellState after =
                pool.answer(0, new Action.Reseat(new Membership(1, seats))).state();
        nodes("BCD").forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(after))));
        pool.network.heal();

        var replies = new HashMap<Integer, AcceptorState>();
        List.of("A", "B", "C", "D").forEach(name -> replies.put(node(name), read(name)));

        assertThat(standing("A")).isEqualTo(Standing.INTACT);
        assertThat(new Tally(after, replies::get).quiet()).isFalse();
    }

    /** B knew of A's boot, and its old disk does not. Otherwise B, F and G would count A's original. */
    @Test
    void aSecondOldDiskLearnsTheBootOfTheFirstAgain() {
        beginUnanchored(7);
        pool.network.cut(nodes("B")::contains, nodes("CDEFG")::contains);
        pool.network.cutMethod(WitnessService.TICK.code());
        pool.clock.runFor(10 * MS);
        image(nodes("B"));
        kill("FG");
        reboot("A");
        kill("A");
        pool.network.heal();
        restore(nodes("B"), false);
        start("FG");

        assertThat(standing("B")).isEqualTo(Standing.INTACT);
        assertThat(read("B").boots().of(seat("A")).isNone()).isFalse();
    }

    private void beginWithoutTicks(long seed) {
        beginUnanchored(seed);
        pool.network.cutMethod(WitnessService.TICK.code());
        pool.clock.runFor(10 * MS);
    }

    private void wakeTheOriginalAfterItsCloneGranted(String server) {
        beginUnanchored(3);
        cloneGrantAndWake(server);
    }

    /** The clone rejoins with B to E, and votes with B to D. In the end A, E, F and G run, and cannot reach each other. */
    private void cloneGrantAndWake(String server) {
        kill("FG");
        Runnable wakeOriginal = pool.replaceWithClone(node("A"));
        pool.clock.runFor(3 * SECOND);
        kill("E");
        assertThat(promote(server)).isEqualTo(server);
        kill("BCD");
        pool.clock.runFor(10 * MS);
        pool.network.heal();
        pool.network.cut(from -> from > 0, to -> to > 0);
        pool.network.cutMethod(Consensus.DECIDE.code());
        wakeOriginal.run();
        start("EFG");
        assertThat(standing("A").isProven()).isTrue();
    }

    private void voteAt(String names, long round, String primary) {
        var promote = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Promote(primary, 1))));
        var vote = new Vote(Ballot.draw(round, false, new SplittableRandom(1)), promote);
        nodes(names).forEach(node -> pool.ask(node, Consensus.ACCEPT, new Accept(cell, 1, vote, null)));
    }

    private Map<Integer, AcceptorState> takeOverAt(String names) {
        var replies = new HashMap<Integer, AcceptorState>();
        for (int node : nodes(names)) {
            replies.put(node, pool.ask(node, Consensus.ACCEPT, new Accept(cell, 1, Vote.TAKEOVER, null)));
        }
        return replies;
    }
}
