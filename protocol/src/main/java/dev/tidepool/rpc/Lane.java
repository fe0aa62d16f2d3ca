package dev.tidepool.rpc;

import dev.tidepool.env.LongMap;
import dev.tidepool.env.Network;
import java.util.ArrayDeque;
import java.util.Iterator;

/** A first-in, first-out queue of jobs, bounded by the memory that they hold. */
final class Lane {
    /** About what a job holds besides its message: the way back, and the objects around both. */
    private static final int JOB_BYTES = 320;

    private static final int TURNS_AVERAGED = 8;

    private final ArrayDeque<Job<?, ?>> jobs = new ArrayDeque<>();

    /** Of the jobs that came while there was a queue. A short one is gone before anything is sent again. */
    private final LongMap<Job<?, ?>> byFingerprint = new LongMap<>();

    private int maxBytes;
    private int freeBytes;
    private boolean backlogged;
    private long backloggedAtNs;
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
        return !byFingerprint.isEmpty() && byFingerprint.get(job.fingerprint()) != null;
    }

    void add(Job<?, ?> job) {
        freeBytes -= JOB_BYTES + job.sizeBytes();
        if (job.wantsReply() && delayNs(job.arrivedNs()) >= RpcTimes.NOTICEABLE_QUEUE_NS) {
            byFingerprint.put(job.fingerprint(), job);
        }
        jobs.add(job);
    }

    /** Fills in the subjects of the next jobs, and returns how many those are. */
    int nextSubjects(long[] subjects, int most) {
        int count = Math.min(most, jobs.size());
        Iterator<Job<?, ?>> next = jobs.iterator();
        for (int i = 0; i < count; i++) {
            subjects[i] = next.next().subject();
        }
        return count;
    }

    Job<?, ?> take() {
        Job<?, ?> job = jobs.remove();
        freeBytes += JOB_BYTES + job.sizeBytes();
        if (!byFingerprint.isEmpty()) {
            byFingerprint.remove(job.fingerprint());
        }
        return job;
    }

    /** Learns how fast the lane moves, from turns that could not empty it. */
    void endTurn(int served, long nowNs) {
        if (jobs.isEmpty()) {
            perJobNs = 0;
        } else if (backlogged) {
            perJobNs += ((nowNs - turnEndedNs) / served - perJobNs) / TURNS_AVERAGED;
        }
        backloggedAtNs = backlogged ? backloggedAtNs : nowNs;
        backlogged = !jobs.isEmpty();
        turnEndedNs = nowNs;
    }

    /** The age of the oldest job, or the time that all will take if that is more, as it is when a flood begins. */
    long delayNs(long nowNs) {
        long ageNs = jobs.isEmpty() ? 0 : nowNs - jobs.peek().arrivedNs();
        return Math.max(ageNs, Math.min(jobs.size() * perJobNs, ageNs + RpcTimes.MAX_FORECAST_LEAD_NS));
    }

    /** For how long no turn has emptied the lane. */
    long backlogNs(long nowNs) {
        return backlogged ? nowNs - backloggedAtNs : 0;
    }
}
