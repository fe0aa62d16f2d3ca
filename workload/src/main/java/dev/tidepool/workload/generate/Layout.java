package dev.tidepool.workload.generate;

import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.Fleet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Draws a fleet of uneven racks, and the volumes on it. */
final class Layout {
    /** A rack's size is drawn from this far below the mean to this far above. */
    private static final double RACK_SIZE_SPREAD = 0.4;
    /** Every rack gets this many servers, and as many nodes while they last, before size counts. */
    private static final int EVEN_ROUNDS = 2;

    private final Settings settings;
    private final RandomGenerator random;
    /** Zones take turns, so that any prefix is spread evenly over them. */
    private final List<Rack> racks = new ArrayList<>();

    private final List<Server> servers = new ArrayList<>();
    private final Map<String, List<Server>> serversByPlace = new HashMap<>();

    private record Rack(String zone, String name, double size) {}

    Layout(Settings settings, RandomGenerator random) {
        this.settings = settings;
        this.random = random;
        int serverCount = settings.servers();
        for (int rack = 1; rack <= settings.racks(); rack++) {
            for (int zone = 1; zone <= settings.zones(); zone++) {
                racks.add(new Rack(
                        "z" + zone,
                        "z" + zone + "-r" + rack,
                        1 + random.nextDouble(-RACK_SIZE_SPREAD, RACK_SIZE_SPREAD)));
            }
        }
        int[] shares = share(serverCount);
        for (int i = 0; i < racks.size(); i++) {
            Rack rack = racks.get(i);
            for (int n = 0; n < shares[i]; n++) {
                var server = new Server("s" + (servers.size() + 1), rack.zone, rack.name);
                servers.add(server);
                serversByPlace
                        .computeIfAbsent(rack.zone, zone -> new ArrayList<>())
                        .add(server);
                serversByPlace
                        .computeIfAbsent(rack.name, name -> new ArrayList<>())
                        .add(server);
            }
        }
    }

    /** How many of a total each rack gets. */
    private int[] share(int total) {
        int[] shares = new int[racks.size()];
        int even = Math.min(total, EVEN_ROUNDS * racks.size());
        for (int i = 0; i < even; i++) {
            shares[i % racks.size()]++;
        }
        double allSizes = racks.stream().mapToDouble(Rack::size).sum();
        double sizesSoFar = 0;
        int given = 0;
        for (int i = 0; i < racks.size(); i++) {
            sizesSoFar += racks.get(i).size;
            int due = (int) Math.round((total - even) * sizesSoFar / allSizes);
            shares[i] += due - given;
            given = due;
        }
        return shares;
    }

    Fleet fleet() {
        List<Node> nodes = new ArrayList<>();
        int[] shares = share(settings.nodes());
        for (int i = 0; i < racks.size(); i++) {
            Rack rack = racks.get(i);
            for (int n = 0; n < shares[i]; n++) {
                String machine = rack.name + "-m" + (n / settings.nodesPerMachine() + 1);
                nodes.add(new Node("n" + (nodes.size() + 1), rack.zone, rack.name, machine, ""));
            }
        }
        return new Fleet(nodes, servers);
    }

    Volumes volumes() {
        var volumes = new Volumes(servers);
        for (int i = 1; i <= settings.volumes(); i++) {
            Server primary = servers.get(random.nextInt(servers.size()));
            volumes.add("v" + i, primary.name(), peerOf(primary, server -> true).name());
        }
        return volumes;
    }

    /**
     * A server for a volume's other copy, by the fleet's mix of pairs.
     *
     * @param isUsable must hold for some other server; where the mix picks one that is not, any usable one is taken
     */
    Server peerOf(Server first, Predicate<Server> isUsable) {
        int kind = random.nextInt(100);
        List<Server> pool;
        Predicate<Server> fits;
        if (kind < settings.crossZonePercent()) {
            pool = servers;
            fits = server -> !server.zone().equals(first.zone());
        } else if (kind < settings.crossZonePercent() + settings.sameRackPercent()) {
            pool = serversIn(first.rack());
            fits = server -> !server.equals(first);
        } else {
            pool = serversIn(first.zone());
            fits = server -> !server.rack().equals(first.rack());
        }
        Server peer = draw(pool, fits);
        return isUsable.test(peer) ? peer : draw(servers, isUsable.and(server -> !server.equals(first)));
    }

    private List<Server> serversIn(String zoneOrRack) {
        return Objects.requireNonNull(serversByPlace.get(zoneOrRack));
    }

    private Server draw(List<Server> pool, Predicate<Server> fits) {
        Server server;
        do {
            server = pool.get(random.nextInt(pool.size()));
        } while (!fits.test(server));
        return server;
    }
}
