package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwinTest {
    private final Pool pool = new Pool(1, 7, 7, 1, 50);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWholeFleetOfTwinsIsRefusedAndCostsNoSeat(boolean onCopies) {
        var images = pool.infos.stream()
                .map(node -> pool.storage(node.id()).disk().snapshot())
                .toList();
        pool.clock.runFor(SECOND);
        List<Pool.Running> twins = IntStream.range(0, 7)
                .mapToObj(index -> pool.startTwin(index, onCopies ? images.get(index) : null))
                .toList();
        pool.clock.runFor(25 * SECOND);
        for (int index = 0; index < 7; index++) {
            assertThat(twins.get(index).node().refusal().cause())
                    .contains("another process runs under this name", "127.0.0.1:" + (7_000 + index));
            Pool.Running real = pool.at(pool.id(index));
            assertThat(real.node().refusal().cause()).isNull();
            assertThat(real.node().roster().own().recentTwin()).isEqualTo("127.0.2.1:" + (7_000 + index));
        }
        assertThat(pool.whole()).isTrue();
        assertThat(pool.census().swapped()).isZero();
    }

    @Test
    void aDeadNodesNameIsFreeAtOnce() {
        pool.kill(pool.id(4));
        Pool.Running successor = pool.startTwin(4, null);
        pool.within(
                2 * SECOND,
                () -> pool.at(pool.id(0))
                        .node()
                        .roster()
                        .view()
                        .node("n4")
                        .address()
                        .startsWith("127.0.2.1"));
        assertThat(successor.node().refusal().cause()).isNull();
    }

    @Test
    void aNodeThatWasOnlyPausedGetsItsNameBack() {
        Pool.Running real = pool.at(pool.id(4));
        real.host().pause();
        Pool.Running usurper = pool.startTwin(4, null);
        usurper.node().refusal().tell(cause -> usurper.host().kill());
        pool.clock.runFor(5 * SECOND);
        real.host().resume();
        pool.within(15 * SECOND, () -> usurper.node().refusal().cause() != null);
        pool.becomesWholeWithin(15 * SECOND);
        assertThat(real.node().refusal().cause()).isNull();
    }
}
