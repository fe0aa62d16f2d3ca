package dev.tidepool.repair.batch;

import dev.tidepool.driver.DriverTimes;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** Carries a driver's steps to a node that it cannot reach, and the answers back. It keeps nothing, like the network. */
public final class StepRelay {
    static final Method<Parcel, StepBatch.Answers> METHOD =
            new Method<>(MethodCode.REPAIR_RELAY_STEPS, Parcel::read, StepBatch.Answers::read);

    /** A driver takes no later answer, since a relay that was paused would pass an old one off as new. */
    static final long LONGEST_NS = DriverTimes.FIRST_REPLY_LIFE_NS / 2;

    /** For all drivers together. Those past it go unanswered. */
    private static final int MOST_OPEN = 32;

    private final Links links;
    private int open;

    /** The steps, and the node that is to take them. */
    record Parcel(int node, StepBatch batch) implements Writable {
        static Parcel read(WireReader in) {
            return new Parcel(in.int32(), StepBatch.read(in));
        }

        @Override
        public void write(WireWriter out) {
            out.int32(node).value(batch);
        }
    }

    public StepRelay(Links links) {
        this.links = links;
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(METHOD, this::passOn);
    }

    private void passOn(Parcel parcel, Responder<StepBatch.Answers> responder) {
        if (!links.isCalm(parcel.node()) || open == MOST_OPEN) {
            return;
        }
        open++;
        links.rpc.ask(
                List.of(parcel.node()), StepBatch.METHOD, Priority.BACKGROUND, parcel.batch(), LONGEST_NS, answers -> {
                    open--;
                    if (answers != null) {
                        responder.answer(answers);
                    }
                });
    }
}
