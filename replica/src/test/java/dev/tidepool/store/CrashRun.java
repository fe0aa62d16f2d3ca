package dev.tidepool.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.testing.Seeds;
import dev.tidepool.testing.SimDisk;
import dev.tidepool.testing.SimScheduler;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A seeded workload on one store, with a record of every change, to judge what each restart recovers. */
final class CrashRun {
    private static final int KEYS = 60;
    /** These rows are large, and change a little at a time. */
    private static final int LARGE_KEYS = 2;

    final SimScheduler time = new SimScheduler();
    final SplittableRandom random;
    final SimStorage storage;
    LogStore store;
    long steps;

    /** Whether all that was exposed had been synced when the latest turn began, and nothing was exposed since. */
    boolean exposureSynced = true;

    private final List<Change> history = new ArrayList<>();
    private final Map<Integer, Standing> standings = new LinkedHashMap<>();
    private SimScheduler.Party process = time.party();
    private int exposed;
    private long exposedPosition;
    private int durable;
    private long crashAtStep = -1;

    /** Thrown from inside the disk or the mark, where a process could be killed. */
    static final class Killed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private record Row(Table table, long key) {}

    private record Change(Row row, @Nullable Bytes value) {}

    CrashRun(long seed) {
        random = new SplittableRandom(Seeds.shifted(seed));
        storage = new SimStorage(1, 1, random);
        storage.disk().setSyncNs(() -> random.nextLong(8 * Scheduler.MS));
        store = storage.open(process);
        standings.put(store.incarnation(), Standing.CURRENT);
        Runnable step = () -> {
            if (steps++ == crashAtStep) {
                throw new Killed();
            }
        };
        storage.disk().beforeEachStep(step);
        storage.mark().beforeEachStep(step);
    }

    void crashIn(long stepsFromNow) {
        crashAtStep = steps + stepsFromNow;
    }

    void cancelCrash() {
        crashAtStep = -1;
    }

    /** Returns false if the process was killed. */
    boolean work(int turns) {
        try {
            for (int turn = 0; turn < turns; turn++) {
                exposureSynced = store.isDurable(exposedPosition);
                if (store.fault() == null) {
                    changeAndWait();
                }
                time.runFor(random.nextInt(30) == 0 ? Scheduler.SECOND : random.nextLong(4 * Scheduler.MS));
            }
            return true;
        } catch (Killed killed) {
            return false;
        }
    }

    private void changeAndWait() {
        for (int left = random.nextInt(6); left > 0; left--) {
            var row = new Row(random.nextBoolean() ? Table.REPLICAS : Table.PLEDGES, random.nextInt(KEYS));
            if (random.nextInt(4) == 0) {
                history.add(new Change(row, null));
                store.remove(row.table, row.key);
            } else if (row.key < LARGE_KEYS) {
                byte[] value = PatchTest.edited(store.get(row.table, row.key), random);
                history.add(new Change(row, Bytes.wrap(value)));
                store.amend(row.table, row.key, value);
            } else {
                var value = new byte[random.nextInt(200) == 0 ? 10_000 : 8 + random.nextInt(300)];
                random.nextBytes(value);
                history.add(new Change(row, Bytes.wrap(value)));
                store.put(row.table, row.key, value);
            }
        }
        int count = history.size();
        switch (random.nextInt(3)) {
            case 0 -> {
                exposedPosition = store.position();
                exposureSynced = false;
                store.expose();
                exposed = count;
            }
            case 1 -> store.whenDurable(() -> durable = Math.max(durable, count));
            default -> {}
        }
    }

    /** Checks that a mended disk ends the fault, saves everything, and leaves the store with nothing to do. */
    void settle() {
        cancelCrash();
        storage.disk().setFault(SimDisk.Fault.NONE);
        int count = history.size();
        store.whenDurable(() -> durable = count);
        assertThat(time.runUntil(time::idle, 60 * Scheduler.SECOND))
                .as("comes to rest")
                .isTrue();
        assertThat(store.fault()).isNull();
        assertThat(durable).isEqualTo(count);
    }

    void kill() {
        process.kill();
    }

    /** Returns false if the process was killed, or the disk failed, before it had started. */
    boolean start() {
        process.kill();
        process = time.party();
        try {
            store = storage.open(process);
            if (store.fault() != null) {
                // It promises nothing yet, and its tries at mending must do no harm.
                time.runFor(Scheduler.SECOND);
            }
            if (store.fault() != null) {
                process.kill();
                return false;
            }
            return true;
        } catch (Killed | DiskException stopped) {
            process.kill();
            return false;
        }
    }

    /** Checks all that a start promises when the disk is the node's own. */
    void checkRecovery(boolean markWasLost) {
        assertThat(store.verdict().keepsData()).as("%s", store.verdict()).isTrue();
        boolean carriesOn = standings.get(store.incarnation()) == Standing.CURRENT;
        standings.replaceAll((incarnation, old) ->
                markWasLost ? Standing.SUSPECT : old == Standing.CURRENT && !carriesOn ? Standing.INTACT : old);
        standings.forEach((incarnation, expected) ->
                assertThat(store.standing(incarnation)).isEqualTo(expected));
        standings.put(store.incarnation(), Standing.CURRENT);

        int recovered = recoveredPrefix();
        assertThat(recovered)
                .as("changes recovered")
                .isGreaterThanOrEqualTo(carriesOn ? Math.max(exposed, durable) : durable);
        history.subList(recovered, history.size()).clear();
        exposed = recovered;
        durable = recovered;
    }

    int durable() {
        return durable;
    }

    /** The most changes after which the tables were as they are now, or -1 if they never were. */
    int recoveredPrefix() {
        var found = new HashMap<Row, Bytes>();
        for (Table table : Table.values()) {
            store.scan(table, 0, Integer.MAX_VALUE, (key, value) -> found.put(new Row(table, key), Bytes.wrap(value)));
        }
        var differing = new HashSet<>(found.keySet());
        int longest = differing.isEmpty() ? 0 : -1;
        for (int count = 1; count <= history.size(); count++) {
            Change change = history.get(count - 1);
            if (Objects.equals(found.get(change.row), change.value)) {
                differing.remove(change.row);
            } else {
                differing.add(change.row);
            }
            longest = differing.isEmpty() ? count : longest;
        }
        return longest;
    }
}
