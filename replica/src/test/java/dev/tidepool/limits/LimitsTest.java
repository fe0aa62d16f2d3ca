package dev.tidepool.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.member.Limits;
import dev.tidepool.store.Table;
import dev.tidepool.testing.MemoryStore;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitsTest {
    private static final long MIB = 1 << 20;
    private static final long AMPLE = 1L << 40;
    /** A heap of which rows may have 1,000,000 bytes. */
    private static final Gauges SMALL_HEAP = new Gauges(32 * MIB + 2_000_000, AMPLE, 1, 100);

    private final MemoryStore store = new MemoryStore(1);
    private final Limits limits = new Limits(store);

    @Test
    void pressureFollowsTheRowsAtOnceAndEasesLate() {
        limits.measured(SMALL_HEAP);
        List<Pressure> seen = IntStream.of(69, 70, 80, 79, 77, 90, 69, 67)
                .mapToObj(percent -> {
                    hold(percent * 10_000);
                    Shortage shortage = limits.shortage();
                    return shortage == null ? Pressure.NONE : shortage.pressure();
                })
                .toList();
        assertThat(seen)
                .map(Pressure::name)
                .containsExactly("NONE", "NEAR", "FULL", "FULL", "NEAR", "EXHAUSTED", "NEAR", "NONE");
    }

    @Test
    void theDiskMustHaveRoomForACheckpoint() {
        hold(1_000_000);
        limits.measured(new Gauges(AMPLE, 12 * MIB + 6_000_000, 1, 100));
        assertThat(limits.notice()).isEqualTo(new Shortage(Resource.DISK, Pressure.FULL));
        limits.measured(new Gauges(AMPLE, 0, 1, 100));
        assertThat(limits.notice()).isEqualTo(new Shortage(Resource.DISK, Pressure.EXHAUSTED));
        limits.measured(new Gauges(AMPLE, AMPLE, 1, 100));
        assertThat(limits.shortage()).isNull();
    }

    @Test
    void connectionsAloneCauseNoShortageOfDescriptors() {
        limits.measured(new Gauges(AMPLE, AMPLE, 30 + Limits.spareDescriptors(30, 128), 128));
        assertThat(limits.shortage()).isNull();
        limits.measured(new Gauges(AMPLE, AMPLE, 128, 128));
        assertThat(limits.notice()).isEqualTo(new Shortage(Resource.DESCRIPTORS, Pressure.FULL));
    }

    @Test
    void aFailoverBringsInALargerStateUnlessThatWouldEndTheProcess() {
        List<Seat> seats = IntStream.rangeClosed(1, 7)
                .mapToObj(node -> new Seat(node, 1, 1))
                .toList();
        CellState small = CellState.first(1, seats, "v", new VolumeRecord(1, "a", "b"));
        CellState large = Transaction.put("a", 1, Bytes.utf8("k"), Bytes.utf8("v"))
                .applyTo(small)
                .state();
        limits.measured(SMALL_HEAP);

        hold(1_100_000);
        assertThat(limits.admitsState(small, large, Limits.Need.NONE)).isFalse();
        assertThat(limits.admitsState(small, large, Limits.Need.FAILOVER)).isTrue();
        assertThat(limits.admitsState(small, large, Limits.Need.ROUND)).isTrue();
        hold(7_000_000);
        assertThat(limits.admitsState(small, large, Limits.Need.ROUND)).isFalse();
        assertThat(limits.admitsState(small, large, Limits.Need.FAILOVER)).isTrue();
        hold(10_000_000);
        assertThat(limits.admitsState(small, large, Limits.Need.FAILOVER)).isFalse();
        assertThat(limits.admitsState(large, small, Limits.Need.NONE)).isTrue();
    }

    private void hold(int bytes) {
        store.put(Table.REPLICAS, 1, new byte[bytes]);
    }
}
