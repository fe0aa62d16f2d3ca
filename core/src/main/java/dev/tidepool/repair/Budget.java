package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import dev.tidepool.topology.Site;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How much work on cells a node may start: less when it slows others down, and little during a storm. */
final class Budget {
    /** For one node. Seven, the fewest that a cluster has, then restore over 10,000 seats a second. */
    private static final double MAX_PER_SECOND = 2_000;

    private static final double MAX_PER_SECOND_IF_ENDANGERED = 8_000;
    private static final double MIN_PER_SECOND = 10;

    /** Shared by all nodes: over twice what the aim for a dead node needs. In a large cluster each still has enough. */
    private static final double CLUSTER_PER_SECOND = 24_000;

    private static final double LEAST_SHARE_PER_SECOND = 200;

    private static final double LEAST_UNHURRIED_SHARE_PER_SECOND = 32;

    /** The most during a heavy storm, shared by all nodes. Cells with no slack get twice as much. */
    private static final double STORM_PER_SECOND = 2_000;

    private static final int STORM_FACTOR_IF_ENDANGERED = 2;

    /** In a storm a repair is spread over this time, which with that to find a node dead is just within the aim. */
    private static final int STORM_SECONDS = 6;

    /** The aim allows a larger node one more second for so many seats. */
    private static final double SEATS_PER_FURTHER_SECOND = 10_000;

    private static final long SEATS_AIMED_AT = 5_000;

    /** A larger repair waits. It is a third over what fits, since seats and work are not shared quite evenly. */
    private static final long MOST_SEATS_IN_STORM = 16_000;

    private static final long MAX_WAIT_NS = 12 * Scheduler.SECOND;

    /** A heavy storm's losers come back with questions of their own, and the nodes that it took away may too. */
    private static final long RAMP_NS = 4 * Scheduler.SECOND;

    /** Work that is in no hurry costs this many times more, and a drain a part of that. */
    private static final int GENTLE_COST = 8;

    private static final int DRAIN_COST = 2;

    /** Most such tries keep asking seven nodes until they time out. */
    private static final int MAX_OPEN_IN_DOUBT = 4;

    private static final int MAX_OPEN_TIDYING = 32;
    private static final long MAX_BURST_NS = 10 * Scheduler.MS;

    private final Scheduler scheduler;
    private final LongSupplier seats;
    private final LongSupplier backlog;
    private final LongSupplier restNs;
    private final Storm storm;
    private final SwapWindow window;
    private final Map<Chore.Lane, Integer> open = new EnumMap<>(Chore.Lane.class);
    private int sharers = 1;

    private long spentUntilNs;
    private long largestBacklog;

    /**
     * @param seats this node's, which is about as many as a dead one had
     * @param backlog the cells that wait for this node to mend them
     * @param restNs how long this node should rest between steps, for lack of CPU
     */
    Budget(Scheduler scheduler, LongSupplier seats, LongSupplier backlog, LongSupplier restNs) {
        this.scheduler = scheduler;
        this.seats = seats;
        this.backlog = backlog;
        this.restNs = restNs;
        storm = new Storm(scheduler);
        window = new SwapWindow(scheduler);
        spentUntilNs = scheduler.nowNs();
    }

    void shareWith(int nodes) {
        sharers = Math.max(1, nodes);
        window.shareWith(sharers);
    }

    /** The number of nodes, or 0 if they are so few that their windows keep them in check. */
    int crowd() {
        return sharers > SwapWindow.FEW_NODES ? sharers : 0;
    }

    void sawFailover() {
        storm.sawFailover(sharers);
    }

    void sawPromote(@Nullable Site rackLeftOut) {
        storm.sawPromote(rackLeftOut);
    }

    boolean storm() {
        return storm.raging();
    }

    boolean heavyStorm() {
        return storm.heavy();
    }

    /** Whether cells that have slack wait for the storm to pass. So large a repair would gain little, and has more time. */
    boolean waitsOutStorm() {
        double mostBacklog = mostInStorm() * MOST_SEATS_IN_STORM / STORM_PER_SECOND;
        return storm.heavy()
                && storm.ageNs() < MAX_WAIT_NS
                && (seats.getAsLong() > MOST_SEATS_IN_STORM || backlog.getAsLong() > mostBacklog);
    }

    long restNs() {
        return restNs.getAsLong();
    }

    SwapWindow window() {
        return window;
    }

    boolean allows(Chore chore) {
        return hasRoomFor(chore) && spentUntilNs - scheduler.nowNs() <= 0 && inSeason(chore);
    }

    /** Whether no storm holds the chore back. */
    boolean inSeason(Chore chore) {
        return chore.endangered() || (chore.urgent() ? !waitsOutStorm() : !storm());
    }

    void begin(Chore chore) {
        open.merge(chore.lane(), 1, Integer::sum);
        long waiting = backlog.getAsLong();
        largestBacklog = Math.max(largestBacklog, waiting);
        int cost = chore.urgent() ? 1 : chore == Chore.DRAIN ? DRAIN_COST : GENTLE_COST;
        double rate = Math.max(MIN_PER_SECOND, rateFor(chore));
        long nowNs = scheduler.nowNs();
        spentUntilNs = nowNs + Math.max(spentUntilNs - nowNs, -MAX_BURST_NS) + (long) (cost * Scheduler.SECOND / rate);
        largestBacklog = waiting == 0 ? 0 : largestBacklog;
    }

    void end(Chore chore) {
        open.merge(chore.lane(), -1, Integer::sum);
    }

    private boolean hasRoomFor(Chore chore) {
        int underWay = open.getOrDefault(chore.lane(), 0);
        if (window.swamped() || restNs() > 0) {
            return underWay == 0;
        }
        return switch (chore.lane()) {
            case MENDING, RETRYING -> underWay < window.sizeFor(chore);
            case MOVING -> underWay + open.getOrDefault(Chore.Lane.MENDING, 0) < (window.sizeFor(chore) + 1) / 2;
            case DOUBTING -> underWay < MAX_OPEN_IN_DOUBT;
            case TIDYING -> underWay < MAX_OPEN_TIDYING;
        };
    }

    private double rateFor(Chore chore) {
        if (chore.endangered()) {
            return storm.heavy() ? STORM_FACTOR_IF_ENDANGERED * mostInStorm() : MAX_PER_SECOND_IF_ENDANGERED;
        }
        double least = chore.urgent() ? LEAST_SHARE_PER_SECOND : LEAST_UNHURRIED_SHARE_PER_SECOND;
        double full = Math.min(MAX_PER_SECOND, Math.max(least, CLUSTER_PER_SECOND / sharers));
        double seconds = STORM_SECONDS + Math.max(0, seats.getAsLong() - SEATS_AIMED_AT) / SEATS_PER_FURTHER_SECOND;
        double needed = Math.min(storm.light() ? full : mostInStorm(), largestBacklog / seconds);
        return Math.max(needed, full * Math.min(1, (double) storm.calmForNs() / RAMP_NS));
    }

    private double mostInStorm() {
        return Math.max(2 * MIN_PER_SECOND, STORM_PER_SECOND / sharers);
    }
}
