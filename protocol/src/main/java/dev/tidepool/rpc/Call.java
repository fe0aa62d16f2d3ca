package dev.tidepool.rpc;

import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.wire.Writable;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One question, put to some nodes in turn until one answers or time runs out. */
final class Call<Q extends Writable, R extends Writable> implements Rpc.Listener<R> {
    private static final int NOBODY = 0;

    private final Rpc rpc;
    private final List<Integer> nodes;
    private final byte[] request;
    private final long timeoutNs;
    private final long startNs;
    private final BiConsumer<Integer, @Nullable R> done;
    private final @Nullable Runnable ifNotUnderstood;
    private final Rpc.Exchange<Q, R> exchange;
    private final Priority priority;
    private final int doublings;
    private Scheduler.Timer timer = () -> {};
    private @Nullable Consumer<Boolean> onLoss;
    private long deadlineNs;
    private long longestNs;
    private int sends;
    private int answers;
    private long leastPauseNs;
    private boolean ended;

    Call(
            Rpc rpc,
            List<Integer> nodes,
            Method<Q, R> method,
            Priority priority,
            Q request,
            long timeoutNs,
            BiConsumer<Integer, @Nullable R> done,
            @Nullable Runnable ifNotUnderstood) {
        Invariant.check(!nodes.isEmpty(), "there is nobody to ask");
        this.rpc = rpc;
        this.nodes = nodes;
        this.priority = priority;
        this.timeoutNs = timeoutNs;
        this.startNs = rpc.scheduler().nowNs();
        this.deadlineNs = startNs + timeoutNs;
        this.done = done;
        this.ifNotUnderstood = ifNotUnderstood;
        this.exchange = rpc.open(method, priority, this);
        this.request = exchange.encode(request);
        boolean unhurried = priority == Priority.BACKGROUND
                || (priority == Priority.CLIENT && this.request.length > Pacing.BULK_BYTES);
        // With several nodes, the next may be idle.
        this.doublings = unhurried && nodes.size() == 1 ? Pacing.UNHURRIED_DOUBLINGS : 0;
    }

    Call<Q, R> tellingOfLoss(Consumer<Boolean> listener) {
        onLoss = listener;
        return this;
    }

    Call<Q, R> waitingForWorkUpTo(long ns) {
        longestNs = ns;
        return this;
    }

    void sendSparingly(long pauseNs) {
        leastPauseNs = pauseNs;
        send();
    }

    void send() {
        exchange.send(nodes.get(sends % nodes.size()), request);
        long pauseNs = Pacing.pauseNs(1 + doublings + sends++ / nodes.size(), rpc.random());
        pauseNs = Math.max(pauseNs, Math.max(leastPauseNs, 2 * rpc.waitInLinksNs()));
        leastPauseNs *= 2;
        pause(
                nodes.size() > 1
                        ? pauseNs
                        : Math.max(pauseNs, 2 * rpc.congestion().delayNs(nodes.get(0), priority)));
    }

    @Override
    public void answered(int node, R reply) {
        if (answers++ == 0) {
            rpc.answerTimes().add(rpc.scheduler().nowNs() - startNs);
        }
        if (!ended) {
            finish(node, reply);
        }
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        if (!ended) {
            long nowNs = rpc.scheduler().nowNs();
            deadlineNs = retryAfterNs == 0 && nowNs - startNs < longestNs ? nowNs + timeoutNs : deadlineNs;
            pause(Pacing.afterHintNs(retryAfterNs));
        }
    }

    @Override
    public void notUnderstood(int node) {
        if (ifNotUnderstood != null && !ended) {
            timer.cancel();
            exchange.close();
            ifNotUnderstood.run();
        }
    }

    private void pause(long pauseNs) {
        timer.cancel();
        long leftNs = deadlineNs - rpc.scheduler().nowNs();
        timer = pauseNs < leftNs
                ? rpc.scheduler().after(pauseNs, this::send)
                : rpc.scheduler().after(Math.max(0, leftNs), () -> finish(NOBODY, null));
    }

    private void finish(int node, @Nullable R reply) {
        ended = true;
        timer.cancel();
        if (answers == 0) {
            // If only timely answers were timed, a party whose every call runs out would never learn to wait.
            rpc.scheduler().after(Timeouts.SLOW_NS, exchange::close);
        } else if (onLoss != null && answers < sends) {
            rpc.scheduler().after(timeoutNs, this::close); // A node that is only slow answers every send.
        } else {
            close();
        }
        done.accept(node, reply);
    }

    private void close() {
        exchange.close();
        if (onLoss != null && answers > 0) {
            onLoss.accept(answers < sends);
        }
    }
}
