package dev.tidepool.driver;

import dev.tidepool.cell.Seat;
import dev.tidepool.driver.AskedMembers.Asked;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import java.util.List;

/** Tells a {@link QuorumCall} when a request is more likely lost than queued. It affects only waits, never answers. */
final class ResendPace {
    /** After this many sends, silence may mean that the cell has moved, and a reply heard long ago is asked again. */
    private static final int PATIENCE = 3;

    /** A request is taken for lost only after this many times the delay that its nodes report, which may be growing. */
    private static final int QUEUE_MARGIN = 2;

    /** A failover's request is taken for lost only after this many times what the slowest reply took. */
    private static final int SLOWER_THAN_OTHERS = 3;

    /** Loss rarely takes nearly all replies, but the queues of a burst do, and asking again only lengthens them. */
    private static final int FEW_REPLIES = 3;

    /** Client work waits as much longer each time, up to this many times as long. It may be behind a crowd. */
    private static final int MAX_SILENCES = 4;

    private final Rpc rpc;
    private final Priority priority;
    private final AskedMembers members;
    private long sentNs;
    private int sends;
    private long silenceNs = DriverTimes.RESEND_SILENCE_NS;
    private boolean passesQueues;

    ResendPace(Rpc rpc, Priority priority, AskedMembers members) {
        this.rpc = rpc;
        this.priority = priority;
        this.members = members;
    }

    /** Nodes serve a failover's second phase before the queue that they report, so it is no slower than the first. */
    void passQueues(long firstPhaseNs) {
        passesQueues = true;
        silenceNs = Math.min(firstPhaseNs, DriverTimes.RESEND_SILENCE_NS);
    }

    /** Notes a send, and returns how long it is until the first look at its replies. */
    long sent() {
        sentNs = rpc.scheduler().nowNs();
        int doublings = ++sends + (priority == Priority.FAILOVER ? 0 : Pacing.UNHURRIED_DOUBLINGS);
        return Pacing.pauseNs(doublings, rpc.random());
    }

    /** The wait begins anew, but that is no repeat. */
    void askedAnother() {
        sentNs = rpc.scheduler().nowNs();
    }

    long silenceNs() {
        return rpc.scheduler().nowNs() - sentNs;
    }

    int sends() {
        return sends;
    }

    boolean isImpatient() {
        return sends >= PATIENCE;
    }

    /** How long it is until the next look, or 0 if the request is to be repeated now. */
    long furtherWaitNs(List<Integer> nodes) {
        int silences = priority == Priority.CLIENT ? Math.min(sends, MAX_SILENCES) : 1;
        long dueNs = Math.max(
                passesQueues ? 0 : quorumMayBeQueuedNs(nodes),
                members.heard() < FEW_REPLIES ? silences * silenceNs : 0);
        if (priority == Priority.FAILOVER) {
            dueNs = Math.max(dueNs, Math.min(SLOWER_THAN_OTHERS * slowestReplyNs(), 2 * DriverTimes.RESEND_SILENCE_NS));
        }
        long earlyNs = dueNs - (rpc.scheduler().nowNs() - sentNs);
        return earlyNs <= 0 ? 0 : Math.min(earlyNs, Pacing.pauseNs(PATIENCE, rpc.random()));
    }

    /** For how long an awaited member's silence may be only the queue that it has reported. */
    long mayBeQueuedNs() {
        return QUEUE_MARGIN * longestQueueNs();
    }

    /** The same, but one long queue does not hold up the members that could do without it. */
    private long quorumMayBeQueuedNs(List<Integer> nodes) {
        long queueNs = longestQueueNs();
        if (queueNs > RpcTimes.AVOIDABLE_QUEUE_NS && priority != Priority.BACKGROUND) {
            int needed = Seat.MAJORITY - members.heard();
            queueNs = rpc.congestion().worthWaitingNs(queueNs, nodes, members.silentNodes(), needed, priority);
        }
        return QUEUE_MARGIN * queueNs;
    }

    boolean mayRepeatTo(Asked member) {
        long nowNs = rpc.scheduler().nowNs();
        long queueNs = member.spared ? 0 : rpc.congestion().delayNs(member.node, priority);
        boolean stillQueued = priority != Priority.BACKGROUND
                && nowNs - member.askedNs < QUEUE_MARGIN * queueNs
                && member.reply == null;
        return !stillQueued && !member.isLeftAloneAt(nowNs);
    }

    private long queueNs(int node) {
        return priority == Priority.CLIENT
                ? rpc.congestion().guessNs(node)
                : rpc.congestion().delayNs(node, priority);
    }

    /** Since the last send. A wait for a socket or a core is never reported, so this is the only sign of one. */
    private long slowestReplyNs() {
        long slowestNs = 0;
        for (Asked member : members.all) {
            if (member.reply != null) {
                slowestNs = Math.max(slowestNs, Math.min(member.heardNs - sentNs, member.heardNs - member.askedNs));
            }
        }
        return slowestNs;
    }

    /** Among the members that have yet to reply. A shorter one may be that of a dead node. */
    private long longestQueueNs() {
        long longestNs = 0;
        for (Asked member : members.all) {
            if (member.isAwaited()) {
                longestNs = Math.max(longestNs, queueNs(member.node));
            }
        }
        return longestNs;
    }
}
