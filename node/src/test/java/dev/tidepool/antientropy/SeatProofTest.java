package dev.tidepool.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** PROOF_READS_NO_FILLS of testing/model/rejoin.pml. */
class SeatProofTest {
    private static final List<Seat> SEATS = IntStream.range(0, Seat.PER_CELL)
            .mapToObj(node -> new Seat(node, 1, 0))
            .toList();

    /** Of the first seat, earliest first. The boots of different disks say nothing of each other. */
    private static final List<Boots> LIVES =
            List.of(Boots.NONE, life(0, 9), life(1, 0), life(1, 5), life(1, 6), life(2, 0), life(2, 1));

    private static Boots life(int fill, long boot) {
        int disk = 1 + fill;
        return new Boots(
                boot == 0 ? List.of() : List.of(new Boots.Claim(0, disk, new Boot(boot, false))),
                fill == 0 ? Fills.NONE : new Fills(0, List.of(new Fill(0, fill, disk, true))));
    }

    @Test
    void aPartnerCountsUnlessAnotherNamesALaterLifeOfItsSeat() {
        for (List<Integer> order : List.of(List.of(0, 1, 2, 3), List.of(3, 2, 1, 0))) {
            for (int own = 0; own < LIVES.size(); own++) {
                for (int named = 0; named < LIVES.size(); named++) {
                    List<Boots> answers = List.of(LIVES.get(own), LIVES.get(named), Boots.NONE, Boots.NONE);
                    var proof = new SeatProof();
                    order.forEach(position -> proof.add(SEATS, position, Standing.INTACT, answers.get(position)));

                    assertThat(proof.isComplete())
                            .as("%s in the order %s", answers, order)
                            .isEqualTo(own >= named);
                }
            }
        }
    }
}
