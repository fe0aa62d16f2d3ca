package dev.tidepool.rpc;

import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import java.util.random.RandomGenerator;

/**
 * Decides which new client requests may join the queue. Callers slow down long before any is refused (see
 * the driver's brake), so this is for the first moments of a flood, for crowds, and for callers that do not listen.
 */
final class Admission {
    static final long NO_SUBJECT = 0;

    /** A caller or subject hogs the queue when it has this many jobs in it, and they are over half of it. */
    private static final int HOG_JOBS = 64;

    private static final int BUCKET_BITS = 12;
    private static final int TELLS_PER_TURN = 16;
    private static final int TICKET_BITS = 16;

    /** A ticket with so many top bits set is shed only with nearly all others. */
    private static final int AGE_BITS = 3;

    private final int[] jobsByCaller = new int[1 << BUCKET_BITS];
    private final int[] jobsBySubject = new int[1 << BUCKET_BITS];
    private final long[] toldAtNs = new long[1 << BUCKET_BITS];
    private int jobs;
    private int tellsLeft;

    /** Counts the job in, unless it must be refused. */
    boolean enter(Job<?, ?> job, long delayNs) {
        if (delayNs >= RpcTimes.CROWDED_QUEUE_NS && (isShed(job, delayNs) || isHog(job))) {
            return false;
        }
        count(job, 1);
        return true;
    }

    void leave(Job<?, ?> job) {
        count(job, -1);
    }

    /** A reply costs as much as serving, and one slows all of a caller's work, so the rest are left unsaid. */
    boolean mayTell(Job<?, ?> job) {
        int bucket = bucket(job.responder().callerId());
        boolean due = tellsLeft > 0
                && (toldAtNs[bucket] == 0 || job.arrivedNs() - toldAtNs[bucket] >= RpcTimes.TELL_EVERY_NS);
        if (due) {
            tellsLeft--;
            toldAtNs[bucket] = job.arrivedNs();
        }
        return due;
    }

    void beginTurn() {
        tellsLeft = TELLS_PER_TURN;
    }

    /** Jittered, so that those refused together do not return together. */
    static int hintMs(long delayNs, RandomGenerator random) {
        int leastMs = (int) Math.min(RetryHints.FULL_MS + delayNs / Scheduler.MS, RpcTimes.MAX_HINT_MS / 2);
        return leastMs + random.nextInt(leastMs);
    }

    /** The id for a repeat. It gains a top bit each second, or the same calls would be shed for as long as a queue stands. */
    static long aged(long exchange, long ageNs) {
        return exchange | ~(-1L >>> Math.min(AGE_BITS, ageNs / Scheduler.SECOND));
    }

    /** The same for an id of any age. */
    static long ageless(long exchange) {
        return aged(exchange, Long.MAX_VALUE);
    }

    /** All members of a cell see the same random exchange id, so they drop the same requests and serve the rest whole. */
    private static boolean isShed(Job<?, ?> job, long delayNs) {
        long ticket = job.responder().exchange() >>> (Long.SIZE - TICKET_BITS);
        return delayNs
                > RpcTimes.SHED_FROM_NS + ((ticket * (RpcTimes.SHED_ALL_NS - RpcTimes.SHED_FROM_NS)) >> TICKET_BITS);
    }

    private boolean isHog(Job<?, ?> job) {
        int most = Math.max(HOG_JOBS, jobs / 2);
        return jobsByCaller[bucket(job.responder().callerId())] > most
                || (job.subject() != NO_SUBJECT && jobsBySubject[bucket(job.subject())] > most);
    }

    private void count(Job<?, ?> job, int change) {
        jobs += change;
        jobsByCaller[bucket(job.responder().callerId())] += change;
        if (job.subject() != NO_SUBJECT) {
            jobsBySubject[bucket(job.subject())] += change;
        }
    }

    private static int bucket(long id) {
        return (int) ((id * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BUCKET_BITS));
    }
}
