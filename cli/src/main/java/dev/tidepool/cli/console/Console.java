package dev.tidepool.cli.console;

import dev.tidepool.env.Scheduler;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A command's two streams, and its {@code --json} option. */
public final class Console {
    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Option(names = "--json", description = "Print the result as one line of JSON.")
    private boolean json;

    private boolean outputIsData;

    /** Sends results to standard error from now on. */
    public void leaveOutputToData() {
        outputIsData = true;
    }

    /** Prints a command's result: the text, or with {@code --json} the value. */
    public void result(String text, Object value) {
        PrintWriter out =
                outputIsData ? spec.commandLine().getErr() : spec.commandLine().getOut();
        out.println(json ? toJson(value) : text.stripTrailing());
        out.flush();
    }

    /** As {@link #result}, for text that may have no lines. */
    public void lines(List<String> lines, Object value) {
        if (json || !lines.isEmpty()) {
            result(String.join("\n", lines), value);
        }
    }

    /** A line for each of many results, with one flush. */
    public <T> void each(List<T> values, Function<T, String> text) {
        var all = new StringBuilder();
        values.forEach(
                value -> all.append(json ? toJson(value) : text.apply(value)).append('\n'));
        spec.commandLine().getOut().append(all).flush();
    }

    /** Whether a result could not be printed, as into a pipe that was closed. */
    public boolean hasNoReader() {
        return spec.commandLine().getOut().checkError();
    }

    /** Tells the user what is going on, apart from the result. */
    public void note(String text) {
        PrintWriter err = spec.commandLine().getErr();
        err.println(text);
        err.flush();
    }

    public Progress progress(String task, long total) {
        return new Progress(task, total, this::note);
    }

    public static String toJson(Object value) {
        return Mapper.JSON.writeValueAsString(value);
    }

    /** Apart, so that only a command that prints JSON loads it. */
    private static final class Mapper {
        static final JsonMapper JSON = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build();
    }

    public static String secondsSince(long startNs) {
        return String.format(Locale.ROOT, "%.1f s", (System.nanoTime() - startNs) / (double) Scheduler.SECOND);
    }
}
