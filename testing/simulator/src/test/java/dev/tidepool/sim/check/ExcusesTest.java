package dev.tidepool.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Standing;
import dev.tidepool.driver.Request;
import dev.tidepool.sim.world.World;
import dev.tidepool.watch.NoticedVote;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants histories on both sides of what the judges excuse. */
class ExcusesTest {
    private static final long CELL = 1;
    private static final long ID = -1;

    private final World world = new World(1, null);
    private final Chronicle chronicle = new Chronicle(world);

    @Test
    void aRefusalWithNoKeyMayBeStoredTwice() {
        storeARefusalTwice();
        assertThat(chronicle.newest(CELL).receipts().find(ID)).isNotNull();
    }

    @Test
    void butNotThatOfAKeyedAttach() {
        chronicle.noteKey(new Request.Key(ID, 1), new Action.Attach("s0", 1, "s1"));
        assertThatThrownBy(this::storeARefusalTwice).hasMessageContaining("applied twice");
    }

    @ParameterizedTest
    @CsvSource({"CURRENT, 4", "UNWITNESSED, 5", "SUSPECT, 7"})
    void aNoticedVoteIsWorthOnlyWhatItsSeatIs(Standing standing, int needed) {
        var decided = new ArrayList<Decision>();
        var scrutineer = new Scrutineer(world, (node, cell) -> standing, packet -> packet.steps(), decided::add);
        for (int node = 1; node <= needed; node++) {
            assertThat(decided).isEmpty();
            scrutineer.noticed(node, new NoticedVote(CELL, 1, Ballot.TAKEOVER, 0));
        }
        assertThat(decided).hasSize(1);
    }

    private void storeARefusalTwice() {
        List<Seat> seats = IntStream.rangeClosed(1, Seat.PER_CELL)
                .mapToObj(node -> new Seat(node, 1, 1))
                .toList();
        chronicle.witness(CellState.first(CELL, seats, "v", new VolumeRecord(1, "s0", null)), "its creator");
        refuse(ID);
        for (long other = 1; chronicle.newest(CELL).receipts().find(ID) != null; other++) {
            refuse(other);
        }
        refuse(ID);
    }

    private void refuse(long id) {
        CellState state = chronicle.newest(CELL);
        var command = new Command(id, state.receipts().nextStamp(), Transaction.REFUSAL);
        chronicle.elected(new Decision(CELL, state.slot() + 1, new Batch(List.of(command))));
    }
}
