package dev.tidepool.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A row of servers.csv: one storage server. Its address is that of its supervisor, or empty. */
public record Server(String name, String zone, String rack, String address) {
    private static final List<String> COLUMNS = List.of("server", "zone", "rack");

    public Server(String name, String zone, String rack) {
        this(name, zone, rack, "");
    }

    public static List<Server> read(Path file) {
        List<Server> servers = new ArrayList<>();
        var labels = new LabelCheck();
        CsvInput.read(file, COLUMNS, row -> {
            var server = new Server(
                    row.nonEmpty("server"), row.nonEmpty("zone"), row.nonEmpty("rack"), row.text("supervisor"));
            labels.unique("server", server.name);
            labels.oneSpelling("zone", server.zone);
            labels.oneSpelling("rack", server.zone + "/" + server.rack);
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
