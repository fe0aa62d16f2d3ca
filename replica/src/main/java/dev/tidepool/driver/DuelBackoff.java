package dev.tidepool.driver;

import static dev.tidepool.driver.Standoff.ATTACH_LEAD;
import static dev.tidepool.driver.Standoff.GIVE_WAY_ROUND_TRIPS;
import static dev.tidepool.driver.Standoff.seniorityNs;

import dev.tidepool.consensus.Ballot;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Rpc;
import java.util.random.RandomGenerator;

/**
 * Picks a proposer's ballots, and how long it stands back when it is outbid. An ordinary ballot's round is the time that
 * its work has waited, plus a few of its round trips, so writers of one cell are served oldest first, and each can tell from the ballot that beat it how
 * far off its own turn is. An urgent ballot's round says, above its lead, how slow its proposer is, and so for how long the
 * others must give way.
 */
final class DuelBackoff {

    private static final long PROMOTE_LEAD = 2 * ATTACH_LEAD;

    private static final long MOST_SENIORITY = ATTACH_LEAD / 2;

    /** Bounds an urgent proposer's pause at 32 phases. */
    private static final int MAX_DOUBLINGS = 5;

    /** Rivals that spoil each other's votes again and again are slower than their pauses allow for. */
    private static final int MAX_STALEMATE_DOUBLINGS = 3;

    /** After a stall all work is old, and the line moves much faster than its ages say. */
    private static final int MAX_TURN_PHASES = 64;

    /** A writer sleeps for this share of the time until its turn, since the line may move faster than it has. */
    private static final double LEAST_SHARE = 0.6;

    private static final double MOST_SHARE = 0.9;

    private final Driver driver;
    private final Rpc rpc;
    private final RandomGenerator random;
    private final Scheduler scheduler;
    private final boolean ferried;
    private final Route route;
    private final Backlog backlog;

    /** The first durable round, once light ballots are known not to do. */
    private long leastRound;

    private long roundToBeat;
    private Ballot ordinary = Ballot.NONE;
    private long urgentRound;
    private Ballot lastRival = Ballot.NONE;
    private int collisions;
    private boolean givingWay;
    private boolean leftOver;
    private long firstQuorumNs;

    /** How often the proposer has had its promises in the open slot, and how long the last ones took. */
    private int accepts;

    private long promisesNs;

    DuelBackoff(Driver driver, Route route, Backlog backlog) {
        this.driver = driver;
        this.rpc = driver.rpc;
        this.random = rpc.random();
        this.scheduler = rpc.scheduler();
        this.ferried = driver.ferried;
        this.route = route;
        this.backlog = backlog;
        firstQuorumNs = scheduler.nowNs();
    }

    Ballot ordinaryBallot() {
        roundToBeat = Math.max(roundToBeat, route.standoff().passedRound());
        urgentRound = 0; // This ballot replaces the urgent promise, so later slots need not outrank that.
        // A value that is proposed after its promises were broken may end in doubt, so even a first ballot must hold.
        long headStartNs =
                Math.min(GIVE_WAY_ROUND_TRIPS * driver.roundTripNs(route), DriverTimes.MAX_TURN_NS * tripsInAPhase());
        long round = Math.max(leastRound + seniority(headStartNs + backlog.ageNs()), roundToBeat) + 1;
        Ballot left = route.standoff().leftPromise();
        if (isForCarriers()) {
            ordinary = Ballot.draw(Math.max(round, left.round() + 1), false, random)
                    .ferried();
        } else {
            // A higher round for each refused write would soon say that its caller has waited for hours.
            ordinary = round > left.round() ? Ballot.draw(round, false, random) : left.drawJustAbove(random);
        }
        return ordinary;
    }

    /** Whether callers that may write nothing could be handed the ballot. */
    private boolean isForCarriers() {
        return ferried || (driver.home != null && backlog.lastEpochToWrite() == 0);
    }

    void ended(Round round) {
        if (!round.isOvertakenAt(route.slot())) {
            route.standoff().leftPromise(ordinary);
        }
        ordinary = Ballot.NONE;
    }

    Ballot urgentBallot(boolean promote) {
        long phaseNs = Math.max(route.standoff().phaseNs, driver.ferryTripNs(route));
        // Work that has waited for lack of a quorum may be stranded, and writers that have one must not wait as long
        // again.
        long slownessNs = Math.max(phaseNs, route.confirmations() > 0 ? contestedNs() : 0);
        // Members carry an urgent promise into the next slot, so the next one must outrank it.
        if (givingWay && !promote && urgentRound > 0) {
            roundToBeat++;
        } else {
            long leads = Math.max(leastRound, roundToBeat) / ATTACH_LEAD;
            roundToBeat = leads * ATTACH_LEAD + (promote ? PROMOTE_LEAD : ATTACH_LEAD) + seniority(slownessNs);
        }
        // An earlier try may have left a promise, to which this one would otherwise give way.
        roundToBeat = Math.max(roundToBeat, route.standoff().openUrgentRound + 1);
        urgentRound = roundToBeat;
        route.standoff().openUrgentRound = urgentRound;
        return Ballot.draw(roundToBeat, true, random);
    }

    /** For how long the work has had a quorum, and has not got through. */
    private long contestedNs() {
        return driver.home == null ? backlog.ageNs() : Math.min(backlog.ageNs(), scheduler.nowNs() - firstQuorumNs);
    }

    void heardQuorum() {
        firstQuorumNs = route.confirmations() == 0 ? scheduler.nowNs() : firstQuorumNs;
    }

    /** Whether the next ballot passes one that has had its time, and so begins no duel. */
    boolean passesLeftOver() {
        return leftOver;
    }

    private static long seniority(long ns) {
        return Math.min(ns / DriverTimes.NS_PER_ROUND, MOST_SENIORITY);
    }

    /** The longest that a writer waits behind one ordinary ballot. It may pause twice before it sees that, and must then write. */
    private long turnNs() {
        return Math.min(DriverTimes.MAX_TURN_NS, backlog.timeoutNs() / 4) * tripsInAPhase();
    }

    /** Of a caller's. In a cut between nodes, a leader's rivals have their phases ferried too. */
    private int tripsInAPhase() {
        return driver.ferryTripNs(route) > 0 ? 2 : 1;
    }

    /** The pause before the round that follows one which was outbid. */
    long pauseNs(Round outbid, QuorumCall<?> call, boolean promote) {
        Ballot rival = outbid.highestPromise();
        Ballot own = outbid.ballot();
        long turnNs = turnNs();
        boolean waitedOut = hasWaitedOut(rival, turnNs);
        boolean proposed = backlog.any(Operation::isProposed);
        long phaseNs = call.ageNs();
        long unitNs = unitNs(phaseNs);
        boolean needsDurable = own.isLight() && !Ballot.TOP_LIGHT.outranks(rival);
        // A rival's round covers the time that it needs to finish. One that has not moved for so long has gone.
        boolean stale = rival.equals(lastRival)
                && collisions > 2
                && route.standoff().stoodNs(scheduler.nowNs()) >= seniorityNs(rival);
        boolean passes = rival.isFerried() && !isForCarriers();
        leftOver = waitedOut || passes || (!rival.isUrgent() && stale);
        givingWay = rival.isUrgent() && !promote && !leftOver;
        lastRival = rival;
        if (needsDurable) {
            leastRound = Ballot.FIRST_DURABLE_ROUND;
        }
        if (givingWay) {
            return Math.max(DriverTimes.GIVE_WAY_NS, 4 * unitNs) + backOffNs(unitNs, true);
        }
        // The rival needs as long for its promises as this proposer did, and those may wait for disks.
        unitNs = unitNs(Math.max(phaseNs, promisesNs)) << Math.min(Math.max(0, accepts - 2), MAX_STALEMATE_DOUBLINGS);
        if (own.isUrgent() || leftOver) {
            roundToBeat = Math.max(roundToBeat, rival.round() + (passes ? MOST_SENIORITY : 0));
        }
        if (own.isUrgent() || leftOver || needsDurable) {
            return backOffNs(unitNs, proposed);
        }
        long mostNs = proposed ? 0 : Math.min(turnNs, MAX_TURN_PHASES * unitNs);
        long behindNs =
                Math.min(rival.round() - own.round(), mostNs / DriverTimes.NS_PER_ROUND) * DriverTimes.NS_PER_ROUND;
        // Writers of one age would outbid each other for ever, so they spread out for as long as the slot stays open.
        long spreadNs = unitNs << Math.min(collisions++, proposed ? 2 : 4);
        return (long) (behindNs * (LEAST_SHARE + (MOST_SHARE - LEAST_SHARE) * random.nextDouble()))
                + random.nextLong(spreadNs);
    }

    /**
     * A leader's work may have waited at other leaders, so its own age bounds the wait for an urgent rival. The same holds
     * for an ordinary one that has passed an urgent ballot, since no age would ever outrank that.
     */
    private boolean hasWaitedOut(Ballot rival, long turnNs) {
        if (driver.home == null) {
            return route.standoff().hasRunOut(rival, scheduler.nowNs(), turnNs, backlog.leftNs());
        }
        return route.standoff().hasRunOut(rival, scheduler.nowNs(), turnNs, Long.MAX_VALUE)
                || (rival.isUrgent()
                        ? backlog.ageNs() >= Math.min(DriverTimes.MAX_GIVE_WAY_NS, backlog.leftNs())
                        : rival.equals(lastRival) && rival.round() >= ATTACH_LEAD && backlog.ageNs() >= turnNs);
    }

    private static long unitNs(long phaseNs) {
        return Math.min(Math.max(Scheduler.MS, phaseNs), DriverTimes.MAX_PHASE_NS);
    }

    /** A quorum has promised, after this long, and the proposer asks for votes. */
    void promisedAfter(long phaseNs) {
        promisesNs = phaseNs;
        accepts++;
    }

    /** The first is none. A proposer with a command in play must look again before the cell has dropped its receipt. */
    private long backOffNs(long unitNs, boolean brief) {
        int doublings = Math.min(collisions++, brief ? 1 : MAX_DOUBLINGS);
        return doublings == 0
                ? 0
                : random.nextLong(Math.min(unitNs << doublings, DriverTimes.MAX_PHASE_NS << MAX_DOUBLINGS));
    }

    /** Members drop an ordinary promise with its slot, unless it came after their vote. */
    void slotClosed() {
        collisions = 0;
        accepts = 0;
        promisesNs = 0;
        roundToBeat = urgentRound;
    }
}
