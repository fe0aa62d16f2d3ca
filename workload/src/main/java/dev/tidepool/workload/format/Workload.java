package dev.tidepool.workload.format;

import dev.tidepool.csv.CsvOutput;
import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.csv.Volumes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A folder of four CSV files: who exists, and what happens when. Events are in file order. */
public record Workload(Fleet fleet, Volumes volumes, List<Event> events) {
    public static final String NODES_FILE = "nodes.csv";
    public static final String SERVERS_FILE = "servers.csv";
    public static final String VOLUMES_FILE = "volumes.csv";
    public static final String EVENTS_FILE = "events.csv";

    public static Workload read(Path folder) {
        Fleet fleet = Fleet.read(folder.resolve(NODES_FILE), folder.resolve(SERVERS_FILE));
        Volumes volumes = Volumes.read(folder.resolve(VOLUMES_FILE), fleet.servers(), fleet::knownServer);
        return new Workload(fleet, volumes, Events.read(folder.resolve(EVENTS_FILE), fleet, volumes));
    }

    public void write(Path folder) {
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw CsvOutput.unwritable(folder, e);
        }
        Node.write(folder.resolve(NODES_FILE), fleet.nodes());
        Server.write(folder.resolve(SERVERS_FILE), fleet.servers());
        volumes.write(folder.resolve(VOLUMES_FILE));
        Events.write(folder.resolve(EVENTS_FILE), events);
    }

    public List<Operation> operations() {
        return eventsOf(Operation.class);
    }

    public List<Fault> faults() {
        return eventsOf(Fault.class);
    }

    private <T extends Event> List<T> eventsOf(Class<T> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
