package dev.tidepool.inventory;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.driver.ProtocolMode;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Volumes;
import java.util.ArrayList;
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

    /** One more node may lose the bar later, by going back to an old disk. */
    private int mostSilent = RosterEditor.MOST_MISSED - 1;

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
        editor.reader().alsoAsk(() -> nodes.get().stream().map(NodeInfo::id).toList());
        // Its own, or a listing would push out the routes that failovers need. Only a server itself may claim a
        // takeover.
        this.volumes = new Volumes(rpc, contacts, ProtocolMode.LIGHT_PROMISES, 0);
        volumes.admitStandIns();
    }

    /** For tests of the worst case, in which a third silent node stands for the old disk. */
    Inventory allowingForNoOldDisk() {
        mostSilent = RosterEditor.MOST_MISSED;
        return this;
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
    public void servers(String after, long timeoutNs, Consumer<ServerPage> done) {
        fetch(timeoutNs, fetched -> done.accept(fetched ? ServerPage.of(roster(), after) : ServerPage.UNANSWERED));
    }

    /** Gives a bar, unbar or removal a deadline. It begins only if a node answers in time, and once it has written it runs on. */
    public void within(long timeoutNs, Consumer<Consumer<ServerChange>> change, Consumer<ServerChange> done) {
        long deadlineNs = rpc.scheduler().nowNs() + timeoutNs;
        fetch(timeoutNs, fetched -> {
            if (fetched) {
                long leftNs = Math.max(0, deadlineNs - rpc.scheduler().nowNs());
                change.accept(new Deadline<>(rpc.scheduler(), leftNs, ServerChange.LATE, done));
            } else {
                done.accept(ServerChange.UNANSWERED);
            }
        });
    }

    private void fetch(long timeoutNs, Consumer<Boolean> done) {
        editor.reader().fetch(Math.min(timeoutNs, TIMEOUT_NS), new Deadline<>(rpc.scheduler(), timeoutNs, false, done));
    }

    /**
     * Hands each volume of the server to its other copy, or else to a {@linkplain Names#standInFor stand-in}. Unless the
     * status is unknown, the server is granted nothing from then on, and all volumes of the stand-in are listed.
     */
    public void bar(String server, Consumer<ServerChange> done) {
        Runnable bar = () -> shutOut(
                server,
                new RosterChange().barServer(server, true).madeAt(nextVersion(server)),
                done,
                ended -> done.accept(ended.asBar()));
        ifKnown(server, done, bar, bar);
    }

    /** Also gives the server back the volumes that its stand-in has. */
    public void unbar(String server, Consumer<ServerChange> done) {
        Consumer<RosterChange> unbar = lifting -> change(lifting, done, unreached -> {
            if (roster().barred(server)) {
                done.accept(ServerChange.of(
                        ServerChange.Status.UNKNOWN, server + " was barred again while this ran, and stays so"));
                return;
            }
            evict(
                    Names.standInFor(server),
                    server,
                    !unreached.isEmpty() && unexcused(unreached).isEmpty(),
                    unreached,
                    report -> done.accept(unbarred(server, unexcused(unreached), report)));
        });
        ifKnown(server, done, () -> announceUnbar(server, done, unbar), () -> done.accept(noSuchServer(server)));
    }

    /** An unbar may end on nodes that a later bar cannot hear. That bar must know which version to beat, whatever the clocks. */
    private void announceUnbar(String server, Consumer<ServerChange> failed, Consumer<RosterChange> then) {
        long version = nextVersion(server);
        if (roster().protocol() < Protocol.V4) {
            // A bar then succeeds only if it reaches every node.
            unlessLate(failed, () -> then.accept(new RosterChange().barServer(server, false)));
        } else {
            change(
                    new RosterChange().announceUnbar(server, version),
                    failed,
                    unreached -> unlessLate(failed, () -> then.accept(new RosterChange().unbarAt(server, version))));
        }
    }

    /** A caller that has gone may have barred the server since, before it could see the announcement. */
    private static void unlessLate(Consumer<ServerChange> caller, Runnable then) {
        if (caller instanceof Deadline<?> deadline && deadline.leftNs() == 0) {
            caller.accept(ServerChange.LATE);
        } else {
            then.run();
        }
    }

    private long nextVersion(String server) {
        return Math.max(nowUs(), Math.max(roster().barVersion(server), roster().announcedUnbar(server)) + 1);
    }

    private static ServerChange unbarred(String server, Set<Integer> unreached, Eviction.Report report) {
        String message = server + " may take copies again";
        if (report.inherited() > 0) {
            message += "; volumes that it got back as their only copy: " + report.inherited();
        }
        if (!report.settled()) {
            message += "; it may lack volumes that had no other copy, so unbar it again: " + report.doubt();
        } else if (!unreached.isEmpty()) {
            message += "; it could still be refused as barred, so unbar it again " + ShutOut.onceBack(unreached);
        } else {
            return ServerChange.of(ServerChange.Status.OK, message);
        }
        return new ServerChange(ServerChange.Status.UNKNOWN, message, report.unanswered());
    }

    /**
     * Also revokes its credentials and tokens. Refused while any volume names the server, or its stand-in. A volume that
     * comes to name it meanwhile is handed over as by a bar, and the status is then in use.
     */
    public void remove(String server, Consumer<ServerChange> done) {
        Runnable remove = () -> shutOut(server, removal(server), done, ended -> done.accept(ended.asRemoval()));
        // A stale copy may show a removal of a server that is back, and has volumes.
        Runnable finish = () -> editor.reader().fetchFresh(TIMEOUT_NS, fresh -> {
            if (!fresh) {
                done.accept(ServerChange.UNANSWERED);
            } else if (roster().removed(server)) {
                remove.run();
            } else {
                remove(server, done);
            }
        });
        ifKnown(
                server,
                done,
                () -> ifUnused(server, done, () -> ifUnused(Names.standInFor(server), done, remove)),
                finish);
    }

    /** The time ends even a generation that the roster has lost, as in a restore from files. */
    private RosterChange removal(String server) {
        return new RosterChange()
                .removeServer(server)
                .revoke(server, nowUs() / 1_000_000)
                .madeAt(nowUs());
    }

    /** Fine enough that repeated bars, each with its lead over the last, stay behind the clock. */
    private long nowUs() {
        return (rpc.scheduler().nowNs() + rpc.scheduler().wallOffsetNs()) / 1_000;
    }

    /** None of the nodes that missed a change, if each is sure to fetch it before its vote could matter. Otherwise all. */
    private Set<Integer> unexcused(Set<Integer> unreached) {
        boolean fetch = roster().protocol() >= Protocol.V4 && unreached.stream().noneMatch(roster()::outdated);
        return fetch && unreached.size() <= mostSilent ? Set.of() : unreached;
    }

    /** Has the members veto the server, and then takes it out of every record. */
    private void shutOut(String server, RosterChange mark, Consumer<ServerChange> failed, Consumer<ShutOut> then) {
        // Below this level any node may run 0.4.0, or go back to it, and would then vote for the server.
        boolean enforced = roster().protocol() >= Protocol.V3;
        String standIn = Names.standInFor(server);
        change(
                mark,
                failed,
                unreached -> evict(
                        server,
                        standIn,
                        true,
                        unreached,
                        report -> allNaming(
                                standIn,
                                "",
                                new ArrayList<>(),
                                sole -> unlessLifted(
                                        server,
                                        unexcused(unreached),
                                        failed,
                                        () -> then.accept(
                                                new ShutOut(server, enforced, unexcused(unreached), report, sole))))));
    }

    /** An unbar that came meanwhile may have looked for the stand-in's volumes before it had them. */
    private void unlessLifted(String server, Set<Integer> unreached, Consumer<ServerChange> lifted, Runnable then) {
        if (!unreached.isEmpty()) {
            then.run(); // The outcome is unknown already.
            return;
        }
        editor.reader().fetchFresh(TIMEOUT_NS, fresh -> {
            boolean outlastsUnbars =
                    roster().removed(server) || roster().barVersion(server) > roster().announcedUnbar(server);
            if (fresh && roster().shutOut(server) && outlastsUnbars) {
                then.run();
            } else {
                String doubt = fresh ? " was let back in while this ran" : " may have been let back in while this ran";
                lifted.accept(ServerChange.of(
                        ServerChange.Status.UNKNOWN, server + doubt + "; run it again, or unbar it again"));
            }
        });
    }

    private void evict(
            String evicted, String heir, boolean everyVote, Set<Integer> unreached, Consumer<Eviction.Report> done) {
        // An unknown outcome still hands over all that it can, and counts on whoever answers for that.
        Set<Integer> excused = unexcused(unreached).isEmpty() ? unreached : Set.of();
        Set<Integer> unheard = new TreeSet<>(excused);
        Eviction.Lister lister = (query, then) -> {
            Listing listing =
                    new Listing(rpc, volumes, roster().nodes(), unheard, query, TIMEOUT_NS, then).discounting(excused);
            return everyVote ? listing.seekingEveryVote() : listing;
        };
        new Eviction(
                        rpc,
                        volumes,
                        lister,
                        new Eviction.Plan(evicted, heir, roster()::shutOut, !excused.isEmpty()),
                        done)
                .start();
    }

    private void ifUnused(String server, Consumer<ServerChange> refused, Runnable then) {
        firstNaming(server, "", page -> {
            if (!page.volumes().isEmpty()) {
                refused.accept(new ServerChange(
                        ServerChange.Status.IN_USE,
                        server + " still has copies of volumes; `" + ShutOut.listCommand(server) + "` shows them all",
                        page.volumes()));
            } else if (!page.complete()) {
                refused.accept(ServerChange.of(
                        ServerChange.Status.UNKNOWN, server + " may still have copies: " + page.doubt()));
            } else {
                then.run();
            }
        });
    }

    /** The server's volumes as one page. It ends at the first doubt. */
    private void allNaming(String server, String after, List<VolumePage.Volume> found, Consumer<VolumePage> done) {
        firstNaming(server, after, page -> {
            found.addAll(page.volumes());
            String next = page.next();
            if (page.complete() && next != null) {
                allNaming(server, next, found, done);
            } else {
                done.accept(VolumePage.of(List.copyOf(found), null, page.doubt()));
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

    private void ifKnown(String server, Consumer<ServerChange> done, Runnable ifListed, Runnable ifRemoved) {
        editor.reader().fetch(TIMEOUT_NS, fetched -> {
            if (!fetched) {
                done.accept(ServerChange.UNANSWERED);
                return;
            }
            // One round. Where too few answer it, the change itself ends as unknown.
            editor.reader().fetchFresh(0, fresh -> {
                if (roster().server(server) != null) {
                    ifListed.run();
                } else if (roster().removed(server)) {
                    ifRemoved.run();
                } else {
                    done.accept(fresh ? noSuchServer(server) : ServerChange.UNANSWERED);
                }
            });
        });
    }

    private static ServerChange noSuchServer(String server) {
        return ServerChange.of(ServerChange.Status.NO_SUCH_SERVER, "there is no storage server named " + server);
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
