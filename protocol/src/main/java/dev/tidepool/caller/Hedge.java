package dev.tidepool.caller;

import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Route;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one cell's leader, and says when to ask it again. All callers prefer the last seat that answers, so they seldom
 * duel. A late leader is compared with other members by pings, which start no round. Another leader needs two phases and
 * outbids the anchor, which a loaded cluster cannot afford. So only calm members lead in place of one that is merely late. See journal/the-hedge.md.
 */
final class Hedge {
    /** One member may have lost its seat. If so many decline, the whole cell may have moved. */
    private static final int DECLINES_UNTIL_LOST = 2;

    /** On a slow link, a pong comes after several later pings have left. */
    private static final int MAX_PROBES = 8;

    private static final int ROUND_TRIPS_IN_A_TURN = 10;

    /** A cell in which so many leaders have had their turns is likely to have no quorum. */
    private static final int TURNS_UNTIL_BACKOFF = 2;

    private static final int DOUBLINGS_UNDER_LOAD = 2;

    interface Listener {
        /** Sends the request to the {@linkplain #leader leader}, again or for the first time. */
        void repeat();

        /** A member has answered a ping. */
        void heardMember();

        /** The members may not be where the route says. */
        void lost();

        /** A majority has refused the caller's credential. */
        void shutOut();

        void guard(Runnable step);
    }

    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Hearing hearing;
    private final Route route;
    private final Listener listener;
    private final Runnable look;

    /** Those that have declined to lead, since all last had. */
    private final List<Integer> unwilling = new ArrayList<>(0);

    private final List<Integer> denying = new ArrayList<>(0);

    /** Those that have offered to, since the leader was last compared with them. */
    private final List<Integer> willing = new ArrayList<>(0);

    private Priority priority = Priority.BACKGROUND;
    private boolean chosen;
    private int leader;

    /** Those that were left although they answered pings. */
    private final List<Integer> stalled = new ArrayList<>(0);

    private final List<Probe> probes = new ArrayList<>(0);

    private long turnBeganNs;

    /** The leader has not been heard since, unless it was after the last look. */
    private long silentSinceNs;

    /** When it was first pinged in that silence, if it was. */
    private @Nullable Long challengedNs;

    private int looks;
    private int turns;
    private int challenges;
    private boolean deciding;
    private Scheduler.Timer timer = () -> {};
    private Scheduler.Timer decision = () -> {};

    Hedge(Rpc rpc, Hearing hearing, Route route, Listener listener) {
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.hearing = hearing;
        this.route = route;
        this.listener = listener;
        Runnable step = this::look;
        this.look = () -> listener.guard(step);
    }

    /** The member to ask, which stays the same until the wait ends or it fails. */
    int leader(Priority forWork) {
        if (!chosen || !members().contains(leader)) {
            chosen = true;
            leader = best(forWork);
        }
        return leader;
    }

    private int best(Priority forWork) {
        List<Integer> members = members();
        Integer fallback = null;
        for (int i = members.size() - 1; i >= 0; i--) {
            Integer member = members.get(i);
            if (!unwilling.contains(member)) {
                if (!hearing.passesOver(member, forWork)) {
                    return member;
                }
                fallback = fallback == null ? member : fallback;
            }
        }
        return fallback != null ? fallback : members.get(members.size() - 1);
    }

    /** Begins to wait for the leader, unless it does so already for work as urgent. */
    void await(Priority forWork) {
        if (looks == 0 || forWork.compareTo(priority) < 0) {
            priority = forWork;
            turns = 0;
            challenges = 0;
            closePings();
            beginTurn();
        }
    }

    private void beginTurn() {
        turnBeganNs = silentSinceNs = scheduler.nowNs();
        challengedNs = null;
        looks = 1;
        endComparison();
        long leastNs = hearing.areNodesBusy() ? calmPatienceNs() / 2 : CallerTimes.LEAST_SILENCE_NS;
        lookIn(Math.max(leastNs, 2 * Math.max(hearing.usualNs(), rpc.roundTripNs())) + 2 * queueNs(leader));
    }

    /** The node has done what was asked. */
    void servedBy(int node) {
        if (node == leader && looks > 0) {
            hearing.answerTook(scheduler.nowNs() - turnBeganNs);
        }
        for (int i = 0; i < stalled.size(); i++) {
            if (stalled.get(i) != node) {
                hearing.shun(stalled.get(i));
            }
        }
        stop();
    }

    void stop() {
        timer.cancel();
        endComparison();
        closePings();
        unwilling.clear();
        denying.clear();
        stalled.clear();
        chosen = false;
        looks = 0;
    }

    /** How long a leader should work on a request that is not repeated. A promote's may yet succeed, so it goes on. */
    long leaseNs() {
        return priority == Priority.FAILOVER ? Long.MAX_VALUE : 2 * turnNs();
    }

    /** The leader asks to be left alone. */
    void rest(long retryAfterNs) {
        lookIn(Math.min(Pacing.afterHintNs(retryAfterNs), turnNs()));
    }

    /** The node cannot lead this cell. */
    void declined(int node) {
        if (looks == 0 || unwilling.contains(node) || !members().contains(node)) {
            return;
        }
        unwilling.add(node);
        if (unwilling.size() == DECLINES_UNTIL_LOST) {
            listener.lost();
            ping(Seat.PER_CELL, false);
        }
        if (node == leader && !unwilling.containsAll(members())) {
            turnTo(willing.isEmpty() ? best(priority) : willing.get(0));
        }
    }

    /** A leader's node takes these members for dead. */
    void toldOfSilent(List<Integer> nodes) {
        for (int i = 0; i < nodes.size(); i++) {
            if (!hearing.hasHeard(nodes.get(i), scheduler.nowNs() - CallerTimes.LEAST_SILENCE_NS)) {
                hearing.markAbsent(nodes.get(i));
            }
        }
    }

    private void look() {
        boolean silent = isSilent();
        if (!silent) {
            silentSinceNs = scheduler.nowNs();
            challengedNs = null;
        }
        boolean hopeless = isOverdue() || isLongSilent();
        // A queue may explain a wait, but proves nothing.
        boolean busy = hearing.areNodesBusy();
        long waitedNs = scheduler.nowNs() - turnBeganNs;
        boolean explained = (busy || queueNs(leader) > 0) && waitedNs < Timeouts.USUAL_NS;
        if ((hopeless && !explained) || !unwilling.isEmpty()) {
            listener.lost();
        }
        boolean allDeclined = unwilling.containsAll(members());
        if (allDeclined) {
            unwilling.clear();
        }
        // A crowd's pings would keep the nodes swamped, so it widens its search step by step.
        boolean flood = priority != Priority.FAILOVER && rpc.congestion().hasHeardOfAQueue();
        if (hopeless || allDeclined) {
            challenge(flood && !allDeclined ? Math.min(++challenges, Seat.PER_CELL) : Seat.PER_CELL);
        } else if (silent && !flood && (!busy || priority == Priority.FAILOVER || looks <= 2)) {
            ping(looks == 1 || busy ? 1 : Seat.PER_CELL, false);
        }
        looks++;
        lookIn(pauseNs());
        // The first silence is more often a queue than a loss.
        if (looks > 2 && (hopeless || !busy || waitedNs >= calmPatienceNs())) {
            listener.repeat();
        }
    }

    /** How long a leader may be silent while the other members do not take it for dead. */
    private long patienceNs() {
        return calmPatienceNs() << doublingsForLoad();
    }

    /** Callers that leave a busy leader make it and all others busier, and then more callers leave. */
    private int doublingsForLoad() {
        return hearing.areNodesBusy() ? DOUBLINGS_UNDER_LOAD : 0;
    }

    private long calmPatienceNs() {
        return priority == Priority.FAILOVER ? CallerTimes.PATIENCE_NS : 2 * CallerTimes.PATIENCE_NS;
    }

    private boolean isLongSilent() {
        return isSilent() && scheduler.nowNs() - silentSinceNs >= patienceNs() + 2 * queueNs(leader);
    }

    private long pauseNs() {
        long pauseNs = Math.max(Pacing.pauseNs(looks, rpc.random()), 2 * hearing.usualNs());
        if (priority != Priority.FAILOVER && turns >= TURNS_UNTIL_BACKOFF) {
            pauseNs = Math.max(pauseNs, turnNs() / 4);
        }
        pauseNs = Math.max(pauseNs, 2 * queueNs(leader));
        long patienceLeftNs = turnBeganNs + patienceNs() + 2 * queueNs(leader) - scheduler.nowNs();
        if (patienceLeftNs > 0 && hearing.areNodesBusy()) {
            // Each look doubles the wait so far. In time, members that work with a dead leader notice.
            return Math.min(Math.max(calmPatienceNs() / 2, scheduler.nowNs() - turnBeganNs), patienceLeftNs);
        }
        long turnLeftNs = turnBeganNs + turnNs() - scheduler.nowNs();
        return turnLeftNs > 0 ? Math.min(pauseNs, turnLeftNs) : pauseNs;
    }

    /** Pings the leader too, so that an overload which slows all members alike moves no caller. */
    private long challenge(int others) {
        ping(others, true);
        challengedNs = challengedNs != null ? challengedNs : Long.valueOf(scheduler.nowNs());
        return challengedNs;
    }

    private void ping(int others, boolean leaderToo) {
        var probe = new Probe();
        probes.add(probe);
        if (probes.size() > MAX_PROBES) {
            probes.remove(0).exchange.close();
        }
        byte[] ping = probe.exchange.encode(new Ping(route.cell()));
        List<Integer> members = members();
        int left = others;
        for (int i = members.size() - 1; i >= 0; i--) {
            int member = members.get(i);
            boolean useful = others == Seat.PER_CELL || !hearing.passesOver(member, priority);
            if (!unwilling.contains(member)
                    && (member == leader ? leaderToo : useful && left-- > 0)
                    && hearing.takePing(member, priority)) {
                probe.exchange.send(member, ping);
            }
        }
    }

    private void take(int node, Ping.Pong pong, long tookNs) {
        hearing.heard(pong);
        if (!pong.leads()) {
            declined(node);
        } else if (node != leader && members().contains(node)) {
            toldOfSilent(pong.silent());
            willing.add(node);
            if (isSilent() && pong.silent().contains(leader)) {
                decide();
            } else if (!deciding && (isOverdue() || isLongSilent() || (isSilent() && !pong.busy()))) {
                compareWith(tookNs + queueNs(node));
            }
        }
        listener.heardMember();
    }

    /** The leader has twice as long to answer as the other member needs, and a better member a moment to answer too. */
    private void compareWith(long othersNs) {
        boolean isNew = challengedNs == null;
        long sinceNs = challengedNs != null ? challengedNs : challenge(0);
        deciding = true;
        decision = scheduler.after(
                Math.max(CallerTimes.LEAST_GRACE_NS, sinceNs + 2 * othersNs - scheduler.nowNs()),
                () -> listener.guard(this::decide));
        if (isNew && priority == Priority.FAILOVER) {
            listener.repeat();
        }
    }

    private void decide() {
        Integer next = nextWilling();
        endComparison();
        if (next != null && isSilent()) {
            for (int seat = members().indexOf(next) + 1; seat < Seat.PER_CELL; seat++) {
                if (!hearing.hasHeard(members().get(seat), silentSinceNs)) {
                    hearing.markAbsent(members().get(seat));
                }
            }
            if (!hearing.areNodesBusy()) {
                hearing.shun(
                        leader); // It may be starved, and then a late pong would bring the next request back to it.
            }
            turnTo(next);
        } else if (next != null && isOverdue(next)) {
            stalled.add(leader);
            turns++;
            turnTo(next);
        }
    }

    private boolean isSilent() {
        return !hearing.hasHeard(leader, silentSinceNs);
    }

    /** The first after the leader, going round the seats from the last. So each gets its turn. */
    private @Nullable Integer nextWilling() {
        List<Integer> members = members();
        int place = members.indexOf(leader);
        for (int step = 1; step <= members.size(); step++) {
            Integer member = members.get(Math.floorMod(place - step, members.size()));
            if (member != leader && willing.contains(member)) {
                return member;
            }
        }
        return null;
    }

    private boolean isOverdue() {
        return scheduler.nowNs() - turnBeganNs >= turnNs();
    }

    /** A queue excuses the leader only as far as the other member has one too. */
    private boolean isOverdue(int other) {
        return scheduler.nowNs() - turnBeganNs >= turnNs() + 2 * queueNs(other);
    }

    /**
     * The wait that the node's queue explains. In a flood, one that has told of none is likely to have one too. But a long
     * queue that no other member shares is worth avoiding, and may be a stall that is over.
     */
    private long queueNs(int node) {
        Congestion queues = rpc.congestion();
        long ownNs = priority == Priority.CLIENT ? queues.guessNs(node) : queues.delayNs(node, priority);
        return ownNs <= CallerTimes.LONE_QUEUE_NS
                ? ownNs
                : Math.max(
                        CallerTimes.LONE_QUEUE_NS,
                        queues.worthWaitingNs(ownNs, members(), members(), Seat.PER_CELL - 1, priority));
    }

    private long turnNs() {
        int doublings = turns + (priority == Priority.FAILOVER ? 0 : 1) + doublingsForLoad();
        return RetryPauses.doubledNs(CallerTimes.FIRST_TURN_NS, doublings, CallerTimes.LONGEST_TURN_NS)
                + ROUND_TRIPS_IN_A_TURN * rpc.roundTripNs()
                + 2 * hearing.usualNs();
    }

    private void turnTo(int next) {
        leader = next;
        beginTurn();
        listener.repeat();
    }

    /** One node's clock or keys may be wrong, so it takes a majority. */
    void denied(int node) {
        if (!denying.contains(node)) {
            denying.add(node);
        }
        if (denying.size() >= Seat.MAJORITY) {
            listener.shutOut();
        } else {
            declined(node);
        }
    }

    private void lookIn(long delayNs) {
        timer.cancel();
        timer = scheduler.after(delayNs, look);
    }

    private void endComparison() {
        decision.cancel();
        deciding = false;
        willing.clear();
    }

    private void closePings() {
        for (int i = 0; i < probes.size(); i++) {
            probes.get(i).exchange.close();
        }
        probes.clear();
    }

    boolean isLeader(int node) {
        return chosen && node == leader;
    }

    private List<Integer> members() {
        return route.location().nodes();
    }

    /** The pings of one look. */
    private final class Probe implements Rpc.Listener<Ping.Pong> {
        final Rpc.Exchange<Ping, Ping.Pong> exchange = rpc.open(Lead.PING, priority, this);
        private final long sentNs = scheduler.nowNs();
        private boolean timed;

        @Override
        public void answered(int node, Ping.Pong pong) {
            long tookNs = scheduler.nowNs() - sentNs;
            if (!timed) {
                timed = true;
                rpc.firstReplyTook(tookNs);
            }
            listener.guard(() -> take(node, pong, tookNs));
        }

        @Override
        public void notUnderstood(int node) {
            listener.guard(() -> declined(node));
        }

        @Override
        public void denied(int node, Denial why) {
            listener.guard(() -> Hedge.this.denied(node));
        }
    }
}
