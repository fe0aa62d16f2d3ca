package dev.tidepool.csv;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** A row of servers.csv: one storage server. Its address is that of its supervisor, or empty. */
public record Server(String name, String zone, String rack, String address) {
    private static final List<String> COLUMNS = List.of("server", "zone", "rack");

    public Server(String name, String zone, String rack) {
        this(name, zone, rack, "");
    }

    public static List<Server> read(Path file) {
        return read(file, note -> {});
    }

    /** {@code notes} hears of the columns that are not used. */
    public static List<Server> read(Path file, Consumer<String> notes) {
        List<Server> servers = new ArrayList<>();
        var labels = new LabelCheck();
        List<String> unused = CsvInput.read(file, COLUMNS, row -> {
            var server = new Server(
                    row.nonEmpty("server"), row.nonEmpty("zone"), row.nonEmpty("rack"), row.text("supervisor"));
            labels.unique("server", server.name);
            labels.oneSpelling("zone", server.zone);
            labels.oneSpelling("rack", server.zone + "/" + server.rack);
            if (!server.address.isEmpty()) {
                labels.unique("supervisor", server.address.toLowerCase(Locale.ROOT));
            }
            servers.add(server);
        });
        CsvInput.noteUnused(file, unused, "A supervisor's host:port goes in the column 'supervisor'.", notes);
        return List.copyOf(servers);
    }

    /** Writes the supervisor column only if some server has an address. */
    public static void write(Path file, List<Server> servers) {
        List<String> header = new ArrayList<>(COLUMNS);
        if (servers.stream().anyMatch(server -> !server.address.isEmpty())) {
            header.add("supervisor");
        }
        try (var out = new CsvOutput(file, header)) {
            for (Server server : servers) {
                Object[] fields = {server.name, server.zone, server.rack, server.address};
                out.write(Arrays.copyOf(fields, header.size()));
            }
        }
    }
}
