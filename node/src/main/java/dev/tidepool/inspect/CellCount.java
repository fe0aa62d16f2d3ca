package dev.tidepool.inspect;

import dev.tidepool.cell.CellState;
import dev.tidepool.health.Presence;
import dev.tidepool.health.Prognosis;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch.Rows;
import dev.tidepool.rpc.BoundedWork;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * One node's share of a survey. Each cell is counted by one member, whose row may be behind or left over. So trouble that
 * this member would count is first put to the others. And where another member counts, this one makes sure that no harm
 * or thin margin which its own row shows goes unsaid.
 */
final class CellCount {
    /** After so many true findings of one kind on one node, the rest are believed, as asking about all would outlast the survey. */
    private static final int MOST_CONFIRMED = 32;

    /** The worst first. No command asks for more slack than 2. */
    private static final List<Count> THIN_MARGINS = List.of(Count.SHARDS_LOSE_QUORUM, Count.SLACK_0, Count.SLACK_1);

    private static final int THIN_CELLS_AT_ONCE = 16;

    final Impact impact = new Impact();

    private final World world;
    private final Recheck recheck;
    private final Replicas replicas;
    private final boolean needsProof;

    /** This member's to count, by what they seem to need. Those that commit were never used, and the stop would harm them. */
    private final Map<Prognosis, List<Long>> troubled = new EnumMap<>(Prognosis.class);

    private final Map<Prognosis, Integer> confirmed = new EnumMap<>(Prognosis.class);

    /** This member's to count if the catalog still lists them, with their names. */
    private final Map<Long, String> deleted = new TreeMap<>();

    /** The volumes that the stop would harm by this member's row, and that it may not have counted so. */
    private final List<Long> endangered = new ArrayList<>();

    /** Other members' to count, by the margin that this member's row shows. */
    private final Map<Count, List<Long>> thin = new EnumMap<>(Count.class);

    private boolean showsLeastMargin;

    CellCount(World world, Recheck recheck) {
        this.world = world;
        this.recheck = recheck;
        replicas = recheck.replicas();
        needsProof = world.needsProof();
    }

    /** Counts a cell in which this node has a seat, or notes it for {@link #settle}. */
    void visit(CellState decided) {
        long cell = decided.cell();
        if (decided.deleted()) {
            if (needsProof && isMine(world.judge(decided))) {
                deleted.put(cell, decided.name());
            }
            return;
        }
        if (world.isOfAStop() && replicas.quarantine().holds(cell)) {
            return;
        }
        CellState voted = RowCensus.asVotedFor(replicas, decided);
        Judgement own = world.judge(voted);
        if (own.now().counter() < 0) {
            return;
        }
        if (own.isHarmed()
                ? !isMine(own)
                : voted.slot() > decided.slot() && world.judge(decided).losesAllCopies()) {
            endangered.add(cell);
        }
        if (!isMine(own)) {
            if (world.isOfAStop() && own.now().commits() && THIN_MARGINS.contains(own.margin())) {
                thin.computeIfAbsent(own.margin(), first -> new ArrayList<>()).add(cell);
            }
        } else if (!own.now().commits() || (own.isHarmed() && !voted.wasUsed())) {
            troubled.computeIfAbsent(own.now().prognosis(), first -> new ArrayList<>())
                    .add(cell);
        } else {
            own.addTo(impact);
            if (own.now().count(Presence.LOST) > 0) {
                replicas.leftovers().doubt(cell); // Repair may not know the seat for lost, if the row is left over.
            }
        }
    }

    /** Completes {@link #impact}, once every cell has been visited. */
    void settle(Runnable done) {
        var steps = new ArrayList<Consumer<Runnable>>();
        troubled.forEach((seeming, cells) -> steps.add(next -> settleTroubled(seeming, cells, next)));
        steps.add(new QuarantinedCells(replicas, recheck.rpc(), world, this)::count);
        steps.add(next -> recheck.forEachListed(deleted.values(), this::countIfHalfDeleted, next));
        steps.add(this::settleEndangered);
        THIN_MARGINS.forEach(margin -> steps.add(next -> settleThin(margin, next)));
        BoundedWork.over(steps, 1, Consumer::accept, done);
    }

    /** What a stop would do depends on where the copies are, too, and a loss on the catalog. */
    boolean restsOnSeatsAlone() {
        return !world.isOfAStop() && troubled.isEmpty() && deleted.isEmpty();
    }

    boolean isMine(Judgement cell) {
        return cell.counter() == replicas.node();
    }

    /** Whether no member before this one could make the same correction. */
    boolean isFirst(CellState cell, IntPredicate knowsAsMuch) {
        return cell.membership().nodes().stream()
                .takeWhile(node -> node != replicas.node())
                .noneMatch(knowsAsMuch::test);
    }

    /** A deletion that stopped halfway leaves its name in the catalog's total, where it would pass for a missed volume. */
    private void countIfHalfDeleted(long listedCell) {
        if (deleted.containsKey(listedCell)) {
            impact.count(Count.VOLUMES);
        }
    }

    private void settleTroubled(Prognosis seeming, List<Long> cells, Runnable done) {
        BiConsumer<List<CellState>, Runnable> work = (batch, next) -> {
            if (isBelieved(seeming)) {
                batch.forEach(own -> confirm(seeming, RowCensus.asVotedFor(replicas, own)));
                next.run();
            } else {
                List<CellState> voted = batch.stream()
                        .map(own -> RowCensus.asVotedFor(replicas, own))
                        .toList();
                recheck.compare(world, voted, (own, rows, judged) -> countTroubled(seeming, own, rows, judged), next);
            }
        };
        recheck.inBatches(cells, taken -> Recheck.CELLS_AT_ONCE, work, done);
    }

    /** This member may have missed a swap or a deletion, and seats may have been renewed since the survey's first round. */
    private void countTroubled(Prognosis seeming, CellState own, Rows rows, Runnable done) {
        CellState newest = rows.merged().newest();
        CellState latest = newest != null && newest.generation() > own.generation() ? newest : own;
        Judgement found = world.judge(latest, rows.merged().seated(), List.of());
        Prognosis truth = found.now().prognosis();
        if (truth != seeming && truth != Prognosis.NEEDS_RECOVERY) {
            // The members that are level count a cell in which this one is behind. Trouble is better counted twice than
            // missed.
            if (latest.generation() == own.generation() || truth != Prognosis.COMMITS) {
                found.addTo(impact);
            }
            done.run();
        } else if (isBelieved(seeming)) {
            confirm(seeming, own);
            done.run();
        } else {
            recheck.unlessLeftOver(own, () -> confirm(seeming, own), done);
        }
    }

    private void confirm(Prognosis seeming, CellState state) {
        confirmed.merge(seeming, 1, Integer::sum);
        world.judge(state).addTo(impact);
    }

    private boolean isBelieved(Prognosis seeming) {
        return confirmed.getOrDefault(seeming, 0) >= MOST_CONFIRMED;
    }

    /** Once the stop is unsafe, asking about a whole zone's volumes would only outlast the survey. */
    private void settleEndangered(Runnable done) {
        recheck.inBatches(
                endangered,
                taken -> taken > 0 && isUnsafe() ? 0 : Recheck.CELLS_AT_ONCE,
                (batch, next) -> recheck.compare(world, batch, this::disproveHarm, next),
                done);
    }

    /** The member that counts the volume may have missed a promote, have learned of it only after its count, or have no row. */
    private void disproveHarm(CellState decided, Rows rows, Runnable done) {
        CellState voted = RowCensus.asVotedFor(replicas, decided);
        CellState own = isHarmed(voted) ? voted : decided;
        CellState newest = rows.merged().newest();
        if (!isHarmed(own) || (newest != null && newest.slot() >= own.slot() && !isHarmed(newest))) {
            done.run();
        } else if (rows.held().values().stream().allMatch(row -> row.slot() < own.slot() || isHarmed(row))) {
            reportHarm(own, rows, done);
        } else {
            // A vote that would spare the volume proves nothing, as it may have lost.
            recheck.driver().read(decided, read -> {
                if (read == null || isHarmed(read)) {
                    reportHarm(Objects.requireNonNullElse(read, own), rows, done);
                } else {
                    done.run();
                }
            });
        }
    }

    /** Any member names the volume. The first with the newest row also counts it, if the counter's row does not show the harm. */
    private void reportHarm(CellState own, Rows rows, Runnable done) {
        Judgement found = world.judge(own);
        CellState counted = rows.held().get(found.counter());
        boolean lacksRow = counted == null && rows.hasAnswerOf(found.counter());
        boolean lacksPromote = found.losesAllCopies()
                && (counted == null || !world.judge(counted).losesAllCopies());
        IntPredicate seesHarm = node -> {
            CellState row = rows.held().get(node);
            return row != null && row.slot() >= own.slot() && isHarmed(row);
        };
        boolean counts = (lacksRow || lacksPromote) && isFirst(own, seesHarm);
        Runnable report = () -> {
            impact.example(own.name());
            if (counts && lacksRow) {
                found.addTo(impact);
            } else if (counts) {
                impact.count(Count.LOSE_ALL_COPIES);
            }
        };
        if (counts || !isUnsafe()) {
            recheck.unlessLeftOver(own, report, done);
        } else {
            done.run();
        }
    }

    private boolean isHarmed(CellState state) {
        return world.judge(state).isHarmed();
    }

    private boolean isUnsafe() {
        return !impact.examples().isEmpty();
    }

    /** One cell of the worst kind is enough to refuse a stop. The first nearly always settles it, and a shard's row is large. */
    private void settleThin(Count margin, Runnable done) {
        showsLeastMargin |= isUnsafe() || impact.get(margin) > 0;
        Recheck.Rule rule = (own, rows, judged) -> countThin(margin, own, rows, judged);
        recheck.inBatches(
                thin.getOrDefault(margin, List.of()),
                taken -> showsLeastMargin ? 0 : taken == 0 ? 1 : THIN_CELLS_AT_ONCE,
                (batch, next) -> recheck.compare(world, batch, rule, next),
                done);
    }

    /** The member that counts the cell may have missed a swap, or have no row. */
    private void countThin(Count margin, CellState own, Rows rows, Runnable done) {
        CellState newest = rows.merged().newest();
        if (newest != null && (newest.deleted() || newest.generation() > own.generation())) {
            done.run();
            return;
        }
        boolean counts = !rows.isLevelWith(own, world.judge(own).counter());
        if (counts && !isFirst(own, node -> rows.isLevelWith(own, node))) {
            // That settles nothing, as the first member may leave off at another cell.
            done.run();
            return;
        }
        Runnable show = () -> {
            showsLeastMargin = true;
            if (counts) {
                impact.count(margin);
            }
        };
        recheck.unlessLeftOver(own, show, done);
    }
}
