package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.StopFence;
import dev.tidepool.cli.admin.UpgradeHold;
import java.io.IOException;
import java.util.function.Consumer;

/** What a {@link Rollout} and its {@link WayBack} share: the record, the checks, and the hold on the cluster. */
public abstract sealed class Procedure permits Rollout, WayBack {
    final Operator operator;
    final Settings settings;
    final RolloutFile file;
    final Consumer<String> notes;
    final Steps steps;
    final Checks checks;
    int taken;

    Procedure(Operator operator, Settings settings, RolloutFile file, Consumer<String> notes) {
        this.operator = operator;
        this.settings = settings;
        this.file = file;
        this.notes = notes;
        steps = new Steps(operator, file.by(), settings);
        checks = new Checks(operator, settings.timeout(), settings.release());
    }

    /** Returns the number of steps taken. */
    public final int run(StepCommand command) throws Halt, IOException, InterruptedException {
        try (StopFence fence = file.fence(operator)) {
            takeSteps(command, fence);
            return taken;
        }
    }

    abstract void takeSteps(StepCommand command, StopFence fence) throws Halt, IOException, InterruptedException;

    /** The last node's upgrade would otherwise close the way back, before it is checked. */
    final void keepWayBack() throws InterruptedException {
        if (UpgradeHold.keep(operator)) {
            notes.accept("The upgrade is held, so that nodes can go back. End it with `tidepool upgrade finish`.");
        }
    }
}
