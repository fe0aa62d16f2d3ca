package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.SeatSearch.Rows;
import java.util.List;
import java.util.Objects;

/**
 * Counts the volumes that would lose every copy, though the member that counts them does not know it. That member need
 * not have been in a promote's quorum. The first member with the newest row speaks for it.
 */
final class MissedPromotes {
    private static final int CELLS_AT_ONCE = 128;

    private final Replicas replicas;
    private final SeatSearch seats;
    private final Assessment assessment;

    /** The stop is then unsafe, and asking about a whole zone's volumes would outlast the survey. */
    private boolean lossIsCounted;

    MissedPromotes(Replicas replicas, SeatSearch seats, Assessment assessment) {
        this.replicas = replicas;
        this.seats = seats;
        this.assessment = assessment;
    }

    void count(Runnable done) {
        countFrom(0, done);
    }

    private void countFrom(int from, Runnable done) {
        List<Long> cells = assessment.endangered;
        if (from >= cells.size() || lossIsCounted) {
            done.run();
            return;
        }
        List<CellState> batch = cells.subList(from, Math.min(cells.size(), from + CELLS_AT_ONCE)).stream()
                .map(replicas::state)
                .filter(Objects::nonNull)
                .map(state -> Scanner.asVotedFor(replicas, state))
                .filter(assessment::losesAllCopies)
                .toList();
        seats.compare(
                batch.stream()
                        .map(state -> new Page.Volume(state.name(), state.location()))
                        .toList(),
                assessment::answers,
                rows -> {
                    batch.forEach(own -> judge(own, Objects.requireNonNull(rows.get(own.cell()))));
                    countFrom(from + CELLS_AT_ONCE, done);
                });
    }

    private void judge(CellState own, Rows rows) {
        if (rows.held().values().stream().anyMatch(row -> row.slot() > own.slot() && !assessment.losesAllCopies(row))) {
            return;
        }
        boolean first = true;
        boolean beforeSelf = true;
        for (int node : own.membership().nodes()) {
            CellState row = rows.held().get(node);
            boolean agrees = row != null && assessment.losesAllCopies(row);
            if (assessment.isCountedBy(own, node)) {
                lossIsCounted |= agrees;
                // A volume of which its counter has no row is a missed one, or a leftover.
                if (agrees || (row == null && rows.answered().contains(node))) {
                    return;
                }
            }
            beforeSelf &= node != replicas.node();
            first &= !(beforeSelf && agrees && row != null && row.slot() >= own.slot());
        }
        if (first) {
            lossIsCounted = true;
            assessment.impact.count(Impact.Count.LOSE_ALL_COPIES);
            assessment.impact.example(own.name());
        }
    }
}
