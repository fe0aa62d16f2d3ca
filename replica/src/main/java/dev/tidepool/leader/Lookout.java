package dev.tidepool.leader;

import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Responder;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds out for callers whether their late leader is gone or only behind. A node that is behind goes on sending its
 * rounds, which a caller cannot see. One inquiry serves all callers and cells. See journal/the-hedge.md.
 */
final class Lookout {
    /** A node is gone once it has been silent after so many pings in a row. A stall of this node spoils only one. */
    private static final int PINGS = 3;

    /** With all pings, it outlasts a collection and a few naps. */
    private static final long LEAST_GAP_NS = 20 * Scheduler.MS;

    /** A node that callers are told to avoid is pinged this often, so that its return is seen. */
    private static final long GAP_IF_GONE_NS = 100 * Scheduler.MS;

    /** An inquiry lasts this long after the last caller has asked. A later answer ends a pause, and tells nothing of load. */
    private static final long INTEREST_NS = Scheduler.SECOND;

    /** The others learn the verdict with their next ping. */
    private static final int MAX_WAITING = 4_096;

    /** Less than a caller waits for its leader, so a node that was heard this lately has outlived the request. */
    private static final long AT_WORK_NS = 30 * Scheduler.MS;

    private final int self;
    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Dispatcher dispatcher;
    private final Shortcut shortcut;
    private final IntPredicate isDead;
    private final LongMap<Inquiry> inquiries = new LongMap<>();

    /** The longest silence that has lately ended. It is halved for each {@link #INTEREST_NS} since. */
    private long stallNs;

    private long stallEndedNs;

    private record Asking(Ping ping, Responder<Ping.Pong> caller, List<Integer> members) {}

    Lookout(int self, Rpc rpc, Dispatcher dispatcher, Shortcut shortcut, IntPredicate isDead) {
        this.self = self;
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.dispatcher = dispatcher;
        this.shortcut = shortcut;
        this.isDead = isDead;
        stallEndedNs = scheduler.nowNs();
    }

    /** For a cell that this node could lead. It answers again if it finds that it had better. */
    void answer(Ping ping, Responder<Ping.Pong> caller, List<Integer> members) {
        var asking = new Asking(ping, caller, members);
        int late = ping.leader();
        boolean busy = dispatcher.isBusy();
        boolean atWork = shortcut.hasHeard(late, scheduler.nowNs() - AT_WORK_NS);
        // A needless stand-in costs two phases, which only a calm node can afford.
        // But a leader that has lost its seat would need those too.
        pong(asking, (!busy || !members.contains(late)) && !atWork);
        boolean isInDoubt = busy != atWork || (busy && (ping.insists() || dispatcher.hasTimeToSpare()));
        if (!isInDoubt || late == self || !members.contains(late) || isDead.test(late)) {
            return;
        }
        Inquiry inquiry = inquiries.get(late);
        if (inquiry == null && isToBeAvoided(late)) {
            return;
        }
        if (inquiry == null) {
            inquiry = new Inquiry(late);
            inquiries.put(late, inquiry);
            inquiry.run();
        }
        inquiry.askedNs = scheduler.nowNs();
        if (!isToBeAvoided(late) && inquiry.waiting.size() < MAX_WAITING) {
            inquiry.waiting.add(asking);
        }
    }

    private void pong(Asking asking, boolean standsIn) {
        asking.caller.answer(new Ping.Pong(true, !dispatcher.hasTimeToSpare(), standsIn, toAvoidAmong(asking.members)));
    }

    List<Integer> toAvoidAmong(List<Integer> members) {
        List<Integer> avoided = List.of();
        for (int i = 0; i < members.size(); i++) {
            if (isToBeAvoided(members.get(i))) {
                avoided = new ArrayList<>(avoided);
                avoided.add(members.get(i));
            }
        }
        return avoided;
    }

    /** Whether it is gone, or so far behind that two phases here would be quicker. */
    private boolean isToBeAvoided(int node) {
        Inquiry inquiry = inquiries.get(node);
        boolean isFarBehind = (inquiry != null && scheduler.nowNs() - inquiry.startNs >= RpcTimes.SHARED_QUEUE_NS)
                || rpc.congestion().delayNs(node, Priority.CLIENT) >= RpcTimes.SWAMPED_QUEUE_NS;
        return isDead.test(node)
                || (inquiry != null && inquiry.unanswered > PINGS)
                || (isFarBehind && node != self && dispatcher.hasTimeToSpare());
    }

    private long recentStallNs() {
        return stallNs >> Math.min(Long.SIZE - 1, (scheduler.nowNs() - stallEndedNs) / INTEREST_NS);
    }

    private final class Inquiry implements Runnable, Rpc.Listener<Ping.Pong> {
        private final int node;
        private final Rpc.Exchange<Ping, Ping.Pong> exchange = rpc.open(Lead.PING, Priority.HEARTBEAT, this);
        final long startNs = scheduler.nowNs();
        final List<Asking> waiting = new ArrayList<>();
        long askedNs = startNs;
        int unanswered;
        private long pingedNs = startNs;
        private long silentSinceNs = startNs;
        private Scheduler.Timer timer = () -> {};

        Inquiry(int node) {
            this.node = node;
        }

        @Override
        public void run() {
            if (unanswered > 0 && shortcut.hasHeard(node, pingedNs)) {
                endSilence();
            }
            if (scheduler.nowNs() - askedNs > INTEREST_NS) {
                end();
                return;
            }
            unanswered++;
            if (isToBeAvoided(node)) {
                waiting.forEach(each -> pong(each, true));
                waiting.clear();
            }
            pingedNs = scheduler.nowNs();
            exchange.send(node, exchange.encode(Ping.BARE));
            // So the verdict takes twice as long as the longest stall that living nodes have lately had.
            long gapNs = Math.max(isToBeAvoided(node) ? GAP_IF_GONE_NS : LEAST_GAP_NS, 2 * recentStallNs() / PINGS);
            timer = scheduler.after(gapNs, this);
        }

        @Override
        public void answered(int from, Ping.Pong pong) {
            endSilence();
            end();
            // It has read the callers' earlier pings too, so their paths are broken. But in a flood it drops ordinary
            // ones.
            boolean isPrompt = scheduler.nowNs() - startNs <= LEAST_GAP_NS + 2 * rpc.roundTripNs();
            for (Asking each : waiting) {
                boolean mayBeDropped = pong.busy() && each.caller.priority() != Priority.FAILOVER;
                if (isPrompt && !mayBeDropped && (each.ping.insists() || !dispatcher.isBusy())) {
                    pong(each, true);
                }
            }
        }

        private void endSilence() {
            long silenceNs = scheduler.nowNs() - silentSinceNs;
            if (silenceNs < INTEREST_NS / 2 && silenceNs > recentStallNs()) {
                stallNs = silenceNs;
                stallEndedNs = scheduler.nowNs();
            }
            silentSinceNs = scheduler.nowNs();
            unanswered = 0;
        }

        private void end() {
            timer.cancel();
            exchange.close();
            inquiries.remove(node);
        }
    }
}
