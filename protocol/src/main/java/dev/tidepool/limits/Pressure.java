package dev.tidepool.limits;

import java.util.List;

/** How close a node is to a limit. Each step refuses what those before it do. The order is sent. */
public enum Pressure {
    NONE(0),
    /** It warns, and refuses nothing. */
    NEAR(70),
    /** Drivers propose no transaction that grows its cells. It takes a new seat only for a cell with no slack. */
    FULL(80),
    /** Drivers propose only transactions that shrink. It takes in more only for a failover or a change of members. */
    EXHAUSTED(90);

    static final List<Pressure> ALL = List.of(values());

    public final int fromPercent;

    Pressure(int fromPercent) {
        this.fromPercent = fromPercent;
    }

    public boolean atLeast(Pressure other) {
        return compareTo(other) >= 0;
    }

    public static Pressure at(long percent) {
        return percent >= EXHAUSTED.fromPercent
                ? EXHAUSTED
                : percent >= FULL.fromPercent ? FULL : percent >= NEAR.fromPercent ? NEAR : NONE;
    }
}
