package dev.tidepool.clock;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Roster;
import dev.tidepool.testing.Medium;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Medium
class SharedDoubtTest {
    private static final long START = 1_800_000_000;
    private static final long DAY = 86_400;
    private static final long YEAR = 365 * DAY;

    private Pool pool = new Pool(1, 7, 3, 1, 1);
    private List<Integer> nodes = List.copyOf(pool.running.keySet());
    private final Map<Integer, Long> lostSeconds = new HashMap<>();
    private final List<SecondOpinion> opinions = new ArrayList<>();
    private long offsetSeconds = START;

    @Test
    void nodesThatRestartInTurnBelieveAJumpOnlyAnHourAfterIt() {
        nodes.forEach(this::equip);
        pool.clock.runFor(10 * SECOND);
        offsetSeconds += YEAR;
        pool.clock.runFor(ExpiryClock.DOUBT_NS / 2);

        List<ExpiryClock> restarted = nodes.stream()
                .map(node -> {
                    pool.kill(node);
                    pool.start(node);
                    ExpiryClock clock = equip(node);
                    pool.clock.runFor(5 * SECOND);
                    return clock;
                })
                .toList();
        assertThat(restarted).noneMatch(clock -> clock.hasPassed(START + YEAR / 2));
        pool.clock.runFor(ExpiryClock.DOUBT_NS / 2 + 10 * SECOND);
        assertThat(restarted).allMatch(clock -> clock.hasPassed(START + YEAR / 2));
    }

    @Test
    void soDoNodesThatRestartTogether() {
        nodes.forEach(this::equip);
        pool.clock.runFor(10 * SECOND);
        offsetSeconds += YEAR;
        pool.clock.runFor(10 * SECOND);

        nodes.forEach(pool::kill);
        nodes.forEach(pool::start);
        List<ExpiryClock> restarted = nodes.stream().map(this::equip).toList();
        pool.clock.runFor(10 * SECOND);
        assertThat(restarted).noneMatch(clock -> clock.hasPassed(START + YEAR / 2));
        pool.clock.runFor(ExpiryClock.DOUBT_NS);
        assertThat(restarted).allMatch(clock -> clock.hasPassed(START + YEAR / 2));
    }

    /** Its monotonic clock has lost the day too, so it sees the others' time jump ahead. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void nodesWhoseClocksStoodStillBelieveTheOthersAtOnce(int paused) {
        List<ExpiryClock> clocks = standStill(paused);
        nodes.forEach(node -> lostSeconds.put(node, 0L));
        pool.clock.runFor(2 * SECOND);
        assertThat(clocks).allMatch(clock -> clock.hasPassed(START + DAY / 2));
    }

    /** As before a renewal. It has not asked for the nodes' time since, and so has no doubt. */
    @Test
    void aNodeThatWasPausedGoesByTheOthersTimeOnceThatIsConfirmed() {
        ExpiryClock clock = standStill(1).get(0);
        var passed = new ArrayList<Boolean>();
        Runnable confirm = () -> opinions.get(0).confirm(() -> passed.add(clock.hasPassed(START + DAY / 2)));
        pool.network.isolate(nodes.subList(0, 3)::contains);
        confirm.run();
        pool.clock.runFor(3 * SECOND);
        assertThat(passed).as("with too few answers").isEmpty();
        pool.network.heal();
        confirm.run();
        pool.clock.runFor(3 * SECOND);
        assertThat(passed).containsExactly(true);
    }

    /** With twelve, the cluster is one machine, whose nodes have only each other. */
    @ParameterizedTest
    @ValueSource(ints = {8, 12})
    void theNodesOfOneMachineConfirmEachOtherOnlyIfThereAreNoOthers(int perMachine) {
        pool = Pool.sharingMachines(12, perMachine);
        nodes = IntStream.range(0, 12).mapToObj(pool::id).toList();
        nodes.forEach(this::equip);
        pool.clock.runFor(10 * SECOND);
        var confirmed = new ArrayList<Boolean>();

        pool.network.isolate(nodes.subList(0, perMachine)::contains);
        opinions.get(0).confirm(() -> confirmed.add(true));
        pool.clock.runFor(3 * SECOND);

        assertThat(confirmed).hasSize(perMachine == 12 ? 1 : 0);
    }

    private List<ExpiryClock> standStill(int paused) {
        offsetSeconds += DAY;
        nodes.subList(0, paused).forEach(node -> lostSeconds.put(node, DAY));
        List<ExpiryClock> clocks = nodes.stream().map(this::equip).toList();
        pool.clock.runFor(10 * SECOND);
        assertThat(clocks.get(0).hasPassed(START + DAY / 2)).isFalse();
        return clocks;
    }

    private ExpiryClock equip(int id) {
        Pool.Running running = pool.at(id);
        var clock = new ExpiryClock(
                running.host(),
                () -> nowUs() - lostSeconds.getOrDefault(id, 0L) * 1_000_000,
                this::nowUs,
                () -> Set.of(1),
                running.store());
        List<Integer> others = nodes.stream().filter(node -> node != id).toList();
        new SharedDoubt(clock, running.node().rpc(), running.node().dispatcher(), () -> others).start();
        Roster roster = running.node().roster();
        opinions.add(new SecondOpinion(
                clock,
                running.node().rpc(),
                running.node().dispatcher(),
                () -> SecondOpinion.askedBy(roster.self(), roster.view())));
        return clock;
    }

    private long nowUs() {
        return offsetSeconds * 1_000_000 + pool.clock.nowNs() / 1_000;
    }
}
