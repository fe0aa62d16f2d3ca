package dev.tidepool.health;

import dev.tidepool.env.Invariant;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * Limits all the background work that one node has under way. A cell or a request takes one place, and places go to the
 * most pressing work first. Late and lost answers shrink the window, so the work backs off from a full link or core
 * wherever that is. See journal/repair-window.md.
 */
public final class WorkWindow {

    /** 20 cells a second, which a link of a few hundred datagrams a second still carries. */
    static final int LEAST = 4;

    static final int FIRST = 64;

    /** 1,280 cells a second, which is about what one loop can drive. */
    static final int MOST = 256;

    /** Work that takes longer waits for some slow node, and must not hold up the work that can do without that node. */
    private static final int MOST_BEATS_HELD = 5;

    /** Once in so many beats the work that has waited longest goes first, so pressing work that keeps failing starves none. */
    private static final int BEATS_PER_FAIR_TURN = 8;

    /** A group's cells share datagrams, so a narrow window starts groups seldom, and only a very narrow one cuts them. */
    private static final int MOST_BEATS_AHEAD = 8;

    /** After so many beats without work, what the window has learned is out of date. */
    private static final int BEATS_REMEMBERED = 25;

    /** Work that makes way for mending takes a fair turn only after so many beats. */
    private static final int MOST_BEATS_MAKING_WAY = 100;

    /** The kinds of work, most pressing first. */
    public enum Rank {
        /** A node wins back its own seats. One request does for hundreds of cells what a swap does for one. */
        REJOIN,
        NO_SLACK,
        LITTLE_SLACK,
        MEND,
        DRAIN,
        CHORE
    }

    private record Answer(long beat, boolean late) {}

    private record Waiter(Rank rank, long number, long firstBeat, int wanted, Consumer<Places> work) {}

    private final Scheduler scheduler;
    private final LoadGauge load;
    private final PriorityQueue<Waiter> waiting =
            new PriorityQueue<>(Comparator.comparing(Waiter::rank).thenComparingLong(Waiter::number));
    private final List<Places> taken = new ArrayList<>(0);

    /** By node, its last answer of the last few beats. */
    private final Map<Integer, Answer> answers = new HashMap<>(0);

    private int size = FIRST;
    private boolean hasShrunk;
    private boolean beating;
    private boolean filling;

    private long waiters;
    private long beats;
    private long lastBusyBeat;

    // When mending was last seen: at all, on a crowded loop, and there of a cell at risk.
    private long mendedNs;
    private long pressedNs;
    private long pressedByRiskNs;

    public WorkWindow(Scheduler scheduler, LoadGauge load) {
        this.scheduler = scheduler;
        this.load = load;
        mendedNs = pressedNs = pressedByRiskNs = scheduler.nowNs() - HealthTimes.PRESSED_NS;
    }

    /** One of this node's cells was found to have dead members, or has had them replaced. Any member may be its driver. */
    public void sawMending(boolean atRisk) {
        long nowNs = scheduler.nowNs();
        mendedNs = nowNs;
        if (load.isCrowded()) {
            pressedNs = nowNs;
            pressedByRiskNs = atRisk ? nowNs : pressedByRiskNs;
            size = Math.max(size, FIRST);
        }
    }

    /**
     * Whether cells are being mended with too little CPU. All answers are then late, and backing off would only leave the
     * cores to work that can wait.
     */
    public boolean isPressed() {
        return scheduler.nowNs() - pressedNs < HealthTimes.PRESSED_NS;
    }

    /** Other nodes drive most of this node's cells, and its lesser work would take their cores. */
    private boolean makesWay(Rank rank) {
        if (rank == Rank.MEND) {
            return scheduler.nowNs() - pressedByRiskNs < HealthTimes.PRESSED_NS / 2;
        }
        return rank.compareTo(Rank.MEND) > 0
                && (isPressed() || scheduler.nowNs() - mendedNs < MOST_BEATS_HELD * HealthTimes.WINDOW_BEAT_NS);
    }

    /** Starts one request in its turn, which may be now. It runs what it is given once it has ended. */
    public void add(Rank rank, Consumer<Runnable> request) {
        add(rank, 1, places -> request.accept(places::endOne));
    }

    /** Starts the work in its turn, which may be now, with at least one place and at most as many as it wants. */
    public void add(Rank rank, int wanted, Consumer<Places> work) {
        Invariant.check(wanted > 0, "work wants no place");
        waiting.add(new Waiter(rank, waiters++, beats, wanted, work));
        if (!beating) {
            beating = true;
            scheduler.after(HealthTimes.WINDOW_BEAT_NS, this::beat);
        }
        fill();
    }

    public void answered(int node, long tookNs) {
        if (beating) {
            answers.put(node, new Answer(beats, tookNs > HealthTimes.WINDOW_BEAT_NS));
        }
    }

    /** A node that should have answered has not. */
    public void missed(int node) {
        answered(node, Long.MAX_VALUE);
    }

    /** For the requests of any work in the window. While some of it is pressing, they do not queue behind clients. */
    public Priority priority() {
        return room(Rank.LITTLE_SLACK) < size ? Priority.CLIENT : Priority.BACKGROUND;
    }

    public int size() {
        return size;
    }

    private void fill() {
        if (!filling) {
            filling = true;
            while (!waiting.isEmpty()
                    && room(waiting.element().rank()) > 0
                    && !makesWay(waiting.element().rank())) {
                start(waiting.remove(), MOST_BEATS_AHEAD * size);
            }
            filling = false;
        }
    }

    /** Work never waits for less pressing work to end. */
    private int room(Rank rank) {
        int room = size;
        for (Places places : taken) {
            room -= places.rank.compareTo(rank) <= 0 ? places.held : 0;
        }
        return room;
    }

    private void start(Waiter waiter, int most) {
        var places = new Places(waiter.rank(), Math.min(waiter.wanted(), most));
        taken.add(places);
        waiter.work().accept(places);
    }

    private void beat() {
        beats++;
        resize();
        if (!taken.isEmpty() || !waiting.isEmpty()) {
            lastBusyBeat = beats;
        } else if (beats - lastBusyBeat >= BEATS_REMEMBERED) {
            size = FIRST;
            hasShrunk = false;
            beating = false;
            return;
        }
        scheduler.after(HealthTimes.WINDOW_BEAT_NS, this::beat);
        free();
        if (beats % BEATS_PER_FAIR_TURN == 0 && !waiting.isEmpty()) {
            Waiter oldest = Collections.min(waiting, Comparator.comparingLong(Waiter::number));
            boolean passes = makesWay(oldest.rank()) && beats - oldest.firstBeat() < MOST_BEATS_MAKING_WAY;
            if (!passes && taken.stream().noneMatch(places -> places.rank == oldest.rank())) {
                waiting.remove(oldest);
                start(oldest, size);
            }
        }
        fill();
    }

    /** At most one window's worth, so work that took more is paid for over several beats. */
    private void free() {
        int left = size;
        for (Places places : taken) {
            int ended = beats - places.firstBeat >= MOST_BEATS_HELD ? places.held : places.held - places.open;
            places.held -= Math.min(ended, left);
            left -= Math.min(ended, left);
        }
        taken.removeIf(places -> places.held <= 0);
    }

    /** A few late nodes are slow or dead themselves, and less work for all the others would not help them. */
    private void resize() {
        answers.values().removeIf(answer -> beats - answer.beat() > MOST_BEATS_AHEAD);
        long late = answers.values().stream().filter(Answer::late).count();
        if (!isPressed() && late > 1 && 3 * late > answers.size()) {
            if (answers.containsValue(new Answer(beats - 1, true))) {
                size = Math.max(LEAST, size / 2);
                hasShrunk = true;
            }
        } else if (size < FIRST || room(Rank.CHORE) <= 0) {
            size = Math.min(MOST, hasShrunk ? size + 1 + size / 8 : 2 * size);
        }
    }

    /** The places that one piece of work was given. */
    public final class Places {
        private final Rank rank;
        private final long firstBeat = beats;
        private final int count;
        private int held;
        private int open;

        private Places(Rank rank, int count) {
            this.rank = rank;
            this.count = count;
            held = count;
            open = count;
        }

        public int count() {
            return count;
        }

        /** The work in one place has ended. A later beat frees the place. */
        public void endOne() {
            open--;
        }

        public void endAll() {
            open = 0;
        }

        /** So many places were not needed, and are free at once. */
        public void giveBack(int unused) {
            open -= unused;
            held -= unused;
            fill();
        }
    }
}
