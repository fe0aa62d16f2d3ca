package dev.tidepool.caller;

import dev.tidepool.env.LongMap;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one caller has heard from the nodes. It is shared by all its cells, so one answer or one silence serves many. */
final class Hearing {
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final LongMap<Peer> peers = new LongMap<>();
    private long usualNs;
    private long busyUntilNs;

    private static final class Peer {
        boolean heard;
        long heardNs;

        /** It was passed over for its silence, and has not been heard since. */
        boolean absent;

        long shunnedUntilNs;
        long testedNs;
        long calmUntilNs;

        /** The bursts of pings since it was last heard, and when the last began. */
        int bursts;

        long pingedNs;

        @Nullable
        SharedPing ping;

        Peer(long nowNs) {
            shunnedUntilNs = testedNs = calmUntilNs = nowNs;
        }
    }

    Hearing(Rpc rpc) {
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.busyUntilNs = scheduler.nowNs();
        rpc.onReply(this::heard);
    }

    private void heard(int node) {
        Peer peer = peer(node);
        peer.heard = true;
        peer.heardNs = scheduler.nowNs();
        peer.absent = false;
        peer.bursts = 0;
    }

    void heard(int node, Ping.Pong pong) {
        peer(node).calmUntilNs = scheduler.nowNs() + (pong.busy() ? 0 : CallerTimes.BUSY_NS);
        busyUntilNs = scheduler.nowNs() + (pong.busy() ? CallerTimes.BUSY_NS : 0);
    }

    boolean areNodesBusy() {
        return busyUntilNs - scheduler.nowNs() > 0;
    }

    boolean hasHeard(int node, long sinceNs) {
        Peer peer = peers.get(node);
        return peer != null && peer.heard && peer.heardNs - sinceNs >= 0;
    }

    boolean hasLatelyHeard(List<Integer> nodes) {
        long sinceNs = scheduler.nowNs() - CallerTimes.LATELY_NS;
        for (int i = 0; i < nodes.size(); i++) {
            if (hasHeard(nodes.get(i), sinceNs)) {
                return true;
            }
        }
        return false;
    }

    /** Runs the task if a ping of one of the members is answered. It pings the leader, unless one is on its way. */
    void whenHeard(List<Integer> members, int leader, Priority priority, Runnable task) {
        SharedPing ping = null;
        for (int i = members.size() - 1; i >= 0 && ping == null; i--) {
            Peer peer = peers.get(members.get(i));
            ping = peer != null && !peer.absent && peer.ping != null && peer.ping.isYoung() ? peer.ping : null;
        }
        (ping != null ? ping : new SharedPing(leader, priority)).waiting.add(task);
    }

    /** Whether a caller had better not begin with this node. It is then pinged, so that its return is seen. */
    boolean passesOver(int node, Priority priority) {
        Peer peer = peers.get(node);
        if (peer == null) {
            return false;
        }
        boolean shunned = isShunned(peer);
        if (peer.ping == null
                && (shunned ? scheduler.nowNs() - peer.testedNs >= CallerTimes.SHUN_NS / 2 : peer.absent)) {
            peer.testedNs = scheduler.nowNs();
            new SharedPing(node, priority);
        }
        return peer.absent || shunned;
    }

    private boolean isShunned(Peer peer) {
        return peer.shunnedUntilNs - scheduler.nowNs() > 0;
    }

    /** The node has just served an ordinary request without delay. */
    void seemsCalm(int node) {
        busyUntilNs = scheduler.nowNs();
        peer(node).calmUntilNs = scheduler.nowNs() + CallerTimes.BUSY_NS;
    }

    /** Whether it has lately seemed calm, and has reported no queue. */
    boolean hasNoQueue(int node, Priority priority) {
        Peer peer = peers.get(node);
        return peer != null
                && peer.calmUntilNs - scheduler.nowNs() > 0
                && rpc.congestion().delayNs(node, priority) == 0;
    }

    /**
     * Whether to ping the node for one more late request. While it answers nothing, all of a caller's requests together
     * ping it less and less, or a crowd's pings would keep it swamped.
     */
    boolean takePing(int node, Priority priority, long leftNs) {
        Peer peer = peer(node);
        long ageNs = scheduler.nowNs() - peer.pingedNs;
        long longestNs =
                Pacing.leavingAChanceNs(priority == Priority.FAILOVER ? Pacing.LONGEST_NS : Timeouts.USUAL_NS, leftNs);
        if (peer.bursts == 0 || ageNs >= RetryPauses.doubledNs(CallerTimes.LEAST_SILENCE_NS, peer.bursts, longestNs)) {
            peer.bursts++;
            peer.pingedNs = scheduler.nowNs();
            return true;
        }
        return peer.bursts == 1 && ageNs < CallerTimes.LEAST_GRACE_NS;
    }

    void markAbsent(int node) {
        peer(node).absent = true;
    }

    /** For a node that may answer, but that other members cannot work with. */
    void shun(int node) {
        peer(node).shunnedUntilNs = scheduler.nowNs() + CallerTimes.SHUN_NS;
    }

    /** About how long answers have lately taken. */
    long usualNs() {
        return usualNs;
    }

    /** One slow answer may have met a fault that has passed, so it can at most double the estimate. */
    void answerTook(long ns) {
        long countedNs = Math.min(ns, CallerTimes.LONGEST_USUAL_NS);
        usualNs = Math.min((usualNs + countedNs) / 2, Math.max(2 * usualNs, CallerTimes.LEAST_SILENCE_NS));
    }

    private Peer peer(int node) {
        Peer peer = peers.get(node);
        if (peer == null) {
            peer = new Peer(scheduler.nowNs());
            peers.put(node, peer);
        }
        return peer;
    }

    /** It is sent once. Those that wait for it have timers of their own. */
    private final class SharedPing implements Rpc.Listener<Ping.Pong> {
        final List<Runnable> waiting = new ArrayList<>(2);
        private final Peer peer;
        private final boolean testsAbsent;
        private final long sentNs = scheduler.nowNs();
        private final Rpc.Exchange<Ping, Ping.Pong> exchange;
        private final Scheduler.Timer timer;

        SharedPing(int node, Priority priority) {
            peer = peer(node);
            peer.ping = this;
            testsAbsent = peer.absent && !areNodesBusy();
            exchange = rpc.open(Lead.PING, priority, this);
            exchange.send(node, exchange.encode(Ping.BARE));
            timer = scheduler.after(Timeouts.BRIEF_NS, this::close);
        }

        /** An older one may be lost. */
        boolean isYoung() {
            return scheduler.nowNs() - sentNs < CallerTimes.LEAST_GRACE_NS;
        }

        @Override
        public void answered(int node, Ping.Pong pong) {
            timer.cancel();
            close();
            heard(node, pong);
            rpc.firstReplyTook(scheduler.nowNs() - sentNs);
            for (int i = 0; i < waiting.size(); i++) {
                waiting.get(i).run();
            }
        }

        private void close() {
            if ((testsAbsent || isShunned(peer))
                    && scheduler.nowNs() - sentNs
                            > CallerTimes.LEAST_GRACE_NS + 2 * Math.max(usualNs, rpc.roundTripNs())) {
                peer.shunnedUntilNs = scheduler.nowNs() + CallerTimes.SHUN_NS;
            }
            exchange.close();
            peer.ping = equals(peer.ping) ? null : peer.ping;
        }
    }
}
