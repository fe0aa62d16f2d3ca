package dev.tidepool.driver;

import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;

/** The round trips of one promote. A quick promote pays for no description. */
public final class Trail {
    /** Stands for the node of a phase that a gateway runs itself. */
    static final int ALL_MEMBERS = 0;

    /** The first ones and the last. */
    private static final int MAX_KEPT = 4;

    private final List<Send> sends = new ArrayList<>(0);
    private final long startNs;
    private int rounds;

    private record Send(String what, int node, long atNs) {}

    public Trail(long startNs) {
        this.startNs = startNs;
    }

    /** Whether a promote took longer than a round waits before it takes silence for loss. */
    public static boolean isSlow(long waitNs) {
        return waitNs > DriverTimes.RESEND_SILENCE_NS;
    }

    /** Something was sent to a leader. */
    public void note(String what, int node, long nowNs) {
        if (++rounds > MAX_KEPT) {
            sends.remove(MAX_KEPT - 1);
        }
        sends.add(new Send(what, node, nowNs));
    }

    /** What was sent to whom, and when. */
    public String describe(IntFunction<String> names) {
        var text = new StringJoiner("; ").add(Words.count(rounds, "round"));
        for (Send send : sends) {
            text.add(send.what + " " + (send.node == ALL_MEMBERS ? "all" : names.apply(send.node)) + " at "
                    + (send.atNs - startNs) / Scheduler.MS + " ms");
        }
        return text.toString();
    }
}
