package dev.tidepool.cli.admin;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.ShutOuts;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Brings a backup's servers, bars and revocations into a cluster. It never lets in a server that either shuts out. */
final class Introduction {
    /** Each step has a limit of its own, and a server with many volumes takes many steps. */
    private static final long HAND_OVER_NS = TimeUnit.HOURS.toNanos(1);

    private final Operator operator;
    private final BackupFile.Heading backup;
    private final RosterChange additions = new RosterChange().keepingKnownServers();
    private final Set<String> newlyShutOut = new HashSet<>();

    Introduction(Operator operator, BackupFile.Heading backup) {
        this.operator = operator;
        this.backup = backup;
        backup.servers().forEach((name, site) -> Topology.naming(name, () -> additions.addServer(name, site)));
    }

    /** Refuses what {@link #make} could not finish, and volumes' servers that would be unknown even then. */
    void check(Collection<String> servers) {
        String refusal = operator.fromRoster(additions::refusal);
        if (refusal != null) {
            throw new BadInputException(
                    "the backup's servers do not fit this cluster: " + refusal + ". Nothing was changed");
        }
        List<String> unknown = operator.fromRoster(roster -> roster.missingServers(servers).stream()
                .filter(server -> !Names.isStandIn(server) && !roster.removed(server))
                .filter(server -> !backup.servers().containsKey(server))
                .map(server -> "'" + server + "'")
                .toList());
        if (!unknown.isEmpty()) {
            throw new BadInputException("there is no storage server named " + Words.some(unknown)
                    + ". Nothing was changed. Correct the plan, or run `tidepool add-servers` first");
        }
    }

    /** Returns what the operator must know of it. See {@link ShutOuts#missedBy} for the flag. */
    List<String> make(boolean rosterMayBeOlder) {
        ShutOuts saved = backup.shutOuts();
        boolean sameCluster = backup.clusterId() == operator.connection.cluster.clusterId();
        var open = new ArrayList<String>();
        var generations = new TreeMap<String, Long>();
        RosterChange missed = operator.fromRoster(roster -> {
            roster.forEachServer((name, site) -> open.add(name));
            open.forEach(server -> generations.put(server, roster.generationOf(server)));
            open.removeIf(roster::shutOut);
            return saved.missedBy(roster, sameCluster, rosterMayBeOlder);
        });
        // First and apart, as a change is not atomic, and a barred server must at no moment be merely known.
        List<String> unreached = operator.change(missed);
        operator.change(additions);

        var notes = new ArrayList<String>();
        operator.fromRoster(roster -> {
            for (String server : open) {
                if (roster.shutOut(server)) {
                    newlyShutOut.add(server);
                    notes.add("shut out, as in the backup: " + server);
                } else if (saved.bars(server)) {
                    notes.add("not barred, though the backup has a bar: " + server + ", which was unbarred here");
                } else if (backup.servers().containsKey(server)
                        && saved.removals().containsKey(server)) {
                    notes.add("not removed, though it was during the backup: " + server
                            + ", which was added here; a record of the backup that names it is out of date");
                }
            }
            generations.forEach((server, earlier) -> {
                if (roster.generationOf(server) > earlier && !roster.removed(server)) {
                    notes.add("revoked, as in the backup: " + server
                            + "; what was issued to it here before this run needs issuing again");
                }
            });
            backup.servers().keySet().stream()
                    .filter(roster::removed)
                    .forEach(server -> notes.add("not added: " + server + ", which was removed"));
            return notes;
        });
        if (!unreached.isEmpty()) {
            notes.add(Words.some(unreached) + " will hear of the backup's bars and revocations only when they return");
        }
        return notes;
    }

    /**
     * A bar in the roster stops no server that a record already names, so this runs the rest of `bar` or `remove-server`.
     * It goes by the records, as an earlier run may have been killed. Returns why that is not done, by server.
     */
    Map<String, String> handOver(Consumer<String> notes) {
        List<NodeInfo> nodes = operator.members().nodes();
        List<Integer> seeds = nodes.stream().map(NodeInfo::id).toList();
        Inventory inventory = operator.equip(
                (rpc, view) -> new DirectInventory(rpc, new ShardMap(view, null), () -> nodes, seeds, node -> {}));
        var unfinished = new TreeMap<String, String>();
        for (String server : backup.shutOuts().servers(backup.servers().keySet())) {
            if (operator.fromRoster(roster -> roster.shutOut(server))
                    && (newlyShutOut.contains(server) || mayHaveVolumes(inventory, server))) {
                ServerChange change = shutOut(inventory, server);
                if (change.status() == ServerChange.Status.OK || change.status() == ServerChange.Status.IN_USE) {
                    notes.accept(change.message());
                } else {
                    unfinished.put(server, change.message());
                }
            }
        }
        return unfinished;
    }

    private boolean mayHaveVolumes(Inventory inventory, String server) {
        VolumePage page = operator.connection.await(
                done -> inventory.list(VolumeQuery.ALL.onServer(server), Timeouts.PATIENT_NS, done));
        return !page.volumes().isEmpty() || !page.complete() || page.next() != null;
    }

    /** The version keeps it from undoing an `unbar` that came meanwhile. */
    private ServerChange shutOut(Inventory inventory, String server) {
        Inventory.Change change =
                operator.fromRoster(roster -> roster.removed(server) ? Inventory.Change.REMOVE : Inventory.Change.BAR);
        String version = operator.fromRoster(roster -> roster.serverVersion(server));
        return operator.connection.await(
                done -> inventory.make(change, server, version, () -> true, HAND_OVER_NS, done));
    }
}
