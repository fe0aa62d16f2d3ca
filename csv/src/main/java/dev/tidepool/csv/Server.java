package dev.tidepool.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A row of servers.csv: one storage server. */
public record Server(String name, String zone, String rack) {
    private static final List<String> COLUMNS = List.of("server", "zone", "rack");

    public static List<Server> read(Path file) {
        return read(file, List.of());
    }

    /** Also checks that each rack is in the zone where the nodes have it. */
    public static List<Server> read(Path file, List<Node> nodes) {
        List<Server> servers = new ArrayList<>();
        var labels = new LabelCheck();
        nodes.forEach(node -> labels.inOneZone("rack", node.rack(), node.zone()));
        CsvInput.read(file, COLUMNS, row -> {
            var server = new Server(row.nonEmpty("server"), row.nonEmpty("zone"), row.nonEmpty("rack"));
            labels.unique("server", server.name);
            labels.inOneZone("rack", server.rack, server.zone);
            servers.add(server);
        });
        return List.copyOf(servers);
    }

    public static void write(Path file, List<Server> servers) {
        try (var out = new CsvOutput(file, COLUMNS)) {
            servers.forEach(server -> out.write(server.name, server.zone, server.rack));
        }
    }
}
