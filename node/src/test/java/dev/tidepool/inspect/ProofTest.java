package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop or removal is called safe only on what the remaining nodes prove. The operator reaches every node. */
class ProofTest {
    private static final int VOLUMES = 20;

    private final Pool pool = new Pool(1, 7, 7, 1, VOLUMES);

    @BeforeEach
    void stopRepair() {
        pool.change(new RosterChange().stopRepair(true));
    }

    @Test
    void threeOfSevenWholeNodesMayStopOrGo() {
        assertThat(stopOfThree().safe()).isTrue();
        ids(1, 4).forEach(pool::kill);
        assertThat(removalOfThree().isNothing()).isTrue();
    }

    /** It takes some seconds to find that it is cut off. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aWipedNodeThatNoPeerHasHeardIsNoVoter(int seconds) {
        wipeBehindACut(seconds);
        assertThat(stopOfThree().safe()).isFalse();
        assertThat(stopOfThree().loseQuorum()).isEqualTo(VOLUMES);
    }

    @Test
    void norIsItASurvivor() {
        ids(1, 4).forEach(pool::kill);
        wipeBehindACut(20);
        assertThat(removalOfThree().volumes()).isEqualTo(VOLUMES);
    }

    @Test
    void statusCountsItsCellsWithoutIt() {
        wipeBehindACut(20);
        Sighting seen = pool.await(done -> operator().survey(List.of(), done));
        assertThat(seen.impact().get(Impact.Count.SLACK_2)).isEqualTo(pool.cells());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksInDoubtAreNoSurvivors(boolean copied) {
        pool.losePowerOutOfTouch(ids(0, 7));
        pool.start(pool.id(0));
        ids(4, 7).forEach(node -> pool.start(node, copied));
        for (int second = 0; second < 70; second += 10) {
            pool.clock.runFor(10 * SECOND);
            assertThat(removalOfThree().isNothing()).isFalse();
        }
        assertThat(removalOfThree().volumes()).isEqualTo(copied ? VOLUMES : 0);
    }

    @Test
    void aQuarantinedReplicaIsNoVoter() {
        pool.faults = (consequence, fault) -> {};
        pool.at(pool.id(5))
                .node()
                .replicas()
                .quarantine()
                .run(pool.routes.get(0).cell(), () -> {
                    throw new IllegalStateException("planted");
                });
        assertThat(stopOfThree().safe()).isFalse();
    }

    @Test
    void aNodeWhoseDiskHangsIsNoVoter() {
        pool.storage(pool.id(5)).disk().setSyncNs(() -> 3_600 * SECOND);
        pool.clock.runFor(2 * SECOND);
        assertThat(stopOfThree().safe()).isFalse();
    }

    @Test
    void aVolumeThatNoMemberCountedIsNotSafe() {
        int counter = pool.members(0).get(0);
        pool.at(counter).node().replicas().drop(pool.routes.get(0).cell());
        assertThat(stopOfThree().safe()).isFalse();
        assertThat(stopOfThree().addsNoHarm()).as("what a rollout goes by").isFalse();
        assertThat(stopOfThree().cannotSee()).contains("No member counted 1 volume of the catalog.");
    }

    /** A bare driver deletes the cell, and leaves its name in the catalog. */
    @Test
    void aDeletionThatStoppedHalfwayIsNoMissedVolume() {
        pool.answer(0, new Action.Delete());
        pool.run(0, new Action.Delete());
        pool.clock.runFor(5 * SECOND);
        assertThat(stopOfThree().volumes()).isEqualTo(VOLUMES);
        assertThat(stopOfThree().safe()).isTrue();
        assertThat(removalOfThree().isNothing()).isTrue();
    }

    @Test
    void aDeletionThatEndedHidesNoMissedVolume() {
        Outcome deleted =
                pool.await(done -> seed().volumes().submit("v1", Request.of(new Action.Delete(), 2 * SECOND), done));
        assertThat(deleted).isInstanceOf(Outcome.Answered.class);
        pool.clock.runFor(5 * SECOND);
        aVolumeThatNoMemberCountedIsNotSafe();
    }

    @Test
    void aPromoteThatTheCountingMemberMissedLeavesASoleCopy() {
        writeWithout(pool.members(0).subList(0, 3), new Action.Promote("s1", 1));
        assertThat(stopOf(List.of(Scope.parse("server:s1"))).safe()).isFalse();
        assertThat(stopOf(List.of(Scope.parse("server:s1"))).loseAllCopies()).isEqualTo(1);
    }

    @Test
    void aMemberThatMissedTheAttachRaisesNoAlarm() {
        pool.answer(0, new Action.Promote("s1", 1));
        assertThat(stopOf(List.of(Scope.parse("server:s1"))).loseAllCopies()).isEqualTo(1);
        writeWithout(pool.members(0).subList(1, 4), new Action.Attach("s1", 2, "s3"));
        assertThat(stopOf(List.of(Scope.parse("server:s1"))).safe()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aBarredServerHasNoCopyToFailOverTo(int barred) {
        List<Scope> other = List.of(Scope.parse("server:s" + (1 - barred)));
        assertThat(stopOf(other).examples()).doesNotContain("v0");
        pool.change(new RosterChange().barServer("s" + barred, true));
        assertThat(stopOf(other).safe()).isFalse();
        assertThat(stopOf(other).examples()).contains("v0");
    }

    /** The attach has the votes of some members, the counting one among them, and may never be granted. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aVoteAddsNoCopy(int voters) {
        pool.answer(0, new Action.Promote("s1", 1));
        CellState sole = pool.answer(0, Transaction.READ).state();
        var attach = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Attach("s1", 2, "s3"))));
        var accept = new Accept(sole.cell(), sole.slot() + 1, new Vote(new Ballot(99, 1), attach), sole);
        pool.members(0).subList(0, voters).forEach(node -> pool.ask(node, Consensus.ACCEPT, accept));

        boolean safe = stopOf(List.of(Scope.parse("server:s1"))).safe();
        pool.members(0).subList(0, voters).forEach(pool::kill);
        assertThat(safe)
                .isEqualTo(pool.answer(0, Transaction.READ).result().record().secondary() != null);
    }

    @Test
    void aPromoteThatTheCountingMemberLearnsAfterItsCountIsNotMissed() {
        int counter = pool.members(0).get(0);
        writeWithout(List.of(counter), new Action.Promote("s1", 1));
        var scenario = new Scenario(List.of(), List.of(), List.of(Scope.parse("server:s1")));
        List<Integer> others = pool.members(0).subList(1, 7);
        Impact total = pool.ask(counter, InspectMethods.SCAN, scenario);
        CellState promoted = pool.answer(0, Transaction.READ).state();
        pool.at(counter).node().replicas().catchUp(promoted.cell(), promoted);
        others.forEach(node -> total.add(pool.ask(node, InspectMethods.SCAN, scenario)));
        assertThat(total.examples()).containsExactly("v0");
        assertThat(total.hasUncountedHarm()).isTrue();
    }

    private void writeWithout(List<Integer> members, Action action) {
        pool.network.isolate(members::contains);
        pool.answer(0, action);
        pool.clock.runFor(SECOND);
        pool.network.heal();
        pool.network.cut(node -> node == -1, members::contains);
        pool.clock.runFor(9 * SECOND);
        pool.network.heal();
    }

    private void wipeBehindACut(int seconds) {
        int wiped = pool.id(0);
        List<Integer> others = ids(1, 7);
        pool.kill(wiped);
        pool.network.cut(node -> node == wiped, others::contains);
        pool.network.cut(others::contains, node -> node == wiped);
        pool.startEmpty(wiped);
        pool.clock.runFor(seconds * SECOND);
    }

    private Forecast stopOfThree() {
        return stopOf(IntStream.range(1, 4)
                .mapToObj(node -> Scope.parse("node:n" + node))
                .toList());
    }

    private Forecast stopOf(List<Scope> stopping) {
        return Forecast.of(
                stopping,
                Roll.of(seed().roster().view()),
                pool.await(done -> operator().survey(stopping, done)));
    }

    private RemovalCost removalOfThree() {
        return pool.await(done -> operator().costOfRemoving(Set.copyOf(ids(1, 4)), done));
    }

    private Inspector operator() {
        return new Inspector(pool.client, seed().roster().view(), seed().volumes());
    }

    private Node seed() {
        return pool.at(pool.id(6)).node();
    }

    private List<Integer> ids(int from, int to) {
        return IntStream.range(from, to).mapToObj(pool::id).toList();
    }
}
