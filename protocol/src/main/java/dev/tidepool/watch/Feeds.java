package dev.tidepool.watch;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Alarm;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A follower's leases at the nodes nearest to its server. Placement gives those some seats of each of its cells. Any four
 * nodes may be a cell's majority, so the feeds prove nothing while four are unheard.
 */
final class Feeds implements Rpc.Listener<Arrivals> {
    /** With 40,000 followers, each of 2,800 nodes then renews 60 leases a second. */
    static final int MAX_NODES = 64;

    private static final int TICKS_PER_RENEWAL = 3;

    private final Follower follower;
    private final String server;
    private final Scheduler scheduler;
    private final Supplier<List<NodeInfo>> nodes;
    private final Rpc rpc;
    private final long id;
    private final Map<Integer, Feed> byNode = new LinkedHashMap<>();
    private final Alarm resend = new Alarm(this::askAgain);
    private Rpc.Exchange<Arrivals.Interest, Arrivals> exchange;
    private Scheduler.Timer timer;
    private @Nullable Site site;
    private boolean placed;

    /** The server's rack has no node, so its cells may all be on nodes that are not asked. */
    private boolean missesCells;

    private static final class Feed {
        long confirmed;
        boolean caughtUp;
        boolean answeredRollCall;
        boolean awaited;
        int ticksUnheard = TICKS_PER_RENEWAL;

        /** How many repeats are left out, as the node is known to be at work. */
        long rests;

        /** Whether it owes an answer, and has not been given up as silent. */
        boolean isPending() {
            return awaited && ticksUnheard <= TICKS_PER_RENEWAL;
        }
    }

    Feeds(Follower follower, String server, Rpc rpc, Supplier<List<NodeInfo>> nodes) {
        this.follower = follower;
        this.server = server;
        this.nodes = nodes;
        this.rpc = rpc;
        scheduler = rpc.scheduler();
        id = rpc.random().nextLong() | 1;
        exchange = rpc.open(Arrivals.METHOD, Priority.CLIENT, this);
        timer = scheduler.after(0, this::tick);
    }

    boolean hearEveryMajority() {
        return everyMajorityHas(feed -> feed.caughtUp);
    }

    boolean answeredRollCall() {
        return everyMajorityHas(feed -> feed.answeredRollCall);
    }

    private boolean everyMajorityHas(Predicate<Feed> test) {
        long passed = byNode.values().stream().filter(test).count();
        return !missesCells && passed > 0 && byNode.size() - passed < Seat.MAJORITY;
    }

    /** Whether enough have answered, or all that are going to. */
    boolean haveSpoken() {
        return hearEveryMajority()
                || (byNode.values().stream().anyMatch(feed -> feed.caughtUp)
                        && byNode.values().stream().noneMatch(feed -> !feed.caughtUp && feed.isPending()));
    }

    /** Asks all again. It takes a new exchange, so that no answer which is already on its way can count. */
    void callRoll() {
        exchange.close();
        exchange = rpc.open(Arrivals.METHOD, Priority.CLIENT, this);
        byNode.forEach((node, feed) -> {
            feed.answeredRollCall = false;
            feed.ticksUnheard = Math.max(feed.ticksUnheard, TICKS_PER_RENEWAL - 1);
            ask(node, feed);
        });
    }

    boolean knowTheServer() {
        return site != null;
    }

    void close() {
        timer.cancel();
        byNode.clear();
        exchange.close();
    }

    @Override
    public void answered(int node, Arrivals arrivals) {
        Feed feed = byNode.get(node);
        if (feed == null) {
            return;
        }
        boolean toldAll = arrivals.hints().isEmpty() && !arrivals.starting();
        feed.caughtUp |= toldAll;
        feed.answeredRollCall |= toldAll;
        feed.awaited = !toldAll;
        feed.rests = arrivals.starting() && arrivals.hints().isEmpty()
                ? WatchTimes.FEED_STARTING_NS / WatchTimes.FEED_RESEND_NS
                : 0;
        feed.ticksUnheard = toldAll ? 0 : TICKS_PER_RENEWAL - 1;
        if (!arrivals.hints().isEmpty() && arrivals.number() != feed.confirmed) {
            feed.confirmed = arrivals.number();
            ask(node, feed);
            arrivals.hints().forEach(hint -> follower.expect(hint.volume(), hint.epoch()));
        }
        site = arrivals.site() == null ? site : arrivals.site();
        if (!placed && site != null) {
            placed = true;
            choose();
        }
        follower.judgeSoon();
    }

    @Override
    public void busy(int node, long retryAfterNs) {
        Feed feed = byNode.get(node);
        if (feed != null) {
            feed.rests = retryAfterNs / WatchTimes.FEED_RESEND_NS;
        }
    }

    private void tick() {
        byNode.forEach((node, feed) -> {
            feed.caughtUp &= feed.ticksUnheard < TICKS_PER_RENEWAL;
            if (++feed.ticksUnheard >= TICKS_PER_RENEWAL) {
                ask(node, feed);
            }
        });
        choose();
        follower.judgeSoon();
        timer = scheduler.after(byNode.isEmpty() ? WatchTimes.FOLLOWER_PAUSE_NS : WatchTimes.FEED_TICK_NS, this::tick);
    }

    private void choose() {
        List<NodeInfo> all = nodes.get();
        missesCells = site != null
                && all.size() > MAX_NODES
                && all.stream().noneMatch(node -> node.site().equals(site));
        List<Integer> nearest = all.stream()
                .sorted(Comparator.comparing((NodeInfo node) -> !node.site().equals(site))
                        .thenComparing(
                                node -> site == null || !node.site().zone().equals(site.zone()))
                        .thenComparingLong(node -> node.id() * id))
                .limit(MAX_NODES)
                .map(NodeInfo::id)
                .toList();
        byNode.keySet().retainAll(nearest);
        for (int node : nearest) {
            var feed = new Feed();
            if (byNode.putIfAbsent(node, feed) == null) {
                ask(node, feed);
            }
        }
    }

    /** A few lost packets must not make four feeds silent. */
    private void askAgain() {
        byNode.forEach((node, feed) -> {
            if (feed.isPending() && feed.rests > 0) {
                feed.rests--;
                resend.after(scheduler, WatchTimes.FEED_RESEND_NS);
            } else if (feed.isPending()) {
                ask(node, feed);
            }
        });
    }

    private void ask(int node, Feed feed) {
        feed.awaited = true;
        resend.after(scheduler, WatchTimes.FEED_RESEND_NS);
        exchange.send(List.of(node), new Arrivals.Interest(id, server, feed.confirmed));
    }
}
