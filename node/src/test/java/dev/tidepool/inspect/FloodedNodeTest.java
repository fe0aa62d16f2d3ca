package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Request;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.lead.Lead;
import dev.tidepool.repair.Census;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimCore;
import dev.tidepool.testing.SimHost;
import dev.tidepool.upgrade.VersionReply;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A node that has seconds of clients' work in its queue must not look dead to an operator. */
class FloodedNodeTest {
    private static final int READS = 20_000;

    static Stream<Method<Nothing, ?>> questions() {
        return Stream.of(
                Census.METHOD,
                VersionReply.METHOD,
                InspectMethods.VITALS,
                InspectMethods.COUNTED_VITALS,
                InspectMethods.OPINION);
    }

    @ParameterizedTest
    @MethodSource("questions")
    <R extends Writable> void aSurveyPassesTheClientsQueue(Method<Nothing, R> question) {
        var pool = new Pool(1, 7, 7, 1, 5);
        List<Integer> node = List.of(pool.id(0));
        SimHost host = pool.at(pool.id(0)).host();
        var served = new ArrayList<Integer>();
        Rpc crowd = pool.rpc(-50);
        host.pause();
        for (int i = 0; i < READS; i++) {
            crowd.open(Lead.QUESTION, Priority.CLIENT, (from, report) -> served.add(from))
                    .send(
                            node,
                            new Ask(
                                    i + 1,
                                    0,
                                    i,
                                    false,
                                    List.of(Item.question(Request.of(Transaction.READ, 10 * SECOND)))));
        }
        pool.clock.runFor(50 * MS);
        // Each of its turns now takes 10 ms.
        host.runOn(new SimCore(pool.clock, 100 * MS));
        host.resume();
        pool.clock.runFor(100 * MS);

        boolean answered = pool.await(done -> pool.client.ask(
                node, question, Priority.CLIENT, Nothing.NOTHING, 2 * SECOND, reply -> done.accept(reply != null)));

        assertThat(answered).as("answered").isTrue();
        assertThat(served.size()).as("reads served by then").isBetween(1, READS / 2);
    }
}
