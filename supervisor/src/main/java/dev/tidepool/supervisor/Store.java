package dev.tidepool.supervisor;

import dev.tidepool.supervisor.Order.State;
import java.util.function.Consumer;

/** One copy's disk and driver. They get one task at a time, and nothing counts until it is done. */
final class Store {
    private final World world;
    private long freeAtMs;
    private long failedAtMs;
    private long nextProofMs;
    private boolean proved;

    /** The last step. The driver works in the subfolder from its opening until the next fence. */
    private Incoming incoming = Incoming.CLEAR;

    /** Whether that subfolder may be left over. */
    boolean mustClear = true;

    /** Whether the last save failed. */
    boolean cannotSave;

    Saved saved;
    State state = State.fenced(0);

    /** Whether the driver may be doing anything at all with the copy, as at a start or after a failure. */
    boolean mustFence = true;

    Store(Saved saved, World world) {
        this.saved = saved;
        this.world = world;
    }

    boolean busy() {
        return world.nowMs() < freeAtMs;
    }

    boolean whole() {
        return saved.whole() && isIntact();
    }

    boolean isIntact() {
        return state.size() != 0 && !state.altered() && (saved.size() == 0 || saved.size() == state.size());
    }

    /** Whether it has blocks that may once have been whole. Those that have lost their state count too. */
    boolean hasBlocks() {
        return state.size() != 0 && !saved.isUnfinished();
    }

    /** Whether it serves or receives. */
    boolean open() {
        return state.port() != 0;
    }

    void save(Saved next) {
        save(next, () -> {});
    }

    void save(Saved next, Runnable ifDone) {
        freeAtMs = Long.MAX_VALUE;
        world.save(next, synced -> {
            end(synced);
            cannotSave = !synced;
            if (synced) {
                saved = next;
                ifDone.run();
            }
        });
    }

    /** Runs the task if the disk has just synced a save. A failure changes nothing, so it needs no fence. */
    void prove(boolean needsRoom, Runnable ifDone) {
        if (world.nowMs() >= nextProofMs) {
            freeAtMs = Long.MAX_VALUE;
            Consumer<Boolean> done = synced -> {
                freeAtMs = 0;
                nextProofMs = world.nowMs() + Copy.RETRY_MS;
                proved = synced;
                prove(needsRoom, ifDone);
            };
            if (needsRoom) {
                world.saveAnew(saved, done);
            } else {
                world.save(saved, done);
            }
        } else if (proved) {
            ifDone.run();
        }
    }

    /** Makes a copy of zeros, beside any former one. The state comes first, as blocks without one could never be proven deleted. */
    void create(long firstEpoch, long size, Runnable ifDone) {
        Runnable create = () -> drive(new Order.Create(size), ifDone);
        if (hasBlocks()) {
            save(saved, () -> arrange(Incoming.OPEN, create)); // A failed save may have reached the disk.
        } else {
            save(saved.withPartialBlocks(firstEpoch), create);
        }
    }

    /** The copy that the driver works on is whole, so it takes the place of any former one. */
    void keep(Saved next) {
        if (incoming == Incoming.OPEN) {
            arrange(Incoming.KEEP, () -> save(next));
        } else {
            save(next);
        }
    }

    /** The state comes first, as a failed save that called the blocks whole may have reached the disk. */
    void drop(Saved after) {
        Runnable drop = () ->
                save(saved.withBlocks(saved.firstEpoch(), false), () -> drive(new Order.Drop(), () -> save(after)));
        if (!hasBlocks()) {
            drop.run();
            return;
        }
        freeAtMs = Long.MAX_VALUE;
        world.discard(done -> {
            end(done);
            if (done) {
                drop.run();
            }
        });
    }

    void clear() {
        arrange(Incoming.CLEAR, () -> mustClear = false);
    }

    void drive(Order order, Runnable ifDone) {
        freeAtMs = Long.MAX_VALUE;
        world.drive(order, incoming != Incoming.CLEAR, answer -> {
            boolean done = answer != null && order.leads(state, answer);
            end(done);
            if (answer != null && !done) {
                world.log("the driver answered " + order.getClass().getSimpleName() + " with " + answer
                        + ", so the copy is fenced");
            } else if (answer != null) {
                state = answer;
                if (order instanceof Order.Fence && incoming != Incoming.CLEAR) {
                    leaveIncoming(ifDone);
                } else {
                    ifDone.run();
                }
            }
        });
    }

    private void leaveIncoming(Runnable then) {
        boolean kept = incoming == Incoming.KEEP;
        incoming = Incoming.CLEAR;
        mustClear = true;
        if (kept) {
            then.run();
        } else {
            drive(new Order.Fence(false), then); // It tells the size of the former blocks.
        }
    }

    private void arrange(Incoming step, Runnable ifDone) {
        freeAtMs = Long.MAX_VALUE;
        world.arrange(step, done -> {
            end(done);
            if (done) {
                incoming = step;
                ifDone.run();
            }
        });
    }

    private void end(boolean done) {
        freeAtMs = 0;
        if (!done) {
            mustFence = true;
            freeAtMs = Math.max(world.nowMs(), failedAtMs + Copy.RETRY_MS);
            failedAtMs = freeAtMs;
        }
    }
}
