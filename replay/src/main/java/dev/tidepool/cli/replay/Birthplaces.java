package dev.tidepool.cli.replay;

import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cli.admin.BulkCreation;
import dev.tidepool.csv.CsvOutput;
import dev.tidepool.csv.Volumes;
import dev.tidepool.driver.Route;
import dev.tidepool.topology.NodeInfo;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Where each volume's cell was before the clock started, in flat arrays. Each entry is written once, before any is read. */
final class Birthplaces {
    private final Volumes volumes;
    private final long[] cells;
    private final int[] generations;
    private final int[] nodes;

    Birthplaces(Volumes volumes) {
        this.volumes = volumes;
        cells = new long[volumes.size()];
        generations = new int[volumes.size()];
        nodes = new int[volumes.size() * Seat.PER_CELL];
    }

    void put(int volume, Location location) {
        cells[volume] = location.cell();
        generations[volume] = Math.toIntExact(location.generation());
        for (int seat = 0; seat < Seat.PER_CELL; seat++) {
            nodes[volume * Seat.PER_CELL + seat] = location.nodes().get(seat);
        }
    }

    List<Integer> membersOf(int volume) {
        var members = new Integer[Seat.PER_CELL];
        Arrays.setAll(members, seat -> nodes[volume * Seat.PER_CELL + seat]);
        return List.of(members);
    }

    /** A row for each volume, with its members by name. */
    void write(Path file, List<NodeInfo> known) {
        Map<Integer, String> names = known.stream().collect(Collectors.toMap(NodeInfo::id, NodeInfo::name));
        try (var out = new CsvOutput(file, List.of("volume", "members"))) {
            for (int volume = 0; volume < volumes.size(); volume++) {
                out.write(
                        volumes.name(volume),
                        membersOf(volume).stream().map(names::get).collect(Collectors.joining(" ")));
            }
        }
    }

    /** What a server knows from creation: the location and first record of a volume that it holds a copy of. */
    @Nullable
    Route knownTo(int server, String name) {
        int volume = volumes.indexOf(name);
        if (volumes.primaryIndex(volume) != server && volumes.secondaryIndex(volume) != server) {
            return null;
        }
        return new Route(
                name,
                new Location(cells[volume], generations[volume], membersOf(volume)),
                BulkCreation.firstRecordOf(volumes, volume));
    }
}
