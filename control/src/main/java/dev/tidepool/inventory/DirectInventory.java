package dev.tidepool.inventory;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.env.Deadline;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.gossip.Entry;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.Reservation;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.volumes.Proposing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For a node or an operator's tool: it bars and removes servers by itself, and needs no member to lead. */
public final class DirectInventory extends Inventory {
    /** Why a revocation that holds is not confirmed. */
    public static final String NO_ROOM =
            "the credentials are refused for now, but with three nodes silent, one old disk would undo that";

    /** What a caller has asked for. See {@link #make}. */
    private record Order(String server, @Nullable String version, BooleanSupplier waits, Consumer<ServerChange> done) {
        Order(String server, Consumer<ServerChange> done) {
            this(server, null, () -> true, done);
        }
    }

    /** One change under way. It is {@code informed} if it has read each one that was reserved before it began. */
    private record Call(
            String server, String version, BooleanSupplier waits, boolean informed, Consumer<ServerChange> done) {}

    /** Where a change was sent. A node that comes to light later may lack it, so a search must not take its word. */
    private record Reach(List<NodeInfo> asked, Set<Integer> missed, List<Entry> carried, boolean revokes) {
        Reach alsoCarrying(Entry entry) {
            return new Reach(
                    asked,
                    missed,
                    Stream.concat(carried.stream(), Stream.of(entry)).toList(),
                    revokes);
        }
    }

    /** {@code nodes} is empty until the party knows them. {@code addressBook} hears of those that the roster names. */
    public DirectInventory(
            Rpc rpc,
            Contacts contacts,
            Supplier<List<NodeInfo>> nodes,
            List<Integer> seeds,
            Consumer<NodeInfo> addressBook) {
        super(rpc, Proposing.volumes(rpc, contacts, 0), nodes, seeds, addressBook);
        volumes.admitStandIns();
    }

    @Override
    void begin(
            Change change,
            String server,
            @Nullable String version,
            BooleanSupplier waits,
            Deadline<ServerChange> done) {
        var order = new Order(server, version, () -> waits.getAsBoolean() && done.leftNs() > 0, done);
        switch (change) {
            case BAR -> bar(order);
            case UNBAR -> unbar(order);
            case REMOVE -> remove(order);
        }
    }

    /**
     * Hands each volume of the server to its other copy, or else to a {@linkplain Names#standInFor stand-in}. Unless the
     * status is unknown, the server is granted nothing from then on, and all volumes of the stand-in are listed.
     */
    public void bar(String server, Consumer<ServerChange> done) {
        bar(new Order(server, done));
    }

    private void bar(Order order) {
        String server = order.server();
        Consumer<Call> bar = call -> shutOut(
                call,
                new RosterChange().barServer(server, true),
                Reservation.ofBar(roster(), server, nowUs()),
                () -> roster().barred(server),
                ended -> call.done().accept(ended.asBar()));
        ifKnown(order, bar, bar);
    }

    /** Also gives the server back the volumes that its stand-in has, and raises the epoch of any that a bar left it. */
    public void unbar(String server, Consumer<ServerChange> done) {
        unbar(new Order(server, done));
    }

    private void unbar(Order order) {
        ifKnown(
                order,
                this::lift,
                call -> call.done()
                        .accept(ServerChange.of(
                                ServerChange.Status.NO_SUCH_SERVER,
                                call.server() + " was removed; `add-servers` adds it again")));
    }

    private void lift(Call call) {
        String server = call.server();
        BooleanSupplier stands = () -> !roster().barred(server);
        Reservation reserved = Reservation.ofUnbar(roster(), server);
        List<Reservation> finished = Reservation.finishedByUnbar(roster(), server);
        boolean wasShutOut = Reservation.mayHaveHandOvers(roster(), server);
        RosterChange unbar = new RosterChange().barServer(server, false);
        unbar.adopt(
                reserved.settlement(false)); // Attaches can be chosen from this write on, though the search may fail.
        change(call, unbar, reserved, stands, written -> {
            Reach reach = written.alsoCarrying(reserved.settlement(false));
            boolean leavesNotices = unexcused(reach.missed()).isEmpty();
            Consumer<Boolean> giveBack =
                    outdated -> evict(Names.standInFor(server), server, leavesNotices, reach, stands, report -> {
                        ServerChange ended = unbarred(server, outdated, tooMany(reach), report);
                        boolean ok = ended.status() == ServerChange.Status.OK;
                        Runnable tell = () -> call.done().accept(ended);
                        ifItStands(call, reserved, stands, ok, ok ? () -> editor.finish(finished, tell) : tell);
                    });
            if (wasShutOut) {
                outdateHandOvers(server, giveBack);
            } else {
                giveBack.accept(true);
            }
        });
    }

    /** A bar that has stalled may yet hand over any volume that it has read. {@code done} hears whether none can succeed. */
    private void outdateHandOvers(String server, Consumer<Boolean> done) {
        allNaming(server, "", new ArrayList<>(), page -> {
            // Those that name the stand-in too get a new epoch when they are given back.
            List<VolumePage.Volume> kept = page.volumes().stream()
                    .filter(volume ->
                            volume.record() == null || !volume.record().hasCopyOn(Names.standInFor(server)))
                    .toList();
            new Succession(volumes, roster()::shutOut).raiseEpochs(kept, all -> done.accept(all && page.complete()));
        });
    }

    private static ServerChange unbarred(
            String server, boolean outdated, Set<Integer> unreached, Eviction.Report report) {
        String message = server + " may take copies again";
        if (report.inherited() > 0) {
            message += "; volumes that it got back as their only copy: " + report.inherited();
        }
        if (!report.settled()) {
            message += "; it may lack volumes that had no other copy, so unbar it again: " + report.doubt();
        } else if (!outdated) {
            message += "; a bar that still runs could take volumes from it, so unbar it again: some of its volumes did"
                    + " not answer, or name another server whose bar is unfinished";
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
        remove(new Order(server, done));
    }

    private void remove(Order order) {
        String server = order.server();
        Consumer<ServerChange> done = order.done();
        // The time ends even a generation that the roster has lost, as in a restore from files.
        Consumer<Call> remove = call -> latestTime(nowUs -> shutOut(
                call,
                new RosterChange().removeServer(server).revoke(server, nowUs / 1_000_000),
                Reservation.ofRemoval(roster(), server, nowUs),
                () -> roster().removed(server),
                ended -> done.accept(ended.asRemoval())));
        // A stale copy may show a removal of a server that is back, and has volumes.
        Consumer<Call> finish = call -> editor.reader().fetchFresh(Timeouts.PATIENT_NS, fresh -> {
            if (!fresh) {
                done.accept(ServerChange.UNANSWERED);
            } else if (roster().removed(server)) {
                remove.accept(call);
            } else {
                remove(order);
            }
        });
        ifKnown(
                order,
                call -> ifUnused(
                        server, done, () -> ifUnused(Names.standInFor(server), done, () -> remove.accept(call))),
                finish);
    }

    /**
     * Follows a revocation that went to the {@code asked} nodes. It closes the open slot in each cell of those that
     * may lack it, and leaves them a notice. {@code done} hears why they could still vote for a revoked server, or null.
     * If null, a quorum of each cell has the {@code revocations} on the disks that hold its seats.
     */
    public void leaveNotices(
            List<NodeInfo> asked, Set<Integer> missed, List<Entry> revocations, Consumer<@Nullable String> done) {
        fetch(Timeouts.PATIENT_NS, fetched -> {
            String silence = "too many nodes did not answer";
            if (!fetched || !unexcused(missed).isEmpty()) {
                done.accept(silence);
                return;
            }
            int carried = Math.min(revocations.size(), InformedRead.MAX_ENTRIES);
            var reach = new Reach(asked, missed, revocations.subList(0, carried), !revocations.isEmpty());
            evict(Enforcement.NO_SERVER, Enforcement.NO_SERVER, true, reach, () -> true, report -> {
                String doubt = !tooMany(missed).isEmpty() ? silence : report.settled() ? null : report.doubt();
                if (doubt == null && carried < revocations.size()) {
                    leaveNotices(asked, missed, revocations.subList(carried, revocations.size()), done);
                } else {
                    done.accept(doubt == null && !tooMany(reach).isEmpty() ? NO_ROOM : doubt);
                }
            });
        });
    }

    /** The nodes' time, by which credentials are revoked, or this machine's if that is later. */
    private void latestTime(LongConsumer done) {
        List<Integer> asked = TimeOfDay.fewOf(roster().nodeIds(), rpc.random());
        FanOut.ask(
                rpc,
                asked,
                TimeOfDay.METHOD,
                Priority.CLIENT,
                Nothing.NOTHING,
                Timeouts.SHORT_NS,
                times -> done.accept(Math.max(nowUs(), TimeOfDay.medianUs(times.values()))));
    }

    private long nowUs() {
        return (rpc.scheduler().nowNs() + rpc.scheduler().wallOffsetNs()) / 1_000;
    }

    /** None of the nodes that missed a change, if each is sure to fetch it before its vote could matter. Otherwise all. */
    private Set<Integer> unexcused(Set<Integer> unreached) {
        boolean fetch = unreached.stream().noneMatch(roster()::outdated);
        return fetch && unreached.size() <= RosterEditor.MOST_MISSED ? Set.of() : unreached;
    }

    /** No member waits for a revocation, so that must leave room for one disk that goes back later. */
    private Set<Integer> tooMany(Reach reach) {
        return reach.revokes() && reach.missed().size() == RosterEditor.MOST_MISSED
                ? reach.missed()
                : tooMany(reach.missed());
    }

    /** Those that keep a change from succeeding. A node's twin misses it unseen, so one that may exist is counted. */
    private Set<Integer> tooMany(Set<Integer> unreached) {
        boolean oneMore = unreached.size() == RosterEditor.MOST_MISSED
                && roster().nodeIds().stream()
                        .anyMatch(node -> !unreached.contains(node) && roster().mayHaveTwin(node));
        return oneMore ? unreached : unexcused(unreached);
    }

    /**
     * Has the members veto the server, and then takes it out of every record. The second search settles the bar, and finds
     * any override that came before. See journal/lives.md.
     */
    private void shutOut(
            Call call, RosterChange mark, Reservation reserved, BooleanSupplier stands, Consumer<ShutOut> then) {
        String server = call.server();
        String standIn = Names.standInFor(server);
        change(call, mark, reserved, stands, reach -> {
            Consumer<Eviction.Report> conclude = report -> allNaming(standIn, "", new ArrayList<>(), sole -> {
                var ended = new ShutOut(server, tooMany(reach), report, sole);
                ifItStands(call, reserved, stands, ended.unreached().isEmpty(), () -> then.accept(ended));
            });
            evict(server, standIn, true, reach, stands, first -> {
                if (first.settled() && tooMany(reach).isEmpty()) {
                    Reach settling = reach.alsoCarrying(reserved.settlement(true));
                    evict(server, standIn, true, settling, stands, second -> conclude.accept(second.after(first)));
                } else {
                    conclude.accept(first);
                }
            });
        });
    }

    /** A rival that reserves a higher version after this read will find this change, and so will not undo it unasked. */
    private void ifItStands(
            Call call, Reservation reserved, BooleanSupplier stands, boolean maySucceed, Runnable then) {
        Consumer<Boolean> judge = fresh -> {
            if (!stands.getAsBoolean()) {
                call.done().accept(undone(call.server()));
            } else if (maySucceed && !fresh) {
                call.done().accept(ServerChange.TOO_FEW);
            } else if (maySucceed && reserved.hasUnwrittenRival(roster())) {
                call.done().accept(ServerChange.CONTESTED);
            } else {
                then.run();
            }
        };
        if (maySucceed) {
            editor.reader().fetchFresh(Timeouts.PATIENT_NS, judge);
        } else {
            editor.reader().fetchConfirmed(judge);
        }
    }

    private static ServerChange undone(String server) {
        return ServerChange.of(
                ServerChange.Status.UNKNOWN,
                "another change of " + server + " undid this one while it ran; run the one that is wanted again");
    }

    private void evict(
            String evicted,
            String heir,
            boolean everyVote,
            Reach reach,
            BooleanSupplier stands,
            Consumer<Eviction.Report> done) {
        // An unknown outcome still hands over all that it can, and counts on whoever answers for that.
        Set<Integer> excused = unexcused(reach.missed()).isEmpty() ? reach.missed() : Set.of();
        Set<Integer> unheard = new TreeSet<>(excused);
        Eviction.Lister lister = (query, then) -> {
            Listing listing = new Listing(
                            rpc,
                            volumes,
                            everyVote ? reach.asked() : roster().nodes(),
                            unheard,
                            query,
                            Timeouts.PATIENT_NS,
                            page -> whileItStands(stands, page, then))
                    .discounting(excused, reach.carried(), InformedQuorum.without(rpc, excused, reach.carried()));
            return everyVote ? listing.seekingEveryVote() : listing;
        };
        new Eviction(
                        rpc,
                        volumes,
                        lister,
                        new Eviction.Plan(evicted, heir, roster()::shutOut, List.copyOf(excused)),
                        done)
                .start();
    }

    /** A change that runs on must not hand over what a server was given after that change was undone. */
    private void whileItStands(BooleanSupplier stands, VolumePage page, Consumer<VolumePage> then) {
        if (page.volumes().isEmpty()) {
            then.accept(page);
        } else {
            editor.reader()
                    .fetchConfirmed(
                            enough -> then.accept(enough && stands.getAsBoolean() ? page : VolumePage.UNANSWERED));
        }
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
        list(VolumeQuery.ALL.onServer(server).startingAfter(after), Timeouts.PATIENT_NS, page -> {
            String next = page.next();
            if (page.volumes().isEmpty() && page.complete() && next != null) {
                firstNaming(server, next, done);
            } else {
                done.accept(page);
            }
        });
    }

    private void ifKnown(Order order, Consumer<Call> ifListed, Consumer<Call> ifRemoved) {
        String server = order.server();
        Consumer<ServerChange> done = order.done();
        editor.reader().fetch(Timeouts.PATIENT_NS, fetched -> {
            if (!fetched) {
                done.accept(ServerChange.UNANSWERED);
                return;
            }
            // Where too few answer, the change still does what it can, and ends as unknown.
            editor.reader().fetchFresh(Scheduler.SECOND, fresh -> {
                String version = Objects.requireNonNullElse(order.version(), roster().serverVersion(server));
                var call = new Call(server, version, order.waits(), fresh, done);
                if (roster().server(server) != null) {
                    ifListed.accept(call);
                } else if (roster().removed(server)) {
                    ifRemoved.accept(call);
                } else {
                    done.accept(fresh ? noSuchServer(server) : ServerChange.UNANSWERED);
                }
            });
        });
    }

    private static ServerChange noSuchServer(String server) {
        return ServerChange.of(
                ServerChange.Status.NO_SUCH_SERVER, "no node in reach knows a storage server named " + server);
    }

    /**
     * Checks the server's version again once its own is reserved. A rival has then either been seen, or will see the
     * reservation. {@code then} hears which nodes have yet to learn of the change. See journal/late-bars.md.
     */
    private void change(
            Call call, RosterChange change, Reservation reserved, BooleanSupplier stands, Consumer<Reach> then) {
        List<NodeInfo> asked = roster().nodes();
        Runnable write = () -> editor.applyAndReport(change.at(reserved), applied -> {
            String problem = applied.problem();
            if (problem != null) {
                call.done().accept(ServerChange.of(ServerChange.Status.UNKNOWN, problem));
            } else if (!stands.getAsBoolean()) {
                call.done().accept(undone(call.server()));
            } else if (!call.informed() && unexcused(applied.unreached()).isEmpty()) {
                call.done()
                        .accept(ServerChange.TOO_FEW); // They are back, so nothing else would keep it from succeeding.
            } else {
                // A node may change disks while the command runs, so the disk that has its seats saves these again.
                var carried = new ArrayList<>(InformedRead.revocationsOf(change.revokedHolders(), roster()));
                carried.addAll(InformedRead.entryOf(reserved, roster()));
                then.accept(new Reach(
                        asked,
                        applied.unreached(),
                        carried,
                        !change.revokedHolders().isEmpty()));
            }
        });
        BooleanSupplier stale =
                () -> !stands.getAsBoolean() && !call.version().equals(roster().serverVersion(call.server()));
        if (stale.getAsBoolean()) {
            call.done().accept(ServerChange.STALE);
            return;
        }
        editor.reserve(reserved, saved -> {
            if (!saved) {
                call.done().accept(ServerChange.TOO_FEW);
            } else if (stale.getAsBoolean()) {
                call.done().accept(ServerChange.STALE);
            } else if (call.waits().getAsBoolean()) {
                write.run();
            } else {
                call.done().accept(ServerChange.LATE);
            }
        });
    }
}
