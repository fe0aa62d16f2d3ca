package dev.tidepool.sim.world;

import dev.tidepool.testing.SimScheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run's clock, chance, network and records. */
public final class World {
    public final SimScheduler clock = new SimScheduler();
    public final SplittableRandom random;
    public final Trace trace;
    public final Wires wires;
    private final Map<String, Long> reached = new TreeMap<>();

    /** Thrown through a process that has just been killed in the middle of a task. An error, so that nothing contains it. */
    static final class Death extends Error {
        private static final long serialVersionUID = 1;

        Death() {
            super(null, null, false, false);
        }
    }

    /** The trace's lines go to the reader, if there is one. */
    public World(long seed, @Nullable Consumer<String> reader) {
        random = new SplittableRandom(seed);
        trace = new Trace(clock, reader);
        wires = new Wires(this);
    }

    /** Counts a rare situation, so that a sweep can tell whether it still gets there. */
    public void reach(String situation) {
        reached.merge(situation, 1L, Long::sum);
    }

    public Map<String, Long> reached() {
        return reached;
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    /** Returns whether the condition came true within the limit. */
    public boolean runUntil(BooleanSupplier condition, long limitNs) {
        long endNs = clock.nowNs() + limitNs;
        while (true) {
            try {
                return clock.runUntil(condition, endNs - clock.nowNs());
            } catch (Death death) {
                reach("fault: death between two disk steps");
            }
        }
    }

    /** Makes a call that must end, and runs the world until it has. */
    public <T> T await(String what, long limitNs, Consumer<Consumer<T>> call) {
        var results = new ArrayList<T>();
        call.accept(results::add);
        Delay.unless(runUntil(() -> !results.isEmpty(), Delay.limit(limitNs)), "%s never ended", what);
        return results.get(0);
    }

    public void atRandomMoments(long count, long withinNs, Runnable task) {
        for (long i = 0; i < count; i++) {
            clock.after(random.nextLong(withinNs), task);
        }
    }

    public boolean chance(double share) {
        return share > 0 && random.nextDouble() < share;
    }

    /** As likely in each order of magnitude as in any other. */
    public long anyScale(long least, long most) {
        return (long) (least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    /** Zero in half of the runs, since one kind of fault can hide the bugs that another would show. */
    public double noneOrUpTo(double most) {
        return random.nextBoolean() ? 0 : random.nextDouble(most);
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public <T> List<T> pick(int count, Collection<T> choices) {
        var left = new ArrayList<T>(choices);
        var picked = new ArrayList<T>();
        while (picked.size() < count && !left.isEmpty()) {
            picked.add(left.remove(random.nextInt(left.size())));
        }
        return picked;
    }
}
