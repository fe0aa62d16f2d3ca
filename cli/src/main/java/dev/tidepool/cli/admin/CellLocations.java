package dev.tidepool.cli.admin;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.env.Scheduler;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Where the catalog says that each cell is, its own included. It asks no volume's cell. */
public final class CellLocations {
    private static final int SHARDS_AT_ONCE = 16;
    private static final long TIMEOUT_NS = 10 * Scheduler.SECOND;

    private final CatalogClient catalog;
    private final Consumer<List<Integer>> visitor;
    private final List<Integer> silentShards = new ArrayList<>();

    private CellLocations(CatalogClient catalog, Consumer<List<Integer>> visitor) {
        this.catalog = catalog;
        this.visitor = visitor;
    }

    /** The visitor gets each cell's nodes, on the operator's loop. */
    public static void forEach(Operator operator, Consumer<List<Integer>> visitor) {
        operator.fetchRoster();
        Connection connection = operator.connection;
        List<Integer> silent = connection.await(done -> {
            RosterView roster = connection.editor.reader().view();
            var pass = new CellLocations(new CatalogClient(connection.rpc, new ShardMap(roster, null)), visitor);
            BoundedWork.over(
                    IntStream.range(0, Shards.count(roster)).boxed().toList(),
                    SHARDS_AT_ONCE,
                    (shard, next) -> {
                        visitor.accept(
                                Objects.requireNonNull(roster.shard(shard)).nodes());
                        pass.list(shard, "", next);
                    },
                    () -> done.accept(pass.silentShards));
        });
        if (!silent.isEmpty()) {
            throw new CommandFailure(
                    Exit.NOT_APPLIED, "catalog shard " + silent.get(0) + " does not answer; see `tidepool status`");
        }
    }

    private void list(int shard, String after, Runnable done) {
        catalog.list(shard, after, TIMEOUT_NS, reply -> {
            Page page = reply.answer();
            if (page == null) {
                silentShards.add(shard);
                done.run();
                return;
            }
            page.volumes().forEach(volume -> visitor.accept(volume.location().nodes()));
            if (page.more()) {
                list(shard, page.volumes().get(page.volumes().size() - 1).name(), done);
            } else {
                done.run();
            }
        });
    }
}
