package dev.tidepool.inspect;

import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.SeatSearch.Rows;
import dev.tidepool.repair.reconfigure.CellDriver;
import dev.tidepool.rpc.BoundedWork;
import java.util.List;
import java.util.Objects;

/**
 * Finds the volumes that a stop would harm, though the member that counts them may not know it. That member may have
 * missed a promote, have learned of it only after its count, or have no row. So any member that sees the harm names the
 * volume, unless it is disproved. The first member with the newest row also counts it, if the counter's row does not show it.
 */
final class MissedHarm {
    private static final int CELLS_AT_ONCE = 128;

    private final Replicas replicas;
    private final SeatSearch seats;
    private final Listings listings;
    private final CellDriver driver;
    private final Assessment assessment;

    MissedHarm(Replicas replicas, SeatSearch seats, Listings listings, CellDriver driver, Assessment assessment) {
        this.replicas = replicas;
        this.seats = seats;
        this.listings = listings;
        this.driver = driver;
        this.assessment = assessment;
    }

    void count(Runnable done) {
        countFrom(0, done);
    }

    private void countFrom(int from, Runnable done) {
        List<Long> cells = assessment.endangered;
        // Once the stop is unsafe, asking about a whole zone's volumes would only outlast the survey.
        if (from >= cells.size() || (from > 0 && isUnsafe())) {
            done.run();
            return;
        }
        List<CellState> batch = cells.subList(from, Math.min(cells.size(), from + CELLS_AT_ONCE)).stream()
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
                        (own, next) -> judge(own, Objects.requireNonNull(rows.get(own.cell())), next),
                        () -> countFrom(from + CELLS_AT_ONCE, done)));
    }

    private boolean isUnsafe() {
        return !assessment.impact.examples().isEmpty();
    }

    private void judge(CellState decided, Rows rows, Runnable done) {
        CellState voted = Scanner.asVotedFor(replicas, decided);
        CellState own = assessment.harms(voted) ? voted : decided;
        CellState newest = rows.newest();
        if (!assessment.harms(own) || (newest != null && newest.slot() >= own.slot() && !assessment.harms(newest))) {
            done.run();
        } else if (rows.held().values().stream().allMatch(row -> row.slot() < own.slot() || assessment.harms(row))) {
            report(own, rows, done);
        } else {
            // A vote that would spare the volume proves nothing, as it may have lost.
            driver.read(decided, read -> {
                if (read == null || assessment.harms(read)) {
                    report(Objects.requireNonNullElse(read, own), rows, done);
                } else {
                    done.run();
                }
            });
        }
    }

    private void report(CellState own, Rows rows, Runnable done) {
        int counter = assessment.counterOf(own);
        CellState counted = rows.held().get(counter);
        boolean lacksRow = counted == null && rows.answered().contains(counter);
        boolean lacksPromote =
                assessment.losesAllCopies(own) && (counted == null || !assessment.losesAllCopies(counted));
        boolean counts = (lacksRow || lacksPromote) && isFirstToSee(own, rows);
        if (!counts && isUnsafe()) {
            done.run();
            return;
        }
        listings.unlessLeftOver(
                own,
                () -> {
                    assessment.impact.example(own.name());
                    if (counts && lacksRow) {
                        assessment.count(own);
                    } else if (counts) {
                        assessment.impact.count(Impact.Count.LOSE_ALL_COPIES);
                    }
                },
                done);
    }

    private boolean isFirstToSee(CellState own, Rows rows) {
        return own.membership().nodes().stream()
                .takeWhile(node -> node != replicas.node())
                .map(rows.held()::get)
                .noneMatch(row -> row != null && row.slot() >= own.slot() && assessment.harms(row));
    }
}
