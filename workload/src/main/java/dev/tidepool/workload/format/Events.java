package dev.tidepool.workload.format;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.CsvInput;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.csv.Volumes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads and writes events.csv. */
public final class Events {
    private static final List<String> COLUMNS =
            List.of("at_ms", "action", "target", "server", "epoch", "key", "expect", "value");
    /** Some 30 years, which keeps every time exact in microseconds. */
    private static final long MAX_MS = 1_000_000_000_000L;

    private final Fleet fleet;
    private final Volumes volumes;
    private final List<Event> events = new ArrayList<>();
    /** One copy of each volume name and key, however many events repeat it. */
    private final Map<String, String> shared = new HashMap<>();

    private Events(Fleet fleet, Volumes volumes) {
        this.fleet = fleet;
        this.volumes = volumes;
    }

    public static List<Event> read(Path file, Fleet fleet, Volumes volumes) {
        var reader = new Events(fleet, volumes);
        CsvInput.read(file, COLUMNS, reader::add);
        return Collections.unmodifiableList(reader.events);
    }

    private void add(CsvInput row) {
        double atMs = row.decimal("at_ms", MAX_MS);
        if (!events.isEmpty() && atMs < events.get(events.size() - 1).atMs()) {
            throw row.notA("at_ms", "no earlier than the row before; sort the rows by it");
        }
        String word = row.word("action");
        Op op = Op.BY_WORD.get(word);
        FaultAction action = FaultAction.BY_WORD.get(word);
        if (op != null) {
            events.add(operation(row, atMs, op));
        } else if (action != null) {
            events.add(fault(row, atMs, action));
        } else {
            throw row.notA(
                    "action", "an operation " + Op.BY_WORD.keySet() + " or a fault " + FaultAction.BY_WORD.keySet());
        }
    }

    private Operation operation(CsvInput row, double atMs, Op op) {
        String volume = row.nonEmpty("target");
        if (volumes.indexOf(volume) == Volumes.NONE) {
            throw new BadInputException("volume '" + volume + "' is not in " + Workload.VOLUMES_FILE);
        }
        String value = op.writesKey() || op == Op.ATTACH ? row.nonEmpty("value") : row.text("value");
        if (op == Op.CREATE && value.equals(row.text("server"))) {
            throw row.notA("value", "empty, or another server than the one that creates the volume");
        }
        var operation = new Operation(
                atMs,
                op,
                share(volume),
                fleet.knownServer(row.nonEmpty("server")),
                row.count("epoch", Operation.NO_EPOCH),
                share(op.usesKey() ? row.nonEmpty("key") : row.text("key")),
                row.text("expect"),
                value);
        if (operation.namesSecondary()) {
            fleet.knownServer(value);
        }
        return operation;
    }

    private String share(String text) {
        return shared.computeIfAbsent(text, first -> first);
    }

    private Fault fault(CsvInput row, double atMs, FaultAction action) {
        Selection target = fleet.select(row.nonEmpty("target"));
        boolean isGlobal = action == FaultAction.HEAL
                || action == FaultAction.FREEZE_DISCOVERY
                || action == FaultAction.THAW_DISCOVERY
                || action == FaultAction.STOP_CONTROL
                || action == FaultAction.START_CONTROL;
        if (isGlobal && !target.selector().equalsIgnoreCase("all")) {
            throw row.notA("target", "'all' for " + action);
        }
        boolean hasPeer = action == FaultAction.CUT || action == FaultAction.DELAY;
        double amount = switch (action) {
            case CUT -> row.text("expect").isEmpty() ? Fault.ALL_PERCENT : row.decimal("expect", Fault.ALL_PERCENT);
            case DELAY -> row.decimal("expect", MAX_MS);
            case SLOW_DISK -> row.decimal("value", MAX_MS);
            default -> 0;
        };
        return new Fault(
                atMs, action, target, hasPeer ? fleet.select(row.nonEmpty("value")) : Selection.NOBODY, amount);
    }

    public static void write(Path file, List<Event> events) {
        try (var out = new CsvOutput(file, COLUMNS)) {
            for (Event event : events) {
                String atMs = CsvOutput.decimal(event.atMs());
                if (event instanceof Operation o) {
                    out.write(
                            atMs,
                            o.op(),
                            o.volume(),
                            o.server(),
                            Operation.epochText(o.epoch()),
                            o.key(),
                            o.expect(),
                            o.value());
                } else {
                    write(out, atMs, (Fault) event);
                }
            }
        }
    }

    private static void write(CsvOutput out, String atMs, Fault fault) {
        String amount = CsvOutput.decimal(fault.amount());
        boolean expectsAmount = fault.action() == FaultAction.DELAY
                || (fault.action() == FaultAction.CUT && fault.amount() < Fault.ALL_PERCENT);
        String value =
                fault.action() == FaultAction.SLOW_DISK ? amount : fault.peer().selector();
        out.write(atMs, fault.action(), fault.target().selector(), "", "", "", expectsAmount ? amount : "", value);
    }
}
