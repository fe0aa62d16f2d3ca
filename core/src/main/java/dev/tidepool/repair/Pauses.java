package dev.tidepool.repair;

import dev.tidepool.env.Scheduler;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;

/** How long each chore must wait because of how the last ones ended. */
final class Pauses {
    /** Over the cluster. A small part of what weak machines manage, and enough that a drain ends on busy ones. */
    private static final int LEAST_PER_SECOND_IF_STRAINED = 250;
    /** A try that fails has sent everything several times, and all may be failing at one machine. */
    private static final int LEAST_PER_SECOND_IF_FAILING = 100;

    /** One for each chore, so that cells which are stuck hold up no other kind. */
    private final Map<Chore, Backoff> failing = new EnumMap<>(Chore.class);
    /** Shared by the chores, so that a pause does not just make room for a less pressing one. */
    private final Backoff mending;

    private final Backoff moving;

    /** How a chore ended. */
    enum Sign {
        CALM,
        STRAINED,
        FAILED
    }

    Pauses(Scheduler scheduler, RandomGenerator random) {
        Chore.ALL.forEach(chore -> failing.put(chore, new Backoff(scheduler, random, LEAST_PER_SECOND_IF_FAILING)));
        mending = new Backoff(scheduler, random, LEAST_PER_SECOND_IF_STRAINED);
        moving = new Backoff(scheduler, random, LEAST_PER_SECOND_IF_STRAINED);
    }

    long waitNs(Chore chore) {
        return chore.changesSeats()
                ? Math.max(failing(chore).waitNs(), strained(chore).waitNs())
                : 0;
    }

    void begin(Chore chore, int nodes) {
        if (chore.changesSeats()) {
            failing(chore).begin(nodes);
            strained(chore).begin(nodes);
        }
    }

    void end(Chore chore, Sign sign, long beganNs) {
        if (!chore.changesSeats()) {
            return;
        }
        switch (sign) {
            case CALM -> {
                failing(chore).shorten();
                strained(chore).shorten();
            }
            case STRAINED -> {
                failing(chore).shorten();
                strained(chore).lengthen();
            }
            case FAILED -> {
                // All that were under way fail together at one dead node, which is one piece of news.
                if (!failing(chore).lengthenedAfter(beganNs)) {
                    failing(chore).lengthen();
                }
            }
        }
    }

    void forgetFailures() {
        failing.values().forEach(Backoff::forget);
    }

    private Backoff failing(Chore chore) {
        return Objects.requireNonNull(failing.get(chore));
    }

    private Backoff strained(Chore chore) {
        return chore.urgent() ? mending : moving;
    }
}
