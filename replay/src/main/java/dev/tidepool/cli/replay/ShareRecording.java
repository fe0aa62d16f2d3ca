package dev.tidepool.cli.replay;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.HistoryRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** All that one machine saw of a split replay. */
public final class ShareRecording {
    private static final String START = "start";
    private static final String CLOCK_NODE = "clock-node";
    private static final String ERROR_US = "error-us";

    private final List<HistoryRow> rows;
    private final Share.Timing timing;
    private final @Nullable Long clockErrorUs;
    private final List<RoundTrips.Sample> pings;
    private final List<HealthLog.Sample> health;

    ShareRecording(
            List<HistoryRow> rows,
            Share.Timing timing,
            @Nullable Long clockErrorUs,
            List<RoundTrips.Sample> pings,
            List<HealthLog.Sample> health) {
        this.rows = rows;
        this.timing = timing;
        this.clockErrorUs = clockErrorUs;
        this.pings = pings;
        this.health = health;
    }

    public List<HistoryRow> rows() {
        return rows;
    }

    /** Null if the clock could not be read again at the end. */
    public @Nullable Long clockErrorUs() {
        return clockErrorUs;
    }

    /** Beside {@code run.csv} go {@code run.clock}, {@code run.network.csv} and perhaps {@code run.health.csv}. */
    public void write(Path history) throws IOException {
        History.write(history, rows);
        try (var out = new CsvOutput(Recording.beside(history, "network.csv"), RoundTrips.COLUMNS)) {
            pings.forEach(ping -> out.write(
                    ping.atUs(),
                    Objects.toString(ping.roundTripUs(), ""),
                    ping.reach().name().toLowerCase(Locale.ROOT),
                    ping.machine()));
        }
        if (!health.isEmpty()) {
            Recording.writeHealth(history, health);
        }
        var clock = new Properties();
        clock.setProperty(START, timing.start().toString());
        clock.setProperty(CLOCK_NODE, timing.clockNode());
        clock.setProperty(ERROR_US, Objects.toString(clockErrorUs, ""));
        try (var out = Files.newBufferedWriter(Recording.beside(history, "clock"))) {
            clock.store(out, null);
        }
    }

    /** The largest error of these shares' clocks. Refuses shares of different replays, or one whose error is not known. */
    public static long clockErrorUsOf(List<Path> histories) throws IOException {
        var timings = new HashSet<String>();
        long errorUs = 0;
        for (Path history : histories) {
            Path file = Recording.beside(history, "clock");
            var clock = new Properties();
            try (var in = Files.newBufferedReader(file)) {
                clock.load(in);
                errorUs = Math.max(errorUs, Long.parseLong(clock.getProperty(ERROR_US, "")));
            } catch (NoSuchFileException | IllegalArgumentException e) {
                throw new BadInputException(file + ": holds no measured clock error", e);
            }
            timings.add(clock.getProperty(START) + " by " + clock.getProperty(CLOCK_NODE));
        }
        if (timings.size() > 1) {
            throw new BadInputException("these shares did not start together: " + timings);
        }
        return errorUs;
    }
}
