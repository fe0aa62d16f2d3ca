package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Timeouts;
import dev.tidepool.recovery.Sweep;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.topology.NodeInfo;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has each cell that the catalog lists on some nodes prove that it has left them. A cell whose members are all silent or
 * run on empty folders is known to nobody else. And one that is listed on unheard nodes may have moved to these since.
 */
public final class ListedSeats {
    private final List<NodeInfo> nodes;
    private final Set<Integer> unheard;
    private @Nullable String objection;

    private ListedSeats(List<NodeInfo> nodes, Set<Integer> unheard) {
        this.unheard = unheard;
        this.nodes = nodes;
    }

    /** Why one of the nodes may still be needed. The roster must have every shard. */
    public static void objection(
            Rpc rpc, RosterView roster, List<NodeInfo> nodes, Set<Integer> unheard, Consumer<Optional<String>> done) {
        var search = new ListedSeats(nodes, unheard);
        var driver = new Driver(rpc, (route, priority) -> {});
        BiConsumer<Sweep.Harvest, Runnable> check = (harvest, next) -> {
            search.check(harvest);
            Location listed = Objects.requireNonNull(roster.shard(harvest.shard()));
            if (search.objection != null || !search.mayNeedNodes(listed)) {
                next.run();
                return;
            }
            var shard = new Page.Volume(Shards.cellName(harvest.shard()), listed);
            var read = new Request(Transaction.READ, Priority.BACKGROUND, Timeouts.PATIENT_NS);
            driver.submit(new Route(shard.name(), listed, null), read, outcome -> {
                if (outcome instanceof Outcome.Answered answered) {
                    search.checkSeats(answered.state());
                } else {
                    search.objectToSilence(shard);
                }
                next.run();
            });
        };
        new Sweep(rpc, roster, Timeouts.PATIENT_NS, search::mayNeedNodes)
                .forEachShard(
                        () -> search.objection == null,
                        check,
                        () -> done.accept(Optional.ofNullable(search.objection)));
    }

    private void check(Sweep.Harvest harvest) {
        harvest.states().forEach(this::checkSeats);
        harvest.unread().stream().filter(cell -> mayNeedNodes(cell.location())).forEach(this::objectToSilence);
        if (!harvest.listed()) {
            objection =
                    "catalog shard " + harvest.shard() + " does not answer, and may list cells that need these nodes";
        }
    }

    private void checkSeats(CellState state) {
        if (firstIn(state.location()) != null) {
            objection = state.name() + " still has a seat on " + firstIn(state.location());
        }
    }

    private void objectToSilence(Page.Volume cell) {
        String listed = firstIn(cell.location());
        objection = listed == null
                ? cell.name()
                        + " does not answer, and nor do most of its listed members, so it may have moved to these nodes"
                : cell.name() + " is listed on " + listed
                        + " and does not answer, so a disk that is not mounted there may hold it";
    }

    /** A move needs the votes of a majority. */
    private boolean mayNeedNodes(Location listed) {
        return firstIn(listed) != null
                || listed.nodes().stream().filter(unheard::contains).count() >= Seat.MAJORITY;
    }

    private @Nullable String firstIn(Location location) {
        return nodes.stream()
                .filter(node -> location.nodes().contains(node.id()))
                .map(NodeInfo::name)
                .findFirst()
                .orElse(null);
    }
}
