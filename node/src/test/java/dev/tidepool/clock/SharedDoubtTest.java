package dev.tidepool.clock;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.testing.Medium;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

@Medium
class SharedDoubtTest {
    private static final long START = 1_800_000_000;
    private static final long YEAR = 365 * 86_400;

    private final Pool pool = new Pool(1, 7, 3, 1, 1);
    private final List<Integer> nodes = List.copyOf(pool.running.keySet());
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

    private ExpiryClock equip(int id) {
        Pool.Running running = pool.at(id);
        var clock = new ExpiryClock(running.host(), this::nowUs, this::nowUs, () -> Set.of(1), running.store());
        List<Integer> others = nodes.stream().filter(node -> node != id).toList();
        new SharedDoubt(clock, running.node().rpc(), running.node().dispatcher(), () -> others).start();
        return clock;
    }

    private long nowUs() {
        return offsetSeconds * 1_000_000 + pool.clock.nowNs() / 1_000;
    }
}
