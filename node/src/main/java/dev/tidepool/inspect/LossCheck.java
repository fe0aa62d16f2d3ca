package dev.tidepool.inspect;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Page;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.member.Replicas;
import dev.tidepool.recovery.SeatSearch;
import dev.tidepool.recovery.Wreck;
import dev.tidepool.rpc.BoundedWork;
import dev.tidepool.rpc.Priority;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks others before a cell is called lost. This member may have missed the renewal of the other seats, its own
 * replacement, or the volume's deletion. And seats may have been renewed since the survey's first round.
 */
final class LossCheck {
    /** After so many true losses on one node, the rest are believed, as asking about all would outlast the survey. */
    private static final int MOST_CONFIRMED = 32;

    private static final int CELLS_AT_ONCE = 128;
    private static final int LOOK_UPS_AT_ONCE = 32;

    private final Replicas replicas;
    private final CatalogClient catalog;
    private final SeatSearch seats;
    private final Assessment assessment;
    private int confirmed;

    LossCheck(Replicas replicas, CatalogClient catalog, SeatSearch seats, Assessment assessment) {
        this.replicas = replicas;
        this.catalog = catalog;
        this.seats = seats;
        this.assessment = assessment;
    }

    /** Counts each of the assessment's seemingly lost cells as what it turns out to be. */
    void run(Runnable done) {
        checkFrom(0, done);
    }

    private void checkFrom(int from, Runnable done) {
        List<Long> cells = assessment.seeminglyLost;
        if (from >= cells.size()) {
            done.run();
            return;
        }
        List<CellState> batch = cells.subList(from, Math.min(cells.size(), from + CELLS_AT_ONCE)).stream()
                .map(replicas::state)
                .filter(Objects::nonNull)
                .map(state -> Scanner.asVotedFor(replicas, state))
                .toList();
        Runnable next = () -> checkFrom(from + CELLS_AT_ONCE, done);
        boolean believed = confirmed >= MOST_CONFIRMED;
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
                        (state, judged) -> judge(state, Objects.requireNonNull(wrecks.get(state.cell())), judged),
                        next));
    }

    private void judge(CellState own, Wreck found, Runnable done) {
        CellState newest = found.newest();
        CellState latest = newest != null && newest.generation() > own.generation() ? newest : own;
        if (!assessment.isLost(latest, found.seated())) {
            // The members that are level count a cell in which this one is behind.
            if (latest.generation() == own.generation()) {
                assessment.count(own, found.seated());
            }
            done.run();
        } else if (own.isSystem() || confirmed >= MOST_CONFIRMED) {
            confirm(own);
            done.run();
        } else {
            catalog.lookUp(List.of(own.name()), true, Priority.BACKGROUND, Scheduler.SECOND, reply -> {
                Entries entries = reply.answer();
                if (entries == null || !isLeftOver(own, entries.first().location())) {
                    confirm(own);
                }
                done.run();
            });
        }
    }

    private void confirm(CellState lost) {
        confirmed++;
        assessment.count(lost);
    }

    private boolean isLeftOver(CellState state, @Nullable Location listed) {
        return listed == null
                || listed.cell() != state.cell()
                || (listed.generation() > state.generation() && !listed.nodes().contains(replicas.node()));
    }
}
