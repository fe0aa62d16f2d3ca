package dev.tidepool.testing;

import dev.tidepool.store.Mark;
import org.jspecify.annotations.Nullable;

/** A machine's shared memory, as far as one node's mark goes. */
public final class SimMark implements Mark {
    private @Nullable Level level;
    private Runnable beforeEachStep = () -> {};

    @Override
    public @Nullable Level read() {
        return level;
    }

    @Override
    public void set(Level newLevel) {
        beforeEachStep.run();
        level = newLevel;
    }

    /** As in a reboot. */
    public void lose() {
        level = null;
    }

    /** The hook may throw, to stop the process just there. */
    public void beforeEachStep(Runnable hook) {
        beforeEachStep = hook;
    }
}
