package dev.tidepool.inventory;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.driver.ProtocolMode;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lists volumes and storage servers, and bars and removes servers, for any party. Each callback runs once, later. */
public final class Inventory {
    private static final long TIMEOUT_NS = 10 * Scheduler.SECOND;
    private static final long AWAIT_NODES_NS = 5 * Scheduler.MS;

    private final Rpc rpc;
    private final Supplier<List<NodeInfo>> nodes;
    private final RosterEditor editor;
    private final Volumes volumes;
    private final Set<Integer> silent = new TreeSet<>();

    /** {@code nodes} is empty until the party knows them. {@code addressBook} hears of those that the roster names. */
    public Inventory(
            Rpc rpc,
            Contacts contacts,
            Supplier<List<NodeInfo>> nodes,
            List<Integer> seeds,
            Consumer<NodeInfo> addressBook) {
        this.rpc = rpc;
        this.nodes = nodes;
        this.editor = new RosterEditor(rpc, seeds, addressBook);
        // Its own, or a listing would push out the routes that failovers need. Only a server itself may claim a
        // takeover.
        this.volumes = new Volumes(rpc, contacts, ProtocolMode.LIGHT_PROMISES, 0);
    }

    /** A volume that meets the query from the first page to the last is on one of them, if all are complete. */
    public void list(VolumeQuery query, long timeoutNs, Consumer<VolumePage> done) {
        List<NodeInfo> known = nodes.get();
        if (!known.isEmpty()) {
            new Listing(rpc, volumes, known, silent, query, timeoutNs, done).start();
        } else if (timeoutNs > AWAIT_NODES_NS) {
            rpc.scheduler().after(AWAIT_NODES_NS, () -> list(query, timeoutNs - AWAIT_NODES_NS, done));
        } else {
            rpc.scheduler().soon(() -> done.accept(VolumePage.UNANSWERED));
        }
    }

    /** Start with the empty name. */
    public void servers(String after, Consumer<ServerPage> done) {
        editor.reader()
                .fetch(
                        TIMEOUT_NS,
                        fetched -> done.accept(fetched ? ServerPage.of(roster(), after) : ServerPage.UNANSWERED));
    }

    /** Keeps new copies off the server, and hands each of its volumes to the other copy. */
    public void bar(String server, Consumer<ServerChange> done) {
        Runnable evict = () -> new Eviction(this, volumes, roster(), server, done).start();
        ifKnown(server, done, () -> change(new RosterChange().barServer(server, true), done, evict));
    }

    public void unbar(String server, Consumer<ServerChange> done) {
        Runnable report = () -> done.accept(ServerChange.of(ServerChange.Status.OK, server + " may take copies again"));
        ifKnown(server, done, () -> change(new RosterChange().barServer(server, false), done, report));
    }

    /** Refused while any volume names the server. */
    public void remove(String server, Consumer<ServerChange> done) {
        ifKnown(server, done, () -> removeIfUnused(server, "", done));
    }

    private void removeIfUnused(String server, String after, Consumer<ServerChange> done) {
        list(VolumeQuery.ALL.onServer(server).startingAfter(after), TIMEOUT_NS, page -> {
            String next = page.next();
            if (!page.volumes().isEmpty()) {
                done.accept(new ServerChange(
                        ServerChange.Status.IN_USE, server + " still has copies of volumes", page.volumes()));
            } else if (!page.complete()) {
                done.accept(ServerChange.of(
                        ServerChange.Status.UNKNOWN,
                        "too many nodes are silent to tell whether " + server + " has copies"));
            } else if (next != null) {
                removeIfUnused(server, next, done);
            } else {
                change(
                        new RosterChange().removeServer(server),
                        done,
                        () -> done.accept(ServerChange.of(ServerChange.Status.OK, server + " is removed")));
            }
        });
    }

    private void ifKnown(String server, Consumer<ServerChange> done, Runnable then) {
        editor.reader().fetch(TIMEOUT_NS, fetched -> {
            if (!fetched) {
                done.accept(ServerChange.UNANSWERED);
                return;
            }
            editor.reader().seekServers(List.of(server), () -> {
                if (roster().server(server) != null) {
                    then.run();
                } else {
                    done.accept(ServerChange.of(
                            ServerChange.Status.NO_SUCH_SERVER, "there is no storage server named " + server));
                }
            });
        });
    }

    private void change(RosterChange change, Consumer<ServerChange> failed, Runnable then) {
        editor.apply(change, problem -> {
            if (problem == null) {
                then.run();
            } else {
                failed.accept(ServerChange.of(ServerChange.Status.UNKNOWN, problem));
            }
        });
    }

    private RosterView roster() {
        return editor.reader().view();
    }
}
