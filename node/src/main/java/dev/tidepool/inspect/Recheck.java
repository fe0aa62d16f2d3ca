package dev.tidepool.inspect;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.SeatSearch.Rows;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Puts a member's doubts about its rows to the other members and to the catalog. Silence disproves nothing. */
record Recheck(
        Replicas replicas, Rpc rpc, RosterView roster, CatalogClient catalog, CellDriver driver, SeatSearch seats) {
    static final int CELLS_AT_ONCE = 128;

    private static final int LOOK_UPS_AT_ONCE = 32;
    private static final int NAMES_AT_ONCE = 64;

    /** Settles the doubt about one cell. */
    interface Rule {
        void apply(CellState decided, Rows rows, Runnable done);
    }

    /** {@code nextSize} is told how many of the cells have had their turn. A size of 0 ends the work. */
    void inBatches(
            List<Long> cells, IntUnaryOperator nextSize, BiConsumer<List<CellState>, Runnable> work, Runnable done) {
        new Runnable() {
            private int taken;

            @Override
            public void run() {
                List<Long> batch = cells.subList(taken, Math.min(cells.size(), taken + nextSize.applyAsInt(taken)));
                taken += batch.size();
                rpc.scheduler().soon(batch.isEmpty() ? done : () -> work.accept(statesOf(batch), this));
            }
        }.run();
    }

    private List<CellState> statesOf(List<Long> cells) {
        return cells.stream().map(replicas::state).filter(Objects::nonNull).toList();
    }

    /** Applies the rule to each cell, with the rows of all its members that answer in that world. */
    void compare(World world, List<CellState> batch, Rule rule, Runnable done) {
        List<Page.Volume> cells = batch.stream()
                .map(own -> new Page.Volume(own.name(), own.location()))
                .toList();
        seats.compare(cells, world::answers, rows -> {
            BiConsumer<CellState, Runnable> settle =
                    (own, next) -> rule.apply(own, Objects.requireNonNull(rows.get(own.cell())), next);
            BoundedWork.over(batch, LOOK_UPS_AT_ONCE, settle, done);
        });
    }

    /** Runs {@code count} unless the catalog or the roster proves this node's row to be left over, and then {@code done}. */
    void unlessLeftOver(CellState row, Runnable count, Runnable done) {
        Consumer<Boolean> end = leftOver -> {
            if (!leftOver) {
                count.run();
            }
            done.run();
        };
        if (row.isSystem()) {
            Location listed = roster.shard(Shards.numberOf(row));
            end.accept(listed != null && listed.generation() > row.generation() && isLeftOver(row, listed));
            return;
        }
        catalog.lookUp(List.of(row.name()), true, Priority.BACKGROUND, Scheduler.SECOND, reply -> {
            Entries entries = reply.answer();
            end.accept(entries != null && isLeftOver(row, entries.first().location()));
        });
    }

    private boolean isLeftOver(CellState row, @Nullable Location listed) {
        return listed == null
                || listed.cell() != row.cell()
                || (listed.generation() > row.generation() && !listed.nodes().contains(replicas.node()));
    }

    /** Gives each cell that the catalog lists under one of the names. */
    void forEachListed(Collection<String> names, LongConsumer listed, Runnable done) {
        int shards = Math.max(1, Shards.count(roster));
        var byShard = new TreeMap<Integer, List<String>>();
        var batches = new ArrayList<List<String>>();
        for (String name : new TreeSet<>(names)) {
            int shard = Shards.keyOf(name) % shards;
            List<String> batch = byShard.get(shard);
            if (batch == null || batch.size() == NAMES_AT_ONCE) {
                batch = new ArrayList<>();
                byShard.put(shard, batch);
                batches.add(batch);
            }
            batch.add(name);
        }
        BoundedWork.over(batches, LOOK_UPS_AT_ONCE, (batch, next) -> lookUp(batch, listed, next), done);
    }

    private void lookUp(List<String> names, LongConsumer listed, Runnable done) {
        catalog.lookUp(names, false, Priority.BACKGROUND, Timeouts.USUAL_NS, reply -> {
            Entries entries = reply.answer();
            if (entries != null) {
                entries.list().stream()
                        .map(CatalogEntry::location)
                        .filter(Objects::nonNull)
                        .forEach(location -> listed.accept(location.cell()));
            }
            done.run();
        });
    }
}
