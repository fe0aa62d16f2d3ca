package dev.tidepool.driver;

import dev.tidepool.consensus.Ballot;

/**
 * Tells when rivals' promises have held a party up for long enough in a cell's open slot. It outlasts a proposer, since each
 * try of a caller with a short timeout has a new one.
 */
final class Standoff {
    /** Above any ordinary round, so that an attach goes before the writers at its first try. */
    static final long ATTACH_LEAD = 1 << 15;

    /** A ballot may have to bring members up to date before it asks for votes, and its next round trips may be slower. */
    static final int GIVE_WAY_ROUND_TRIPS = 3;

    /** How long the latest reply took, from the start of its phase, unless it was a repeat. */
    long phaseNs;

    /** That of this party's last urgent ballot, if it has decided nothing since and the epoch is the same; or else 0. */
    long openUrgentRound;

    private long busyUntilNs = Long.MIN_VALUE;
    private Ballot highest = Ballot.NONE;
    private long highestSinceNs;

    /** A promote that cannot finish comes back with ever higher ballots, and they count as one wait. */
    private long waitingSinceNs;

    private boolean waiting;

    /** Of the last rival that was waited out. A try may be too short to learn it again. */
    private long passedRound;

    private Ballot left = Ballot.NONE;

    /** How long the ballot says that its work had waited. */
    static long seniorityNs(Ballot ballot) {
        return ballot.round() % ATTACH_LEAD * DriverTimes.NS_PER_ROUND;
    }

    static long giveWayNs(Ballot urgent) {
        return Math.min(
                DriverTimes.GIVE_WAY_NS + GIVE_WAY_ROUND_TRIPS * seniorityNs(urgent), DriverTimes.MAX_GIVE_WAY_NS);
    }

    /** Whether writers would stop giving way within one such phase, though another ballot could ask for longer. */
    static boolean isTooBrief(Ballot urgent, long phaseNs) {
        return giveWayNs(urgent) < Math.min(phaseNs, DriverTimes.MAX_GIVE_WAY_NS);
    }

    long passedRound() {
        return passedRound;
    }

    /** A write that was refused or ran out of time leaves its promise, which the party's next must not take for a rival's. */
    void leftPromise(Ballot own) {
        left = own.outranks(left) ? own : left;
    }

    Ballot leftPromise() {
        return left;
    }

    boolean hasRunOut(Ballot rival, long nowNs, long turnNs, long leftNs) {
        boolean over = isOver(rival, nowNs, turnNs, leftNs);
        passedRound = over ? Math.max(passedRound, rival.round()) : passedRound;
        return over;
    }

    /** A wait that has run out counts against one ballot only, so a writer that cannot finish starves no promote. */
    private boolean isOver(Ballot rival, long nowNs, long turnNs, long leftNs) {
        if (rival.outranks(highest) && !hasOnlyCrept(rival, nowNs)) {
            highest = rival;
            highestSinceNs = nowNs;
            waitingSinceNs = waiting ? waitingSinceNs : nowNs;
        }
        long stoodNs = stoodNs(nowNs);
        if (!rival.isUrgent()) {
            return stoodNs >= turnNs;
        }
        // One that had lately decided nothing here is no busy writer, and may come with a new route in each try, as
        // repair does. It must get past a dead rival within this one.
        boolean wasBusy = waitingSinceNs < busyUntilNs;
        long mostNs = Math.min(DriverTimes.MAX_GIVE_WAY_NS, wasBusy ? Long.MAX_VALUE : leftNs / 2);
        waiting = stoodNs < giveWayNs(rival) && nowNs - waitingSinceNs < mostNs;
        return !waiting;
    }

    /**
     * The round of work that waits grows with its age. One that grows far more slowly is of a caller that is refused
     * again and again, and never closes the slot. So it gets no new turn until this party has passed it once.
     */
    private boolean hasOnlyCrept(Ballot rival, long nowNs) {
        return !rival.isUrgent()
                && !highest.isUrgent()
                && passedRound < highest.round()
                && rival.round() - highest.round() <= stoodNs(nowNs) / DriverTimes.NS_PER_ROUND / 2;
    }

    /** For how long the highest rival has been the same. */
    long stoodNs(long nowNs) {
        return nowNs - highestSinceNs;
    }

    void decided(long nowNs) {
        openUrgentRound = 0;
        busyUntilNs = nowNs + DriverTimes.MAX_GIVE_WAY_NS;
    }

    void slotClosed(boolean isNewEpoch) {
        openUrgentRound = isNewEpoch ? 0 : openUrgentRound;
        highest = Ballot.NONE;
        waiting = false;
        passedRound = 0;
        left = Ballot.NONE;
    }
}
