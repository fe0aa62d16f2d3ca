package dev.tidepool.rpc;

import dev.tidepool.env.Network;
import java.util.ArrayDeque;

/** A first-in, first-out queue of jobs, bounded by the memory that they hold. */
final class Lane {
    /** About what a job holds besides its message: the way back, and the objects around both. */
    private static final int JOB_BYTES = 320;

    private static final int TURNS_AVERAGED = 8;

    private final ArrayDeque<Job<?, ?>> jobs = new ArrayDeque<>();

    /** Of the jobs that came while there was a queue. A short one is gone before anything is sent again. */
    private final Fingerprints fingerprints = new Fingerprints();

    private int maxBytes;
    private int freeBytes;
    private boolean backlogged;
    private long turnEndedNs;
    private long perJobNs;

    Lane(int maxBytes) {
        this.maxBytes = maxBytes;
        freeBytes = maxBytes;
    }

    int maxBytes() {
        return maxBytes;
    }

    /** It keeps room for the largest message. */
    void shrinkTo(int bytes) {
        int cut = maxBytes - Math.min(maxBytes, Math.max(bytes, JOB_BYTES + Network.MAX_MESSAGE_BYTES));
        maxBytes -= cut;
        freeBytes -= cut;
    }

    boolean isEmpty() {
        return jobs.isEmpty();
    }

    boolean hasRoomFor(Job<?, ?> job) {
        return freeBytes >= JOB_BYTES + job.sizeBytes();
    }

    boolean holdsCopyOf(Job<?, ?> job) {
        return fingerprints.contains(job.fingerprint());
    }

    void add(Job<?, ?> job) {
        freeBytes -= JOB_BYTES + job.sizeBytes();
        if (job.wantsReply() && delayNs(job.arrivedNs()) >= Congestion.NOTICEABLE_NS) {
            fingerprints.add(job.fingerprint());
        }
        jobs.add(job);
    }

    Job<?, ?> take() {
        Job<?, ?> job = jobs.remove();
        freeBytes += JOB_BYTES + job.sizeBytes();
        fingerprints.remove(job.fingerprint());
        return job;
    }

    /** Learns how fast the lane moves, from turns that could not empty it. */
    void endTurn(int served, long nowNs) {
        if (jobs.isEmpty()) {
            perJobNs = 0;
        } else if (backlogged) {
            perJobNs += ((nowNs - turnEndedNs) / served - perJobNs) / TURNS_AVERAGED;
        }
        backlogged = !jobs.isEmpty();
        turnEndedNs = nowNs;
    }

    /** The age of the oldest job, or the time that all will take if that is more, as it is when a flood begins. */
    long delayNs(long nowNs) {
        return jobs.isEmpty() ? 0 : Math.max(nowNs - jobs.peek().arrivedNs(), jobs.size() * perJobNs);
    }
}
