package dev.tidepool.rpc;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimNetwork;
import dev.tidepool.testing.SimScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallTest {
    private static final Method<Nothing, Nothing> METHOD = new Method<>(1, "test", Nothing::read, Nothing::read);

    private int asked;

    @Test
    void aHintOfNoWaitIsNotObeyedAtEveryRoundTrip() {
        var clock = new SimScheduler();
        var random = new SplittableRandom(Seeds.shifted(1));
        var network = new SimNetwork(clock, random);
        SimHost node = network.start(1);
        new Dispatcher(node, node, random).serve(METHOD, (nothing, responder) -> {
            asked++;
            responder.busy(0);
        });
        SimHost client = network.start(-1);
        new Rpc(client, client, random).ask(List.of(1), METHOD, Priority.CLIENT, Nothing.NOTHING, SECOND, reply -> {});
        clock.runFor(2 * SECOND);

        assertThat(asked).isBetween(2, 26);
    }

    @ParameterizedTest
    @CsvSource({"5, true", "500, false"})
    void aNodeThatIsAtWorkIsWaitedForButNotForEver(int workSeconds, boolean isHeard) {
        var clock = new SimScheduler();
        var random = new SplittableRandom(Seeds.shifted(1));
        var network = new SimNetwork(clock, random);
        SimHost node = network.start(1);
        long endNs = clock.nowNs() + workSeconds * SECOND;
        new Dispatcher(node, node, random).serve(METHOD, (nothing, responder) -> {
            if (clock.nowNs() - endNs < 0) {
                responder.busy(0);
            } else {
                responder.answer(nothing);
            }
        });
        SimHost client = network.start(-1);
        var heard = new ArrayList<Boolean>();
        new Rpc(client, client, random)
                .askWhileAtWork(1, METHOD, Priority.CLIENT, Nothing.NOTHING, SECOND, reply -> heard.add(reply != null));
        clock.runFor(200 * SECOND);

        assertThat(heard).containsExactly(isHeard);
    }
}
