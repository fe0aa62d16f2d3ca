package dev.tidepool.caller;

import dev.tidepool.cell.Seat;
import dev.tidepool.driver.Route;
import dev.tidepool.env.RetryPauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import dev.tidepool.lead.Ping;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Pacing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses one cell's leader, and says when to ask it again. All callers prefer the last seat that answers, so they seldom
 * duel. A late leader is compared with other members by pings, which start no round. See journal/the-hedge.md.
 */
final class Hedge implements Rpc.Listener<Ping.Pong> {
    private static final int FIRST_PINGED = 2;
    private static final int ROUND_TRIPS_IN_A_TURN = 10;

    /** A cell in which so many leaders have had their turns is likely to have no quorum. */
    private static final int TURNS_UNTIL_BACKOFF = 2;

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

    /** Those that have offered to, since the last pings. */
    private final List<Integer> willing = new ArrayList<>(0);

    private Priority priority = Priority.BACKGROUND;
    private boolean chosen;
    private int leader;

    /** The last leader that was left although it answered pings. */
    private @Nullable Integer stalled;

    private long beganNs;
    private long turnBeganNs;
    private long lookedNs;
    private int looks;
    private int turns;
    private boolean deciding;
    private Scheduler.Timer timer = () -> {};
    private Scheduler.Timer decision = () -> {};
    private Rpc.@Nullable Exchange<Ping, Ping.Pong> pings;
    private long firstPingedNs;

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
            beganNs = scheduler.nowNs();
            turns = 0;
            closePings();
            beginTurn();
        }
    }

    private void beginTurn() {
        turnBeganNs = lookedNs = scheduler.nowNs();
        looks = 1;
        endComparison();
        lookIn(Math.max(CallerTimes.LEAST_SILENCE_NS, 2 * Math.max(hearing.usualNs(), rpc.roundTripNs()))
                + 2 * rpc.congestion().delayNs(leader, priority));
    }

    /** The node has done what was asked. */
    void servedBy(int node) {
        if (node == leader && looks > 0) {
            hearing.answerTook(scheduler.nowNs() - turnBeganNs);
        }
        if (stalled != null && stalled != node) {
            hearing.shun(stalled);
        }
        stop();
    }

    void stop() {
        timer.cancel();
        endComparison();
        closePings();
        unwilling.clear();
        denying.clear();
        stalled = null;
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
        if (unwilling.size() == FIRST_PINGED) {
            listener.lost();
            ping(Seat.PER_CELL);
        }
        if (node == leader && !unwilling.containsAll(members())) {
            turnTo(willing.isEmpty() ? best(priority) : willing.get(0));
        }
    }

    /** A leader's node takes these members for dead. */
    void toldOfSilent(List<Integer> nodes) {
        for (int i = 0; i < nodes.size(); i++) {
            hearing.markAbsent(nodes.get(i));
            hearing.shun(nodes.get(i));
        }
    }

    private void look() {
        long nowNs = scheduler.nowNs();
        boolean silent = !hearing.hasHeard(leader, lookedNs);
        boolean overdue = isOverdue();
        boolean longWait = nowNs - beganNs >= CallerTimes.PING_ALL_NS;
        boolean unheard =
                longWait && silent && willing.isEmpty() && rpc.congestion().delayNs(leader, priority) == 0;
        if (unheard || overdue || !unwilling.isEmpty()) {
            listener.lost();
        }
        if (unwilling.containsAll(members())) {
            unwilling.clear();
            silent = true;
        }
        if (!deciding) {
            lookedNs = nowNs;
            willing.clear();
            if (silent || overdue) {
                ping(longWait ? Seat.PER_CELL : FIRST_PINGED);
            }
        }
        looks++;
        lookIn(pauseNs());
        // Ordinary work is more often behind a crowd than lost.
        if (priority == Priority.FAILOVER || looks > 2) {
            listener.repeat();
        }
    }

    private long pauseNs() {
        long pauseNs = Math.max(Pacing.pauseNs(looks, rpc.random()), 2 * hearing.usualNs());
        if (priority != Priority.FAILOVER && turns >= TURNS_UNTIL_BACKOFF) {
            pauseNs = Math.max(pauseNs, turnNs() / 4);
        }
        pauseNs = Math.max(pauseNs, 2 * rpc.congestion().delayNs(leader, priority));
        long turnLeftNs = turnBeganNs + turnNs() - scheduler.nowNs();
        return turnLeftNs > 0 ? Math.min(pauseNs, turnLeftNs) : pauseNs;
    }

    /** Pings the leader too, so that an overload which slows all members alike moves no caller. */
    private void ping(int others) {
        if (pings == null) {
            pings = rpc.open(Lead.PING, priority, this);
            firstPingedNs = scheduler.nowNs();
        }
        byte[] ping = pings.encode(new Ping(route.cell()));
        List<Integer> members = members();
        int left = others;
        for (int i = members.size() - 1; i >= 0; i--) {
            int member = members.get(i);
            boolean useful = others == Seat.PER_CELL || !hearing.passesOver(member, priority);
            if (!unwilling.contains(member) && (member == leader || (useful && left-- > 0))) {
                pings.send(member, ping);
            }
        }
    }

    @Override
    public void answered(int node, Ping.Pong pong) {
        listener.guard(() -> take(node, pong));
    }

    private void take(int node, Ping.Pong pong) {
        long nowNs = scheduler.nowNs();
        long tookNs = nowNs - lookedNs;
        if (firstPingedNs != Long.MIN_VALUE) {
            tookNs = nowNs - firstPingedNs;
            rpc.firstReplyTook(tookNs);
            firstPingedNs = Long.MIN_VALUE;
        }
        if (!pong.leads()) {
            declined(node);
        } else if (node != leader && members().contains(node)) {
            toldOfSilent(pong.silent());
            willing.add(node);
            if (pong.silent().contains(leader) && !hearing.hasHeard(leader, lookedNs)) {
                decide();
            } else if (!deciding) {
                deciding = true;
                long graceNs = Math.max(CallerTimes.LEAST_GRACE_NS, Math.min(tookNs, nowNs - turnBeganNs));
                decision = scheduler.after(graceNs, () -> listener.guard(this::decide));
            }
        }
        listener.heardMember();
    }

    private void decide() {
        decision.cancel();
        deciding = false;
        boolean silent = !hearing.hasHeard(leader, lookedNs);
        Integer next = nextWilling();
        if (next == null) {
            return;
        }
        if (silent) {
            hearing.markAbsent(leader);
            turnTo(next);
        } else if (isOverdue(next)) {
            stalled = leader;
            turns++;
            turnTo(next);
        }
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
        return scheduler.nowNs() - turnBeganNs
                >= turnNs() + 2 * rpc.congestion().delayNs(other, priority);
    }

    private long turnNs() {
        int doublings = turns + (priority == Priority.FAILOVER ? 0 : 1);
        return RetryPauses.doubledNs(CallerTimes.FIRST_TURN_NS, doublings, CallerTimes.LONGEST_TURN_NS)
                + ROUND_TRIPS_IN_A_TURN * rpc.roundTripNs()
                + 2 * hearing.usualNs();
    }

    private void turnTo(int next) {
        leader = next;
        beginTurn();
        listener.repeat();
    }

    @Override
    public void unable(int node, long retryAfterNs) {
        listener.guard(() -> declined(node));
    }

    @Override
    public void notUnderstood(int node) {
        listener.guard(() -> declined(node));
    }

    /** One node's clock or keys may be wrong, so it takes a majority. */
    @Override
    public void denied(int node, Denial why) {
        listener.guard(() -> {
            if (!denying.contains(node)) {
                denying.add(node);
            }
            if (denying.size() >= Seat.MAJORITY) {
                listener.shutOut();
            } else {
                declined(node);
            }
        });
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
        if (pings != null) {
            pings.close();
            pings = null;
        }
    }

    private List<Integer> members() {
        return route.location().nodes();
    }
}
