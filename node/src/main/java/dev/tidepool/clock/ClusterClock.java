package dev.tidepool.clock;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The median of the nodes' wall clocks, kept as an offset from the monotonic clock. This machine's own wall clock has
 * one vote, like any other. Any thread may read the time.
 */
public final class ClusterClock {
    private static final long NS_PER_US = 1_000;

    /** Readings this close are the same time. */
    private static final long NEAR_US = 1_000_000;

    /** A few nodes can confirm the time. Many are asked before it changes, so that one rack or zone is outvoted. */
    private static final int FEW = 7;

    private static final int MANY = 101;

    private static final long NODE_POLL_NS = 10 * Scheduler.SECOND;
    private static final long TICK_NS = Scheduler.SECOND;

    private final Rpc rpc;
    private final Supplier<List<Integer>> nodes;
    private final LongSupplier ownClockUs;
    private final long pollEveryNs;
    private final List<Runnable> waiting = new ArrayList<>();
    private volatile @Nullable Long offsetUs;
    private long ownOffsetAtPollUs;
    private long polledNs;
    private boolean polling;

    public ClusterClock(Rpc rpc, Supplier<List<Integer>> nodes, LongSupplier ownClockUs) {
        this(rpc, nodes, ownClockUs, NODE_POLL_NS);
    }

    public ClusterClock(Rpc rpc, Supplier<List<Integer>> nodes, LongSupplier ownClockUs, long pollEveryNs) {
        this.pollEveryNs = pollEveryNs;
        this.rpc = rpc;
        this.nodes = nodes;
        this.ownClockUs = ownClockUs;
        rpc.scheduler().soon(this::tick);
    }

    /** In microseconds since 1970. Until {@link #isKnown} it is this machine's time. */
    public long nowUs() {
        Long offset = offsetUs;
        return offset == null ? ownClockUs.getAsLong() : monotonicUs() + offset;
    }

    /** Whether enough nodes have told their time since this one started. */
    public boolean isKnown() {
        return offsetUs != null;
    }

    /** Asks the nodes again, unless it just has, for a caller that is about to refuse something because of the time. */
    public void recheck(Runnable then) {
        if (isKnown() && !ownClockJumped() && rpc.scheduler().nowNs() - polledNs < TICK_NS) {
            rpc.scheduler().soon(then);
        } else if (polling && !isKnown()) {
            // That poll may have given up on nodes that are back by now, so its failure is no answer for this caller.
            waiting.add(() -> {
                if (isKnown()) {
                    then.run();
                } else {
                    afterPoll(then);
                }
            });
        } else {
            afterPoll(then);
        }
    }

    private void afterPoll(Runnable then) {
        waiting.add(then);
        poll();
    }

    private void tick() {
        if (!isKnown() || ownClockJumped() || rpc.scheduler().nowNs() - polledNs >= pollEveryNs) {
            poll();
        }
        rpc.scheduler().after(TICK_NS, this::tick);
    }

    /** Then all clocks may have been set, or this machine was suspended. */
    private boolean ownClockJumped() {
        return !near(ownClockUs.getAsLong() - monotonicUs(), ownOffsetAtPollUs);
    }

    private void poll() {
        if (!polling) {
            polling = true;
            ownOffsetAtPollUs = ownClockUs.getAsLong() - monotonicUs();
            new Poll(isKnown() ? FEW : MANY).start();
        }
    }

    private long monotonicUs() {
        return rpc.scheduler().nowNs() / NS_PER_US;
    }

    private static boolean near(long aUs, long bUs) {
        return Math.abs(aUs - bUs) <= NEAR_US;
    }

    /** A reading is taken as of its arrival, so a slow reply errs toward the past. */
    private final class Poll {
        private final List<Long> offsetsUs = new ArrayList<>();
        private final List<Integer> asked = new ArrayList<>();
        private final boolean mayChange;
        private final long startNs = rpc.scheduler().nowNs();
        private int replies;
        private boolean ended;

        Poll(int size) {
            var others = new ArrayList<>(nodes.get());
            while (asked.size() < size && !others.isEmpty()) {
                asked.add(others.remove(rpc.random().nextInt(others.size())));
            }
            mayChange = size == MANY || others.isEmpty();
        }

        void start() {
            if (asked.isEmpty()) {
                end();
            }
            for (int node : asked) {
                rpc.ask(
                        List.of(node),
                        TimeOfDay.METHOD,
                        Priority.CLIENT,
                        Nothing.NOTHING,
                        Timeouts.BRIEF_NS,
                        this::heard);
            }
        }

        private void heard(@Nullable TimeOfDay time) {
            if (ended) {
                return;
            }
            // A process that was paused reads its replies before its timeouts.
            if (time != null && rpc.scheduler().nowNs() - startNs <= 2 * Timeouts.BRIEF_NS) {
                offsetsUs.add(time.sinceEpochUs() - monotonicUs());
                Collections.sort(offsetsUs);
            }
            if (++replies == asked.size() || mostAgree()) {
                end();
            }
        }

        private boolean mostAgree() {
            long agreeing =
                    offsetsUs.stream().filter(each -> near(each, medianUs())).count();
            return agreeing >= Seat.MAJORITY && 2 * agreeing > asked.size();
        }

        private long medianUs() {
            return offsetsUs.get((offsetsUs.size() - 1) / 2);
        }

        private void end() {
            ended = true;
            Long known = offsetUs;
            // The small side of a partition keeps the time that it has.
            boolean told = offsetsUs.size() >= Seat.MAJORITY && (known == null || 2 * offsetsUs.size() > asked.size());
            if (told) {
                if (!mayChange && known != null && !near(known, medianUs())) {
                    new Poll(MANY).start();
                    return;
                }
                offsetUs = medianUs();
            }
            polling = false;
            polledNs = rpc.scheduler().nowNs();
            waiting.forEach(rpc.scheduler()::soon);
            waiting.clear();
        }
    }
}
