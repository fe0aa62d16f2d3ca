package dev.tidepool.cli.admin;

import dev.tidepool.caller.Caller;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.Protocol;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.transport.LinkFilter;
import dev.tidepool.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tests one node with real operations. A healthy majority would hide its faults, so they run on a cell of their own, of
 * which only that node and three others are asked. The catalog never lists the cell, and the nodes drop it as they do an
 * abandoned creation's.
 */
public final class Canary {
    private static final String NAME = "tidepool-canary";

    /** Names that no real server is likely to have, which an operator could bar. */
    private static final String A = NAME + "-a";

    private static final String B = NAME + "-b";
    private static final Bytes KEY = Bytes.utf8("key");

    private static final List<Trial> TRIALS = List.of(
            new Trial("the secondary's promote", new Action.Promote(B, 1), Verdict.OK),
            new Trial("a deposed primary's promote", new Action.Promote(A, 1), Verdict.REFUSED),
            new Trial("an attach", new Action.Attach(B, 2, A), Verdict.OK),
            new Trial("the primary's promote", new Action.Promote(B, 3), Verdict.OK),
            new Trial("a put", Transaction.put(B, 4, KEY, KEY), Verdict.OK),
            new Trial("a compare-and-set", Transaction.cas(KEY, KEY, Bytes.utf8("new")), Verdict.OK),
            new Trial("a check", Transaction.check(B, 4), Verdict.OK));

    private final Connection connection;
    private final Driver toAll;
    private final Driver toQuorum;
    /** Null while a node may be of 0.8.0, which does not lead. */
    private final @Nullable Caller throughNode;

    private volatile List<Integer> quorum = List.of();

    private record Trial(String name, Action action, Verdict expected) {}

    public Canary(Operator operator) {
        connection = operator.connection;
        Rpc narrow = connection.rpcBehind((node, way) -> quorum.contains(node) ? LinkFilter.PASS : LinkFilter.DROP);
        toQuorum = connection.call(() -> new Driver(narrow, (route, priority) -> {}));
        throughNode = operator.protocol() < Protocol.V7
                ? null
                : connection.call(() -> new Caller(narrow, (route, priority) -> {}));
        toAll = connection.call(() -> new Driver(connection.rpc, (route, priority) -> {}));
    }

    /**
     * What went wrong, if anything. It may be a partner's fault.
     *
     * @param others at least six, of which the first three that grant a seat are the partners
     */
    public Optional<String> test(int node, List<Integer> others) {
        var members = new ArrayList<>(others.subList(0, Seat.PER_CELL - 1));
        members.add(0, node);
        long cell = connection.call(connection.rpc.random()::nextLong);
        Map<Integer, Offer.Granted> grants = connection.askEach(
                members, Consensus.OFFER, new Offer(List.of(cell), List.of()), Duration.ofNanos(Timeouts.BUSY_NS));
        var seats = new ArrayList<Seat>();
        var seated = new ArrayList<Integer>();
        for (int member : members) {
            Optional<Seat> seat = Optional.ofNullable(grants.get(member))
                    .flatMap(granted -> granted.seats().get(0));
            seats.add(seat.orElse(new Seat(member, 0, 0)));
            seat.ifPresent(granted -> seated.add(granted.node()));
        }
        if (!seated.contains(node) || seated.size() < Seat.MAJORITY) {
            return Optional.of(seated.contains(node) ? "too few others grant a seat" : "it grants no seat");
        }
        CellState first = CellState.first(cell, seats, NAME, new VolumeRecord(1, A, B));
        connection.askEach(seated, Consensus.INSTALL, new Install(List.of(first)), Duration.ofNanos(Timeouts.BUSY_NS));
        quorum = List.copyOf(seated.subList(0, Seat.MAJORITY));
        String failure = runTrials(node, first);
        if (failure == null && throughNode != null) {
            quorum = List.of(node);
            boolean granted =
                    run(throughNode, new Route(first), new Action.Promote(B, 4)) instanceof Outcome.Answered answer
                            && answer.result().record().equals(new VolumeRecord(5, B, null));
            failure = granted ? null : "a promote that it leads is not granted";
        }
        run(toAll, new Route(first), new Action.Delete());
        return Optional.ofNullable(failure);
    }

    private @Nullable String runTrials(int node, CellState first) {
        var route = new Route(first);
        CellState last = first;
        for (Trial trial : TRIALS) {
            if (trial.action() instanceof Action.Attach) {
                route = new Route(
                        last); // In the ballot that a route keeps, members veto a server that they do not know.
            }
            if (!(run(toQuorum, route, trial.action()) instanceof Outcome.Answered answer)) {
                return trial.name() + " that needs its vote gets no answer";
            }
            if (answer.result().verdict() != trial.expected()) {
                return trial.name() + " that needs its vote ends as "
                        + answer.result().verdict();
            }
            last = answer.state();
        }
        // The driver works out results itself, so only this shows that the node applies decisions rightly.
        Optional<Install.Holding> held = connection
                .askEach(
                        List.of(node),
                        Consensus.INSTALL,
                        new Install(List.of(last)),
                        Duration.ofNanos(Timeouts.BUSY_NS))
                .values()
                .stream()
                .findFirst()
                .map(report -> report.holdings().get(0));
        return held.equals(Optional.of(Install.Holding.SEATED))
                ? null
                : "it does not hold the state that was decided ("
                        + held.map(Enum::name).orElse("no answer") + ")";
    }

    private Outcome run(Submitter driver, Route route, Action action) {
        return connection.await(done -> driver.submit(route, Request.of(action, Timeouts.BUSY_NS), done));
    }
}
