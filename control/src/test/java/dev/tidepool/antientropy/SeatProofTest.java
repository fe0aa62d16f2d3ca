package dev.tidepool.antientropy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Seat;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Standing;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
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
    void aPartnerCountsUnlessALaterLifeOfItsSeatIsKnown() {
        forEachLifeAndLatest((life, latest) -> isComplete(4, latest, node -> node == 0 ? life : Boots.NONE));
    }

    @Test
    void aPartnerCountsOnlyIfItHoldsTheAskersLatestLife() {
        forEachLifeAndLatest((life, latest) -> isComplete(0, latest, node -> node == 1 ? life : latest));
    }

    private static void forEachLifeAndLatest(BiPredicate<Boots, Boots> counts) {
        for (int latest = 0; latest < LIVES.size(); latest++) {
            for (int life = 0; life <= latest; life++) {
                assertThat(counts.test(LIVES.get(life), LIVES.get(latest)))
                        .as("life %s of %s", life, latest)
                        .isEqualTo(life == latest);
            }
        }
    }

    /** The other four of the first five members answer. */
    private static boolean isComplete(int asker, Boots latest, IntFunction<Boots> namedBy) {
        var proof = new SeatProof(0, 1, 0);
        IntStream.range(0, 5)
                .filter(node -> node != asker)
                .forEach(node -> proof.add(new SeatProof.Answer(node, Standing.INTACT, namedBy.apply(node))));
        return proof.isComplete(SEATS, SEATS.get(asker), Standing.UNWITNESSED, latest);
    }
}
