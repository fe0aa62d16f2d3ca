package dev.tidepool.creation;

import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.env.Timeouts;
import dev.tidepool.placement.Bands;
import dev.tidepool.placement.Demand;
import dev.tidepool.placement.Placement;
import dev.tidepool.roster.Charter;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Founds a cluster: writes its roster, makes the catalog's shards, and records where they are. The shards' ids and
 * nodes follow from its {@link Charter} alone, so a second run, or a rival, finishes the same cells and replaces none.
 */
public final class Founder {

    private final Rpc rpc;
    private final List<Integer> seeds;
    private final RosterEditor editor;
    private final Set<Integer> silent = new TreeSet<>();
    private final Seeder seeder;
    private int protocol = Protocol.LATEST;
    private boolean mayBegin = true;

    /** The network must know the addresses of the seeds. {@code addressBook} hears of the other nodes. */
    public Founder(Rpc rpc, List<Integer> seeds, Consumer<NodeInfo> addressBook) {
        this.rpc = rpc;
        this.seeds = seeds.stream().sorted().toList();
        this.editor = new RosterEditor(rpc, seeds, addressBook);
        // No other node can step in, and one that has just started often stalls for seconds.
        this.seeder = new Seeder(rpc, Priority.CLIENT, Installer.PLAIN, Timeouts.PATIENT_NS, silent::add, () -> false);
    }

    /** Founds at a lower {@link Protocol} level than the latest, as nodes of an older release need. */
    public Founder atProtocol(int level) {
        protocol = level;
        return this;
    }

    /** Only adds to a roster that exists, and fails if no node gives one. */
    public Founder onlyFinishing() {
        mayBegin = false;
        return this;
    }

    /** Once founding has succeeded, a full copy that a {@link Creator} on the same loop can use. */
    public RosterView roster() {
        return editor.reader().view();
    }

    /**
     * Needs the nodes to be running. {@code done} hears null, or what went wrong; it can then be run again.
     *
     * @param shards see {@link Shards#countFor}; a cluster that has a number already keeps it
     * @throws IllegalArgumentException if a name is bad, or there are too few nodes
     */
    public void found(List<NodeInfo> nodes, Map<String, Site> servers, int shards, Consumer<@Nullable String> done) {
        if (nodes.stream().map(NodeInfo::name).distinct().count() < Math.max(Seat.PER_CELL, nodes.size())) {
            throw new IllegalArgumentException("a cluster needs " + Seat.PER_CELL + " nodes or more, each named once");
        }
        if (shards < 1 || shards > RosterView.MAX_SHARDS) {
            throw new IllegalArgumentException("the catalog has 1 to " + RosterView.MAX_SHARDS + " shards");
        }
        var change = new RosterChange().keepingKnownServers();
        nodes.forEach(change::addNode);
        servers.forEach(change::addServer);
        List<NodeInfo> ordered =
                nodes.stream().sorted(Comparator.comparing(NodeInfo::name)).toList();
        silent.clear();
        Consumer<@Nullable String> next = then(() -> foundCatalog(ordered, shards, done), done);
        if (mayBegin) {
            editor.found(change, protocol, next);
        } else {
            editor.apply(change, next);
        }
    }

    private void foundCatalog(List<NodeInfo> nodes, int shards, Consumer<@Nullable String> done) {
        int recorded = Shards.count(roster());
        if (Shards.allRecorded(roster())) {
            done.accept(null);
            return;
        }
        var labels = new StringBuilder();
        nodes.forEach(node -> labels.append(
                String.join("\n", node.name(), node.site().zone(), node.site().rack(), node.machine(), "")));
        sign(0, new Charter(Names.hash(labels.toString()), recorded > 0 ? recorded : shards), nodes, done);
    }

    /** Seed by seed, in one order, so that of two rivals the first seed picks one and the other signs nothing. */
    private void sign(int seed, Charter charter, List<NodeInfo> nodes, Consumer<@Nullable String> done) {
        if (seed == seeds.size()) {
            var change = new RosterChange().set(Shards.COUNT_SETTING, Integer.toString(charter.shards()));
            Bands bands = roster().protocol() >= Protocol.V7 ? Bands.dealtTo(nodes) : Bands.NONE;
            if (bands.nodes() > 0) {
                bands.saveBy(change);
            }
            editor.apply(change, then(() -> makeShards(nodes, charter, done), done));
            return;
        }
        rpc.ask(List.of(seeds.get(seed)), Charter.SIGN, Priority.CLIENT, charter, Timeouts.PATIENT_NS, kept -> {
            if (kept == null) {
                silent.add(seeds.get(seed));
                done.accept(unfinished());
            } else if (kept.nodeList() != charter.nodeList()) {
                done.accept("founding was begun with another list of nodes; finish it with that list, then add nodes");
            } else if (seed > 0 && kept.shards() != charter.shards()) {
                done.accept("founding was begun with " + kept.shards() + " catalog shards, not " + charter.shards());
            } else {
                sign(seed + 1, kept, nodes, done);
            }
        });
    }

    private List<Integer> missingShards() {
        return IntStream.range(0, Shards.count(roster()))
                .filter(shard -> roster().shard(shard) == null)
                .boxed()
                .toList();
    }

    private void makeShards(List<NodeInfo> nodes, Charter charter, Consumer<@Nullable String> done) {
        List<Integer> missing = missingShards();
        if (missing.isEmpty()) {
            done.accept(null);
            return;
        }
        String plan = Long.toHexString(charter.nodeList());
        var placement = new Placement(nodes, node -> true, new Demand(Map::of, Bands.savedIn(roster())));
        var made = new TreeMap<Integer, Optional<Location>>();
        for (int shard : missing) {
            long cell = Names.hash(plan + Shards.cellName(shard));
            var empty = new NewShard.Plan(shard, cell, 0, Keys.NONE);
            var newShard = new NewShard(rpc, seeder, empty, placement.spread(cell), location -> {
                made.put(shard, Optional.ofNullable(location));
                if (made.size() == missing.size()) {
                    record(made, done);
                }
            });
            newShard.start();
        }
    }

    private void record(Map<Integer, Optional<Location>> made, Consumer<@Nullable String> done) {
        if (made.containsValue(Optional.empty())) {
            done.accept(unfinished());
            return;
        }
        var change = new RosterChange();
        made.forEach((shard, location) -> change.setShard(shard, location.orElseThrow()));
        editor.apply(change, done);
    }

    private String unfinished() {
        List<String> names = silent.stream()
                .map(id -> Optional.ofNullable(roster().node(id))
                        .map(NodeInfo::name)
                        .orElse("a seed that is not in the list"))
                .toList();
        return "the catalog is not finished; "
                + (names.isEmpty()
                        ? "its nodes changed meanwhile"
                        : "these nodes did not answer: " + String.join(", ", names));
    }

    private static Consumer<@Nullable String> then(Runnable next, Consumer<@Nullable String> done) {
        return problem -> {
            if (problem == null) {
                next.run();
            } else {
                done.accept(problem);
            }
        };
    }
}
