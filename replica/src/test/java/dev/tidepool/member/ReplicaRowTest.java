package dev.tidepool.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaRowTest {
    private static final int SELF = 3;

    @Test
    void theFirstBytesShowWhatTheWholeRowShows() {
        List<Seat> seats = IntStream.range(0, Seat.PER_CELL)
                .mapToObj(node -> new Seat(node, -70_000 * node, 300 * node))
                .toList();
        var held = new Replica.Grant(-210_000, 900, 0);
        var offered = new Replica.Grant(5, 901, 200);
        CellState first = CellState.first(-9, seats, "é".repeat(90), new VolumeRecord(1_000, "east", "west"));
        CellState alone = Batch.TAKEOVER.applyTo(first);
        CellState deleted = new Batch(List.of(new Command(1, 1, new Action.Delete()))).applyTo(alone);

        for (CellState state : Arrays.asList(null, first, alone, deleted)) {
            for (List<Replica.Grant> grants :
                    List.of(List.<Replica.Grant>of(), List.of(offered), List.of(offered, held))) {
                var replica = new Replica(grants, state);
                ReplicaRow row = ReplicaRow.of(replica.encode(), SELF);
                assertThat(row == null).isEqualTo(state == null);
                if (row != null && state != null) {
                    assertThat(row.slot()).isEqualTo(state.slot());
                    assertThat(row.seats()).isEqualTo(seats);
                    assertThat(row.seat()).isEqualTo(replica.seat(SELF));
                    assertThat(row.deleted()).isEqualTo(state.deleted());
                    assertThat(row.state()).isEqualTo(state);
                }
            }
        }
    }

    @Test
    void aKeyIsFoundInPlaceAndTheReceiptsAreNotTakenForKeys() {
        List<Seat> seats = IntStream.range(0, Seat.PER_CELL)
                .mapToObj(node -> new Seat(node, 1, 1))
                .toList();
        CellState state = CellState.first(9, seats, "v", new VolumeRecord(1, "east", "west"));
        List<String> keys = List.of("b", "bb", "c".repeat(200), "é");
        for (String key : keys) {
            Action put = Transaction.put("east", 1, Bytes.utf8(key), Bytes.utf8(key + "!"));
            state = new Batch(List.of(new Command(2 * state.slot() + 1, 1, put))).applyTo(state);
        }
        ReplicaRow row = ReplicaRow.of(new Replica(List.of(), state).encode(), SELF);

        keys.forEach(key -> assertThat(row.value(Bytes.utf8(key))).isEqualTo(Bytes.utf8(key + "!")));
        for (String absent : List.of("a", "ba", "bbb", "c", "z", "éé")) {
            assertThat(row.value(Bytes.utf8(absent))).isEqualTo(Bytes.EMPTY);
        }
    }
}
