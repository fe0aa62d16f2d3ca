package dev.tidepool.cli.replay;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.repair.Census;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.HistoryRow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * All that a replay saw.
 *
 * @param creation how long it took to create the volumes
 * @param crashes how often a node exited by itself
 */
public record Recording(
        List<HistoryRow> rows,
        List<FaultInjector.Held> faults,
        List<HealthLog.Sample> health,
        Duration creation,
        int crashes) {
    private static final List<String> FAULT_COLUMNS =
            List.of("action", "target", "value", "due_us", "held_us", "problem");
    private static final List<String> HEALTH_COLUMNS = List.of(
            "at_us",
            "healthy_7",
            "healthy_6",
            "healthy_5",
            "healthy_4",
            "healthy_3_or_fewer",
            "swaps",
            "silent_nodes",
            "counting");

    /** Call it before the replay, so that a typing error does not cost a whole run. */
    public static void checkWritable(Path history) {
        Path folder = history.toAbsolutePath().getParent();
        boolean writable = Files.exists(history)
                ? !Files.isDirectory(history) && Files.isWritable(history)
                : folder != null && Files.isDirectory(folder) && Files.isWritable(folder);
        if (!writable) {
            throw new BadInputException(history + ": cannot be written; name a file in a folder that you can write to");
        }
    }

    /** The nodes that exited by themselves, and the faults that never took hold. */
    public long troubles() {
        return crashes + faults.stream().filter(held -> held.heldUs() == null).count();
    }

    /** Beside {@code run.csv} go {@code run.faults.csv} and {@code run.health.csv}. */
    public void write(Path history) {
        History.write(history, rows);
        try (var out = new CsvOutput(beside(history, "faults.csv"), FAULT_COLUMNS)) {
            for (FaultInjector.Held held : faults) {
                Fault fault = held.fault();
                out.write(
                        fault.action(),
                        fault.target().selector(),
                        fault.peer().selector(),
                        fault.atUs(),
                        Objects.toString(held.heldUs(), ""),
                        held.problem());
            }
        }
        writeHealth(history, health);
    }

    static void writeHealth(Path history, List<HealthLog.Sample> health) {
        try (var out = new CsvOutput(beside(history, "health.csv"), HEALTH_COLUMNS)) {
            for (HealthLog.Sample sample : health) {
                Census census = sample.census();
                out.write(
                        sample.atUs(),
                        census.cellsWith(7),
                        census.cellsWith(6),
                        census.cellsWith(5),
                        census.cellsWith(4),
                        census.cellsWithAtMost(3),
                        census.swapped(),
                        sample.silentNodes(),
                        census.counting());
            }
        }
    }

    public static Path beside(Path history, String ending) {
        return history.resolveSibling(history.getFileName().toString().replaceFirst("\\.csv$", "") + "." + ending);
    }
}
