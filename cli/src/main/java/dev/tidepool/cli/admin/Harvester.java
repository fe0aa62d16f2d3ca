package dev.tidepool.cli.admin;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.env.Timeouts;
import dev.tidepool.inventory.Cursor;
import dev.tidepool.inventory.VolumePage;
import dev.tidepool.inventory.VolumeQuery;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Sweep;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.wire.Bytes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads a whole cluster, a few catalog shards at a time. */
public final class Harvester {
    private final Operator operator;
    private final Console console;

    /** What a pass read, and what it could not. */
    public record Gaps(long read, List<Page.Volume> unread, List<Integer> unlistedShards) {}

    public Harvester(Operator operator, Console console) {
        this.operator = operator;
        this.console = console;
        operator.fetchRoster();
    }

    /** {@code images} runs on the calling thread. The timeout is for each read. */
    public Gaps readAll(Duration timeout, Consumer<Image> images) {
        return read(timeout, (listed, roster) -> true, images);
    }

    /** Gives the rest of a list that has no condition, in pages of whole shards. */
    public void listFrom(Cursor start, Consumer<VolumePage> pages) {
        int shards = operator.fromRoster(Shards::count);
        var page = new TreeMap<Bytes, VolumePage.Volume>();
        forEachShard(
                operator, Duration.ofNanos(Timeouts.PATIENT_NS), start.shard(), (listed, roster) -> true, harvest -> {
                    harvest.states()
                            .forEach(state -> page.put(
                                    Bytes.utf8(state.name()), new VolumePage.Volume(state.name(), state.record())));
                    harvest.unread()
                            .forEach(cell ->
                                    page.put(Bytes.utf8(cell.name()), new VolumePage.Volume(cell.name(), null)));
                    if (harvest.shard() == start.shard()) {
                        page.headMap(Bytes.utf8(start.name()), true).clear();
                    }
                    boolean isLast = harvest.shard() == shards - 1;
                    if (isLast || !harvest.listed() || page.size() >= VolumeQuery.MAX_LIMIT) {
                        pages.accept(VolumePage.of(
                                List.copyOf(page.values()),
                                isLast ? null : new Cursor(harvest.shard() + 1, "").text(),
                                harvest.listed() ? null : VolumePage.noQuorumIn(harvest.shard())));
                        page.clear();
                    }
                });
    }

    /** Gives the nodes on which each cell is listed, the catalog's own included. */
    public static void forEachLocation(Operator operator, Consumer<List<Integer>> visitor) {
        operator.fetchRoster();
        forEachShard(operator, Duration.ofNanos(Timeouts.PATIENT_NS), 0, (listed, roster) -> false, harvest -> {
            if (!harvest.listed()) {
                throw new CommandFailure(
                        Exit.NOT_APPLIED,
                        "catalog shard " + harvest.shard() + " does not answer; see `tidepool status`");
            }
            harvest.unread().forEach(volume -> visitor.accept(volume.location().nodes()));
        });
        operator.fromRoster(roster -> IntStream.range(0, Shards.count(roster))
                        .mapToObj(shard ->
                                Objects.requireNonNull(roster.shard(shard)).nodes())
                        .toList())
                .forEach(visitor);
    }

    /** Finds the cells that may be lost. It spends no timeout on those whose listed majority has been removed. */
    public Gaps findSilent(Duration timeout, Consumer<Image> answered) {
        return read(timeout, Harvester::keepsMajority, answered);
    }

    private static boolean keepsMajority(Location listed, RosterView roster) {
        return listed.nodes().stream()
                        .filter(node -> roster.role(node) != NodeRole.REMOVED)
                        .count()
                >= Seat.MAJORITY;
    }

    private Gaps read(Duration timeout, BiPredicate<Location, RosterView> worthReading, Consumer<Image> images) {
        var unread = new ArrayList<Page.Volume>();
        var unlisted = new ArrayList<Integer>();
        var read = new AtomicLong();
        try (Progress progress = console.progress("catalog shards read", operator.fromRoster(Shards::count))) {
            forEachShard(operator, timeout, 0, worthReading, harvest -> {
                harvest.states().forEach(state -> images.accept(Image.of(state)));
                read.addAndGet(harvest.states().size());
                unread.addAll(harvest.unread());
                if (!harvest.listed()) {
                    unlisted.add(harvest.shard());
                }
                progress.reach(harvest.shard() + 1L);
            });
        }
        return new Gaps(read.get(), unread, unlisted);
    }

    /** Visits the shards in order, on the calling thread, and reads no further ahead than keeps the nodes busy. */
    private static void forEachShard(
            Operator operator,
            Duration timeout,
            int first,
            BiPredicate<Location, RosterView> worthReading,
            Consumer<Sweep.Harvest> visitor) {
        Sweep sweep = operator.equip((rpc, roster) ->
                new Sweep(rpc, roster, timeout.toNanos(), listed -> worthReading.test(listed, roster)));
        int shards = operator.fromRoster(Shards::count);
        var open = new ArrayDeque<CompletableFuture<Sweep.Harvest>>();
        long listed = 0;
        for (int ended = first; ended < shards; ended++) {
            while (open.size() < Sweep.shardsAtOnce(ended - first, listed) && ended + open.size() < shards) {
                int shard = ended + open.size();
                open.add(operator.connection.start(done -> sweep.read(shard, done)));
            }
            Sweep.Harvest harvest = open.remove().join();
            listed += harvest.states().size() + harvest.unread().size();
            visitor.accept(harvest);
        }
    }
}
