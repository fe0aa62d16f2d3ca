package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.inspect.Impact.Count;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.SeatSearch.Rows;
import dev.tidepool.rpc.BoundedWork;
import java.util.List;
import java.util.Objects;

/**
 * Sees to it that the counts show the least slack that a stop would leave to any of this node's cells, or a shard's loss
 * of its quorum. The member that counts a cell may have missed a swap, or have no row. One cell is enough to refuse a
 * stop, so the search ends with the first of the worst kind.
 */
final class MissedSlack {
    /** The worst first. No command asks for more slack than 2. */
    static final List<Count> MARGINS = List.of(Count.SHARDS_LOSE_QUORUM, Count.SLACK_0, Count.SLACK_1);

    private static final int CELLS_AT_ONCE = 16;

    private final Replicas replicas;
    private final SeatSearch seats;
    private final Listings listings;
    private final Assessment assessment;
    private boolean shown;

    MissedSlack(Replicas replicas, SeatSearch seats, Listings listings, Assessment assessment) {
        this.replicas = replicas;
        this.seats = seats;
        this.listings = listings;
        this.assessment = assessment;
    }

    void count(Runnable done) {
        shown = !assessment.impact.examples().isEmpty();
        BoundedWork.over(MARGINS, 1, (margin, next) -> countFrom(margin, 0, next), done);
    }

    private void countFrom(Count margin, int from, Runnable done) {
        List<Long> cells = assessment.thin.getOrDefault(margin, List.of());
        shown |= assessment.impact.get(margin) > 0;
        if (shown || from >= cells.size()) {
            done.run();
            return;
        }
        // The first nearly always settles it, and a shard's row is large.
        int to = Math.min(cells.size(), from == 0 ? 1 : from + CELLS_AT_ONCE);
        List<CellState> batch = cells.subList(from, to).stream()
                .map(replicas::state)
                .filter(Objects::nonNull)
                .toList();
        seats.compare(
                batch.stream()
                        .map(state -> new Page.Volume(state.name(), state.location()))
                        .toList(),
                assessment::answers,
                rows -> BoundedWork.over(
                        batch,
                        CELLS_AT_ONCE,
                        (own, next) -> judge(margin, own, Objects.requireNonNull(rows.get(own.cell())), next),
                        () -> countFrom(margin, to, done)));
    }

    private void judge(Count margin, CellState own, Rows rows, Runnable done) {
        CellState newest = rows.newest();
        if (newest != null && (newest.deleted() || newest.generation() > own.generation())) {
            done.run();
            return;
        }
        boolean leftToAnother = rows.isLevelWith(own, assessment.counterOf(own))
                || own.membership().nodes().stream()
                        .takeWhile(node -> node != replicas.node())
                        .anyMatch(node -> rows.isLevelWith(own, node));
        listings.unlessLeftOver(
                own,
                () -> {
                    shown = true;
                    if (!leftToAnother) {
                        assessment.impact.count(margin);
                    }
                },
                done);
    }
}
