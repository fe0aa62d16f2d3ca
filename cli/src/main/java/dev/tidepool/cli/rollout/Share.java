package dev.tidepool.cli.rollout;

import dev.tidepool.topology.Words;

/** How many of some events were bad. */
record Share(long bad, long all) {
    static final Share NONE = new Share(0, 0);

    /** Two healthy parts of a fleet can differ this much, as their loads do. */
    private static final int TOLERATED_FACTOR = 3;

    Share plus(Share other) {
        return new Share(bad + other.bad, all + other.all);
    }

    /** A count that has fallen, as one over the last minutes may, has gained nothing. */
    Share since(Share earlier) {
        return all < earlier.all ? NONE : new Share(bad - earlier.bad, all - earlier.all);
    }

    double rate() {
        return all == 0 ? 0 : Math.max(0, (double) bad / all);
    }

    /** Whether it is clearly worse: {@code leastBad} rules out chance, and {@code margin} a trifle. */
    boolean isWorseThan(double usualRate, long leastBad, double margin) {
        return bad >= leastBad && rate() > TOLERATED_FACTOR * usualRate + margin;
    }

    @Override
    public String toString() {
        return Words.number(Math.max(0, bad)) + " of " + Words.number(all);
    }
}
