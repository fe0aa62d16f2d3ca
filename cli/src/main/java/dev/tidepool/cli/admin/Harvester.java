package dev.tidepool.cli.admin;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Progress;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Sweep;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Reads a whole cluster, a few catalog shards at a time. */
public final class Harvester {
    /** One loop reads about 40,000 volumes a second, so a large cluster gets more, each with a socket of its own. */
    private static final int MOST_READERS = Math.min(4, Runtime.getRuntime().availableProcessors() / 2);

    private static final long VOLUMES_PER_READER = 100_000;

    private final Operator operator;
    private final Console console;

    private record Reader(Operator operator, Sweep sweep) {}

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

    /** Gives the nodes on which each cell is listed, the catalog's own included, on the operator's loop. */
    public static void forEachLocation(Operator operator, Consumer<List<Integer>> visitor) {
        operator.fetchRoster();
        var silent = new ArrayList<Integer>();
        Consumer<Sweep.Harvest> visit = harvest -> {
            RosterView roster = operator.connection.reader.view();
            visitor.accept(Objects.requireNonNull(roster.shard(harvest.shard())).nodes());
            harvest.unread().forEach(volume -> visitor.accept(volume.location().nodes()));
            if (!harvest.listed()) {
                silent.add(harvest.shard());
            }
        };
        Sweep sweep = operator.equip(Sweep::ofEntries);
        operator.connection.awaitEnd(done ->
                sweep.forEachShard((shard, next) -> sweep.read(shard, visit.andThen(harvest -> next.run())), done));
        if (!silent.isEmpty()) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED, "catalog shard " + silent.get(0) + " does not answer; see `tidepool status`");
        }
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
        var readers = new ArrayList<Reader>();
        Consumer<Operator> addReader = each -> readers.add(new Reader(
                each,
                each.equip((rpc, roster) ->
                        new Sweep(rpc, roster, timeout.toNanos(), listed -> worthReading.test(listed, roster)))));
        addReader.accept(operator);
        int shards = operator.fromRoster(Shards::count);
        var open = new ArrayDeque<CompletableFuture<Sweep.Harvest>>();
        var unread = new ArrayList<Page.Volume>();
        var unlisted = new ArrayList<Integer>();
        long read = 0;
        try (Progress progress = console.progress("catalog shards read", shards)) {
            for (int ended = 0; ended < shards; ended++) {
                while (open.size() < Sweep.SHARDS_AT_ONCE * readers.size() && ended + open.size() < shards) {
                    int shard = ended + open.size();
                    Reader reader = readers.get(shard % readers.size());
                    open.add(reader.operator.connection.start(done -> reader.sweep.read(shard, done)));
                }
                Sweep.Harvest harvest = open.remove().join();
                harvest.images().forEach(images);
                read += harvest.images().size();
                unread.addAll(harvest.unread());
                if (!harvest.listed()) {
                    unlisted.add(harvest.shard());
                }
                progress.reach(ended + 1L);
                if (read > VOLUMES_PER_READER * readers.size() && readers.size() < MOST_READERS) {
                    addReader.accept(operator.another());
                }
            }
        } finally {
            readers.stream().skip(1).forEach(reader -> reader.operator.close());
        }
        return new Gaps(read, unread, unlisted);
    }
}
