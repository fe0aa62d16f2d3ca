package dev.tidepool.cli.command;

import dev.tidepool.cli.CommandGroup;
import dev.tidepool.workload.generate.WorkloadCommand;
import dev.tidepool.workload.verify.VerifyCommand;
import java.util.List;

/** The commands of {@code tidepool-replay.jar}. The launcher names them too, to choose this jar. */
public final class ReplayCommands implements CommandGroup {
    @Override
    public List<Class<?>> commands() {
        return List.of(
                DemoCommand.class,
                WorkloadCommand.class,
                ReplayCommand.class,
                SplitCommand.class,
                PlayCommand.class,
                MergeCommand.class,
                VerifyCommand.class,
                LossesCommand.class,
                RiggedNodeCommand.class);
    }
}
