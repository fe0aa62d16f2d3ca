package dev.tidepool.sim.world;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replica;
import dev.tidepool.store.DiskException;
import dev.tidepool.store.DiskVerdict;
import dev.tidepool.store.LogStore;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.store.Trust;
import dev.tidepool.testing.SimDisk;
import dev.tidepool.testing.SimStorage;
import dev.tidepool.wire.WireReader;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's disk and mark, and the process that runs on them, if any. */
public final class Machine {
    private static final long CLUSTER = 1;

    public final int id;
    private final World world;
    private final Program program;
    private SimStorage storage;
    private Wires.@Nullable Port port;
    private @Nullable LogStore store;
    private @Nullable Trust trust;
    private @Nullable Map<String, byte[]> backup;
    private long longestSyncNs = Scheduler.MS;
    private int stepsToLive;
    private Runnable onDeath = () -> {};
    private boolean rolledBack;
    private boolean diskChanged;
    private boolean destroyed;

    /** What a node runs. */
    public interface Program {
        /** Returns what the process makes of its disk. */
        Trust start(Wires.Port port, Store store);
    }

    public Machine(World world, int id, Program program) {
        this.id = id;
        this.world = world;
        this.program = program;
        storage = newStorage();
    }

    private SimStorage newStorage() {
        var made = new SimStorage(CLUSTER, id, world.random);
        made.disk().setSyncNs(() -> world.random.nextLong(longestSyncNs / 10, longestSyncNs));
        made.disk().beforeEachStep(this::step);
        made.mark().beforeEachStep(this::step);
        return made;
    }

    /** The running process's store, or null. */
    public @Nullable Store store() {
        return store;
    }

    /** How far it can be trusted with a seat; void if it does not run, or does not hold the seat. */
    public Standing standing(long cell, Seat seat) {
        byte[] row = store == null ? null : store.get(Table.REPLICAS, cell);
        boolean held = row != null
                && Replica.decode(row).grants().stream()
                        .anyMatch(
                                grant -> grant.incarnation() == seat.incarnation() && grant.serial() == seat.serial());
        if (!held) {
            return Standing.VOID;
        }
        Fill fill = refillOf(Replica.decode(row).state(), seat);
        if (fill.isNone()) {
            return trust.standing(seat.incarnation(), seat.serial());
        }
        // The seat is now that of the disk which refilled it, even if the disk that granted it has come back.
        return fill.seated() ? trust.standing(fill.holder()).orWorse(Standing.INTACT) : Standing.VOID;
    }

    /** A fill excuses nothing on a machine that has kept its disk. */
    private Fill refillOf(@Nullable CellState state, Seat seat) {
        boolean named = state != null && seat.equals(state.membership().seatOf(id));
        byte[] row = named && diskChanged ? store.get(Table.FILLS, state.cell()) : null;
        return row == null
                ? Fill.NONE
                : new WireReader(row).whole(Fills::read).in(state.generation()).of(id);
    }

    public boolean isUp() {
        return store != null;
    }

    /** Whether its disk has ever gone back in time with no mark that proves it. */
    public boolean wasRolledBack() {
        return rolledBack;
    }

    public boolean hasKeptItsDisk() {
        return !diskChanged;
    }

    /** Does nothing if it runs already. It stays down if its disk fails, or it dies while starting. */
    public void start() {
        if (isUp() || destroyed) {
            return;
        }
        Wires.Port started = world.wires.start(id);
        port = started;
        try {
            store = storage.open(started.loop);
            world.trace.note("%d starts: %s, incarnation %d", id, store.verdict(), store.incarnation());
            world.reach("start: " + store.verdict());
            trust = program.start(started, store);
        } catch (DiskException | World.Death failure) {
            world.reach("start: cut short");
            kill();
        }
    }

    public void kill() {
        if (port != null) {
            world.trace.note("%d is killed", id);
            port.loop.kill();
        }
        port = null;
        store = null;
        stepsToLive = 0;
    }

    /** It never starts again. */
    public void destroy() {
        world.trace.note("%d dies for good", id);
        destroyed = true;
        kill();
    }

    public void losePower() {
        kill();
        world.trace.note("%d loses power", id);
        storage.losePower();
    }

    /** Kills the process just before one of its next writes, syncs or changes of the mark. */
    public void dieAtStep(int steps, Runnable then) {
        stepsToLive = steps;
        onDeath = then;
    }

    private void step() {
        if (stepsToLive > 0 && --stepsToLive == 0) {
            kill();
            world.clock.after(0, onDeath);
            throw new World.Death();
        }
    }

    public void pause() {
        if (port != null) {
            port.loop.pause();
        }
    }

    public void resume() {
        if (port != null) {
            port.loop.resume();
        }
    }

    public void setLongestSyncNs(long syncNs) {
        longestSyncNs = syncNs;
    }

    public void setDiskFault(SimDisk.Fault fault) {
        storage.disk().setFault(fault);
    }

    /** Kills the process, and lets the kernel forget what failed syncs left in its cache. */
    public void dropCache() {
        kill();
        storage.disk().evictAbandoned();
    }

    /** Ends every fault of the machine but its disk's past, and has it running. */
    public void mend() {
        stepsToLive = 0;
        longestSyncNs = Scheduler.MS;
        setDiskFault(SimDisk.Fault.NONE);
        resume();
        start();
    }

    /** An honest operator: says that the disk was never restored, if that is so. */
    public void vouch() {
        if (store != null && !rolledBack && port != null) {
            world.trace.note("%d is vouched for", id);
            Trust vouchedFor = trust;
            port.loop.after(0, vouchedFor::vouch);
        }
    }

    public void backUp() {
        backup = storage.disk().snapshot();
    }

    public void wipe() {
        alterDisk(false, disk -> disk.restore(Map.of()));
    }

    /** Puts the last backup back. If the machine reboots too, nothing shows that. */
    public void restore(boolean reboot) {
        if (backup != null) {
            alterDisk(reboot, disk -> disk.restore(backup));
            // The mark of a later run or of another log exposes nothing, so the old rows are kept.
            rolledBack |= store != null && (store.mayBeOld() || store.verdict() == DiskVerdict.NO_MARK);
        }
    }

    /** Boots an image of the disk in the machine's place. The task puts the original back, with its mark. */
    public Runnable replaceWithClone() {
        kill();
        rolledBack = true;
        world.trace.note("%d is cloned", id);
        return replaceWith(storage.disk().snapshot());
    }

    /** The same with an empty disk. */
    public Runnable replaceWithEmptyDisk() {
        kill();
        world.trace.note("%d gets an empty disk", id);
        return replaceWith(Map.of());
    }

    private Runnable replaceWith(Map<String, byte[]> image) {
        SimStorage original = storage;
        diskChanged = true;
        storage = newStorage();
        storage.disk().restore(image);
        mend();
        return () -> {
            kill();
            storage = original;
            world.trace.note("%d is the original again", id);
            mend();
        };
    }

    /** Flips a bit. With no mark, damage near the log's end looks like a torn write, and so is a rollback. */
    public void damage(boolean reboot) {
        alterDisk(reboot, SimDisk::corrupt);
    }

    private void alterDisk(boolean reboot, Consumer<SimDisk> change) {
        kill();
        if (reboot) {
            losePower();
            rolledBack = true;
        } else {
            mend(); // A machine that is down after a power cut has no mark yet.
            kill();
        }
        change.accept(storage.disk());
        diskChanged = true;
        mend();
    }
}
