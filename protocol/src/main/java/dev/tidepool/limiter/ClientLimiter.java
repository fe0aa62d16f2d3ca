package dev.tidepool.limiter;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Congestion;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a caller's ordinary rounds while their leaders have queues, or have fallen silent. A flood then
 * waits, and is refused, where that costs no packet. Rounds go in order, and the newest first only while the oldest
 * is running out of time and may yet be served. Failovers never come here.
 */
public final class ClientLimiter {
    /** So many held rounds may be chance, and are no sign that the party asks for more than its share. */
    static final int FEW = 16;

    /** Reports of a queue over this many times what a round has just taken are out of date. */
    private static final int MAX_GROWTH = 8;

    /** Bounds memory. It is as many operations as a client admits, so only a gateway can reach it. */
    private static final int MAX_HELD = 16_384;

    /** Work that sends requests, as the limiter sees it. */
    public interface Round {
        /** Null for a look-up, which can avoid any queue that is not widespread. */
        @Nullable
        Integer leader();

        /** Whether work for that leader meets the same silence as this round, and could not end before it. */
        boolean holdsUp(@Nullable Integer leader);

        /** How many would be refused with it. */
        int operations();

        /** Until its oldest operation times out. */
        long leftNs();

        /** It was held, and now has a place in the window. */
        void go();

        void refuse(long retryAfterNs);
    }

    private final Scheduler scheduler;
    private final Congestion congestion;
    private final Window window;
    private final RetryAfter retries;
    private final StallDetector ofCells = new StallDetector();
    private final StallDetector ofCatalog = new StallDetector();
    private final ArrayDeque<Place> held = new ArrayDeque<>(0);

    /** Held too, but out of the line: behind a cell that is cut off, they would keep rounds from cells that answer. */
    private final List<Place> setAside = new ArrayList<>(0);

    private long recallAtNs;

    /** When a round last ended before it was overdue. */
    private long servedNs;

    private Scheduler.@Nullable Timer review;
    private long reviewAtNs;

    public ClientLimiter(Rpc rpc) {
        this.scheduler = rpc.scheduler();
        this.congestion = rpc.congestion();
        this.window = new Window(scheduler.nowNs(), rpc.random());
        this.servedNs = scheduler.nowNs() - Timeouts.LONGEST_NS;
        this.retries = new RetryAfter(scheduler.nowNs(), rpc.random());
    }

    /** The round may start at once, unless the place is held. Either way it must leave the place. */
    public Place enter(Round round) {
        long nowNs = scheduler.nowNs();
        var place = new Place(round, nowNs);
        if (mayGo(place, held.isEmpty(), nowNs)) {
            admit(place, nowNs);
        } else {
            if (!setAsideIfSilenced(place, nowNs)) {
                held.add(place);
            }
            planReview();
        }
        return place;
    }

    private boolean isCrowded(Place place) {
        return place.leader == null ? congestion.widespreadNs() > 0 : congestion.isCrowded(place.leader);
    }

    private boolean mayGo(Place place, boolean first, long nowNs) {
        // Once it has waited for a queue it waits for the window, or a lull would let a whole backlog go at once.
        place.queued |= isCrowded(place);
        return (!place.queued || (first && window.isOpen(nowNs, congestion.areCallersBlameless())))
                && !isSilenced(place, 0, nowNs);
    }

    private boolean isSilenced(Place place, long forNs, long nowNs) {
        return place.silence.covers(place.leader, place.queued ? delayNs(place) : 0, nowNs - forNs);
    }

    private boolean setAsideIfSilenced(Place place, long nowNs) {
        if (setAside.size() == MAX_HELD || !isSilenced(place, LimiterTimes.LONG_SILENCE_NS, nowNs)) {
            return false;
        }
        if (setAside.isEmpty()) {
            recallAtNs = nowNs + LimiterTimes.REVIEW_EVERY_NS;
        }
        setAside.add(place);
        return true;
    }

    /** Those whose silence has ended get back the places in the line that their ages give them. */
    private void recall(long nowNs) {
        recallAtNs = nowNs + LimiterTimes.REVIEW_EVERY_NS;
        var line = new ArrayList<>(held);
        List<Place> waiting = setAside.stream().filter(Place::isHeld).toList();
        setAside.clear();
        var overdue = new ArrayList<Place>(0);
        for (Place place : waiting) {
            if (isSilenced(place, explainedNs(), nowNs)) {
                overdue.add(place);
            } else {
                (isSilenced(place, LimiterTimes.LONG_SILENCE_NS, nowNs) ? setAside : line).add(place);
            }
        }
        line.sort(Comparator.comparingLong(place -> place.sinceNs - nowNs));
        held.clear();
        held.addAll(line);
        overdue.forEach(place -> tryOutsideWindow(place, nowNs));
    }

    /** How long a silence the queues that were lately reported can explain. */
    private long explainedNs() {
        return LimiterTimes.UNREPORTED_NS + MAX_GROWTH * congestion.longestRecentNs();
    }

    /** No queue explains this silence, and the round's cell may have left the silent nodes. Only asking can tell. */
    private static void tryOutsideWindow(Place place, long nowNs) {
        if (place.isHeld()) {
            place.stage = Stage.STALLED;
            place.sinceNs = nowNs;
            place.round.go();
        }
    }

    private boolean isBacklogged() {
        return !held.isEmpty() && (held.getFirst().queued || held.getLast().queued || isCrowded(held.getLast()));
    }

    private long delayNs(Place place) {
        return place.leader == null
                ? congestion.widespreadNs()
                : congestion.delayNs(List.of(place.leader), 1, Priority.CLIENT);
    }

    /** From 0 to 1. In a crowd even one held round is too many, or the nodes shed, and repeats take up their time. */
    private double behind(long delayNs) {
        double ofCrowd = held.isEmpty() ? 0 : (double) delayNs / LimiterTimes.CROWD_QUEUE_NS;
        return Math.min(1, Math.max((double) held.size() / FEW, ofCrowd));
    }

    private void admit(Place place, long nowNs) {
        place.stage = Stage.UNDER_WAY;
        place.sinceNs = nowNs;
        window.enter();
        place.silence.began(place.round, nowNs);
    }

    private void planReview() {
        long pauseNs = window.pauseLeftNs(scheduler.nowNs());
        reviewIn(pauseNs > 0 ? Math.min(pauseNs, LimiterTimes.REVIEW_EVERY_NS) : LimiterTimes.REVIEW_EVERY_NS);
    }

    private void reviewIn(long waitNs) {
        long atNs = scheduler.nowNs() + waitNs;
        if (!(held.isEmpty() && setAside.isEmpty()) && (review == null || atNs < reviewAtNs)) {
            if (review != null) {
                review.cancel();
            }
            reviewAtNs = atNs;
            review = scheduler.after(waitNs, this::review);
        }
    }

    private void review() {
        review = null;
        long nowNs = scheduler.nowNs();
        if (!setAside.isEmpty() && nowNs - recallAtNs >= 0) {
            recall(nowNs);
        }
        while (!held.isEmpty()) {
            boolean inOrder = !held.getFirst().isLate(nowNs);
            Place next = inOrder ? held.getFirst() : held.getLast();
            boolean waits = next.isHeld() && !mayGo(next, true, nowNs);
            if (waits && !setAsideIfSilenced(next, nowNs)) {
                break;
            }
            if ((inOrder ? held.removeFirst() : held.removeLast()).isHeld() && !waits) {
                retries.served();
                admit(next, nowNs);
                next.round.go();
            }
        }
        // Silence alone may be a cut, which operations wait out.
        if (isBacklogged()) {
            retries.backlogged(held.size(), delayNs(held.getFirst()), nowNs);
        }
        while (!held.isEmpty() && isRefused(held.getFirst(), nowNs)) {
            Place oldest = held.removeFirst();
            if (oldest.isHeld()) {
                oldest.stage = Stage.LEFT;
                oldest.round.refuse(bookRetryNs(oldest.round.operations(), nowNs));
            }
        }
        planReview();
    }

    /** A pace that mending has slowed says nothing of what the nodes can serve once it ends, so no turns are booked by it. */
    private long bookRetryNs(int operations, long nowNs) {
        return congestion.isDemandLight() ? retries.leastHintNs() : retries.bookRetryNs(operations, nowNs);
    }

    private boolean isRefused(Place oldest, long nowNs) {
        // The last one stays until it is late: a driver with one round at a time is no cause of the overload.
        return held.size() > MAX_HELD
                || (held.size() > 1 && retries.refuses(oldest.sinceNs, nowNs))
                || (oldest.queued
                        && oldest.isLate(nowNs)
                        && retries.stands(oldest.sinceNs, nowNs)
                        && !isOverloadOverAt(oldest.sinceNs));
    }

    /** Nodes that have answered at once since before that time show that a cut has followed the queues. */
    private boolean isOverloadOverAt(long atNs) {
        return congestion.isCalmSince(atNs - LimiterTimes.LONG_SILENCE_NS);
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
        private final @Nullable Integer leader;
        private final StallDetector silence;
        /** When it was held, or later when it was let go. */
        private long sinceNs;

        private boolean queued;
        private Stage stage = Stage.HELD;

        private Place(Round round, long sinceNs) {
            this.round = round;
            this.leader = round.leader();
            this.silence = leader == null ? ofCatalog : ofCells;
            this.sinceNs = sinceNs;
        }

        public boolean isHeld() {
            return stage == Stage.HELD;
        }

        /** Behind such a round, all would get their turns just as their time ran out, and none would be answered. */
        private boolean isLate(long nowNs) {
            return isHeld() && round.leftNs() < nowNs - sinceNs;
        }

        /**
         * For work of this age whose time has run out: when to try again, or 0 unless queues may be the cause. Work that was let go
         * may have spent most of its time being held, or being looked up at other nodes.
         */
        public long hintNs(long ageNs) {
            long nowNs = scheduler.nowNs();
            boolean overloaded = (queued && isHeld()) || retries.wasRecent(ageNs, nowNs) || queuesMayExplain(nowNs);
            boolean othersWereServed =
                    (isHeld() || (queued && nowNs - sinceNs < ageNs / 2)) && nowNs - servedNs < ageNs;
            return othersWereServed || (overloaded && !isOverloadOverAt(nowNs - ageNs)) ? bookRetryNs(1, nowNs) : 0;
        }

        /** A short queue somewhere does not explain why a round has been out for seconds. */
        private boolean queuesMayExplain(long nowNs) {
            return congestion.hasHeardOfAQueue() && (isHeld() || nowNs - sinceNs < explainedNs());
        }

        /** A cell that is cut off must not keep the place from others. Those that share its silence still wait. */
        public void stall() {
            if (stage == Stage.UNDER_WAY) {
                leaveWindow();
                stage = Stage.STALLED;
                silence.began(round, sinceNs);
            }
        }

        /** A second call does nothing. */
        public void leave() {
            if (stage == Stage.UNDER_WAY || stage == Stage.STALLED) {
                if (silence.ended(round, isCrowded(this), scheduler.nowNs()) >= LimiterTimes.LONG_SILENCE_NS) {
                    recall(scheduler.nowNs());
                }
                servedNs = stage == Stage.UNDER_WAY ? scheduler.nowNs() : servedNs;
                leaveWindow();
            }
            stage = Stage.LEFT;
        }

        private void leaveWindow() {
            if (isCrowded(this) || !held.isEmpty()) {
                long delayNs = Math.min(delayNs(this), MAX_GROWTH * (scheduler.nowNs() - sinceNs));
                window.adapt(delayNs, behind(delayNs), scheduler.nowNs());
            } else {
                window.adaptToCalm();
            }
            if (stage == Stage.UNDER_WAY) {
                window.leave();
            }
            reviewIn(congestion.areCallersBlameless() ? 0 : window.pauseLeftNs(scheduler.nowNs()));
        }
    }
}
