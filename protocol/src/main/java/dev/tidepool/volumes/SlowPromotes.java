package dev.tidepool.volumes;

import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Trail;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gathers a party's slow promotes, and describes the worst some seconds later, so that it adds little to a storm. */
public final class SlowPromotes {
    private final Rpc rpc;
    private final IntFunction<@Nullable NodeInfo> nodes;
    private final Consumer<String> log;
    private final Consumer<List<Remark>> keeper;
    private final Queue<Slow> worst = new PriorityQueue<>(Comparator.comparingLong(Slow::waitNs));
    private int leftOut;

    private record Slow(String volume, long startNs, long waitNs, Outcome outcome, Trail trail) {}

    public SlowPromotes(
            Rpc rpc, IntFunction<@Nullable NodeInfo> nodes, Consumer<String> log, Consumer<List<Remark>> keeper) {
        this.rpc = rpc;
        this.nodes = nodes;
        this.log = log;
        this.keeper = keeper;
    }

    void add(String volume, long waitNs, Outcome outcome, Trail trail) {
        if (worst.isEmpty()) {
            rpc.scheduler().after(Timeouts.SLOW_NS, this::flush);
        }
        worst.add(new Slow(volume, rpc.scheduler().nowNs() - waitNs, waitNs, outcome, trail));
        if (worst.size() > Remark.MAX_AT_ONCE) {
            worst.remove();
            leftOut++;
        }
    }

    /** Logs and hands over what has been gathered, if anything. */
    public void flush() {
        if (worst.isEmpty()) {
            return;
        }
        List<Remark> remarks = worst.stream().map(this::describe).toList();
        remarks.forEach(
                each -> log.accept("A promote of " + each.volume() + " took " + each.tookMs() + " ms: " + each.text()));
        if (leftOut > 0) {
            log.accept("Promotes that were slow too, but less so: " + leftOut);
        }
        worst.clear();
        leftOut = 0;
        keeper.accept(remarks);
    }

    private Remark describe(Slow slow) {
        Outcome outcome = slow.outcome();
        String end = String.valueOf(
                outcome instanceof Outcome.Answered answered ? answered.result().verdict() : outcome.reason());
        String text = String.join(
                ", ",
                end.toLowerCase(Locale.ROOT),
                Words.count(outcome.effort().attempts(), "attempt"),
                Words.count(outcome.effort().redirects(), "redirect"),
                slow.trail().describe(this::nameOf));
        long ageMs = (rpc.scheduler().nowNs() - slow.startNs()) / Scheduler.MS;
        return new Remark(rpc.random().nextLong(), slow.volume(), ageMs, slow.waitNs() / Scheduler.MS, text);
    }

    private String nameOf(int id) {
        NodeInfo node = nodes.apply(id);
        return node == null ? "#" + Integer.toHexString(id) : node.name();
    }
}
