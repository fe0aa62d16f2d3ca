package dev.tidepool.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Keys;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.SimHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A heritage stands in for a client of 0.7.0, since it passes this release's own check. */
class FirstEpochTest {
    @ParameterizedTest
    @CsvSource({"5, 52, CREATED", "5, 53, FAILED", "6, 53, CREATED"})
    void nodesTakeNoFirstEpochThatADoubleRoundsFromAnOlderCaller(int level, int bits, Creation.Status expected) {
        var pool = new Pool(1, 7, 2, 1, 0);
        SimHost host = pool.network.start(-7);
        host.poseAs(level);
        RosterView roster = pool.at(pool.id(0)).node().roster().view();
        var volume = new NewVolume("v", "s0", null, (1L << bits) + 2, Heritage.restored(Keys.NONE, 1));
        Creation creation = pool.await(done -> new Creator(pool.rpc(host), roster).create(volume, done));
        assertThat(creation.status()).isEqualTo(expected);
    }
}
