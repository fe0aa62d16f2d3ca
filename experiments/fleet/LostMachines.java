import dev.tidepool.placement.Placement;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Places a fleet's cells, and counts those that would wait for a vouch if a zone came back from a power cut without two
 * of its machines. The arguments are the files of nodes, servers and volumes, and the zone. See journal/small-fleet.md.
 */
public final class LostMachines {
    private LostMachines() {}

    public static void main(String[] arguments) throws IOException {
        var nodes = new HashMap<Integer, NodeInfo>();
        for (String[] row : rows(arguments[0])) {
            var node = new NodeInfo(row[0], new Site(row[1], row[2]), row[3], "127.0.0.1:" + (7_000 + nodes.size()));
            nodes.put(node.id(), node);
        }
        var sites = new HashMap<String, Site>();
        rows(arguments[1]).forEach(row -> sites.put(row[0], new Site(row[1], row[2])));
        var placement = new Placement(nodes.values(), node -> true);
        var random = new SplittableRandom(1);
        // Two machines hold three members only where one holds two.
        var doubled = new ArrayList<List<String>>();
        int inOneRack = 0;
        for (String[] row : rows(arguments[2])) {
            List<String> machines = placement.place(random.nextLong(), sites.get(row[1]), sites.get(row[2])).stream()
                    .map(id -> nodes.get(id).machine())
                    .toList();
            if (new HashSet<>(machines).size() < machines.size()) {
                doubled.add(machines);
                inOneRack += sites.get(row[1]).equals(sites.get(row[2])) ? 1 : 0;
            }
        }
        System.out.printf(
                "%d cells have two members on a machine, and %d of them both copies in one rack%n",
                doubled.size(), inOneRack);
        List<String> zone = nodes.values().stream()
                .filter(node -> node.site().zone().equals(arguments[3]))
                .map(NodeInfo::machine)
                .distinct()
                .toList();
        print("after the power cut, by pair of lost machines", waitingByPair(zone, doubled));
        print(
                "while the zone is cut off, by dead machine",
                zone.stream().map(dead -> cutOff(zone, dead, doubled)).toList());
    }

    private static void print(String when, List<Long> counts) {
        List<Long> sorted = counts.stream().sorted().toList();
        System.out.printf(
                "cells that wait %s: none for %d of %d, median %d, most %d%n",
                when,
                Collections.frequency(sorted, 0L),
                sorted.size(),
                sorted.get(sorted.size() / 2),
                sorted.get(sorted.size() - 1));
    }

    /** Counts the cells whose majority within the zone needs that machine. */
    private static long cutOff(List<String> zone, String dead, List<List<String>> cells) {
        return cells.stream()
                .map(cell -> cell.stream().filter(zone::contains).toList())
                .filter(near -> near.size() >= 4 && near.size() - Collections.frequency(near, dead) < 4)
                .count();
    }

    private static List<Long> waitingByPair(List<String> zone, List<List<String>> cells) {
        var counts = new ArrayList<Long>();
        for (int i = 0; i < zone.size(); i++) {
            String one = zone.get(i);
            for (String other : zone.subList(0, i)) {
                counts.add(cells.stream()
                        .filter(cell -> Collections.frequency(cell, one) + Collections.frequency(cell, other) >= 3)
                        .count());
            }
        }
        return counts;
    }

    private static List<String[]> rows(String file) throws IOException {
        return Files.readAllLines(Path.of(file)).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
    }
}
