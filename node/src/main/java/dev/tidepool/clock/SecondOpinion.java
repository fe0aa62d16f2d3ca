package dev.tidepool.clock;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.Freshness;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Checks a node's {@link ExpiryClock} against those of a few others. To a machine that was paused, its own standstill
 * looks like a jump of all clocks, or like nothing at all. Only the others have counted that time.
 */
public final class SecondOpinion {
    private static final Method<Nothing, TimeOfDay> METHOD =
            new Method<>(MethodCode.CLOCK_EXPIRY_TIME, Nothing::read, TimeOfDay::read);

    /** A doubt that others share can last an hour, and they are asked again this often. */
    private static final long ASK_AGAIN_NS = 10 * Scheduler.SECOND;

    /** At some 100 bytes each. Further callers get no answer, and ask again. */
    private static final int MAX_WAITING = 4_096;

    private final ExpiryClock clock;
    private final Rpc rpc;
    private final Supplier<List<Integer>> others;
    private final List<Runnable> waiting = new ArrayList<>();
    private boolean asking;
    private long dueNs;

    public SecondOpinion(ExpiryClock clock, Rpc rpc, Dispatcher dispatcher, Supplier<List<Integer>> others) {
        this.clock = clock;
        this.rpc = rpc;
        this.others = others;
        dueNs = rpc.scheduler().nowNs();
        dispatcher.serve(METHOD, (nothing, responder) -> {
            Long nowUs = clock.toldUs();
            if (nowUs != null) {
                responder.answer(new TimeOfDay(nowUs));
            }
        });
        clock.whileDoubting(() -> {
            if (rpc.scheduler().nowNs() - dueNs >= 0) {
                confirm(() -> dueNs = rpc.scheduler().nowNs() + ASK_AGAIN_NS);
            }
        });
    }

    /** Whom a node asks. Those on its own machine stand still with it, so they count only where there are too few others. */
    public static List<Integer> askedBy(NodeInfo self, RosterView roster) {
        List<NodeInfo> others =
                roster.nodes().stream().filter(node -> node.id() != self.id()).toList();
        List<NodeInfo> elsewhere = others.stream()
                .filter(node -> !node.machine().equals(self.machine()))
                .toList();
        return (elsewhere.size() >= Freshness.PEERS ? elsewhere : others)
                .stream().map(NodeInfo::id).toList();
    }

    /** Runs {@code then} once the clock is no further back than most of those that are asked from now on. If too few answer, it never runs. */
    public void confirm(Runnable then) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(then);
        }
        if (!asking) {
            ask();
        }
    }

    private void ask() {
        asking = true;
        List<Runnable> served = List.copyOf(waiting);
        waiting.clear();
        List<Integer> asked = TimeOfDay.fewOf(others.get(), rpc.random());
        FanOut.ask(rpc, asked, METHOD, Priority.CLIENT, Nothing.NOTHING, Timeouts.SHORT_NS, times -> {
            asking = false;
            if (heed(times)) {
                served.forEach(Runnable::run);
            }
            if (!waiting.isEmpty() && !asking) {
                ask();
            }
        });
    }

    private boolean heed(Map<Integer, TimeOfDay> times) {
        boolean enough = times.size() >= Freshness.PEERS && clock.toldUs() != null;
        if (enough) {
            clock.catchUp(TimeOfDay.medianUs(times.values()));
        }
        return enough;
    }
}
