package dev.tidepool.server.supervisor;

import dev.tidepool.server.supervisor.Order.State;

/** One copy's disk and driver. They get one task at a time, and nothing counts until it is done. */
final class Store {
    private final World world;
    private long freeAtMs;
    private long failedAtMs;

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
        return saved.whole() && state.size() != 0;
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
            if (synced) {
                saved = next;
                ifDone.run();
            }
        });
    }

    void drive(Order order, Runnable ifDone) {
        freeAtMs = Long.MAX_VALUE;
        world.drive(order, answer -> {
            boolean done = answer != null && order.leads(state, answer);
            end(done);
            if (answer != null && !done) {
                world.log("the driver answered " + order.getClass().getSimpleName() + " with " + answer
                        + ", so the copy is fenced");
            } else if (answer != null) {
                state = answer;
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
