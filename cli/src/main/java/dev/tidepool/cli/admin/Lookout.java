package dev.tidepool.cli.admin;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Console;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.csv.Node;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Timeouts;
import dev.tidepool.feed.FleetHistory;
import dev.tidepool.inspect.Explanation;
import dev.tidepool.inspect.Fact;
import dev.tidepool.inspect.Forecast;
import dev.tidepool.inspect.Inspector;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Scope;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.inspect.Vitals;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.roster.Freshness;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Priority;
import dev.tidepool.server.history.LogQuery;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import dev.tidepool.transport.ClusterFile;
import dev.tidepool.witness.StandingVouch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An operator's view of a cluster. One node that answers is enough for all of it. */
public final class Lookout implements AutoCloseable {
    private static final Duration API_PATIENCE = Duration.ofMinutes(1);

    private final Operator operator;

    public Lookout(ClusterFile cluster) throws IOException {
        operator = new Operator(cluster);
        try {
            operator.fetchRoster("if other nodes run, name one with --seed NODE=HOST:PORT");
        } catch (CommandFailure silence) {
            operator.close();
            throw silence;
        }
    }

    /** All but {@link #awaitApis} need an operator that has the roster. Closing either closes both. */
    public Lookout(Operator operator) {
        this.operator = operator;
    }

    /** As seen from this process. */
    public StatusReport status() {
        Sighting sighting = survey(List.of());
        return StatusReport.of(
                null,
                operator.fromRoster(Roll::of),
                sighting,
                operator.connection.obstacles(),
                System.currentTimeMillis());
    }

    /** Waits for running nodes to serve HTTP and gRPC, which they do only after they vote. Notes it if some fail to. */
    public void awaitApis(List<Node> nodes, Console console, Runnable eachPoll) throws InterruptedException {
        List<Integer> ids =
                nodes.stream().map(node -> NodeInfo.idOf(node.name())).toList();
        var wait = new Wait(API_PATIENCE);
        Map<Integer, Vitals> all;
        boolean opening;
        do {
            eachPoll.run();
            all = operator.connection.await(done -> Inspector.vitals(operator.connection.rpc, ids, done));
            opening = !all.keySet().containsAll(ids) || anyHas(all, Fact.OPENING_API);
        } while (opening && wait.pause());
        if (opening || anyHas(all, Fact.BAD_FILES)) {
            console.note("some nodes may serve no HTTP or gRPC; see `tidepool status` and their logs");
        }
    }

    private static boolean anyHas(Map<Integer, Vitals> all, Fact fact) {
        return all.values().stream().anyMatch(vitals -> vitals.facts().text(fact) != null);
    }

    public StatusReport statusFrom(String node) {
        int id = operator.knownMembers().named(List.of(node)).get(0).id();
        Sighting sighting = operator.<Optional<Sighting>>inspect(
                        (inspector, done) -> inspector.surveyFrom(id, seen -> done.accept(Optional.ofNullable(seen))))
                .orElseThrow(() -> new CommandFailure(Exit.NOT_APPLIED, node + " does not answer"));
        return StatusReport.of(node, operator.fromRoster(Roll::of), sighting, List.of(), System.currentTimeMillis());
    }

    public Forecast whatIf(List<Scope> stopping) {
        stopping.forEach(this::require);
        return Forecast.of(stopping, operator.fromRoster(Roll::of), survey(stopping));
    }

    public static void requireUnambiguous(Scope scope, Collection<Site> racks) {
        List<String> meanings = racks.stream()
                .filter(rack -> scope.level() == Scope.Level.RACK && rack.isCalled(scope.name()))
                .distinct()
                .map(rack -> new Scope(Scope.Level.RACK, rack.fullName()).toString())
                .sorted()
                .toList();
        if (meanings.size() > 1) {
            throw new BadInputException(
                    scope + " could mean " + meanings.size() + " racks; name the zone too: " + Words.some(meanings));
        }
    }

    /** The lines of all nodes that answered, and the names of the others. */
    public record Gathered(List<String> lines, List<String> silentNodes) {}

    public Gathered gather(LogQuery query, Set<String> skipped) {
        Connection connection = operator.connection;
        List<NodeInfo> nodes = operator.fromRoster(RosterView::nodes).stream()
                .filter(node -> !skipped.contains(node.name()))
                .toList();
        Map<Integer, LogQuery.Lines> answers = connection.askEach(
                connection.meetAll(nodes),
                (node, done) -> connection.rpc.askSparingly(
                        node, LogQuery.METHOD, Priority.CLIENT, query, Timeouts.SHORT_NS, Timeouts.SLOW_NS, done));
        return new Gathered(
                answers.values().stream().flatMap(lines -> lines.all().stream()).toList(),
                Operator.silentAmong(nodes, Operator.byName(nodes, answers)));
    }

    /** Reads twice. The first may find a decision that its caller has not announced, and the second tells the members. */
    public Outcome readAndAnnounce(String volume) {
        Request read = Request.of(Transaction.READ, Timeouts.USUAL_NS);
        return operator.connection.await(done -> {
            var volumes = operator.connection.newVolumes();
            volumes.submit(volume, read, first -> volumes.submit(volume, read, done));
        });
    }

    /** The changes of a period that ends now, and how many volumes there are, if that is known. */
    public record Past(
            FleetHistory.Found found,
            List<String> silentNodes,
            @Nullable Long volumes) {}

    public Past past(Duration age, String prefix, boolean withCreations) {
        Connection connection = operator.connection;
        Inventory inventory = operator.equip((rpc, view) ->
                new Inventory(rpc, new ShardMap(view, null), view::nodes, view.nodeIds(), connection::meet));
        FleetHistory.Found found =
                connection.await(new FleetHistory(inventory, age.toMillis(), prefix, withCreations ? 0 : 1)::find);
        var heard = new ArrayList<>(operator.fromRoster(RosterView::nodeIds));
        heard.removeAll(found.silentNodes());
        Optional<Long> volumes = operator.inspect(
                (inspector, done) -> inspector.countListed(heard, count -> done.accept(Optional.ofNullable(count))));
        List<String> silent = operator.fromRoster(
                view -> found.silentNodes().stream().map(view::nameOf).sorted().toList());
        return new Past(found, silent, volumes.orElse(null));
    }

    /** The storage servers in a part of the fleet, which must exist. */
    public Set<String> serversIn(Scope scope) {
        require(scope);
        return operator.fromRoster(view -> view.servers().entrySet().stream()
                .filter(server -> scope.covers(server.getKey(), server.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()));
    }

    private void require(Scope scope) {
        if (!operator.fromRoster(scope::existsIn)) {
            throw new BadInputException("the cluster has no " + scope);
        }
        requireUnambiguous(scope, operator.fromRoster(RosterView::racks));
    }

    public Explanation explain(String volume) {
        return operator.inspect((inspector, done) -> inspector.explain(volume, done));
    }

    /** Each target is a node's name or a {@link Scope}. Checks them all before it vouches for any node. */
    public Map<String, Inspector.Vouched> vouch(List<String> targets, boolean evenIfCopied) {
        List<NodeInfo> nodes = operator.knownMembers().inParts(targets);
        List<Integer> ids = nodes.stream().map(NodeInfo::id).toList();
        Map<Integer, Inspector.Vouched> outcomes = operator.inspect((inspector, done) -> FanOut.ask(
                operator.connection.rpc,
                ids,
                (node, ended) -> inspector.vouch(node, evenIfCopied, outcome -> ended.accept(outcome)),
                done));
        return Operator.byName(nodes, outcomes);
    }

    public boolean hasStandingVouch() {
        return operator.fromRoster(StandingVouch::isGiven);
    }

    /** So many nodes that missed the end of the standing vouch could have a restored machine believe in it. */
    public int nodesThatCanMislead() {
        return Freshness.peersElsewhere(operator.fromRoster(RosterView::nodes));
    }

    /** Returns the names of the nodes that have yet to hear of it. */
    public List<String> setStandingVouch(boolean given) {
        return operator.change(StandingVouch.change(given));
    }

    @Override
    public void close() {
        operator.close();
    }

    private Sighting survey(List<Scope> stopping) {
        return operator.inspect((inspector, done) -> inspector.survey(stopping, done));
    }
}
