package dev.tidepool.member;

import dev.tidepool.env.FaultHandler;
import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cells whose work has thrown on this node. Such a replica keeps its rows and refuses all work, so to its cell it
 * is a member that is down. It never says that it has no seat, which would have repair or recovery act on the cell.
 */
public final class Quarantine {
    /** A request that threw is gone by then, and a cell that it hit on four members can fail over again. */
    public static final long HOLD_NS = 30 * Scheduler.SECOND;

    /** Bounds the memory. A fault that is this common is no longer a cell's. */
    private static final int MAX_CELLS = 65_536;

    private final LongConsumer probe;
    private final LongFunction<@Nullable String> names;
    private final Map<Long, String> held = new HashMap<>();
    private final Set<Long> nameless = new HashSet<>();
    private FaultHandler faults = FaultHandler.RETHROW;
    private @Nullable Scheduler scheduler;

    /** The probe throws if the cell's rows cannot be read. So may the look-up of its name. */
    Quarantine(LongConsumer probe, LongFunction<@Nullable String> names) {
        this.probe = probe;
        this.names = names;
    }

    /** Until this is called, every fault is thrown on. */
    public void containWith(FaultHandler handler, Scheduler timers) {
        faults = handler;
        scheduler = timers;
    }

    public boolean holds(long cell) {
        return !held.isEmpty() && held.containsKey(cell);
    }

    public int size() {
        return held.size();
    }

    public List<Long> cells() {
        return List.copyOf(held.keySet());
    }

    /** Whether it holds cells, and each has a row whose head says what it is. */
    public boolean holdsOnlyKnownCells() {
        return !held.isEmpty() && nameless.isEmpty();
    }

    /** The name of one of the cells, or null if there is none. */
    public @Nullable String example() {
        return held.values().stream().findFirst().orElse(null);
    }

    /** The work's result, or the refusal if the cell is quarantined or the work throws. */
    public <T> T call(long cell, Supplier<T> work, T refusal) {
        return Objects.requireNonNullElse(callOrNull(cell, work), refusal);
    }

    public <T> @Nullable T callOrNull(long cell, Supplier<@Nullable T> work) {
        if (holds(cell)) {
            return null;
        }
        try {
            return work.get();
        } catch (RuntimeException | AssertionError fault) {
            add(cell, fault);
            return null;
        }
    }

    /** Runs the work even if the cell is quarantined, as counts and notes must see every row that they can. */
    public void run(long cell, Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | AssertionError fault) {
            add(cell, fault);
        }
    }

    /** For the paths of clients' requests, which catch their own faults so as to make no closure for each. */
    void add(long cell, Throwable fault) {
        if (holds(cell)) {
            return;
        }
        String name = nameOf(cell);
        (held.size() < MAX_CELLS ? faults : FaultHandler.RETHROW)
                .contain("the replica of " + name + " is quarantined", fault);
        held.put(cell, name);
        if (readableName(cell) == null) {
            nameless.add(cell);
        }
        releaseLater(cell);
    }

    /** Reports a fault of another process. This replica is sound, and goes on. */
    void alarm(long cell, String what) {
        faults.contain("the replica of " + nameOf(cell) + " " + what, new IllegalStateException(what));
    }

    private void releaseLater(long cell) {
        if (scheduler != null) {
            scheduler.after(HOLD_NS, () -> {
                try {
                    probe.accept(cell);
                    held.remove(cell);
                    nameless.remove(cell);
                } catch (RuntimeException | AssertionError stillUnreadable) {
                    releaseLater(cell);
                }
            });
        }
    }

    /** The name in the cell's row, or null if it has none that can be read. */
    public @Nullable String readableName(long cell) {
        try {
            return names.apply(cell);
        } catch (RuntimeException | AssertionError unreadable) {
            return null;
        }
    }

    /** Its name, or else its id. */
    public String nameOf(long cell) {
        String name = readableName(cell);
        return name != null ? name : "cell " + HexFormat.of().toHexDigits(cell);
    }
}
