package dev.tidepool.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A dispatcher whose loop is stalled: requests arrive and time passes, but nothing is served until the test says. */
class DispatcherTest {
    private static final Method<Numbered, Nothing> BEGIN = new Method<>(1, "begin", Numbered::read, Nothing::read);
    private static final Method<Numbered, Nothing> FINISH = new Method<>(2, "finish", Numbered::read, Nothing::read);
    private static final Method<Numbered, Nothing> GOSSIP = new Method<>(4, "gossip", Numbered::read, Nothing::read);
    private static final Method<Numbered, Nothing> TRY = new Method<>(5, "try", Numbered::read, Nothing::read);
    private static final Method<Numbered, Nothing> QUESTION = new Method<>(6, "ask", Numbered::read, Nothing::read);
    private static final Method<Numbered, Nothing> REFILL = new Method<>(3, "refill", Numbered::read, Nothing::read);

    private final SimScheduler clock = new SimScheduler();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void failoversGoFirstAndThenWorkThatIsBegun() {
        var node = new Stalled();
        node.hear(BEGIN, Priority.BACKGROUND, 1, 4);
        node.hear(BEGIN, Priority.CLIENT, 2, 3);
        node.hear(FINISH, Priority.CLIENT, 3, 2);
        node.hear(BEGIN, Priority.FAILOVER, 4, 1);
        node.hear(FINISH, Priority.FAILOVER, 5, 0);

        assertThat(node.serveAll()).containsExactly(0L, 1L, 2L, 3L, 4L);
    }

    @Test
    void votesPassThePromotesThatHaveYetToBegin() {
        var node = new Stalled();
        node.hear(BEGIN, Priority.CLIENT, 1, 3);
        node.hear(TRY, Priority.CLIENT, 2, 2);
        node.hear(TRY, Priority.FAILOVER, 3, 1);
        node.hear(FINISH, Priority.FAILOVER, 4, 0);

        assertThat(node.serveAll()).containsExactly(0L, 1L, 2L, 3L);
    }

    @Test
    void questionsMakeWayForAWaveThatLacksCoresButNotForLong() {
        var node = new Stalled();
        node.spacingNs = Scheduler.MS;
        node.hear(QUESTION, Priority.CLIENT, 1, 1);
        node.hear(QUESTION, Priority.FAILOVER, 2, 0);
        assertThat(node.serveAll()).containsExactly(0L);
        assertThat(node.replies).as("notices of the queue").isEqualTo(1);

        clock.runFor(RpcTimes.LONGEST_WAY_FOR_WAVE_NS);

        assertThat(node.serveAll()).containsExactly(0L, 1L);
    }

    @Test
    void aStormStarvesNobodyAndIsNotRefused() {
        var node = new Stalled();
        for (int i = 0; i < 60_000; i++) {
            node.hear(BEGIN, Priority.FAILOVER, random.nextLong() | 1, 1);
        }
        node.hear(BEGIN, Priority.BACKGROUND, 2, 2);

        List<Long> served = node.serveAll();
        assertThat(served).hasSize(60_001);
        assertThat(served.indexOf(2L)).isLessThan(100);
    }

    @ParameterizedTest
    @EnumSource(Priority.class)
    void everyQueueIsBounded(Priority priority) {
        var node = new Stalled();
        for (int i = 0; i < 150_000; i++) {
            node.hear(FINISH, priority, random.nextLong() | 1, i);
        }

        assertThat(node.replies).isPositive();
        assertThat(node.serveAll()).hasSize(150_000 - node.replies);
    }

    @Test
    void queuesShrinkToFitASmallHeap() {
        int held = failoversHeldIn(10 << 20);
        assertThat(held)
                .as("each takes some hundred bytes of the heap")
                .isBetween((10 << 20) / 1_000, (10 << 20) / 200);
        assertThat(failoversHeldIn(5 << 20)).isCloseTo(held / 2, withinPercentage(1));
    }

    private int failoversHeldIn(int bytes) {
        var node = new Stalled();
        node.dispatcher.queueAtMost(bytes);
        for (int i = 0; i < 60_000; i++) {
            node.hear(BEGIN, Priority.FAILOVER, random.nextLong() | 1, 1);
        }
        return node.serveAll().size();
    }

    @Test
    void nodesShedTheSameRequests() {
        var nodes = List.of(new Stalled(), new Stalled());
        nodes.forEach(node -> node.hear(BEGIN, Priority.CLIENT, 1, 1));
        clock.runFor(1_500 * Scheduler.MS);
        for (int i = 0; i < 200; i++) {
            long exchange = random.nextLong() | 1;
            nodes.forEach(node -> node.hear(BEGIN, Priority.CLIENT, exchange, exchange));
        }

        assertThat(nodes.get(0).serveAll())
                .hasSizeBetween(70, 130)
                .isEqualTo(nodes.get(1).serveAll());
    }

    @Test
    void aMomentWithoutACoreIsNotTakenForSecondsOfWork() {
        var node = new Stalled();
        for (int i = 0; i < 5_000; i++) {
            node.hear(BEGIN, Priority.CLIENT, random.nextLong() | 1, i);
        }
        node.serveOneTurn();
        clock.runFor(300 * Scheduler.MS);
        node.serveOneTurn();
        assertThat(node.dispatcher.delayMs(Priority.CLIENT)).isBetween(300, 1_000);

        for (int i = 5_000; i < 6_000; i++) {
            node.hear(BEGIN, Priority.CLIENT, random.nextLong() | 1, i);
        }
        assertThat(node.serveAll()).hasSize(6_000);
    }

    @Test
    void oneSubjectCannotFillTheQueue() {
        var node = new Stalled();
        node.hear(BEGIN, Priority.CLIENT, 1, 7);
        clock.runFor(30 * Scheduler.MS);
        for (int i = 0; i < 2_000; i++) {
            node.hear(BEGIN, Priority.CLIENT, random.nextLong() | 1, 7);
        }
        node.hear(BEGIN, Priority.CLIENT, 3, 8);

        assertThat(node.serveAll()).hasSizeLessThan(300).endsWith(8L);
    }

    @Test
    void aCopyOfAQueuedRequestIsDroppedButALaterOneIsServed() {
        var node = new Stalled();
        node.hear(BEGIN, Priority.FAILOVER, 1, 1);
        clock.runFor(30 * Scheduler.MS);
        node.hear(BEGIN, Priority.FAILOVER, 101, 2);
        node.hear(BEGIN, Priority.FAILOVER, 101, 2);
        assertThat(node.serveAll()).containsExactly(1L, 2L);

        node.hear(BEGIN, Priority.FAILOVER, 101, 2);
        assertThat(node.serveAll()).containsExactly(1L, 2L, 2L);
    }

    @Test
    void theNodesGossipGoesBeforeOrdinaryRequestsAndAnUnhurriedCatchUpAfter() {
        var node = new Stalled();
        node.hear(REFILL, Priority.BACKGROUND, 1, 5);
        node.hear(BEGIN, Priority.CLIENT, 3, 3);
        node.hear(GOSSIP, Priority.CLIENT, 5, 4);
        node.hear(GOSSIP, Priority.BACKGROUND, 7, 2);
        node.hear(BEGIN, Priority.FAILOVER, 9, 1);

        assertThat(node.serveAll()).containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void ordinaryRequestsAreGatheredWhileARefillHasTheRightOfWay() {
        Stalled node = gathering();
        node.hear(BEGIN, Priority.CLIENT, 3, 4);
        node.hear(FINISH, Priority.CLIENT, 5, 3);
        node.hear(REFILL, Priority.CLIENT, 7, 2);
        node.hear(BEGIN, Priority.FAILOVER, 9, 1);
        assertThat(node.serveAll()).containsExactly(0L, 1L, 2L);

        clock.runFor(RpcTimes.GIVE_WAY_NS);

        assertThat(node.serveAll()).containsExactly(0L, 1L, 2L, 3L, 4L);
    }

    @Test
    void allThatWasGatheredIsServedAndLaterRequestsWaitNoMore() {
        Stalled node = gathering();
        for (int i = 1; i < 1_000; i++) {
            node.hear(BEGIN, Priority.CLIENT, random.nextLong() | 1, i);
        }
        clock.runFor(RpcTimes.GIVE_WAY_NS);
        assertThat(node.serveAll()).hasSize(1_000);

        clock.runFor(RpcTimes.RIGHT_OF_WAY_NS);
        node.serveAll();
        node.hear(BEGIN, Priority.CLIENT, 3, -1);

        assertThat(node.serveAll()).endsWith(-1L);
    }

    @Test
    void callersDoNotHearOfThatWait() {
        Stalled node = gathering();
        node.hear(BEGIN, Priority.CLIENT, 3, 1);
        clock.runFor(80 * Scheduler.MS);
        assertThat(node.dispatcher.delayMs(Priority.CLIENT)).isZero();
    }

    private Stalled gathering() {
        var node = new Stalled();
        node.dispatcher.spareCore();
        node.hear(REFILL, Priority.CLIENT, 1, 0);
        node.serveAll();
        return node;
    }

    private record Numbered(long number) implements Writable {
        static Numbered read(WireReader in) {
            return new Numbered(in.int64());
        }

        @Override
        public void write(WireWriter out) {
            out.int64(number);
        }
    }

    /** Every request comes from a caller of its own. */
    private final class Stalled implements Network, Scheduler {
        private final SimScheduler.Party loop = clock.party();
        private final List<Long> served = new ArrayList<>();
        private RequestListener listener = (caller, request) -> {};
        private final Dispatcher dispatcher = new Dispatcher(this, this, random.split());
        private long spacingNs;
        private int replies;

        Stalled() {
            dispatcher.serveBySubject(BEGIN, (request, responder) -> served.add(request.number()));
            dispatcher.serveSequels(FINISH, (request, responder) -> served.add(request.number()));
            dispatcher.serveGossip(GOSSIP, (request, responder) -> served.add(request.number()));
            dispatcher.serveRefills(REFILL, (request, responder) -> served.add(request.number()));
            dispatcher.serveTries(TRY, (request, responder) -> served.add(request.number()));
            dispatcher.serveQuestions(QUESTION, (request, responder) -> served.add(request.number()));
            loop.pause();
        }

        @Override
        public long nowNs() {
            return loop.nowNs();
        }

        @Override
        public long spacingNs() {
            return spacingNs;
        }

        @Override
        public Timer after(long delayNs, Runnable task) {
            return loop.after(delayNs, task);
        }

        @Override
        public void soon(Runnable task) {
            loop.soon(task);
        }

        void hear(Method<Numbered, Nothing> method, Priority priority, long exchange, long number) {
            Caller caller = new Caller() {
                @Override
                public long id() {
                    return exchange;
                }

                @Override
                public void reply(byte[] reply) {
                    replies++;
                }
            };
            listener.heard(caller, Envelope.request(method, priority, exchange, new Numbered(number)));
        }

        void serveOneTurn() {
            int before = served.size();
            loop.resume();
            clock.runUntil(() -> served.size() > before, 0);
            loop.pause();
        }

        List<Long> serveAll() {
            loop.resume();
            clock.runFor(0);
            loop.pause();
            return served;
        }

        @Override
        public void send(int node, byte[] request) {}

        @Override
        public void onRequest(RequestListener requests) {
            listener = requests;
        }

        @Override
        public void onReply(ReplyListener unused) {}
    }
}
