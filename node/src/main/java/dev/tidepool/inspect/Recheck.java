package dev.tidepool.inspect;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.health.Prognosis;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Asks others before a cell is called lost or stuck. This member may have missed the renewal of the other seats, its own
 * replacement, or the volume's deletion. And seats may have been renewed since the survey's first round.
 */
final class Recheck {
    /** After so many true findings of one kind on one node, the rest are believed, as asking about all would outlast the survey. */
    private static final int MOST_CONFIRMED = 32;

    private static final int CELLS_AT_ONCE = 128;
    private static final int LOOK_UPS_AT_ONCE = 32;
    private static final int NAMES_AT_ONCE = 64;

    private final Replicas replicas;
    private final CatalogClient catalog;
    private final RosterView roster;
    private final SeatSearch seats;
    private final CellDriver driver;
    private final Assessment assessment;
    private final Listings listings;
    private final QuarantinedCells quarantined;
    private final Map<Prognosis, Integer> confirmed = new EnumMap<>(Prognosis.class);
    private int confirmedHarm;

    Recheck(
            Replicas replicas,
            Rpc rpc,
            CatalogClient catalog,
            RosterView roster,
            SeatSearch seats,
            CellDriver driver,
            Assessment assessment) {
        this.driver = driver;
        this.roster = roster;
        this.replicas = replicas;
        this.catalog = catalog;
        this.seats = seats;
        this.assessment = assessment;
        listings = new Listings(catalog, roster, replicas.node());
        quarantined = new QuarantinedCells(replicas, rpc, assessment);
    }

    /** Counts each of the assessment's doubtful cells as what it turns out to be. */
    void run(Runnable done) {
        List<Consumer<Runnable>> steps = List.of(
                this::checkDoubtful,
                next -> countHarmed(0, next),
                quarantined::count,
                this::countHalfDeleted,
                new MissedHarm(replicas, seats, listings, driver, assessment)::count,
                new MissedSlack(replicas, seats, listings, assessment)::count);
        BoundedWork.over(steps, 1, Consumer::accept, done);
    }

    private void checkDoubtful(Runnable done) {
        BoundedWork.over(
                List.copyOf(assessment.doubtful.keySet()), 1, (seeming, next) -> check(seeming, 0, next), done);
    }

    private void countHarmed(int from, Runnable done) {
        List<CellState> rest = assessment.harmed.subList(from, assessment.harmed.size());
        if (rest.isEmpty() || confirmedHarm >= MOST_CONFIRMED) {
            rest.forEach(assessment::count);
            done.run();
            return;
        }
        List<CellState> batch = rest.subList(0, Math.min(rest.size(), CELLS_AT_ONCE));
        BoundedWork.over(
                batch, CELLS_AT_ONCE, this::countUnlessUnclaimed, () -> countHarmed(from + batch.size(), done));
    }

    private void countUnlessUnclaimed(CellState state, Runnable done) {
        listings.unlessLeftOver(
                state,
                () -> {
                    confirmedHarm++;
                    assessment.count(state);
                },
                done);
    }

    /** A deletion that stopped halfway leaves its name in the catalog's total, where it would pass for a missed volume. */
    private void countHalfDeleted(Runnable done) {
        int shards = Math.max(1, Shards.count(roster));
        var byShard = new TreeMap<Integer, List<String>>();
        var batches = new ArrayList<List<String>>();
        for (String name : new TreeSet<>(assessment.deleted.values())) {
            int shard = Shards.keyOf(name) % shards;
            List<String> batch = byShard.get(shard);
            if (batch == null || batch.size() == NAMES_AT_ONCE) {
                batch = new ArrayList<>();
                byShard.put(shard, batch);
                batches.add(batch);
            }
            batch.add(name);
        }
        BoundedWork.over(batches, LOOK_UPS_AT_ONCE, this::countListed, done);
    }

    private void countListed(List<String> names, Runnable done) {
        catalog.lookUp(names, false, Priority.BACKGROUND, Inspector.PATIENCE_NS, reply -> {
            Entries entries = reply.answer();
            if (entries != null) {
                entries.list().stream()
                        .map(CatalogEntry::location)
                        .filter(listed -> listed != null && assessment.deleted.containsKey(listed.cell()))
                        .forEach(listed -> assessment.impact.count(Impact.Count.VOLUMES));
            }
            done.run();
        });
    }

    private void check(Prognosis seeming, int from, Runnable done) {
        List<Long> cells = Objects.requireNonNull(assessment.doubtful.get(seeming));
        if (from >= cells.size()) {
            done.run();
            return;
        }
        List<CellState> batch = cells.subList(from, Math.min(cells.size(), from + CELLS_AT_ONCE)).stream()
                .map(replicas::state)
                .filter(Objects::nonNull)
                .map(state -> Scanner.asVotedFor(replicas, state))
                .toList();
        Runnable next = () -> check(seeming, from + CELLS_AT_ONCE, done);
        boolean believed = isBelieved(seeming);
        if (believed) {
            batch.forEach(assessment::count);
        }
        List<CellState> doubted = believed ? List.of() : batch;
        seats.gather(
                doubted.stream()
                        .map(state -> new Page.Volume(state.name(), state.location()))
                        .toList(),
                assessment::answers,
                wrecks -> BoundedWork.over(
                        doubted,
                        LOOK_UPS_AT_ONCE,
                        (state, judged) ->
                                judge(seeming, state, Objects.requireNonNull(wrecks.get(state.cell())), judged),
                        next));
    }

    private void judge(Prognosis seeming, CellState own, Wreck found, Runnable done) {
        CellState newest = found.newest();
        CellState latest = newest != null && newest.generation() > own.generation() ? newest : own;
        Prognosis truth = assessment.prognosis(latest, found.seated());
        if (truth != seeming && truth != Prognosis.NEEDS_RECOVERY) {
            // The members that are level count a cell in which this one is behind. Trouble is better counted twice than
            // missed.
            if (latest.generation() == own.generation() || truth != Prognosis.COMMITS) {
                assessment.count(latest, found.seated());
            }
            done.run();
        } else if (truth == Prognosis.NEEDS_PROOF || isBelieved(seeming)) {
            confirm(seeming, own);
            done.run();
        } else {
            listings.unlessLeftOver(own, () -> confirm(seeming, own), done);
        }
    }

    private void confirm(Prognosis seeming, CellState state) {
        confirmed.merge(seeming, 1, Integer::sum);
        assessment.count(state);
    }

    private boolean isBelieved(Prognosis seeming) {
        return confirmed.getOrDefault(seeming, 0) >= MOST_CONFIRMED;
    }
}
