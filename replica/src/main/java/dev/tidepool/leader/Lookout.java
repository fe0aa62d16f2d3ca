package dev.tidepool.leader;

import dev.tidepool.driver.Shortcut;
import dev.tidepool.env.LongMap;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds out for callers whether their late leader is gone or only behind. A node that is behind goes on sending its
 * rounds, which a caller cannot see. One inquiry serves all callers and cells. See journal/the-hedge.md.
 */
final class Lookout {
    /** A node is gone once it has been silent after so many pings in a row. A stall of this node spoils only one. */
    private static final int PINGS = 3;

    /** With all pings, it outlasts a collection and a few naps. */
    private static final long LEAST_GAP_NS = 20 * Scheduler.MS;

    /** A node that is taken for gone is pinged this often, so that its return is seen. */
    private static final long GAP_IF_GONE_NS = 100 * Scheduler.MS;

    /** An inquiry lasts this long after the last caller has asked. A later answer ends a pause, and tells nothing of load. */
    private static final long INTEREST_NS = Scheduler.SECOND;

    /** The others learn the verdict with their next ping. */
    private static final int MAX_WAITING = 4_096;

    /** Hears at most once. */
    interface Listener {
        void gone();

        /** The node reads its socket without delay, so it has had the caller's earlier ping too, unless that was lost. */
        void answeredPromptly(Ping.Pong pong);
    }

    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Shortcut shortcut;
    private final LongMap<Inquiry> inquiries = new LongMap<>();

    /** The longest silence that has lately ended. It is halved for each {@link #INTEREST_NS} since. */
    private long stallNs;

    private long stallEndedNs;

    Lookout(Rpc rpc, Shortcut shortcut) {
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.shortcut = shortcut;
        stallEndedNs = scheduler.nowNs();
    }

    boolean isGone(int node) {
        Inquiry inquiry = inquiries.get(node);
        return inquiry != null && inquiry.unanswered > PINGS;
    }

    void inquire(int node, Listener listener) {
        Inquiry inquiry = inquiries.get(node);
        if (inquiry == null) {
            inquiry = new Inquiry(node);
            inquiries.put(node, inquiry);
            inquiry.run();
        }
        inquiry.askedNs = scheduler.nowNs();
        if (!isGone(node) && inquiry.waiting.size() < MAX_WAITING) {
            inquiry.waiting.add(listener);
        }
    }

    private long recentStallNs() {
        return stallNs >> Math.min(Long.SIZE - 1, (scheduler.nowNs() - stallEndedNs) / INTEREST_NS);
    }

    private final class Inquiry implements Runnable, Rpc.Listener<Ping.Pong> {
        private final int node;
        private final Rpc.Exchange<Ping, Ping.Pong> exchange = rpc.open(Lead.PING, Priority.HEARTBEAT, this);
        private final long startNs = scheduler.nowNs();
        final List<Listener> waiting = new ArrayList<>();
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
            if (++unanswered > PINGS) {
                waiting.forEach(Listener::gone);
                waiting.clear();
            }
            pingedNs = scheduler.nowNs();
            exchange.send(node, exchange.encode(Ping.BARE));
            // So the verdict takes twice as long as the longest stall that living nodes have lately had.
            long gapNs = Math.max(unanswered > PINGS ? GAP_IF_GONE_NS : LEAST_GAP_NS, 2 * recentStallNs() / PINGS);
            timer = scheduler.after(gapNs, this);
        }

        @Override
        public void answered(int from, Ping.Pong pong) {
            endSilence();
            end();
            if (scheduler.nowNs() - startNs <= LEAST_GAP_NS + 2 * rpc.roundTripNs()) {
                waiting.forEach(each -> each.answeredPromptly(pong));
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
