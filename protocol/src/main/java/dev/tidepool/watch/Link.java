package dev.tidepool.watch;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.watch.Notices.Notice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A watcher's subscriptions at one node. One message is under way at a time, and is repeated until it is answered. */
final class Link implements Rpc.Listener<Notices> {

    private final Scheduler scheduler;
    private final Rpc.Exchange<Subscription, Notices> exchange;
    private final long watcher;
    private final int node;
    private final Map<Long, Watch> watches = new LinkedHashMap<>();
    private final Set<Long> unsent = new LinkedHashSet<>();
    private @Nullable Subscription open;
    private Scheduler.Timer timer = () -> {};
    private long numbers;
    private long pauseNs;

    Link(Rpc rpc, long watcher, int node) {
        this.scheduler = rpc.scheduler();
        this.exchange = rpc.open(Subscription.METHOD, Priority.CLIENT, this);
        this.watcher = watcher;
        this.node = node;
    }

    /** Nothing is sent until {@link #sendNext}. */
    void add(long cell, Watch watch) {
        watches.put(cell, watch);
        unsent.add(cell);
    }

    /** The node's lease just runs out. Returns whether the link has ended, for want of watches. */
    boolean remove(long cell) {
        watches.remove(cell);
        unsent.remove(cell);
        if (watches.isEmpty()) {
            timer.cancel();
            exchange.close();
        }
        return watches.isEmpty();
    }

    void renew() {
        unsent.addAll(watches.keySet());
        sendNext();
    }

    boolean isSilent() {
        return open != null && pauseNs >= WatchTimes.SILENT_PAUSE_NS;
    }

    @Override
    public void answered(int from, Notices notices) {
        if (open != null && open.number() == notices.subscription()) {
            open = null;
            timer.cancel();
            sendNext();
        }
        for (Notice notice : notices.list()) {
            Watch watch = watches.get(notice.cell());
            if (watch != null) {
                watch.heard(node, notice);
            }
        }
    }

    void sendNext() {
        if (open != null || unsent.isEmpty()) {
            return;
        }
        var cells = new ArrayList<Subscription.Known>();
        var slots = new TreeMap<Long, Long>();
        for (var each = unsent.iterator(); each.hasNext() && cells.size() < Subscription.MAX_CELLS; each.remove()) {
            long cell = each.next();
            Watch watch = Objects.requireNonNull(watches.get(cell));
            cells.add(watch.known());
            if (watch.wantsKeys()) {
                slots.put(cell, watch.readSlot());
            }
        }
        open = new Subscription(watcher, ++numbers, cells, slots);
        send(open, new RetryPauses(Pauses.ASK_AGAIN_NS, Pauses.CHORE_RETRY_NS));
    }

    private void send(Subscription subscription, RetryPauses pauses) {
        exchange.send(List.of(node), subscription);
        pauseNs = pauses.nextNs();
        if (pauseNs == WatchTimes.SILENT_PAUSE_NS) {
            scheduler.soon(() -> List.copyOf(watches.values()).forEach(Watch::memberFellSilent));
        }
        timer = scheduler.after(pauseNs, () -> send(subscription, pauses));
    }
}
