package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.store.Standing;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Judges one node's cells in one {@link Scenario}, a cell at a time. */
final class Assessment {
    final Impact impact = new Impact();

    private final int self;
    private final RosterView roster;
    private final List<Scope> stopping;
    private final Set<Integer> absent;
    private final Map<Life, Standing> earlier = new HashMap<>();

    private record Life(int node, int incarnation) {}

    Assessment(int self, RosterView roster, Scenario scenario) {
        this.self = self;
        this.roster = roster;
        stopping = scenario.stopping();
        absent = new HashSet<>(scenario.absent());
        scenario.earlier().forEach(old -> earlier.put(new Life(old.node(), old.incarnation()), old.standing()));
    }

    void judge(CellState state) {
        List<Seat> seats = state.membership().seats();
        List<Presence> now = seats.stream().map(this::presence).toList();
        if (counterOf(state, now) != self) {
            return;
        }
        var then = new ArrayList<>(now);
        for (int i = 0; i < seats.size(); i++) {
            if (now.get(i) != Presence.LOST && stops(seats.get(i).node())) {
                then.set(i, Presence.ABSENT);
            }
        }
        Prognosis prognosis = Prognosis.of(then);
        impact.count(
                switch (prognosis) {
                    case COMMITS -> Count.BY_SLACK.get(Prognosis.slack(then));
                    case NEEDS_VOUCH -> Count.NEEDS_VOUCH;
                    case NEEDS_NODES -> Count.NEEDS_NODES;
                    case NEEDS_RECOVERY -> Count.NEEDS_RECOVERY;
                });
        if (Prognosis.of(now) != Prognosis.COMMITS) {
            impact.count(Count.STUCK_ALREADY);
            noteWaits(seats, now);
        }
        if (!state.isSystem()) {
            judgeVolume(state, prognosis == Prognosis.COMMITS);
        } else if (prognosis != Prognosis.COMMITS) {
            impact.count(Count.SHARDS_LOSE_QUORUM);
        }
    }

    private void judgeVolume(CellState state, boolean commits) {
        impact.count(Count.VOLUMES);
        String secondary = state.record().secondary();
        boolean primaryStops = stops(state.record().primary());
        boolean secondaryStops = secondary == null ? primaryStops : stops(secondary);
        boolean noCopyLeft = primaryStops && secondaryStops;
        if (noCopyLeft) {
            impact.count(Count.LOSE_ALL_COPIES);
        } else if (primaryStops || secondaryStops) {
            impact.count(commits ? Count.FAIL_OVER : Count.CANNOT_FAIL_OVER);
        } else if (!commits) {
            impact.count(Count.LOSE_QUORUM);
        }
        if (noCopyLeft || !commits) {
            impact.example(state.name());
        }
    }

    private void noteWaits(List<Seat> seats, List<Presence> members) {
        for (int i = 0; i < seats.size(); i++) {
            if (members.get(i) == Presence.ABSENT) {
                impact.awaited.add(seats.get(i).node());
            } else if (members.get(i).isUnproven() && Prognosis.of(members) == Prognosis.NEEDS_VOUCH) {
                impact.toVouchFor.add(seats.get(i).node());
            }
        }
    }

    /** The first voting member, or else the first suspect: a node that has just rebooted may be behind. */
    private static int counterOf(CellState state, List<Presence> members) {
        int first = members.contains(Presence.VOTING)
                ? members.indexOf(Presence.VOTING)
                : members.stream().map(Presence::isUnproven).toList().indexOf(true);
        return first < 0 ? 0 : state.membership().seats().get(first).node();
    }

    private Presence presence(Seat seat) {
        if (roster.role(seat.node()) == NodeRole.REMOVED) {
            return Presence.LOST;
        }
        if (absent.contains(seat.node())) {
            return Presence.ABSENT;
        }
        Standing standing = earlier.get(new Life(seat.node(), seat.incarnation()));
        if (standing != null) {
            return Presence.of(standing);
        }
        int announced = roster.incarnation(seat.node());
        return announced == 0 || announced == seat.incarnation() ? Presence.VOTING : Presence.LOST;
    }

    private boolean stops(int node) {
        NodeInfo info = roster.node(node);
        return info != null && stopping.stream().anyMatch(scope -> scope.covers(info));
    }

    private boolean stops(String server) {
        Site site = stopping.isEmpty() ? null : roster.server(server);
        return site != null && stopping.stream().anyMatch(scope -> scope.covers(site));
    }
}
