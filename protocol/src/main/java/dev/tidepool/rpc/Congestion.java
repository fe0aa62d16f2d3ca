package dev.tidepool.rpc;

import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one party has lately heard of the queues at the nodes. While no node has a queue it holds nothing, and a question
 * to it costs a test for emptiness.
 */
public final class Congestion {

    /** After this many replies in a row with a queue, from as many nodes in all, unheard nodes are taken to have one too. */
    private static final int WIDESPREAD = 2;

    /** Any node can answer a look-up, so it waits out a long queue only if more than a cell's minority have one. */
    private static final int MORE_THAN_A_MINORITY = 4;

    private final Scheduler scheduler;
    private final LongMap<Report> reports = new LongMap<>();

    /** The last few different nodes that told of a longer queue of clients' requests than {@link RpcTimes#SHARED_QUEUE_NS}. */
    private final ArrayDeque<Integer> lastQueued = new ArrayDeque<>();

    private int lastNode;
    private int queuedInARow;
    private int blamelessInARow;
    private int lightInARow;
    private long anyQueueUntilNs;
    private long longestQueueNs;
    private boolean lastWasCalm;
    private long queuesGoneNs = Long.MIN_VALUE;

    Congestion(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.anyQueueUntilNs = scheduler.nowNs();
    }

    void heard(int node, Envelope.Queue queue) {
        Priority priority = queue.priority();
        long delayNs = queue.delayMs() * Scheduler.MS;
        if (priority == Priority.CLIENT && delayNs > 0) {
            blamelessInARow =
                    queue.cause() == Envelope.Cause.OTHER_WORK ? Math.min(blamelessInARow + 1, WIDESPREAD) : 0;
            lightInARow = queue.cause() != Envelope.Cause.CALLERS ? Math.min(lightInARow + 1, WIDESPREAD) : 0;
        }
        heard(node, priority, delayNs);
    }

    private void heard(int node, Priority priority, long delayNs) {
        Report report = reportOf(node, priority);
        if (report == null && delayNs > 0) {
            report = new Report();
            reports.put(key(node, priority), report);
        }
        if (priority == Priority.CLIENT) {
            lastNode = node;
            longestQueueNs = Math.max(delayNs, longestRecentNs());
            anyQueueUntilNs = delayNs > 0 ? scheduler.nowNs() + RpcTimes.QUEUE_MEMORY_NS + delayNs : anyQueueUntilNs;
            lastWasCalm = delayNs == 0;
            queuesGoneNs = delayNs > 0 ? Math.max(queuesGoneNs, scheduler.nowNs() + delayNs) : queuesGoneNs;
            queuedInARow = report == null ? 0 : Math.min(queuedInARow + 1, WIDESPREAD);
            if (delayNs > RpcTimes.SHARED_QUEUE_NS) {
                if (!lastQueued.remove(node) && lastQueued.size() == MORE_THAN_A_MINORITY) {
                    lastQueued.removeFirst();
                }
                lastQueued.add(node);
            }
        }
        if (report != null) {
            // A queue that is served in bursts looks empty now and then, so good news is believed by halves.
            report.delayNs = Math.max(delayNs, (report.delayNs + delayNs) / 2);
            report.lastQueueNs = delayNs > 0 ? delayNs : report.lastQueueNs;
            report.swamped |= delayNs >= RpcTimes.SWAMPED_QUEUE_NS;
            report.queuedAtNs = delayNs > 0 ? scheduler.nowNs() : report.queuedAtNs;
        }
    }

    /** How long a request of this priority is likely to queue at the node. */
    public long delayNs(int node, Priority priority) {
        Report report = reportOf(node, priority);
        return report == null ? 0 : report.delayNs;
    }

    /** Whether the node has reported a long wait, for requests of any kind, and has not been calm since. */
    public boolean isSwamped(int node) {
        return !reports.isEmpty()
                && Priority.ALL.stream()
                        .map(priority -> reportOf(node, priority))
                        .anyMatch(report -> report != null && report.swamped);
    }

    /** How long a client's request may queue at a node. One that has not said is taken to be like the last that did. */
    public long guessNs(int node) {
        Report report = reportOf(node, Priority.CLIENT);
        return report != null ? report.delayNs : latestNs();
    }

    /** How long a client's request is likely to queue at the node that was heard last. */
    public long latestNs() {
        return delayNs(lastNode, Priority.CLIENT);
    }

    /** How long a client's request is likely to queue, if any node can answer it. */
    public long widespreadNs() {
        return isWidespread() && !isOnlyAStall(latestNs(), MORE_THAN_A_MINORITY) ? latestNs() : 0;
    }

    /** Whether the last few nodes that told of a queue all said that it was not of their callers' making. */
    public boolean areCallersBlameless() {
        return blamelessInARow == WIDESPREAD;
    }

    /** Whether they all said that callers ask little of them, even if callers are to hold back. */
    public boolean isDemandLight() {
        return lightInARow == WIDESPREAD;
    }

    /** Whether any node has lately reported a queue of clients' requests. */
    public boolean hasHeardOfAQueue() {
        return anyQueueUntilNs - scheduler.nowNs() > 0;
    }

    /** Whether every reported queue of clients' requests should have gone by that time, and the last reply had none. */
    public boolean isCalmSince(long sinceNs) {
        return queuesGoneNs < sinceNs && lastWasCalm;
    }

    /** The longest queue of clients' requests since there last was none to be heard of. */
    public long longestRecentNs() {
        return hasHeardOfAQueue() ? longestQueueNs : 0;
    }

    /** How much of one member's queue to wait out, if so many of the unheard ones would do as well. */
    public long worthWaitingNs(
            long queueNs, List<Integer> members, List<Integer> unheard, int needed, Priority priority) {
        // A queue that no other member shares is no sign of a storm.
        long sharedNs = Math.min(RpcTimes.AVOIDABLE_QUEUE_NS, delayNs(members, members.size() - 1, priority));
        return Math.min(queueNs, Math.max(sharedNs, delayNs(unheard, needed, priority)));
    }

    /** How long a request is likely to queue, if it needs only so many of these nodes. */
    public long delayNs(List<Integer> nodes, int needed, Priority priority) {
        if (reports.isEmpty() || needed < 1 || nodes.size() < needed) {
            return 0;
        }
        var delaysNs = new long[nodes.size()];
        boolean widespread = priority == Priority.CLIENT && isWidespread();
        for (int i = 0; i < delaysNs.length; i++) {
            delaysNs[i] = widespread ? guessNs(nodes.get(i)) : delayNs(nodes.get(i), priority);
        }
        Arrays.sort(delaysNs);
        return delaysNs[needed - 1];
    }

    /** Whether a client's request is likely to queue at the node. */
    public boolean isCrowded(int node) {
        return reportOf(node, Priority.CLIENT) != null || isWidespread();
    }

    /** In a large cluster a caller has heard from few of the nodes that it is about to ask. */
    private boolean isWidespread() {
        return queuedInARow == WIDESPREAD
                && reports.size() >= WIDESPREAD
                && latestNs() > 0
                && !isOnlyAStall(latestNs(), WIDESPREAD);
    }

    /** Whether {@link #guessNs} rests on a stall. It shrinks with each calm reply, and would then pass for a short queue. */
    public boolean guessesFromAStall(int node) {
        Report own = reportOf(node, Priority.CLIENT);
        Report report = own != null ? own : reportOf(lastNode, Priority.CLIENT);
        return report != null && isOnlyAStall(Math.max(report.delayNs, report.lastQueueNs), MORE_THAN_A_MINORITY);
    }

    /** A flood takes time to make a long queue, and by then so many nodes have told of one. */
    private boolean isOnlyAStall(long queueNs, int nodes) {
        if (queueNs <= RpcTimes.AVOIDABLE_QUEUE_NS) {
            return false;
        }
        return lastQueued.size() < nodes
                || lastQueued.stream()
                        .skip(lastQueued.size() - nodes)
                        .anyMatch(node -> delayNs(node, Priority.CLIENT) <= RpcTimes.SHARED_QUEUE_NS);
    }

    private @Nullable Report reportOf(int node, Priority priority) {
        Report report = reports.isEmpty() ? null : reports.get(key(node, priority));
        if (report != null && scheduler.nowNs() - report.queuedAtNs > RpcTimes.QUEUE_MEMORY_NS + report.delayNs) {
            reports.remove(key(node, priority));
            return null;
        }
        return report;
    }

    @SuppressWarnings("EnumOrdinal") // It never leaves this class.
    private static long key(int node, Priority priority) {
        return ((long) node << Byte.SIZE) | priority.ordinal();
    }

    private static final class Report {
        long delayNs;
        long lastQueueNs;
        long queuedAtNs;
        boolean swamped;
    }
}
