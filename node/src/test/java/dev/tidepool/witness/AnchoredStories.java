package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Life;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Vote;
import dev.tidepool.repair.Pool;
import dev.tidepool.repair.batch.StepBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Stories of one anchored cell, whose anchor is G. Repair gets no swap through, and refills go on. */
abstract class AnchoredStories extends RejoinStories {
    void beginAnchored(long seed) {
        pool = new Pool(seed, 7, 7, 1, 1);
        name();
        holdSwapsUp();
        pool.anchorAll();
    }

    void holdSwapsUp() {
        pool.network.cutMethod(StepBatch.METHOD.code());
    }

    /** The life in which G may skip the first phase. */
    @Nullable
    Life anchorsLife() {
        return replicas("G").lives().proven(Objects.requireNonNull(replicas("G").row(cell)));
    }

    void restart(String names) {
        kill(names);
        start(names);
    }

    void wipe(String names) {
        for (int node : nodes(names)) {
            pool.startEmpty(node);
            pool.clock.runFor(3 * SECOND);
        }
    }

    static Batch valueOf(Action action) {
        return new Batch(List.of(new Command(Command.ANONYMOUS, 0, action)));
    }

    AcceptorState askToVote(String name, Vote vote) {
        CellState state = pool.newest(cell);
        return pool.ask(node(name), Consensus.ACCEPT, new Accept(cell, state.slot() + 1, vote, state));
    }

    /** The next generation, in which new nodes have the seats of these. */
    Membership withNewcomersFor(String names) {
        var newcomers = new ArrayList<Integer>();
        nodes(names).forEach(leaver -> newcomers.add(pool.addNode()));
        pool.clock.runFor(5 * SECOND);
        CellState state = pool.newest(cell);
        var seats = new ArrayList<Seat>(state.membership().seats());
        for (int leaver : nodes(names)) {
            Seat offered = pool.offer(newcomers.remove(0), new Offer(List.of(), List.of(state)));
            seats.set(seats.indexOf(state.membership().seatOf(leaver)), offered);
        }
        return new Membership(state.generation() + 1, seats);
    }

    /** The names then stand for the same positions of the new generation. */
    void swapTo(Membership next) {
        CellState after = pool.drive(pool.newest(cell), new Action.Reseat(next));
        assertThat(after.membership()).isEqualTo(next);
        next.nodes().stream()
                .filter(pool.running::containsKey)
                .forEach(node -> pool.ask(node, Consensus.INSTALL, new Install(List.of(after))));
        name();
    }
}
