package dev.tidepool.limiter;

import dev.tidepool.env.Alarm;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.RpcTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a caller's ordinary rounds while their leader has a queue, or has fallen silent. A flood then waits, and is
 * refused, where that costs no packet. Failovers never come here. See journal/limiter-by-leader.md.
 */
public final class ClientLimiter {
    /** The leader of a look-up, which can avoid any queue that is not widespread. No node has this id. */
    public static final int ANY_NODE = 0;

    /** Reports of a queue over this many times what a round has just taken are out of date. */
    private static final int MAX_GROWTH = 8;

    /** Its leader's, a member's and its leader's again, and as one may have grown. */
    private static final int QUEUES_IN_A_ROUND = 4;

    /** Bounds memory. It is as many operations as a client admits, so only a gateway can reach it. */
    private static final int MAX_HELD = 16_384;

    /** Work that sends requests, as the limiter sees it. */
    public interface Round {
        /** The node that it would ask now. */
        int leader();

        /** Whether work for that leader meets the same silence as this round has since then, and could not end before it. */
        boolean holdsUp(int leader, long sinceNs);

        /** How many would be refused with it. */
        int operations();

        /** Until its oldest operation times out. */
        long leftNs();

        /** It was held, and may now be sent. */
        void go();

        void refuse(long retryAfterNs);
    }

    private final Rpc rpc;
    private final Scheduler scheduler;
    private final Congestion congestion;
    private final Window window = new Window();
    private final Backlog backlog;
    private final Alarm review = new Alarm(this::review);
    private final Alarm release = new Alarm(this::release);

    /** One round under way for cells, and one for the catalog. While it meets silence, none follows it there. */
    private final @Nullable Place[] scouts = new Place[2];

    /** Those that wait for the window. */
    private final ArrayDeque<Place> line = new ArrayDeque<>(0);

    /** Those that wait for a silent leader. In the line they would keep rounds from leaders that answer. */
    private final List<Place> parked = new ArrayList<>(0);

    private boolean silenceHasEnded;

    /** When a round last ended before it was overdue. */
    private long servedNs;

    public ClientLimiter(Rpc rpc) {
        this.rpc = rpc;
        this.scheduler = rpc.scheduler();
        this.congestion = rpc.congestion();
        this.servedNs = scheduler.nowNs() - Timeouts.LONGEST_NS;
        this.backlog = new Backlog(scheduler, rpc.random());
    }

    /** The round may start at once, unless the place is held. Either way it must leave the place. */
    public Place enter(Round round) {
        var place = new Place(round);
        if (!parkIfSilent(place)) {
            if (place.needsWindow() && !(line.isEmpty() && isWindowOpen())) {
                backlog.joined(line.size());
                line.add(place);
                review.after(scheduler, LimiterTimes.REVIEW_EVERY_NS);
            } else {
                place.begin();
            }
        }
        return place;
    }

    private boolean isWindowOpen() {
        return window.isOpen(congestion.areCallersBlameless());
    }

    private boolean parkIfSilent(Place place) {
        place.leader = place.round.leader();
        Place scout = place.heldUpBy();
        if (scout == null || scout.ageNs() >= explainedNs() || parked.size() >= MAX_HELD) {
            return false;
        }
        scout.holdsOthers = true;
        parked.add(place);
        review.after(scheduler, LimiterTimes.REVIEW_EVERY_NS);
        return true;
    }

    /** How long a silence the queues that were lately reported can explain. After that, only asking can find a moved cell. */
    private long explainedNs() {
        return LimiterTimes.UNREPORTED_NS + MAX_GROWTH * congestion.longestRecentNs();
    }

    private void review() {
        silenceHasEnded = true;
        release();
        if (!line.isEmpty()) {
            backlog.review(line.size(), line.getFirst().timeoutNs());
        }
        while (!line.isEmpty() && (!line.getFirst().isHeld() || isRefused(line.getFirst()))) {
            Place oldest = line.removeFirst();
            if (oldest.isHeld()) {
                oldest.stage = Stage.LEFT;
                oldest.round.refuse(bookRetryNs(oldest.round.operations()));
            }
        }
        if (!line.isEmpty() || !parked.isEmpty()) {
            review.after(scheduler, LimiterTimes.REVIEW_EVERY_NS);
        }
    }

    /** Rounds go in order, and the newest first only while the oldest is running out of time. */
    private void release() {
        if (silenceHasEnded) {
            silenceHasEnded = false;
            unpark();
        }
        while (!line.isEmpty() && isWindowOpen()) {
            Place next = line.getFirst().isLate() ? line.removeLast() : line.removeFirst();
            if (next.isHeld() && !parkIfSilent(next)) {
                backlog.served();
                next.letGo();
            }
        }
    }

    private void unpark() {
        List<Place> waiting = List.copyOf(parked);
        parked.clear();
        var queued = new ArrayDeque<Place>(0);
        for (Place place : waiting) {
            if (place.isHeld() && !parkIfSilent(place)) {
                if (place.needsWindow()) {
                    queued.addFirst(place);
                } else {
                    place.letGo();
                }
            }
        }
        queued.forEach(line::addFirst);
        if (!line.isEmpty()) {
            review.after(scheduler, LimiterTimes.REVIEW_EVERY_NS);
        }
    }

    /** A pace that mending has slowed says nothing of what the nodes can serve once it ends, so no turns are booked by it. */
    private long bookRetryNs(int operations) {
        return congestion.isDemandLight() ? backlog.leastHintNs() : backlog.bookRetryNs(operations);
    }

    private boolean isRefused(Place oldest) {
        return line.size() > MAX_HELD
                || (backlog.isFlood() && line.size() > 1 && oldest.ageNs() >= LimiterTimes.MAX_HOLD_NS)
                || (backlog.stands() && oldest.isLate() && !congestion.isCalmSince(oldest.sinceNs));
    }

    private enum Stage {
        HELD,
        UNDER_WAY,
        /** Out of the window, and still unanswered. */
        STALLED,
        LEFT
    }

    /** One round's place, in the line and then in the window. */
    public final class Place {
        private final Round round;
        private int leader;

        /** When it was held, or later when it was let go. */
        private long sinceNs = scheduler.nowNs();

        private Stage stage = Stage.HELD;
        private boolean queued;
        private boolean holdsOthers;

        private Place(Round round) {
            this.round = round;
        }

        public boolean isHeld() {
            return stage == Stage.HELD;
        }

        private long ageNs() {
            return scheduler.nowNs() - sinceNs;
        }

        private long timeoutNs() {
            return isHeld() ? ageNs() + round.leftNs() : Timeouts.PATIENT_NS;
        }

        /** Once it has met a queue it waits for the window, or a lull would let a whole backlog go at once. */
        private boolean meetsQueue() {
            queued |= leader == ANY_NODE ? congestion.widespreadNs() > 0 : congestion.isCrowded(leader);
            return queued;
        }

        private long queueNs() {
            return leader == ANY_NODE ? congestion.widespreadNs() : congestion.guessNs(leader);
        }

        private boolean needsWindow() {
            return meetsQueue() && heldUpBy() == null;
        }

        /** One that follows a scout into its silence would only keep a place in the window from others. */
        private void begin() {
            stage = heldUpBy() == null ? Stage.UNDER_WAY : Stage.STALLED;
            sinceNs = scheduler.nowNs();
            if (stage == Stage.UNDER_WAY) {
                window.enter();
            }
            if (scouts[kind()] == null) {
                scouts[kind()] = this;
            }
        }

        private int kind() {
            return leader == ANY_NODE ? 0 : 1;
        }

        private void letGo() {
            begin();
            round.go();
        }

        /** Silence tells of a queue before any reply has, as a node needs most of a second to answer each of a crowd once. */
        private @Nullable Place heldUpBy() {
            Place scout = scouts[kind()];
            long dueNs = RpcTimes.NOTICEABLE_QUEUE_NS
                    + 2 * rpc.roundTripNs()
                    + (meetsQueue() ? QUEUES_IN_A_ROUND * queueNs() : 0);
            return scout != null && scout.ageNs() >= dueNs && scout.round.holdsUp(leader, scout.sinceNs) ? scout : null;
        }

        /** Behind such a round, all would get their turns just as their time ran out, and none would be answered. */
        private boolean isLate() {
            return isHeld() && round.leftNs() < Math.min(ageNs(), LimiterTimes.TIME_TO_SERVE_NS);
        }

        /**
         * For work of this age whose time has run out: when to try again, or 0 unless queues may be the cause. Work that was let go
         * may have spent most of its time being held, or being looked up at other nodes.
         */
        public long hintNs(long ageNs) {
            long nowNs = scheduler.nowNs();
            // A short queue somewhere does not explain why a round has been out for seconds.
            boolean explained =
                    RpcTimes.explains(congestion.longestRecentNs(), ageNs) && (isHeld() || ageNs() < explainedNs());
            boolean overloaded = (queued && isHeld()) || backlog.wasRecent(ageNs) || explained;
            boolean othersWereServed = queued && (isHeld() || ageNs() < ageNs / 2) && nowNs - servedNs < ageNs;
            return othersWereServed || (overloaded && !congestion.isCalmSince(nowNs - ageNs)) ? bookRetryNs(1) : 0;
        }

        /** A cell that is cut off must not keep the place from others. */
        public void stall() {
            if (stage == Stage.UNDER_WAY) {
                leaveWindow();
                stage = Stage.STALLED;
                Place scout = scouts[kind()];
                scouts[kind()] = scout == null || scout.stage != Stage.STALLED ? this : scout;
            }
        }

        /** A second call does nothing. */
        public void leave() {
            if (stage == Stage.UNDER_WAY) {
                servedNs = scheduler.nowNs();
                leaveWindow();
            }
            if (equals(scouts[kind()])) {
                scouts[kind()] = null;
            }
            if (holdsOthers) {
                silenceHasEnded = true;
                release.soon(scheduler);
            }
            stage = Stage.LEFT;
        }

        private void leaveWindow() {
            if (meetsQueue() || !line.isEmpty()) {
                window.adapt(Math.min(queueNs(), MAX_GROWTH * ageNs()));
            } else {
                window.adaptToCalm();
            }
            window.leave();
            if (!line.isEmpty()) {
                release.soon(scheduler);
            }
        }
    }
}
