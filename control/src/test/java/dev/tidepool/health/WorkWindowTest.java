package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.health.WorkWindow.Rank;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.SimScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkWindowTest {
    private static final int NODES = 12;

    private final SimScheduler clock = new SimScheduler();
    private final LoadGauge load = new LoadGauge();
    private final WorkWindow window = new WorkWindow(clock, load);
    private final List<Rank> started = new ArrayList<>();
    private int lateNodes;
    private int cells;

    @Test
    void placesGoToTheMostPressingWorkFirst() {
        window.add(Rank.REJOIN, WorkWindow.FIRST, WorkWindow.Places::endAll);
        List.of(Rank.CHORE, Rank.MEND, Rank.DRAIN, Rank.NO_SLACK).forEach(this::addRequest);
        assertThat(started).isEmpty();

        clock.runFor(SECOND);

        assertThat(started).containsExactly(Rank.NO_SLACK, Rank.MEND, Rank.DRAIN, Rank.CHORE);
    }

    @Test
    void pressingWorkWaitsNeitherForOtherWorkNorForClients() {
        window.add(Rank.MEND, WorkWindow.MOST, places -> {});
        assertThat(window.priority()).isEqualTo(Priority.BACKGROUND);

        addRequest(Rank.LITTLE_SLACK);

        assertThat(started).containsExactly(Rank.LITTLE_SLACK);
        assertThat(window.priority()).isEqualTo(Priority.CLIENT);
    }

    @Test
    void lateAnswersSlowTheWorkAndPromptOnesSpeedItUpAgain() {
        keepWorking(Rank.MEND);
        assertThat(cellsPerSecondOnceSettled()).isBetween(1_200, 1_350);

        lateNodes = NODES / 2;
        assertThat(cellsPerSecondOnceSettled()).isBetween(15, 25);

        lateNodes = 0;
        assertThat(cellsPerSecondOnceSettled()).isBetween(1_200, 1_350);
    }

    @Test
    void aFewSlowNodesDoNotSlowTheWork() {
        lateNodes = NODES / 4;
        keepWorking(Rank.MEND);

        assertThat(cellsPerSecondOnceSettled()).isBetween(1_200, 1_350);
    }

    @Test
    void endlessPressingWorkStarvesNoOther() {
        keepWorking(Rank.NO_SLACK);
        addRequest(Rank.DRAIN);

        clock.runFor(2 * SECOND);

        assertThat(started).containsExactly(Rank.DRAIN);
    }

    @Test
    void workThatNeverEndsLosesItsPlaces() {
        window.add(Rank.MEND, WorkWindow.MOST, places -> {});
        addRequest(Rank.MEND);

        clock.runFor(1_100 * MS);

        assertThat(started).containsExactly(Rank.MEND);
    }

    @Test
    void onACalmLoopOnlyLesserWorkMakesWayAndBriefly() {
        window.sawMending(true);
        List.of(Rank.MEND, Rank.CHORE).forEach(this::addRequest);

        assertThat(started).containsExactly(Rank.MEND);
        clock.runFor(1_100 * MS);
        assertThat(started).containsExactly(Rank.MEND, Rank.CHORE);
    }

    @Test
    void onACrowdedLoopLesserWorkMakesWayForTheCellsThatOthersDrive() {
        crowd();
        window.sawMending(true);
        List.of(Rank.DRAIN, Rank.MEND, Rank.LITTLE_SLACK).forEach(this::addRequest);

        clock.runFor(2 * SECOND);
        assertThat(started).containsExactly(Rank.LITTLE_SLACK);
        clock.runFor(2 * SECOND);
        assertThat(started).containsExactly(Rank.LITTLE_SLACK, Rank.MEND);
        clock.runFor(3 * SECOND);
        assertThat(started).containsExactly(Rank.LITTLE_SLACK, Rank.MEND, Rank.DRAIN);
    }

    @Test
    void endlessMendingStarvesNoOtherWork() {
        crowd();
        window.sawMending(true);
        addRequest(Rank.DRAIN);

        for (int second = 0; second < 22; second++) {
            window.sawMending(true);
            clock.runFor(SECOND);
        }

        assertThat(started).containsExactly(Rank.DRAIN);
    }

    private void crowd() {
        for (int i = 0; i < 20; i++) {
            load.sample(50 * MS);
        }
    }

    private void addRequest(Rank rank) {
        window.add(rank, ended -> started.add(rank));
    }

    private void keepWorking(Rank rank) {
        window.add(rank, 64, places -> {
            cells += places.count();
            for (int node = 0; node < NODES; node++) {
                window.answered(node, node < lateNodes ? SECOND : MS);
            }
            places.endAll();
            keepWorking(rank);
        });
    }

    private int cellsPerSecondOnceSettled() {
        clock.runFor(10 * SECOND);
        cells = 0;
        clock.runFor(10 * SECOND);
        return cells / 10;
    }
}
