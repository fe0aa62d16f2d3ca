package dev.tidepool.recovery;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Install;
import dev.tidepool.creation.Installer;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Method;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Searches all nodes for what is left of cells, and seals it. */
public final class Salvage {
    private static final int CELLS_PER_SEARCH = 1_024;
    private static final int SEALS_AT_ONCE = 32;

    private final RollCall nodes;
    private final CopiedSeats copied;

    public Salvage(RollCall nodes, CopiedSeats copied) {
        this.nodes = nodes;
        this.copied = copied;
    }

    /**
     * Gives a wreck for each of the cells, lost or not. A cell that moves during a search looks lost if its new nodes are
     * asked before the move and its old ones after, so those that look lost are searched for again.
     */
    public void examine(List<Page.Volume> cells, Consumer<List<Wreck>> done) {
        searchFor(cells, first -> {
            List<Page.Volume> doubtful =
                    first.stream().filter(Wreck::isLost).map(Wreck::asListed).toList();
            var wrecks = new LinkedHashMap<Long, Wreck>();
            first.forEach(wreck -> wrecks.put(wreck.cell(), wreck));
            searchFor(doubtful, second -> {
                second.forEach(wreck -> wrecks.put(wreck.cell(), wreck));
                done.accept(List.copyOf(wrecks.values()));
            });
        });
    }

    private void searchFor(List<Page.Volume> cells, Consumer<List<Wreck>> done) {
        var wrecks = new LinkedHashMap<Long, Wreck>();
        cells.forEach(cell -> wrecks.put(cell.location().cell(), new Wreck(cell.name(), cell.location())));
        List<Long> ids = List.copyOf(wrecks.keySet());
        var batches = new ArrayList<List<Long>>();
        for (int from = 0; from < ids.size(); from += CELLS_PER_SEARCH) {
            batches.add(ids.subList(from, Math.min(ids.size(), from + CELLS_PER_SEARCH)));
        }
        Consumer<Remnant> sort =
                remnant -> Objects.requireNonNull(wrecks.get(remnant.cell())).add(remnant);
        BoundedWork.over(
                batches,
                1,
                (batch, next) -> searchAll(RemnantService.BY_CELL_OR_HEAD, batch, sort, next),
                () -> done.accept(List.copyOf(wrecks.values())));
    }

    /** Gives a wreck for each catalog shard, in order. */
    public void examineShards(Consumer<List<Wreck>> done) {
        var shards = new ArrayList<Page.Volume>();
        for (int shard = 0; shard < Shards.count(nodes.roster); shard++) {
            shards.add(new Page.Volume(Shards.cellName(shard), Objects.requireNonNull(nodes.roster.shard(shard))));
        }
        examine(shards, done);
    }

    /** Gives every cell, in use or not, whose volume's name belongs to one of the shards. */
    public void volumesOf(List<Integer> shards, Consumer<List<Wreck>> done) {
        var wrecks = new TreeMap<Long, Wreck>();
        Consumer<Remnant> sort = remnant -> {
            CellState state = Objects.requireNonNull(remnant.replica().state());
            wrecks.computeIfAbsent(state.cell(), cell -> new Wreck(state.name(), state.location()))
                    .add(remnant);
        };
        List<Long> wanted = shards.stream().map(Integer::longValue).toList();
        searchAll(RemnantService.BY_SHARD, wanted, sort, () -> done.accept(List.copyOf(wrecks.values())));
    }

    /**
     * Has every node that holds anything of the cells give up its seat in them, durably. {@code done} hears false if a
     * node refused the installer's message.
     */
    public <Q extends Writable> void seal(List<Wreck> wrecks, Installer<Q> installer, Consumer<Boolean> done) {
        var refusals = new ArrayList<Install.Report>();
        BiConsumer<Wreck, Runnable> sealOne = (wreck, ended) -> {
            Q install = installer.pack().apply(List.of(wreck.sealed()));
            nodes.askAll(wreck.holders(), installer.method(), install, reports -> {
                reports.stream().filter(report -> report.holdings().isEmpty()).forEach(refusals::add);
                nodes.rpc.scheduler().soon(ended);
            });
        };
        BoundedWork.over(wrecks, SEALS_AT_ONCE, sealOne, () -> done.accept(refusals.isEmpty()));
    }

    private void searchAll(
            Method<RemnantService.Search, RemnantService.Finds> method,
            List<Long> wanted,
            Consumer<Remnant> found,
            Runnable done) {
        var first = new RemnantService.Search(wanted, 0);
        Consumer<Remnant> stripped = remnant -> found.accept(copied.strip(remnant));
        nodes.over(nodes.roster.nodeIds(), (node, next) -> nodes.search(node, method, first, stripped, next), done);
    }
}
