package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StopTurnTest {
    private final Pool pool = new Pool(1, 8, 8, 1, 1);
    private final RosterView roster =
            pool.at(pool.members(0).get(1)).node().roster().view();
    private final StopTurn first = new StopTurn(pool.client, roster, 1, "first");
    private final StopTurn second = new StopTurn(pool.client, roster, 2, "second");

    @Test
    void ofTwoAtOneMomentAtLeastOneSeesTheOther() {
        var answers = new ArrayList<StopTurn.Answer>();
        first.take(Set.of(pool.id(0), pool.id(1)), answers::add);
        second.take(Set.of(pool.id(2), pool.id(3)), answers::add);
        pool.clock.runFor(5 * SECOND);
        assertThat(answers).hasSize(2).anyMatch(answer -> answer.rival().isPresent());
    }

    @Test
    void aStepHoldsItsNodeUntilThatHasRestarted() {
        assertThat(take(first, pool.id(0)).rival()).isEmpty();
        assertThat(take(second, pool.id(1)).rival()).contains("a rollout is taking a step: first");
        pool.kill(pool.id(0));
        assertThat(take(second, pool.id(1)).unheard()).containsExactly(pool.id(0));
        pool.start(pool.id(0));
        assertThat(take(second, pool.id(1)).rival()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrainMovesNoSeatToANodeThatIsAboutToStop(boolean rolloutIsKilled) {
        int spare = spare();
        take(first, spare);
        String drained =
                Objects.requireNonNull(roster.node(pool.members(0).get(0))).name();
        pool.change(new RosterChange().setRole(drained, NodeRole.DRAINING));
        pool.clock.runFor(60 * SECOND);
        assertThat(pool.members(0)).doesNotContain(spare);

        if (rolloutIsKilled) {
            pool.clock.runFor(Turnstile.STOP_EXPECTED_NS - 60 * SECOND);
        } else {
            first.leave(Set.of(spare), () -> {});
        }
        pool.within(90 * SECOND, () -> pool.members(0).contains(spare));
    }

    @Test
    void aDeadMemberIsReplacedThoughAKilledRolloutHoldsTheOnlySpare() {
        int spare = spare();
        take(first, spare);
        pool.kill(pool.members(0).get(0));
        pool.clock.runFor(60 * SECOND);
        List<Integer> members = pool.members(0);
        pool.within(570 * SECOND, () -> pool.members(0).contains(spare));
        KnownBug.expect(
                "resume-waits-on-its-own-hold",
                "the members",
                () -> assertThat(members).as("the members").contains(spare));
    }

    @Test
    void aMemberThatIsBrieflySilentLosesNoSeatToANodeThatIsAboutToStop() {
        int spare = spare();
        int silent = pool.members(0).get(0);
        take(first, spare);
        pool.network.isolate(node -> node == silent);
        pool.clock.runFor(20 * SECOND);
        pool.network.heal();
        assertThat(pool.members(0)).contains(silent).doesNotContain(spare);
    }

    @Test
    void aDeadMemberLetsNoDrainOntoHeldNodes() {
        var nine = new Pool(1, 9, 9, 1, 1);
        List<Integer> members = nine.members(0);
        RosterView view = nine.at(members.get(2)).node().roster().view();
        var spares = new TreeSet<>(view.nodeIds());
        members.forEach(spares::remove);
        nine.<StopTurn.Answer>await(done -> new StopTurn(nine.client, view, 1, "first").take(spares, done));
        nine.change(new RosterChange()
                .setRole(Objects.requireNonNull(view.node(members.get(1))).name(), NodeRole.DRAINING));
        nine.kill(members.get(0));
        nine.clock.runFor(60 * SECOND);
        assertThat(nine.members(0)).contains(members.get(1));
    }

    @Test
    void aResumedRunKeepsTheNodesOfItsEarlierStep() {
        take(first, pool.id(0));
        var resumed = new StopTurn(pool.client, roster, 1, "first");
        assertThat(take(resumed, pool.id(1)).inherited()).containsExactly(pool.id(0));
        assertThat(take(resumed, pool.id(0)).added()).isEmpty();
    }

    @Test
    void aNoticeStopsOthersUntilItsOwnRolloutGoesOn() {
        pool.await(first::postNotice);
        assertThat(take(second, pool.id(1)).rival()).contains("a rollout is taking a step: first");
        assertThat(take(first, pool.id(0)).rival()).isEmpty();
        pool.<Boolean>await(done -> first.leave(Set.of(pool.id(0)), () -> done.accept(true)));
        assertThat(take(second, pool.id(1)).rival()).isEmpty();
    }

    @Test
    void aNoticeStaysThoughItsStepIsForMostNodes() {
        List<Integer> down = List.of(pool.id(0), pool.id(1), pool.id(2), pool.id(3), pool.id(4));
        down.forEach(pool::kill);
        pool.await(first::postNotice);
        down.forEach(pool::start);
        assertThat(take(second, pool.id(7)).rival()).contains("a rollout is taking a step: first");
    }

    @Test
    void silenceDoesNotShowThatARecoveryHasEnded() {
        assertThat(recover()).isEmpty();
        pool.network.cut(node -> node >= 0 && node != pool.id(1), node -> node < 0);
        assertThat(take(first, pool.id(1)).rival()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatMissedTheEndOfARecoveryStopsNoLaterRun(boolean laterIsRecovery) {
        int silent = pool.id(0);
        var recovery = new Turn(new RollCall(pool.client, roster), "ended");
        pool.network.cut(node -> node == silent, node -> node < 0);
        pool.<Optional<String>>await(done -> recovery.take(false, done));
        pool.network.heal();
        recovery.leave(() -> {});
        pool.clock.runFor(30 * SECOND);
        assertThat(laterIsRecovery ? recover() : take(first, pool.id(1)).rival())
                .isEmpty();
    }

    @Test
    void norDoMostNodes() {
        var recovery = new Turn(new RollCall(pool.client, roster), "ended");
        pool.<Optional<String>>await(done -> recovery.take(false, done));
        pool.network.cut(node -> node < 0, node -> node >= 0 && node != pool.id(0));
        recovery.leave(() -> {});
        pool.clock.runFor(30 * SECOND);
        pool.network.heal();
        Optional<String> objection = recover();
        KnownBug.expect(
                "cut-off-recovery-keeps-its-turn",
                "ended",
                () -> assertThat(objection).isEmpty());
    }

    @Test
    void aNodeThatCrashesBeforeTheRebootOfItsStepStaysHeld() {
        take(first, pool.id(0));
        pool.kill(pool.id(0));
        pool.start(pool.id(0));
        Optional<String> rival = take(second, pool.id(1)).rival();
        KnownBug.expect(
                "restart-ends-a-reservation",
                "to contain a value",
                () -> assertThat(rival).isPresent());
    }

    private Optional<String> recover() {
        return pool.await(done -> new Turn(new RollCall(pool.client, roster), "running").take(false, done));
    }

    private int spare() {
        return roster.nodeIds().stream()
                .filter(node -> !pool.members(0).contains(node))
                .findFirst()
                .orElseThrow();
    }

    private StopTurn.Answer take(StopTurn turn, int node) {
        return pool.await(done -> turn.take(Set.of(node), done));
    }
}
