package dev.tidepool.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * A row of nodes.csv: one Tidepool node.
 *
 * @param address {@code host:port}, or empty where whoever starts the node chooses
 */
public record Node(String name, String zone, String rack, String machine, String address) {
    private static final List<String> COLUMNS = List.of("node", "zone", "rack", "machine");
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[[^\\]\\s]+]|[^:\\s]+):([1-9][0-9]{0,4})");
    private static final int MAX_PORT = 65_535;

    public static List<Node> read(Path file) {
        var labels = new LabelCheck();
        return read(file, row -> true, () -> labels);
    }

    /** A list of nodes from different times, whose rows need not fit together. */
    public static List<Node> readHistory(Path file) {
        return read(file, row -> true, LabelCheck::new);
    }

    /** One node's row. A fault in any other row is no reason for that node to stay down. */
    public static Node readOne(Path file, String name) {
        var labels = new LabelCheck();
        return read(file, row -> row.verbatim("node").equals(name), () -> labels).stream()
                .findFirst()
                .orElseThrow(() -> new BadInputException(file + " has no node '" + name + "'"));
    }

    private static List<Node> read(Path file, Predicate<CsvInput> wanted, Supplier<LabelCheck> checkOfRow) {
        List<Node> nodes = new ArrayList<>();
        CsvInput.read(file, COLUMNS, wanted, row -> {
            LabelCheck labels = checkOfRow.get();
            row.requireAllFields();
            var node = new Node(
                    row.nonEmpty("node"),
                    row.nonEmpty("zone"),
                    row.nonEmpty("rack"),
                    row.nonEmpty("machine"),
                    row.text("address"));
            labels.unique("node", node.name);
            labels.oneSpelling("zone", node.zone);
            labels.oneSpelling("rack", node.zone + "/" + node.rack);
            labels.oneSpelling("machine", node.machine);
            labels.machineInOneZone(node.machine, node.zone);
            if (!node.address.isEmpty()) {
                var parts = ADDRESS.matcher(node.address);
                if (!parts.matches() || Integer.parseInt(parts.group(1)) > MAX_PORT) {
                    throw row.notA("address", "host:port, with a port from 1 to " + MAX_PORT);
                }
                labels.unique("address", node.address);
            }
            nodes.add(node);
        });
        return List.copyOf(nodes);
    }

    /** Writes the address column only if some node has an address. */
    public static void write(Path file, List<Node> nodes) {
        List<String> header = new ArrayList<>(COLUMNS);
        if (nodes.stream().anyMatch(node -> !node.address.isEmpty())) {
            header.add("address");
        }
        try (var out = new CsvOutput(file, header)) {
            for (Node node : nodes) {
                Object[] fields = {node.name, node.zone, node.rack, node.machine, node.address};
                out.write(Arrays.copyOf(fields, header.size()));
            }
        }
    }
}
