package dev.tidepool.cli.console;

import dev.tidepool.env.Scheduler;
import java.util.function.Consumer;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** Shows how far long work has got: a bar on a terminal, and a line now and then in a log. */
public final class Progress implements AutoCloseable {
    private static final long LINE_EVERY_NS = 10 * Scheduler.SECOND;
    private static final int BAR_COLUMNS = 80;

    /** Set by the launcher, since Java cannot tell whether standard error is a terminal. */
    private static final String ON_TERMINAL = "tidepool.terminal";

    private final String task;
    private final long total;
    private final Consumer<String> lines;
    private final @Nullable ProgressBar bar;
    private long lastLineNs = System.nanoTime();

    Progress(String task, long total, Consumer<String> lines) {
        this.task = task;
        this.total = total;
        this.lines = lines;
        this.bar = Boolean.getBoolean(ON_TERMINAL) ? newBar(task, total) : null;
    }

    private static ProgressBar newBar(String task, long total) {
        return new ProgressBarBuilder()
                .setTaskName(task)
                .setInitialMax(total)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis((int) Wait.QUICK_POLL_MS)
                .setConsumer(new ConsoleProgressBarConsumer(System.err, BAR_COLUMNS))
                .build();
    }

    public void reach(long done) {
        if (bar != null) {
            bar.stepTo(done);
        } else if (System.nanoTime() - lastLineNs >= LINE_EVERY_NS) {
            lastLineNs = System.nanoTime();
            lines.accept(task + ": " + done + " of " + total);
        }
    }

    @Override
    public void close() {
        if (bar != null) {
            bar.close();
        }
    }
}
