package dev.tidepool.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.wire.WireReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SwitchoverTest {
    private static final List<Seat> SEATS = IntStream.rangeClosed(1, Seat.PER_CELL)
            .mapToObj(node -> new Seat(node, 1, 1))
            .toList();
    private static final CellState FIRST = CellState.first(1, SEATS, "v", new VolumeRecord(1, "a", "b"));

    @Test
    void theCopiesChangePlacesInOneSlotAndARepeatChangesNothing() {
        var switchover = new Command(7, 1, new Action.Switchover("a", 1));
        CellState after = decide(FIRST, List.of(switchover, switchover));
        var swapped = new VolumeRecord(3, "b", "a");
        assertThat(after.record()).isEqualTo(swapped);
        assertThat(after.receipts().find(7)).isEqualTo(new Result(Verdict.OK, swapped, List.of()));
        assertThat(new Action.Promote("b", 1).applyTo(after).result().verdict()).isEqualTo(Verdict.REFUSED);
    }

    @Test
    void whatIsSentHasTheEffectOfWhatWasAskedInAnyBatch() {
        var random = new SplittableRandom(1);
        int swaps = 0;
        for (int run = 0; run < 5_000; run++) {
            var commands = new ArrayList<Command>();
            for (int i = 0; i < 5; i++) {
                String server = random.nextBoolean() ? "a" : "b";
                long epoch = 1L + random.nextInt(3);
                Action action = switch (random.nextInt(10)) {
                    case 0 -> new Action.Delete();
                    case 1, 2 -> new Action.Promote(server, epoch);
                    case 3, 4 -> new Action.Attach(server, epoch, "b");
                    default -> new Action.Switchover(server, epoch);
                };
                // Ids repeat, and a stamp of 0 is under the horizon.
                commands.add(new Command(1 + random.nextInt(6), random.nextInt(6), action));
            }
            CellState after = decide(FIRST, commands);
            assertThat(after).isEqualTo(new Batch(commands).applyTo(FIRST));
            swaps += "a".equals(after.record().secondary()) ? 1 : 0;
        }
        assertThat(swaps).isGreaterThan(100);
    }

    /** Through the encoding, which has no switchover. */
    private static CellState decide(CellState before, List<Command> commands) {
        return new WireReader(Batch.proposing(before, commands).encode())
                .whole(Batch::read)
                .applyTo(before);
    }
}
