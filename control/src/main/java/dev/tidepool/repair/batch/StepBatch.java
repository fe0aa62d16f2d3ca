package dev.tidepool.repair.batch;

import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.List;

/** Steps for any number of cells, which a node takes in order. */
public record StepBatch(List<Step> steps) implements Writable {
    public static final Method<StepBatch, Answers> METHOD =
            new Method<>(MethodCode.REPAIR_STEPS, StepBatch::read, Answers::read);

    /** The same from a wiped node, which is served with the refills. */
    public static final Method<StepBatch, Answers> FOR_REFILL =
            new Method<>(MethodCode.REFILL_STEPS, StepBatch::read, Answers::read);

    /** About a millisecond of the node's loop. */
    public static final int MAX_STEPS = 128;

    /** The step or answer that passes this is the message's last. */
    public static final int MAX_BYTES = 12 * 1024;

    /** For the first so many steps. The others were not taken. */
    public record Answers(List<Step.Answer> answers) implements Writable {
        public static Answers read(WireReader in) {
            return new Answers(in.list(Step.Answer::read));
        }

        @Override
        public void write(WireWriter out) {
            out.list(answers);
        }
    }

    public static StepBatch read(WireReader in) {
        return new StepBatch(in.list(Step::read));
    }

    @Override
    public void write(WireWriter out) {
        out.list(steps);
    }
}
