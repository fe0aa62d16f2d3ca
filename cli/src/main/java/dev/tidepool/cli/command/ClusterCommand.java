package dev.tidepool.cli.command;

import dev.tidepool.cli.console.Console;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that takes {@code --cluster} and {@code --json}, and returns an exit code. */
public abstract class ClusterCommand implements Callable<Integer> {
    @Mixin
    protected final Console console = new Console();

    @Mixin
    protected final ClusterOption cluster = new ClusterOption();
}
