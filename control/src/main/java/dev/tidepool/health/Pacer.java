package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.PassPace;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RpcTimes;
import dev.tidepool.rpc.WaveGauge;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Says when each piece of a node's background work may start. A piece pays with a pause before it, which grows with the
 * node's load. No time counts while its rank makes way for failovers or for more pressing work. See journal/one-pacer.md.
 */
public final class Pacer {
    /** An idle loop sleeps in whole milliseconds, so its timers run about this late. */
    private static final double CALM_NS = MS / 2.0;

    private static final double MOST_SLOWDOWN = 1_000;
    /** A pass may find cells that lack members, and a lost cell is worse than a queue. */
    private static final double MOST_SLOWDOWN_OF_A_PASS = 100;

    /** In cells a second. A large node's driver goes faster than this only while it has time to spare. */
    private static final double SURE_MENDING_RATE = 1_280;

    /** So 5,000 seats are still whole 10 s after one death. */
    private static final double MOST_SLOWDOWN_OF_MENDING = 3;

    private static final double MOST_SLOWDOWN_AFTER_SEVERAL_DEATHS = 10;
    /** In cells a second. The load may be a neighbour's, and would then never end. */
    private static final double LEAST_DRAIN_RATE = 32;

    private static final double STRAIN_HALF_LIFE_NS = SECOND / 2.0;
    /** Longer than a row of deaths, which catalog writes alone can make outrun repair. */
    private static final long LONGEST_WAIT_FOR_MENDING_NS = 30 * SECOND;

    /** Clients make way for no longer, since some cells may never be mended. */
    private static final long AFTER_A_DEATH_NS = 10 * SECOND;

    private static final long LATE_ANSWER_NS = 100 * MS;
    private static final double MOST_LATE_SHARE = 0.15;
    private static final int ANSWERS_AVERAGED = 16;
    private static final double SLOWDOWN_IF_ANSWERS_ARE_LATE = 32;
    private static final long TICK_NS = 20 * MS;
    private static final long LONGEST_TICK_NS = 200 * MS;
    /** A calm turn takes about half a millisecond. */
    private static final int TURNS_IN_ONE = 8;

    private static final int PASS_SLICE_ROWS = 256;

    /** The kinds of work, most pressing first. */
    public enum Rank {
        /** The cell would stop with one more loss. Such work waits for nothing. */
        NO_SLACK(0),
        /** It needs no turn here, and is only {@linkplain #saw seen}. One request does for hundreds of cells what a swap does for one. */
        REFILL(0),
        LITTLE_SLACK(15 * SECOND),
        MEND(15 * SECOND),
        /** A rack's storm lasts 10 s and its death is known after 2, so the wait sees the storm out. */
        DRAIN(8_500 * MS),
        CHORE(60 * SECOND);

        /** After making way for so long, it runs for three fifths as long, so nothing starves. */
        private final long longestWaitNs;

        Rank(long longestWaitNs) {

            this.longestWaitNs = longestWaitNs;
        }

        private boolean mends() {
            return compareTo(MEND) <= 0;
        }
    }

    private record Piece(double cells, double cellsPerSecond, Runnable work) {}

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final LoadGauge load;
    private final WaveGauge waves;
    private final Map<Rank, Line> lines = new EnumMap<>(Rank.class);
    private Scheduler.@Nullable Timer timer;
    private long tickAtNs;
    private long tickedNs;
    private double lateShare;
    private long answeredNs;
    private long answeredLateNs;
    private long deathNs;
    /** The greatest slowdown of the last moments. A busy loop has lulls, in which all work would start. */
    private double strain = 1;

    public Pacer(Scheduler scheduler, RandomGenerator random, LoadGauge load, WaveGauge waves) {
        this.scheduler = scheduler;
        this.random = random;
        this.load = load;
        this.waves = waves;
        deathNs = scheduler.nowNs() - AFTER_A_DEATH_NS;
        answeredLateNs = scheduler.nowNs() - HealthTimes.PRESSED_NS;
        for (Rank rank : Rank.values()) {
            lines.put(rank, new Line(rank));
        }
    }

    /** Starts work on so many cells in its turn, and never within this call. The rate is that of a calm node. */
    public void add(Rank rank, int cells, double cellsPerSecond, Runnable work) {
        line(rank).add(cells, cellsPerSecond, work);
    }

    /** Runs the task once its rank need not make way. */
    public void whenFree(Rank rank, Runnable task) {
        add(rank, 0, 1, task);
    }

    /** One of this node's cells needs such work, or has had it. Other nodes drive most of it, and may share these cores. */
    public void saw(Rank rank) {
        Line line = line(rank);
        line.seenNs = scheduler.nowNs();
        if (rank == Rank.REFILL ? load.lacksCores() : load.isCrowded()) {
            line.pressedNs = line.seenNs;
        }
    }

    /**
     * Whether cells are being mended with too little CPU, and must not leave it to clients. All answers are then late, and
     * backing off would only feed work that can wait. In a storm that holds only for cells with no slack.
     */
    public boolean isPressed() {
        return line(Rank.NO_SLACK).wasPressed(HealthTimes.PRESSED_NS)
                || (!isInStorm()
                        && (line(Rank.LITTLE_SLACK).wasPressed(HealthTimes.PRESSED_NS)
                                || line(Rank.MEND).wasPressed(HealthTimes.PRESSED_NS)));
    }

    public void sawDeath() {
        deathNs = scheduler.nowNs();
    }

    /**
     * Whether a node has just died, and repair's partners answer late, or cells at risk meet a crowded loop. Never in or
     * just after a storm, whose attaches and checks would be held back with the ordinary work.
     */
    public boolean meetsFullCores() {
        if (scheduler.nowNs() - deathNs >= AFTER_A_DEATH_NS || waves.agoNs() < 3 * RpcTimes.LULL_NS) {
            return false;
        }
        return line(Rank.NO_SLACK).wasPressed(HealthTimes.PRESSED_NS)
                || line(Rank.LITTLE_SLACK).wasPressed(HealthTimes.PRESSED_NS)
                || scheduler.nowNs() - answeredLateNs < HealthTimes.PRESSED_NS;
    }

    /** A calm loop may drive work that lands on full cores or links, and sees that only in its answers. */
    public void answeredAfter(long tookNs) {
        lateShare += ((tookNs > LATE_ANSWER_NS ? 1 : 0) - lateShare) / ANSWERS_AVERAGED;
        answeredNs = scheduler.nowNs();
        answeredLateNs = areAnswersLate() ? answeredNs : answeredLateNs;
    }

    /** A few late nodes are slow or dead themselves, and less work for all the others would not help them. */
    private boolean areAnswersLate() {
        return lateShare > MOST_LATE_SHARE && scheduler.nowNs() - answeredNs < HealthTimes.PRESSED_NS;
    }

    /** For repair's requests. While cells are at risk, they do not queue behind clients. */
    public Priority priority() {
        return line(Rank.NO_SLACK).wasSeen(SECOND) || line(Rank.LITTLE_SLACK).wasSeen(SECOND)
                ? Priority.CLIENT
                : Priority.BACKGROUND;
    }

    /** 1 on a calm node. It is steep, so that work settles at a short queue whatever the machine can do. */
    public double slowdown() {
        return Math.max(1, Math.min(Math.pow(load.lateNs() / CALM_NS, 2), MOST_SLOWDOWN));
    }

    /** How much pressing work to do in one turn. On a busy core each further turn costs a wait, which only a failover is worth. */
    public int perTurn(int ifCalm) {
        return load.lacksCores() && !isInStorm() ? TURNS_IN_ONE * ifCalm : ifCalm;
    }

    /** Whether a refill lacks cores, so that even cells at risk make way. */
    public boolean awaitsRefill() {
        return line(Rank.REFILL).wasPressed(HealthTimes.PRESSED_NS / 2);
    }

    public boolean isInStorm() {
        return waves.stormLeftNs() > 0;
    }

    /** Whether failovers are coming in just now. */
    public boolean isAtCrest() {
        return waves.isAtCrest();
    }

    /** Runs the next slice of a pass, after the pause that it costs at this load, or the least pause. */
    public void pause(long leastNs, long costNs, Runnable next) {
        if (load.isCrowded() && line(Rank.REFILL).wasPressed(HealthTimes.PRESSED_NS)) {
            whenFree(Rank.MEND, next); // Any pause is shorter than such a loop's wait for a core.
        } else {
            after(Math.max(leastNs, (long) (costNs * Math.min(slowdown(), MOST_SLOWDOWN_OF_A_PASS))), next);
        }
    }

    /** For a pass that nobody waits for, but that helps in a storm. It takes about a tenth of a calm loop. */
    public PassPace inBackground() {
        return slice -> pause(Pauses.BACKGROUND_SLICE_NS, MS / 2, () -> slice.accept(PASS_SLICE_ROWS));
    }

    /** All ranks share one timer, since wake-ups are a good part of a crowded core's work. */
    private void tickIn(long delayNs) {
        if (timer == null || tickAtNs - scheduler.nowNs() > delayNs) {
            if (timer != null) {
                timer.cancel();
            }
            tickAtNs = scheduler.nowNs() + delayNs;
            timer = after(delayNs, this::tick);
        }
    }

    private void tick() {
        timer = null;
        strain = Math.max(
                slowdown(), strain * StrictMath.pow(0.5, Math.abs(scheduler.nowNs() - tickedNs) / STRAIN_HALF_LIFE_NS));
        strain = Math.max(strain, areAnswersLate() ? SLOWDOWN_IF_ANSWERS_ARE_LATE : 1);
        tickedNs = scheduler.nowNs();
        long nextNs = Long.MAX_VALUE;
        for (Line line : lines.values()) {
            nextNs = Math.min(nextNs, line.advance());
        }
        if (nextNs != Long.MAX_VALUE) {
            tickIn(nextNs);
        }
    }

    /** A timer that also feeds the gauge, which is thus freshest while there is work to pace. */
    private Scheduler.Timer after(long delayNs, Runnable task) {
        long dueNs = scheduler.nowNs() + delayNs;
        return scheduler.after(delayNs, () -> {
            load.sample(scheduler.nowNs() - dueNs);
            task.run();
        });
    }

    private Line line(Rank rank) {
        return Objects.requireNonNull(lines.get(rank));
    }

    /** The pieces of one rank, which pay in turn. */
    private final class Line {
        private final Rank rank;
        private final ArrayDeque<Piece> pieces = new ArrayDeque<>(0);
        private long paidNs;
        private long paidUntilNs;

        private long seenNs = scheduler.nowNs() - 1_000 * SECOND;
        private long pressedNs = seenNs;
        private long waitedFromNs = seenNs;
        private long startedNs = seenNs;

        Line(Rank rank) {
            this.rank = rank;
        }

        void add(int cells, double cellsPerSecond, Runnable work) {
            // The first pays a random share, so that drivers which hear the same news do not fall into step.
            boolean isFirst = pieces.isEmpty() && scheduler.nowNs() - startedNs > SECOND;
            pieces.add(new Piece(cells * (isFirst ? random.nextDouble() : 1), cellsPerSecond, work));
            if (pieces.size() == 1) {
                // A piece that follows at once has the change of the last, or each tick's delay would slow the work.
                paidNs = scheduler.nowNs() - startedNs < LONGEST_TICK_NS ? paidNs + scheduler.nowNs() - startedNs : 0;
                paidUntilNs = scheduler.nowNs();
                tickIn(TICK_NS);
            }
        }

        /** Starts the pieces that have paid. Returns how long the next is likely to take. */
        long advance() {
            boolean waits = pieces.isEmpty() || waits();
            paidNs += waits ? 0 : scheduler.nowNs() - paidUntilNs;
            paidUntilNs = scheduler.nowNs();
            while (!waits && !pieces.isEmpty() && paidNs >= pauseNs(pieces.element())) {
                paidNs = Math.min(paidNs - pauseNs(pieces.element()), 2 * TICK_NS);
                startedNs = scheduler.nowNs();
                scheduler.soon(pieces.remove().work());
            }
            if (pieces.isEmpty()) {
                return Long.MAX_VALUE;
            }
            // Mending looks often, to use a storm's lulls. On crowded cores those looks would take what the swaps need.
            boolean looksOften = rank.mends() && (isInStorm() || !load.isCrowded());
            long leftNs = waits ? (looksOften ? 0 : LONGEST_TICK_NS) : pauseNs(pieces.element()) - paidNs;
            return Math.max(TICK_NS, Math.min(leftNs, looksOften ? TICK_NS * 2 : LONGEST_TICK_NS));
        }

        private long pauseNs(Piece piece) {
            double least = rank == Rank.DRAIN ? Math.min(piece.cellsPerSecond, LEAST_DRAIN_RATE) : 0;
            double sure = rank == Rank.MEND ? Math.min(piece.cellsPerSecond, SURE_MENDING_RATE) : piece.cellsPerSecond;
            double most = isInStorm() ? sure : piece.cellsPerSecond;
            double rate = Math.max(least, Math.max(sure / mostSlowdown(), most / strain));
            return (long) (piece.cells / rate * SECOND);
        }

        private double mostSlowdown() {
            if (!rank.mends()) {
                return MOST_SLOWDOWN;
            }
            if (rank == Rank.NO_SLACK || (rank == Rank.LITTLE_SLACK && !isInStorm())) {
                return 1;
            }
            if (isInStorm()) {
                boolean followsSeveralDeaths = line(Rank.LITTLE_SLACK).wasSeen(rank.longestWaitNs);
                return followsSeveralDeaths ? MOST_SLOWDOWN_AFTER_SEVERAL_DEATHS : MOST_SLOWDOWN_OF_MENDING;
            }
            return MOST_SLOWDOWN_OF_MENDING;
        }

        private boolean waits() {
            if (rank == Rank.NO_SLACK || !makesWay()) {
                return rank != Rank.NO_SLACK && isAtCrest();
            }
            long nowNs = scheduler.nowNs();
            long longestNs = Math.max(
                    rank.longestWaitNs, !rank.mends() && seesMorePressingWork() ? LONGEST_WAIT_FOR_MENDING_NS : 0);
            if (nowNs - waitedFromNs >= longestNs * 8 / 5) {
                waitedFromNs = nowNs;
            }
            return nowNs - waitedFromNs < longestNs;
        }

        /** Work that does not mend also sits out the lulls between waves, since the next would meet what it had begun. */
        private boolean makesWay() {
            return seesMorePressingWork()
                    || (!rank.mends() && waves.agoNs() < (rank == Rank.CHORE ? 3 : 1) * RpcTimes.LULL_NS);
        }

        /** Mending makes way only if cores are short, and that of cells at risk only for a refill. */
        private boolean seesMorePressingWork() {
            long withinNs = HealthTimes.PRESSED_NS / (rank.mends() ? 2 : 1);
            if (rank == Rank.LITTLE_SLACK || line(Rank.REFILL).wasPressed(withinNs)) {
                return line(Rank.REFILL).wasPressed(withinNs);
            }
            for (Rank other : List.of(Rank.NO_SLACK, Rank.LITTLE_SLACK, Rank.MEND)) {
                Line seen = line(other);
                boolean isShortOfCores = seen.wasPressed(withinNs) || (seen.wasSeen(withinNs) && areAnswersLate());
                if (other.compareTo(rank) < 0 && (isShortOfCores || (!rank.mends() && seen.wasSeen(SECOND)))) {
                    return true;
                }
            }
            return false;
        }

        boolean wasSeen(long withinNs) {
            return scheduler.nowNs() - seenNs < withinNs;
        }

        boolean wasPressed(long withinNs) {
            return scheduler.nowNs() - pressedNs < withinNs;
        }
    }
}
