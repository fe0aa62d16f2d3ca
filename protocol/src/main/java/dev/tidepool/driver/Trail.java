package dev.tidepool.driver;

import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;

/** The round trips of one promote. It only points at them, so that a quick promote pays for no description. */
public final class Trail {
    /** The first ones and the last. */
    private static final int MAX_KEPT = 4;

    private final List<QuorumCall<?>> calls = new ArrayList<>(0);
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

    void add(QuorumCall<?> call) {
        if (++rounds > MAX_KEPT) {
            calls.remove(MAX_KEPT - 1);
        }
        calls.add(call);
    }

    /** Something was sent to a leader. */
    public void note(String what, int node, long nowNs) {
        if (++rounds > MAX_KEPT) {
            sends.remove(MAX_KEPT - 1);
        }
        sends.add(new Send(what, node, nowNs));
    }

    /** When each round began, and how long after its first request each member first replied. */
    public String describe(IntFunction<String> names) {
        var text = new StringJoiner("; ").add(Words.count(rounds, "round"));
        for (Send send : sends) {
            text.add(send.what + " " + names.apply(send.node) + " at " + (send.atNs - startNs) / Scheduler.MS + " ms");
        }
        for (QuorumCall<?> call : calls) {
            var delays = new StringJoiner(", ");
            for (AskedMembers.Asked member : call.members.all) {
                if (!member.spared) {
                    delays.add(names.apply(member.node)
                            + (member.delayNs < 0 ? " no reply" : " " + member.delayNs / Scheduler.MS + " ms")
                            + (member.hinted ? " (busy)" : ""));
                }
            }
            text.add(call.name + " at " + (call.startNs - startNs) / Scheduler.MS + " ms: " + delays);
        }
        return text.toString();
    }
}
