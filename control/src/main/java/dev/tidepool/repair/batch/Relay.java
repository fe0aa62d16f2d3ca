package dev.tidepool.repair.batch;

import dev.tidepool.driver.DriverTimes;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries a request to a node that its asker cannot reach, and the answer back. It keeps nothing, like the network. */
public final class Relay {
    static final Method<Parcel<StepBatch>, StepBatch.Answers> STEPS =
            new Method<>(MethodCode.REPAIR_RELAY_STEPS, Parcel.reader(StepBatch::read), StepBatch.Answers::read);

    /** A driver takes no later answer to steps, since a relay that was paused would pass an old one off as new. */
    static final long LONGEST_NS = DriverTimes.FIRST_REPLY_LIFE_NS / 2;

    /** Of one method, for all askers together. Those past it go unanswered, and are repeated. */
    private static final int MOST_OPEN = 32;

    private int open;

    /** A request, and the node that is to answer it. */
    public record Parcel<Q extends Writable>(int node, Q request) implements Writable {
        public static <Q extends Writable> Function<WireReader, Parcel<Q>> reader(Function<WireReader, Q> request) {
            return in -> new Parcel<>(in.int32(), request.apply(in));
        }

        @Override
        public void write(WireWriter out) {
            out.int32(node).value(request);
        }
    }

    /** Puts a request to a node. {@code done} hears null if there is no answer. */
    public interface Delivery<Q, R> {
        void ask(int node, Q request, Consumer<@Nullable R> done);
    }

    private Relay() {}

    public static void serveSteps(Dispatcher dispatcher, Links links) {
        serve(
                dispatcher,
                links,
                STEPS,
                (node, batch, done) ->
                        links.rpc.ask(List.of(node), StepBatch.METHOD, Priority.BACKGROUND, batch, LONGEST_NS, done));
    }

    public static <Q extends Writable, R extends Writable> void serve(
            Dispatcher dispatcher, Links links, Method<Parcel<Q>, R> method, Delivery<Q, R> delivery) {
        var relay = new Relay();
        dispatcher.serve(method, (parcel, responder) -> {
            if (links.isCalm(parcel.node()) && relay.open < MOST_OPEN) {
                relay.open++;
                delivery.ask(parcel.node(), parcel.request(), answer -> {
                    relay.open--;
                    if (answer != null) {
                        responder.answer(answer);
                    }
                });
            }
        });
    }
}
