package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.consensus.Standing;
import dev.tidepool.repair.Pool;
import dev.tidepool.store.Doubt;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that is restored under the mark of a later run is kept, so only its node's doubt stops it from voting. */
class DoubtfulLogTest extends DiskStories {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogThatHasLostSyncsIsVoidWithNoWitnessAndDespiteAnyVouchUntilItIsRefilled(boolean killedAtOnce) {
        pool = new Pool(1, 7, 7, 1, 5);
        int damaged = pool.id(0);
        write(0);
        pool.losePower(damaged);
        pool.storage(damaged).showNextStart(Doubt.LOST_SYNCS);
        pool.network.cut(node -> node != damaged, node -> node == damaged);
        pool.start(damaged);
        if (killedAtOnce) {
            pool.kill(damaged);
            pool.start(damaged);
        }
        pool.clock.runFor(2 * SECOND);
        pool.at(damaged).node().diskCheck().vouch(true);
        pool.clock.runFor(2 * SECOND);
        assertThat(standingOfSeat(damaged)).isEqualTo(Standing.VOID);
        assertThat(pool.at(damaged).node().diskCheck().finding()).isEqualTo(DiskCheck.Finding.OLD);

        pool.network.heal();
        pool.within(60 * SECOND, () -> standingOfSeat(damaged).isProven());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDoubtOutlastsARebootAndAPlainVouchUntilTheWitnessesFindTheLogOld(boolean killedAtOnce) {
        pool = new Pool(1, 7, 7, 1, 5);
        stopRepair();
        int old = pool.id(0);
        image(List.of(old));
        pool.losePower(old);
        pool.start(old);
        pool.clock.runFor(5 * SECOND);
        write(0);

        pool.kill(old);
        pool.storage(old).disk().restore(images.get(old));
        pool.network.cut(node -> node != old, node -> node == old);
        pool.start(old);
        assertThat(pool.at(old).store().mayBeOld()).isTrue();
        if (killedAtOnce) {
            pool.kill(old);
            pool.start(old);
        }
        pool.clock.runFor(2 * SECOND);
        pool.losePower(old);
        pool.start(old);
        pool.clock.runFor(2 * SECOND);
        pool.at(old).node().diskCheck().vouch(false);
        pool.clock.runFor(2 * SECOND);
        assertThat(standingOfSeat(old)).isEqualTo(Standing.WITHHELD);

        pool.network.heal();
        pool.within(10 * SECOND, () -> standingOfSeat(old) == Standing.VOID);
    }
}
