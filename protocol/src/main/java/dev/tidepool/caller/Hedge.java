package dev.tidepool.caller;

import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Route;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one cell's leader, and says when to ask it again. All callers prefer the last seat that answers, so they seldom
 * duel. Another leader needs two phases and outbids the anchor, which a loaded cluster cannot afford. So a caller leaves a
 * silent leader only on the word of another member, which it asks by a ping. See journal/the-hedge.md.
 */
final class Hedge {
    /** One member may have lost its seat. If so many decline, the whole cell may have moved. */
    private static final int DECLINES_UNTIL_LOST = 2;

    /** On a slow link, a pong comes after several later pings have left. */
    private static final int MAX_PROBES = 8;

    private static final int ROUND_TRIPS_IN_A_TURN = 10;

    /** A cell in which so many leaders have had their turns is likely to have no quorum. */
    private static final int TURNS_UNTIL_BACKOFF = 2;

    /** By then the request has left three times. */
    private static final int LOOKS_UNTIL_LOST = 3;

    private static final int DOUBLINGS_UNDER_LOAD = 2;

    interface Listener {
        /** Whether the request would take no slot, so that any member serves it as cheaply as the anchor. */
        boolean onlyReads();

        /** Until the first of the waiting operations times out. */
        long leftNs();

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

    /** How many members that were pinged singly in this turn have been silent or busy. */
    private int passed;

    private boolean ponged;

    /** The request is in no queue, so the next look must send it again. */
    private boolean wasRefused;

    /** The leader has said that it hears a quorum by itself, so another would only duel with it. */
    private boolean hasQuorum;

    /** Every quorum needs a member that the leader takes for far behind, so any other leader would wait for that too. */
    private boolean awaitsSlowMember;

    private long quickestPongNs;
    private boolean hasTurned;
    /** Whether the leader has said anything about the request in this turn. */
    private boolean acknowledged;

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
        Integer queued = null;
        for (int i = members.size() - 1; i >= 0; i--) {
            Integer member = members.get(i);
            if (unwilling.contains(member)) {
                continue;
            }
            if (hearing.passesOver(member, forWork)) {
                fallback = fallback == null ? member : fallback;
            } else if (queued == null && isWorthAvoiding(member, forWork)) {
                queued = member;
            } else if (queued == null || isCalm(member, forWork)) {
                return member;
            }
        }
        return queued != null ? queued : fallback != null ? fallback : members.get(members.size() - 1);
    }

    /** A write that is in its queue already would duel with its own copy, so it takes a longer queue to move it. */
    private boolean isFarBehind() {
        return isWorthAvoiding(leader, priority)
                && (listener.onlyReads() || rpc.congestion().delayNs(leader, priority) >= RpcTimes.SHARED_QUEUE_NS);
    }

    /** A wave on full cores leaves no time for two phases, even to a node that has no queue yet. */
    private boolean isCalm(int node, Priority forWork) {
        return hearing.hasNoQueue(node, forWork) && (!hearing.areNodesBusy() || listener.onlyReads());
    }

    /** Whether a calm member would be done before this one's queue is. */
    private boolean isWorthAvoiding(int node, Priority forWork) {
        long delayNs = rpc.congestion().delayNs(node, forWork);
        boolean reads = listener.onlyReads();
        // In a flood a calm node is only a lull. A write then takes two phases, so it goes round no more than one node.
        return delayNs >= (reads ? RpcTimes.NOTICEABLE_QUEUE_NS : RpcTimes.SWAMPED_QUEUE_NS)
                && rpc.congestion().delayNs(members(), reads ? Seat.MAJORITY : Seat.PER_CELL - 1, forWork) == 0;
    }

    /** Begins to wait for the leader, unless it does so already for work as urgent. */
    void await(Priority forWork) {
        if (looks == 0 || forWork.compareTo(priority) < 0) {
            priority = forWork;
            turns = 0;
            closePings();
            beginTurn();
        }
    }

    private void beginTurn() {
        turnBeganNs = silentSinceNs = scheduler.nowNs();
        challengedNs = null;
        looks = 1;
        ponged = wasRefused = false;
        hasQuorum = awaitsSlowMember = acknowledged = false;
        passed = 0;
        endComparison();
        long leastNs = CallerTimes.LEAST_SILENCE_NS << (hearing.areNodesBusy() ? 1 : 0);
        lookIn(Math.max(leastNs, 2 * Math.max(hearing.usualNs(), rpc.roundTripNs())) + 2 * queueNs(leader), false);
    }

    /** The node has done what was asked. */
    void servedBy(int node) {
        if (node == leader && looks > 0) {
            long tookNs = scheduler.nowNs() - turnBeganNs;
            // After a repeat that met no work under way, the time is that of this hedge's own pauses.
            if (looks == 1 || mayBeSlow()) {
                hearing.answerTook(tookNs);
            }
            if (priority == Priority.CLIENT && tookNs < RpcTimes.NOTICEABLE_QUEUE_NS + rpc.roundTripNs()) {
                hearing.seemsCalm(node);
            }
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
        chosen = hasTurned = false;
        looks = 0;
        quickestPongNs = 0;
    }

    /** The node is at work on the request. */
    void reported(int node, boolean hearsQuorum, boolean needsSlowMember) {
        if (node == leader) {
            acknowledged = true;
            hasQuorum = hearsQuorum;
            awaitsSlowMember = needsSlowMember;
        }
    }

    /** The leader asks to be left alone. */
    void rest(long retryAfterNs) {
        acknowledged = true;
        wasRefused = true;
        lookIn(Math.min(Pacing.afterHintNs(retryAfterNs), turnNs()), false);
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

    /** A leader's node takes these members for dead, or for far behind. */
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
            if (!isOverdue()) {
                endComparison();
            }
        }
        long waitedNs = scheduler.nowNs() - turnBeganNs;
        long patienceNs = CallerTimes.PATIENCE_NS << (priority == Priority.FAILOVER ? 0 : 1);
        boolean hopeless =
                isOverdue() || (silent && scheduler.nowNs() - silentSinceNs >= patienceNs + 2 * queueNs(leader));
        // A queue may explain a wait, but proves nothing.
        boolean busy = hearing.areNodesBusy();
        boolean explained = (busy || queueNs(leader) > 0) && waitedNs < Timeouts.USUAL_NS + 4 * queueNs(leader);
        if ((hopeless && !explained) || !unwilling.isEmpty()) {
            listener.lost();
        }
        boolean allDeclined = unwilling.containsAll(members());
        if (allDeclined || hopeless) {
            unwilling.clear(); // A member that has just started declines for a moment.
        }
        // A crowd's pings would keep the nodes swamped, so only a promote or a calm caller asks all members at once.
        boolean flood = priority != Priority.FAILOVER && queueNs(leader) > 0;
        boolean doubts = hopeless || (!flood && (silent || isFarBehind()));
        boolean asksAll = ponged ? hopeless && !flood && !busy : priority == Priority.FAILOVER && looks > 1;
        if (allDeclined || (doubts && asksAll)) {
            challenge(Seat.PER_CELL);
        } else if (doubts && ponged) {
            challenge(1);
        } else if (doubts) {
            ping(hopeless || looks > 1 ? 2 : 1, false); // Three members include one of any quorum.
        }
        looks++;
        lookIn(pauseNs(), !silent && unwilling.isEmpty());
        // The first silence is more often a queue than a loss.
        boolean isDue = looks > 2 && (hopeless || !(busy || isInTheDark()) || waitedNs >= patienceNs);
        if (isDue || wasRefused || waitedNs >= Timeouts.USUAL_NS) {
            wasRefused = false;
            listener.repeat();
        }
    }

    /** Callers that leave a busy leader make it and all others busier, and then more callers leave. */
    private int doublingsForLoad() {
        return hearing.areNodesBusy() || hasQuorum || queueNs(leader) > 0 ? DOUBLINGS_UNDER_LOAD : 0;
    }

    /** A crowd that has overflowed the sockets hears nothing, and only its own restraint can empty them. */
    private boolean isInTheDark() {
        return priority != Priority.FAILOVER && !ponged && !hearing.hasHeard(leader, turnBeganNs + 1);
    }

    /** Whether anything but a loss explains a wait. */
    private boolean mayBeSlow() {
        return hasQuorum || hearing.areNodesBusy() || rpc.roundTripNs() > CallerTimes.LEAST_GRACE_NS;
    }

    private long pauseNs() {
        if (isInTheDark()) {
            long darkNs = Math.min(
                    CallerTimes.LONGEST_DARK_NS,
                    Math.max(CallerTimes.LEAST_SILENCE_NS << (2 * Math.min(looks - 1, 3)), 2 * queueNs(leader)));
            return darkNs + rpc.random().nextLong(1 + darkNs / 4);
        }
        boolean isLikelyLost = priority == Priority.FAILOVER && turns == 0 && !mayBeSlow();
        long pauseNs = Math.max(
                Pacing.pauseNs(isLikelyLost ? looks / 2 : looks, rpc.random()),
                2 * Math.max(hearing.usualNs(), queueNs(leader)));
        if (priority != Priority.FAILOVER && turns >= TURNS_UNTIL_BACKOFF) {
            pauseNs = Math.max(pauseNs, turnNs() / 4);
        } else if (hearing.areNodesBusy()) {
            pauseNs = Math.max(pauseNs, Math.min(turnNs() / 2, 2 * (scheduler.nowNs() - turnBeganNs)));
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
        byte[] ping = probe.exchange.encode(new Ping(route.cell(), leader, challengedNs != null));
        List<Integer> members = members();
        int place = members.indexOf(leader);
        if (leaderToo) {
            probe.send(leader, ping);
        }
        // Single pings go round the seats. The last three may share a fate, so every other one goes to the first seats.
        int left = others;
        int rest = members.size() - 1;
        for (int step = passed; step < passed + rest && left > 0; step++) {
            int offset = (step % rest) / 2 + (step % 2) * (rest / 2);
            int member = members.get(Math.floorMod(place - 1 - offset, members.size()));
            if (others == Seat.PER_CELL || !(unwilling.contains(member) || hearing.passesOver(member, priority))) {
                left--;
                probe.send(member, ping);
            }
        }
        passed += others < Seat.PER_CELL ? others : 0;
    }

    /** The ping was about the leader {@code late}. */
    private void take(int node, Ping.Pong pong, int late, long tookNs) {
        hearing.heard(node, pong);
        quickestPongNs = quickestPongNs == 0 ? tookNs : Math.min(quickestPongNs, tookNs);
        if (!pong.leads()) {
            declined(node);
        } else if (node != leader && members().contains(node)) {
            ponged = true;
            passed = Math.max(0, passed - (pong.busy() ? 0 : 1));
            toldOfSilent(pong.silent());
            willing.add(node);
            // Far away, a pong can be older than the silence.
            // If the last leader was left too, members may only not hear each other, and all of them would soon duel.
            if (isSilent()
                    && !hasTurned
                    && pong.silent().contains(leader)
                    && scheduler.nowNs() - silentSinceNs >= tookNs) {
                decide();
            } else if (isFarBehind() && isCalm(node, priority)) {
                turnTo(node);
            } else if (!deciding
                    && (isOverdue()
                            || (isSilent() && (pong.standsIn() || pong.silent().contains(leader)) && late == leader))) {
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
                // It may be starved, and then a late pong would bring the next request back to it.
                hearing.shun(leader);
            }
            turnTo(next);
        } else if (next != null && isOverdue()) {
            stalled.add(leader);
            turns++;
            turnTo(next);
        }
    }

    private boolean isSilent() {
        return !hearing.hasHeard(leader, silentSinceNs + 1);
    }

    /** The first after the leader, going round the seats from the last, so that each gets its turn. A silent one gives way to a calm one. */
    private @Nullable Integer nextWilling() {
        List<Integer> members = members();
        int place = members.indexOf(leader);
        Integer first = null;
        for (int step = 1; step <= members.size(); step++) {
            Integer member = members.get(Math.floorMod(place - step, members.size()));
            if (member != leader && willing.contains(member)) {
                if (!isSilent() || hearing.hasNoQueue(member, priority)) {
                    return member;
                }
                first = first == null ? member : first;
            }
        }
        return first;
    }

    private boolean isOverdue() {
        return scheduler.nowNs() - turnBeganNs >= turnNs() || losesTheRequest();
    }

    /** A calm leader reports on each repeat at once. One that only answers pings is behind a path that drops large datagrams. */
    private boolean losesTheRequest() {
        return !acknowledged
                && looks > LOOKS_UNTIL_LOST
                && scheduler.nowNs() - turnBeganNs
                        >= CallerTimes.PATIENCE_NS + ROUND_TRIPS_IN_A_TURN * rpc.roundTripNs()
                && hearing.hasHeard(leader, turnBeganNs + 1)
                && hearing.hasNoQueue(leader, priority)
                && !hearing.areNodesBusy();
    }

    /** The wait that the node's queue explains. Beside a calm member it explains none, as that may as well lead. */
    long queueNs(int node) {
        List<Integer> members = members();
        long ownNs = priority == Priority.CLIENT
                ? rpc.congestion().guessNs(node)
                : rpc.congestion().delayNs(node, priority);
        for (int i = 0; i < members.size() && ownNs > 0; i++) {
            ownNs = isCalm(members.get(i), priority) ? 0 : ownNs;
        }
        return ownNs <= CallerTimes.LONE_QUEUE_NS
                ? ownNs
                : Math.min(
                        ownNs,
                        CallerTimes.LONE_QUEUE_NS + rpc.congestion().delayNs(members, members.size() - 1, priority));
    }

    /** The party's estimate takes many pings to follow a way that has become long. */
    long roundTripNs() {
        return Math.max(rpc.roundTripNs(), quickestPongNs);
    }

    private long turnNs() {
        int doublings = turns + (priority == Priority.FAILOVER ? 0 : 1) + doublingsForLoad();
        return (awaitsSlowMember ? Timeouts.PATIENT_NS : 0)
                + RetryPauses.doubledNs(CallerTimes.FIRST_TURN_NS, doublings, CallerTimes.LONGEST_TURN_NS)
                + ROUND_TRIPS_IN_A_TURN * roundTripNs()
                + 2 * (hearing.usualNs() + queueNs(leader));
    }

    private void turnTo(int next) {
        leader = next;
        hasTurned = true;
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

    /** A leader that is at work, or has the request in its queue, goes on by itself and needs no hurried last try. */
    private void lookIn(long delayNs, boolean isAtWork) {
        timer.cancel();
        long leastNs = isAtWork || queueNs(leader) > 0 ? Math.min(delayNs, Timeouts.USUAL_NS) : 0;
        timer = scheduler.after(Math.max(leastNs, Pacing.leavingAChanceNs(delayNs, listener.leftNs())), look);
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
        private final int late = leader;
        private boolean timed;

        void send(int member, byte[] ping) {
            if (!unwilling.contains(member) && hearing.takePing(member, priority, listener.leftNs())) {
                exchange.send(member, ping);
            }
        }

        @Override
        public void answered(int node, Ping.Pong pong) {
            long tookNs = scheduler.nowNs() - sentNs;
            if (!timed) {
                timed = true;
                rpc.firstReplyTook(tookNs);
            }
            listener.guard(() -> take(node, pong, late, tookNs));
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
