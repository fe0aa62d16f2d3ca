package dev.tidepool.witness;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.repair.Pool;
import dev.tidepool.store.Mark;
import dev.tidepool.testing.KnownBug;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forgotten votes that no node in reach can know of. Each story grants epoch 2 to s1, and then s0 asks for it. */
class LimitsOfWitnessesTest extends DiskStories {
    private static final String SYMPTOM = "the primary of epoch 2";

    private List<Integer> members;

    @BeforeEach
    void found() {
        pool = new Pool(19, 7, 7, 1, 5);
        members = pool.members(0);
    }

    /** Five nodes see what they would after a power cut at the moment of the images. */
    @Test
    void twoOldDisksGiveNoEpochTwice() {
        forgetAPromote(2);
        expectOnePrimary("two-old-disks");
    }

    @Test
    void norDoesAClusterThatIsRestoredFromImagesOfItsDisks() {
        image(all());
        promote();
        pool.clock.runFor(60 * SECOND);
        restore(all(), false);
        pool.clock.runFor(10 * SECOND);
        expectOnePrimary("two-old-disks");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesAVouchForAnOldDisk(boolean standing) {
        setStandingVouch(standing);
        forgetAPromote(1);
        if (!standing) {
            assertThat(commits(0)).isFalse();
            pool.at(members.get(0)).node().diskCheck().vouch(false);
        }
        expectOnePrimary("vouch-for-old-disk");
    }

    /**
     * Its hypervisor announces nothing. A simulated process cannot be copied, so the snapshot is taken between two runs,
     * and has the disk and the mark.
     */
    @Test
    void norDoesAMachineThatIsResumedFromASnapshotOfItsMemory() {
        int resumed = members.get(0);
        pool.kill(resumed);
        image(List.of(resumed));
        Mark.Level mark = Objects.requireNonNull(pool.storage(resumed).mark().read());
        members.subList(4, 7).forEach(pool::kill);
        pool.start(resumed);
        pool.clock.runFor(2 * SECOND);
        promote();

        members.subList(0, 4).forEach(pool::kill);
        pool.storage(resumed).disk().restore(images.get(resumed));
        pool.storage(resumed).mark().set(mark);
        pool.start(resumed);
        members.subList(4, 7).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
        expectOnePrimary("resumed-node-forgets-votes");
    }

    /** Only four members vote. The first few come back on older images, beside the three that missed the vote. */
    private void forgetAPromote(int oldDisks) {
        List<Integer> forgetful = members.subList(0, oldDisks);
        image(forgetful);
        members.subList(4, 7).forEach(pool::kill);
        promote();
        members.subList(oldDisks, 4).forEach(pool::kill);
        restore(forgetful, false);
        members.subList(4, 7).forEach(pool::start);
        pool.clock.runFor(10 * SECOND);
    }

    private void promote() {
        assertThat(pool.answer(0, new Action.Promote("s1", 1)).state().record())
                .isEqualTo(new VolumeRecord(2, "s1", null));
    }

    /** No answer would be right too. */
    private void expectOnePrimary(String bug) {
        if (pool.run(0, new Action.Promote("s0", 1)) instanceof Outcome.Answered answered) {
            VolumeRecord record = answered.state().record();
            assertThat(record.epoch()).isEqualTo(2);
            KnownBug.expect(
                    bug, SYMPTOM, () -> assertThat(record.primary()).as(SYMPTOM).isEqualTo("s1"));
        }
    }
}
