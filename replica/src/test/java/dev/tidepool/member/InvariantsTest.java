package dev.tidepool.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Vote;
import dev.tidepool.store.Table;
import dev.tidepool.testing.MemoryStore;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A bug that breaks an acceptor's rule stops the node before the row is written. */
class InvariantsTest {
    private static final long CELL = 42;
    private static final Ballot LOW = new Ballot(1, 0);
    private static final Ballot MIDDLE = new Ballot(2, 0);
    private static final Ballot HIGH = new Ballot(3, 0);

    private final MemoryStore store = new MemoryStore(1);
    private final Replicas replicas = new Replicas(1, store);

    @Test
    void aPledgeOnlyMovesForward() {
        var before = new Pledge(5, HIGH, new Vote(LOW, Batch.EMPTY));
        assertStops(before, new Pledge(5, MIDDLE, before.vote()), "a promise fell");
        assertStops(before, new Pledge(5, HIGH, null), "taken back");
        assertStops(before, new Pledge(5, HIGH, new Vote(MIDDLE, Batch.EMPTY)), "broke a promise");
        assertStops(before, new Pledge(5, HIGH, new Vote(new Ballot(4, 0), Batch.EMPTY)), "above its promise");
        assertStops(before, new Pledge(6, HIGH, before.vote()), "open slot");
    }

    @Test
    void aSlotAndAnEpochNeverGoBack() {
        var before = new Replica(List.of(), state(5, 3, 1));
        for (CellState bad : List.of(state(4, 3, 1), state(5, 4, 1), state(6, 2, 1))) {
            assertThatThrownBy(() -> replicas.put(CELL, before, new Replica(List.of(), bad)))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageContaining("went back");
        }
        assertThat(replicas.get(CELL)).isNull();
    }

    @Test
    void aLowerEpochIsLearnedOnlyFromASeal() {
        replicas.learn(Replica.NOTHING, state(5, 3, 1));
        assertThat(replicas.catchUp(CELL, state(6, 2, 1)).state()).isEqualTo(state(5, 3, 1));
        assertThat(replicas.catchUp(CELL, state(6, 2, 0)).state()).isEqualTo(state(6, 2, 0));
    }

    private void assertStops(Pledge before, Pledge after, String why) {
        assertThatThrownBy(() -> replicas.put(CELL, before, after))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(why);
        assertThat(store.get(Table.PLEDGES, CELL)).isNull();
    }

    private static CellState state(long slot, long epoch, int incarnation) {
        List<Seat> seats = IntStream.rangeClosed(1, Seat.PER_CELL)
                .mapToObj(node -> new Seat(node, incarnation, 1))
                .toList();
        var record = new VolumeRecord(epoch, "east", null);
        return new CellState(CELL, slot, new Membership(0, seats), "v", record, 0, false, Keys.NONE, Receipts.NONE);
    }
}
