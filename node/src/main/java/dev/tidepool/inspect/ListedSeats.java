package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.Sweep;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has each cell that the catalog lists on some nodes prove that it has left them. A cell whose members are all silent or
 * run on empty folders is known to nobody else. And one that is listed on unheard nodes may have moved to these since.
 */
public final class ListedSeats {
    private static final int AT_ONCE = 16;

    private final Scheduler scheduler;
    private final RosterView roster;
    private final List<NodeInfo> nodes;
    private final Set<Integer> unheard;
    private final Sweep listing;
    private final Driver driver;
    private @Nullable String objection;

    private ListedSeats(Rpc rpc, RosterView roster, List<NodeInfo> nodes, Set<Integer> unheard) {
        this.unheard = unheard;
        this.roster = roster;
        this.nodes = nodes;
        scheduler = rpc.scheduler();
        listing = Sweep.ofEntries(rpc, roster);
        driver = new Driver(rpc, (route, priority) -> {}); // The catalog has just given the location.
    }

    /** Why one of the nodes may still be needed. The roster must have every shard. */
    public static void objection(
            Rpc rpc, RosterView roster, List<NodeInfo> nodes, Set<Integer> unheard, Consumer<Optional<String>> done) {
        var search = new ListedSeats(rpc, roster, nodes, unheard);
        search.listing.forEachShard(search::checkShard, () -> done.accept(Optional.ofNullable(search.objection)));
    }

    private void checkShard(int shard, Runnable done) {
        if (objection != null) {
            scheduler.soon(done);
            return;
        }
        listing.read(shard, harvest -> {
            if (!harvest.listed()) {
                objection = "catalog shard " + shard + " does not answer, and may list cells that need these nodes";
            }
            var cells = new ArrayList<>(harvest.unread());
            cells.add(new Page.Volume(Shards.cellName(shard), Objects.requireNonNull(roster.shard(shard))));
            cells.removeIf(cell -> firstIn(cell.location()) == null && !mayHaveMovedUnseen(cell.location()));
            BoundedWork.over(cells, AT_ONCE, this::checkCell, done);
        });
    }

    private void checkCell(Page.Volume cell, Runnable done) {
        if (objection != null) {
            scheduler.soon(done);
            return;
        }
        var read = new Request(Transaction.READ, Priority.BACKGROUND, Timeouts.PATIENT_NS);
        driver.submit(new Route(cell.name(), cell.location(), null), read, outcome -> {
            if (!(outcome instanceof Outcome.Answered answered)) {
                String listed = firstIn(cell.location());
                objection = listed == null
                        ? cell.name()
                                + " does not answer, and nor do most of its listed members, so it may have moved to these nodes"
                        : cell.name() + " is listed on " + listed
                                + " and does not answer, so a disk that is not mounted there may hold it";
            } else if (!answered.state().deleted() && firstIn(answered.state().location()) != null) {
                objection = cell.name() + " still has a seat on "
                        + firstIn(answered.state().location());
            }
            done.run();
        });
    }

    /** A move needs the votes of a majority. */
    private boolean mayHaveMovedUnseen(Location listed) {
        return listed.nodes().stream().filter(unheard::contains).count() >= Seat.MAJORITY;
    }

    private @Nullable String firstIn(Location location) {
        return nodes.stream()
                .filter(node -> location.nodes().contains(node.id()))
                .map(NodeInfo::name)
                .findFirst()
                .orElse(null);
    }
}
