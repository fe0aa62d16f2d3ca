package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Standing;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Presence;
import dev.tidepool.inspect.Judgement.CopiesLost;
import dev.tidepool.member.KnownFills;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.roster.Standings.Rejoining;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A {@link Scenario}, read with one node's roster. It judges any state of any cell, and neither asks nor counts. */
final class World {
    private final KnownFills fills;
    private final RosterView roster;
    private final List<Scope> stopping;
    private final Set<Integer> absent;
    private final boolean needsProof;
    private final Map<Integer, Map<Integer, Standing>> earlierByNode = new HashMap<>();

    /** A rollout's step has up to 1,000 scopes, which are too many to try for each seat. */
    private final Map<Integer, Boolean> stopsByNode = new HashMap<>();

    World(Scenario scenario, RosterView roster, KnownFills fills) {
        this.fills = fills;
        this.roster = roster;
        stopping = scenario.stopping();
        absent = new HashSet<>(scenario.absent());
        for (Scenario.Earlier old : scenario.earlier()) {
            earlierByNode.computeIfAbsent(old.node(), node -> new HashMap<>()).put(old.incarnation(), old.standing());
        }
        needsProof = isOfAStop() || earlierByNode.values().stream().anyMatch(World::isSupposedLost);
    }

    boolean isOfAStop() {
        return !stopping.isEmpty();
    }

    /** Whether nodes are stopped or removed on the answer. */
    boolean needsProof() {
        return needsProof;
    }

    private static boolean isSupposedLost(Map<Integer, Standing> standings) {
        return standings.containsKey(Membership.NO_INCARNATION)
                && standings.values().stream().allMatch(Standing.VOID::equals);
    }

    boolean answers(int node) {
        return !absent.contains(node);
    }

    /** A cell of such seats, with no fills, is whole, and stays so through the stop. */
    boolean isWell(Seat seat) {
        return presence(seat, false) == Presence.VOTING && !stops(seat.node());
    }

    Judgement judge(CellState state) {
        return judge(state, List.of(), List.of());
    }

    /**
     * With more than the scenario knows of the members.
     *
     * @param seated those that have just shown their seats
     * @param mute those that cast no vote in this cell
     */
    Judgement judge(CellState state, List<Integer> seated, List<Integer> mute) {
        var nodes = new ArrayList<Integer>(Seat.PER_CELL);
        var now = new ArrayList<Presence>(Seat.PER_CELL);
        var then = new ArrayList<Presence>(Seat.PER_CELL);
        for (Seat seat : fills.in(state).asHeld(state.membership().seats())) {
            Integer node = seat.node();
            Presence presence = unless(mute.contains(node), presence(seat, seated.contains(node)));
            nodes.add(node);
            now.add(presence);
            then.add(unless(stops(seat.node()), presence));
        }
        return new Judgement(
                state.name(),
                state.deleted(),
                nodes,
                healthOf(nodes, now),
                healthOf(nodes, then),
                lost(state.record()));
    }

    /** What the roster says of rejoining is no proof, as it may be stale. */
    private CellHealth healthOf(List<Integer> nodes, List<Presence> members) {
        return new CellHealth(members)
                .withRejoined(i ->
                        !needsProof && roster.standings(nodes.get(i)).rejoining() == Rejoining.DONE_WHERE_POSSIBLE);
    }

    private static Presence unless(boolean gone, Presence presence) {
        return gone && presence != Presence.LOST ? Presence.ABSENT : presence;
    }

    private Presence presence(Seat seat, boolean shown) {
        if (roster.role(seat.node()) == NodeRole.REMOVED) {
            return Presence.LOST;
        }
        if (absent.contains(seat.node())) {
            return Presence.ABSENT;
        }
        Map<Integer, Standing> earlier = earlierByNode.getOrDefault(seat.node(), Map.of());
        Presence asGranted = presenceAsGranted(seat, shown, earlier);
        if (asGranted != Presence.LOST || !shown || earlier.get(roster.incarnation(seat.node())) == Standing.VOID) {
            return asGranted;
        }
        // It was refilled, and this node has missed by which disk.
        return Presence.of(earlier.values().stream()
                .filter(standing -> standing != Standing.VOID)
                .reduce(Standing.CURRENT, Standing::orWorse));
    }

    private Presence presenceAsGranted(Seat seat, boolean shown, Map<Integer, Standing> earlier) {
        // A seat that was shown may be newer than the survey. But a scenario can suppose the node to be lost.
        boolean held = shown
                && earlier.entrySet().stream()
                        .noneMatch(old -> old.getValue() == Standing.VOID && old.getKey() != Membership.NO_INCARNATION);
        if (!held && earlier.containsKey(Membership.NO_INCARNATION)) {
            return Presence.of(earlier.getOrDefault(seat.incarnation(), Standing.VOID));
        }
        return Presence.of(seat, held ? seat.incarnation() : roster.incarnation(seat.node()), earlier);
    }

    private CopiesLost lost(VolumeRecord record) {
        String secondary = record.secondary();
        if (!isOfAStop() || !(stops(record.primary()) || (secondary != null && stops(secondary)))) {
            return CopiesLost.NONE;
        }
        boolean noneLeft = isGone(record.primary()) && (secondary == null || isGone(secondary));
        return noneLeft ? CopiesLost.ALL : CopiesLost.ONE_OF_TWO;
    }

    /** A record names a barred server until the bar has handed it over. */
    private boolean isGone(String server) {
        return stops(server) || roster.shutOut(server) || Names.isStandIn(server);
    }

    private boolean stops(int node) {
        return isOfAStop() && stopsByNode.computeIfAbsent(node, this::stopsNode);
    }

    private boolean stopsNode(int node) {
        NodeInfo info = roster.node(node);
        return info != null && stopping.stream().anyMatch(scope -> scope.covers(info));
    }

    private boolean stops(String server) {
        Site site = roster.server(server);
        return stopping.stream().anyMatch(scope -> scope.covers(server, site));
    }
}
