package dev.tidepool.gossip;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimNetwork;
import dev.tidepool.testing.SimScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PullTest {
    private static final Topic TOPIC = new Topic(
            new Topic.Codes(MethodCode.ROSTER_NEWS, MethodCode.ROSTER_COMPARE, MethodCode.ROSTER_PULL), 1, entry -> {});

    private final SplittableRandom random = new SplittableRandom(Seeds.shifted(1));
    private final SimScheduler clock = new SimScheduler();
    private final SimNetwork network = new SimNetwork(clock, random.split());

    @Test
    void aNodeThatOffersACopyAndGivesNoPageCostsOnlyOneTry() {
        offerACopyAt(1).serve(TOPIC.pull, (wanted, responder) -> {});
        offerACopyAt(2)
                .serve(TOPIC.pull, (wanted, responder) -> responder.answer(new Topic.Page(TOPIC.buckets(), List.of())));
        SimHost host = network.start(-1);
        var pull = new Pull(new Rpc(host, host, random.split()), TOPIC, new Ledger(1), 1, Priority.CLIENT);
        var results = new ArrayList<Pull.Result>();
        for (int i = 0; i < 2; i++) {
            pull.fromAny(List.of(1, 2), false, results::add);
            clock.runFor(5 * SECOND);
        }
        assertThat(results).containsExactly(Pull.Result.NO_ANSWER, Pull.Result.LEVEL);
    }

    @Test
    void fourSuchNodesLeaveAClientTimeForItsCall() {
        List<Integer> nodes = List.of(1, 2, 3, 4, 5, 6, 7);
        for (int node : nodes) {
            offerACopyAt(node).serve(TOPIC.pull, (wanted, responder) -> {
                if (node > 4) {
                    responder.answer(new Topic.Page(TOPIC.buckets(), List.of()));
                }
            });
        }
        SimHost host = network.start(-1);
        var pull = new Pull(new Rpc(host, host, random.split()), TOPIC, new Ledger(1), 1, Priority.CLIENT);
        var results = new ArrayList<Pull.Result>();
        while (!results.contains(Pull.Result.LEVEL)) {
            int tries = results.size();
            pull.fromAny(nodes, false, results::add);
            assertThat(clock.runUntil(() -> results.size() > tries, 5 * SECOND)).isTrue();
            assertThat(clock.nowNs()).isLessThan(7 * SECOND);
        }
        clock.runFor(10 * SECOND);
        assertThat(results).containsExactly(Pull.Result.NO_ANSWER, Pull.Result.NO_ANSWER, Pull.Result.LEVEL);
    }

    private Dispatcher offerACopyAt(int node) {
        SimHost host = network.start(node);
        var dispatcher = new Dispatcher(host, host, random.split());
        dispatcher.serve(
                TOPIC.compare,
                (question, responder) -> responder.answer(new Topic.Summary(true, List.of(7L), List.of())));
        return dispatcher;
    }
}
