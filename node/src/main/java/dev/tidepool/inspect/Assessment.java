package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Standing;
import dev.tidepool.health.CellHealth;
import dev.tidepool.health.Presence;
import dev.tidepool.health.Prognosis;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.member.KnownFills;
import dev.tidepool.member.Replicas;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterView;
import dev.tidepool.topology.Names;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Judges one node's cells in one {@link Scenario}, a cell at a time. */
final class Assessment {
    /** Bounds the memory and the look-ups of one scan. Harm beyond it is counted unasked. */
    private static final int MOST_HARMED = 4096;

    final Impact impact = new Impact();

    /** The cells that are left to a {@link Recheck}, by what they seem to need. */
    final Map<Prognosis, List<Long>> doubtful = new EnumMap<>(Prognosis.class);

    /** The deleted cells that this member counts if the catalog still lists them, with their names. */
    final Map<Long, String> deleted = new TreeMap<>();

    /** The volumes that the stop would harm by this member's row, and that it may not have counted so. */
    final List<Long> endangered = new ArrayList<>();

    /** The unused cells that the stop would harm, which this member counts unless the catalog does not name them. */
    final List<CellState> harmed = new ArrayList<>();

    /** The cells that another member counts, by which of {@link MissedSlack#MARGINS} this member's row shows. */
    final Map<Count, List<Long>> thin = new EnumMap<>(Count.class);

    private final int self;
    private final KnownFills fills;
    private final RosterView roster;
    private final List<Scope> stopping;
    private final boolean needsProof;
    private final Set<Integer> absent;
    private final Map<Integer, Map<Integer, Standing>> earlierByNode = new HashMap<>();

    Assessment(Replicas replicas, RosterView roster, Scenario scenario) {
        self = replicas.node();
        fills = replicas.fills();
        this.roster = roster;
        stopping = scenario.stopping();
        absent = new HashSet<>(scenario.absent());
        scenario.earlier()
                .forEach(old -> earlierByNode
                        .computeIfAbsent(old.node(), node -> new HashMap<>())
                        .put(old.incarnation(), old.standing()));
        needsProof = !stopping.isEmpty() || earlierByNode.values().stream().anyMatch(Assessment::isSupposedLost);
    }

    private static boolean isSupposedLost(Map<Integer, Standing> standings) {
        return standings.containsKey(Membership.NO_INCARNATION)
                && standings.values().stream().allMatch(Standing.VOID::equals);
    }

    /** {@code state} is the decided one with this member's vote applied. */
    void judge(CellState decided, CellState state) {
        List<Seat> seats = seatsOf(state);
        CellHealth now = healthOf(seats, List.of());
        if (now.counter() < 0) {
            return;
        }
        boolean counts = seats.get(now.counter()).node() == self;
        if (harms(state) ? !counts : losesAllCopies(decided)) {
            endangered.add(state.cell());
        }
        if (!counts) {
            noteIfThin(state, now);
            return;
        }
        // This member may be behind, or the cell may be one that a creator gave up.
        if (!now.commits()) {
            doubtful.computeIfAbsent(now.prognosis(), first -> new ArrayList<>())
                    .add(state.cell());
        } else if (harms(state) && !state.wasUsed() && harmed.size() < MOST_HARMED) {
            harmed.add(state);
        } else {
            count(state);
        }
    }

    private void noteIfThin(CellState state, CellHealth now) {
        if (isOfAStop() && now.commits()) {
            Count margin = marginOf(state, afterStop(seatsOf(state), now));
            if (MissedSlack.MARGINS.contains(margin)) {
                thin.computeIfAbsent(margin, first -> new ArrayList<>()).add(state.cell());
            }
        }
    }

    private static Count marginOf(CellState state, CellHealth health) {
        if (health.commits()) {
            return Count.BY_SLACK.get(health.slack());
        }
        return state.isSystem() ? Count.SHARDS_LOSE_QUORUM : Count.LOSE_QUORUM;
    }

    boolean isOfAStop() {
        return !stopping.isEmpty();
    }

    /**
     * Adds what {@link #count} misses by taking these members for voters. A stop that takes no voter costs no slack.
     *
     * @param provenStuck whether a majority says itself that it is quarantined. Silent members may be voting
     */
    void countWithout(IntPredicate quarantined, boolean provenStuck, CellState state) {
        List<Seat> seats = seatsOf(state);
        CellHealth supposed = healthOf(seats, List.of());
        if (!afterStop(seats, supposed).commits()) {
            return;
        }
        CellHealth now = without(quarantined, seats, supposed);
        CellHealth then = afterStop(seats, now);
        if (!now.commits()) {
            impact.count(Count.STUCK_ALREADY);
        }
        if (!provenStuck && !then.equals(now)) {
            Count margin = marginOf(state, then);
            impact.count(margin);
            if (margin == Count.LOSE_QUORUM) {
                impact.example(state.name());
            }
        }
    }

    void judgeDeleted(CellState state) {
        if (needsProof && counterOf(state) == self) {
            deleted.put(state.cell(), state.name());
        }
    }

    /** The node that counts the cell, or -1. */
    int counterOf(CellState state) {
        List<Seat> seats = seatsOf(state);
        int counter = healthOf(seats, List.of()).counter();
        return counter < 0 ? -1 : seats.get(counter).node();
    }

    /** Whether the stop would take a volume's last copy, or its cell's quorum. */
    boolean harms(CellState state) {
        if (!isAtStake(state)) {
            return false;
        }
        List<Seat> seats = seatsOf(state);
        CellHealth now = healthOf(seats, List.of());
        return losesAllCopies(state) || (now.commits() && !afterStop(seats, now).commits());
    }

    boolean losesAllCopies(CellState state) {
        if (!isAtStake(state)) {
            return false;
        }
        String primary = state.record().primary();
        String secondary = state.record().secondary();
        return stops(primary)
                ? secondary == null || isGone(secondary)
                : secondary != null && stops(secondary) && isGone(primary);
    }

    private boolean isAtStake(CellState state) {
        return !stopping.isEmpty() && !state.isSystem() && !state.deleted();
    }

    /** A record names a barred server until the bar has handed it over. */
    private boolean isGone(String server) {
        return stops(server) || roster.shutOut(server) || Names.isStandIn(server);
    }

    boolean answers(int node) {
        return !absent.contains(node);
    }

    /** {@code seated} are the members that have just shown their seats. */
    Prognosis prognosis(CellState state, List<Integer> seated) {
        return healthOf(seatsOf(state), seated).prognosis();
    }

    void count(CellState state) {
        count(state, List.of());
    }

    void count(CellState state, List<Integer> seated) {
        List<Seat> seats = seatsOf(state);
        CellHealth now = healthOf(seats, seated);
        CellHealth then = afterStop(seats, now);
        Prognosis prognosis = then.prognosis();
        impact.count(
                switch (prognosis) {
                    case COMMITS -> Count.BY_SLACK.get(then.slack());
                    case NEEDS_PROOF -> Count.NEEDS_PROOF;
                    case NEEDS_NODES -> Count.NEEDS_NODES;
                    case NEEDS_RECOVERY -> Count.NEEDS_RECOVERY;
                });
        if (!now.commits()) {
            impact.count(Count.STUCK_ALREADY);
            noteWaits(seats, now);
        }
        if (!state.isSystem()) {
            judgeVolume(state, prognosis == Prognosis.COMMITS);
        } else if (prognosis != Prognosis.COMMITS) {
            impact.count(Count.SHARDS_LOSE_QUORUM);
        }
    }

    private CellHealth afterStop(List<Seat> seats, CellHealth now) {
        return without(this::stops, seats, now);
    }

    private static CellHealth without(IntPredicate gone, List<Seat> seats, CellHealth now) {
        var members = new ArrayList<>(now.members());
        for (int i = 0; i < seats.size(); i++) {
            if (members.get(i) != Presence.LOST && gone.test(seats.get(i).node())) {
                members.set(i, Presence.ABSENT);
            }
        }
        return new CellHealth(members);
    }

    private void judgeVolume(CellState state, boolean commits) {
        impact.count(Count.VOLUMES);
        String secondary = state.record().secondary();
        boolean noCopyLeft = losesAllCopies(state);
        if (noCopyLeft) {
            impact.count(Count.LOSE_ALL_COPIES);
        } else if (stops(state.record().primary()) || (secondary != null && stops(secondary))) {
            impact.count(commits ? Count.FAIL_OVER : Count.CANNOT_FAIL_OVER);
        } else if (!commits) {
            impact.count(Count.LOSE_QUORUM);
        }
        if (noCopyLeft || !commits) {
            impact.example(state.name());
        }
    }

    private void noteWaits(List<Seat> seats, CellHealth health) {
        for (int i = 0; i < seats.size(); i++) {
            Presence member = health.members().get(i);
            if (member == Presence.ABSENT) {
                impact.awaited.add(seats.get(i).node());
            } else if (member.isUnproven() && health.prognosis() == Prognosis.NEEDS_PROOF) {
                impact.unproven.add(seats.get(i).node());
            }
        }
    }

    private List<Seat> seatsOf(CellState state) {
        return fills.in(state).asHeld(state.membership().seats());
    }

    private CellHealth healthOf(List<Seat> seats, List<Integer> seated) {
        return new CellHealth(seats.stream()
                .map(seat -> presence(seat, seated.contains(seat.node())))
                .toList());
    }

    private Presence presence(Seat seat, boolean shown) {
        if (roster.role(seat.node()) == NodeRole.REMOVED) {
            return Presence.LOST;
        }
        if (absent.contains(seat.node())) {
            return Presence.ABSENT;
        }
        Map<Integer, Standing> earlier = earlierByNode.getOrDefault(seat.node(), Map.of());
        // A seat that was shown may be newer than the survey. But a scenario can suppose the node to be lost.
        boolean held = shown
                && earlier.entrySet().stream()
                        .noneMatch(old -> old.getValue() == Standing.VOID && old.getKey() != Membership.NO_INCARNATION);
        if (!held && earlier.containsKey(Membership.NO_INCARNATION)) {
            return Presence.of(earlier.getOrDefault(seat.incarnation(), Standing.VOID));
        }
        return Presence.of(seat, held ? seat.incarnation() : roster.incarnation(seat.node()), earlier);
    }

    private boolean stops(int node) {
        NodeInfo info = roster.node(node);
        return info != null && stopping.stream().anyMatch(scope -> scope.covers(info));
    }

    private boolean stops(String server) {
        Site site = stopping.isEmpty() ? null : roster.server(server);
        return stopping.stream().anyMatch(scope -> scope.covers(server, site));
    }
}
