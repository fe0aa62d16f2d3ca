package dev.tidepool.volumes;

import dev.tidepool.metrics.Histogram;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;

/** How long promotes waited for their answer, look-up and retries included, and how many got none. */
public final class Waits implements Writable {
    private final Histogram answered = new Histogram();
    private long unanswered;

    public void record(long waitNs, boolean gotAnswer) {
        if (gotAnswer) {
            answered.record(waitNs);
        } else {
            unanswered++;
        }
    }

    public Waits add(Waits other) {
        answered.add(other.answered);
        unanswered += other.unanswered;
        return this;
    }

    public Histogram answered() {
        return answered;
    }

    public long unanswered() {
        return unanswered;
    }

    public static Waits read(WireReader in) {
        var waits = new Waits();
        waits.answered.add(Histogram.read(in));
        waits.unanswered = in.upTo(Integer.MAX_VALUE);
        return waits;
    }

    @Override
    public void write(WireWriter out) {
        out.value(answered).varint(unanswered);
    }
}
