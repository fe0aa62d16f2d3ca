package dev.tidepool.inventory;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.driver.ProtocolMode;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Volumes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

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

    /**
     * Hands each volume of the server to its other copy, or else to a {@linkplain Names#standInFor stand-in}. Unless the
     * status is unknown, the server is granted nothing from then on.
     */
    public void bar(String server, Consumer<ServerChange> done) {
        ifKnown(server, done, () -> {
            // Below this level any node may run 0.4.0, or go back to it, and would then vote for the server.
            boolean enforced = roster().protocol() >= Protocol.V3;
            change(
                    new RosterChange().barServer(server, true),
                    done,
                    unreached -> evict(
                            server,
                            Names.standInFor(server),
                            Listing::seekingEveryVote,
                            report -> barred(server, doubt(enforced, unreached, report), report, done)));
        });
    }

    private @Nullable String doubt(boolean enforced, Set<Integer> unreached, Eviction.Report report) {
        if (!enforced) {
            return "; nodes of 0.4.0 could still give it a copy, so bar it again after `tidepool upgrade finish`";
        }
        // Even a node with no seat counts, since it could get one before it hears of the bar.
        if (!unreached.isEmpty()) {
            return "; it could still get a copy, so bar it again once the nodes that did not answer ("
                    + unreached.size() + ") are back or removed";
        }
        return report.settled() ? null : "; it could still get a copy, so bar it again: " + report.doubt();
    }

    private void barred(String server, @Nullable String doubt, Eviction.Report report, Consumer<ServerChange> done) {
        String message = server + " is barred; volumes handed to their other copy: " + report.handedOver();
        if (doubt != null) {
            done.accept(new ServerChange(ServerChange.Status.UNKNOWN, message + doubt, report.unanswered()));
            return;
        }
        String standIn = Names.standInFor(server);
        firstNaming(
                standIn,
                "",
                page -> done.accept(
                        page.volumes().isEmpty()
                                ? ServerChange.of(ServerChange.Status.OK, message)
                                : new ServerChange(
                                        ServerChange.Status.IN_USE,
                                        message + "; some have no other copy, and name " + standIn + " until `unbar`",
                                        page.volumes())));
    }

    /** Also gives the server back the volumes that its stand-in has. */
    public void unbar(String server, Consumer<ServerChange> done) {
        Consumer<Eviction.Report> reply = report -> done.accept(
                report.settled()
                        ? ServerChange.of(ServerChange.Status.OK, server + " may take copies again")
                        : new ServerChange(
                                ServerChange.Status.UNKNOWN,
                                server
                                        + " may take copies again; it may lack volumes that had no other copy, so unbar it again: "
                                        + report.doubt(),
                                report.unanswered()));
        ifKnown(
                server,
                done,
                () -> change(
                        new RosterChange().barServer(server, false),
                        done,
                        unreached -> evict(Names.standInFor(server), server, listing -> listing, reply)));
    }

    private void evict(String evicted, String heir, UnaryOperator<Listing> search, Consumer<Eviction.Report> done) {
        Set<Integer> unheard = new TreeSet<>();
        Eviction.Lister lister = (query, then) ->
                search.apply(new Listing(rpc, volumes, roster().nodes(), unheard, query, TIMEOUT_NS, then));
        new Eviction(rpc, volumes, lister, new Eviction.Plan(evicted, heir, roster()::barred), done).start();
    }

    /** Also revokes its credentials and tokens. Refused while any volume names the server, or its stand-in. */
    public void remove(String server, Consumer<ServerChange> done) {
        Runnable remove = () -> change(
                new RosterChange().removeServer(server),
                done,
                unreached -> Enforcement.holds(
                        rpc,
                        volumes,
                        roster().nodes(),
                        unreached,
                        holds -> done.accept(removed(server, holds, unreached.size()))));
        ifKnown(server, done, () -> ifUnused(server, done, () -> ifUnused(Names.standInFor(server), done, remove)));
    }

    private ServerChange removed(String server, boolean everyCellKnows, int unreached) {
        if (everyCellKnows && roster().protocol() >= Protocol.V3) {
            String late = unreached == 0
                    ? ""
                    : "; a node that did not answer lets its tokens read until it hears from another";
            return ServerChange.of(
                    ServerChange.Status.OK, server + " is removed, and its credentials and tokens are revoked" + late);
        }
        String doubt = everyCellKnows
                ? "nodes of 0.4.0 take its tokens until `tidepool upgrade finish`"
                : "some cells did not answer, so run `tidepool credential revoke server` on it until that succeeds";
        return ServerChange.of(ServerChange.Status.UNKNOWN, server + " is removed, but " + doubt);
    }

    private void ifUnused(String server, Consumer<ServerChange> refused, Runnable then) {
        firstNaming(server, "", page -> {
            if (!page.volumes().isEmpty()) {
                refused.accept(new ServerChange(
                        ServerChange.Status.IN_USE, server + " still has copies of volumes", page.volumes()));
            } else if (!page.complete()) {
                refused.accept(ServerChange.of(
                        ServerChange.Status.UNKNOWN, server + " may still have copies: " + page.doubt()));
            } else {
                then.run();
            }
        });
    }

    /** The first page of the server's volumes that has any, is incomplete or is the last. */
    private void firstNaming(String server, String after, Consumer<VolumePage> done) {
        list(VolumeQuery.ALL.onServer(server).startingAfter(after), TIMEOUT_NS, page -> {
            String next = page.next();
            if (page.volumes().isEmpty() && page.complete() && next != null) {
                firstNaming(server, next, done);
            } else {
                done.accept(page);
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

    /** {@code then} hears which nodes have yet to learn of it. */
    private void change(RosterChange change, Consumer<ServerChange> failed, Consumer<Set<Integer>> then) {
        editor.applyAndReport(change, applied -> {
            String problem = applied.problem();
            if (problem == null) {
                then.accept(applied.unreached());
            } else {
                failed.accept(ServerChange.of(ServerChange.Status.UNKNOWN, problem));
            }
        });
    }

    private RosterView roster() {
        return editor.reader().view();
    }
}
