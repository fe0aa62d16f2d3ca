package dev.tidepool.supervisor;

import static dev.tidepool.supervisor.CopyTest.assertServes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each story begins in epoch 3 on a and b. A time on one copy would take a further epoch. */
class MoveTest {
    private final Story story = new Story(1).run(3_000);

    @Test
    void secondaryIsReplacedInOneEpoch() {
        story.server("b").evacuated = true;

        assertThat(story.run(10_000).record).isEqualTo(new VolumeRecord(4, "a", "c"));
        assertThat(story.server("b").driver.size).isZero();
        story.server("a").wipe();
        assertServes(story.run(5_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void operatorsWishCountsOnlyInItsEpoch(int epoch) {
        story.moveTo = Bytes.utf8(epoch + " c");
        story.record = new VolumeRecord(4, "a", "b");

        assertThat(story.run(10_000).record)
                .isEqualTo(epoch == 4 ? new VolumeRecord(5, "a", "c") : new VolumeRecord(4, "a", "b"));
        story.server("a").wipe();
        assertServes(story.run(5_000));
    }

    @Test
    void strayAttachIsUndoneWithNoCopying() {
        story.record = new VolumeRecord(4, "a", "c");

        assertThat(story.run(10_000).record).isEqualTo(new VolumeRecord(5, "a", "b"));
        assertThat(story.server("a").driver.fullCopies).isEqualTo(1);
        story.server("a").wipe();
        assertServes(story.run(5_000));
    }

    @Test
    void primaryChangesPlacesFirst() {
        story.server("a").evacuated = true;

        assertThat(story.run(10_000).record).isEqualTo(new VolumeRecord(6, "b", "c"));
        assertServes(story);
    }

    @Test
    void pairWithNowhereToGoStaysAsItIs() {
        story.servers.forEach(each -> each.evacuated = true);
        VolumeRecord settled = story.run(5_000).record;

        assertThat(story.run(30_000).record).isEqualTo(settled).matches(record -> record.secondary() != null);
        assertServes(story);
    }

    @Test
    void spareThatDiesCostsNoCopy() {
        story.server("b").evacuated = true;
        story.run(900).server("c").crash();
        story.server("c").down = true;

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertThat(story.log).anyMatch(line -> line.endsWith("given up"));
        CopyTest.heal(story);
        assertThat(story.run(20_000).record).isEqualTo(new VolumeRecord(4, "a", "c"));
    }

    @Test
    void spareThatIsBarredAtAnyMomentCostsNoCopy() {
        for (int ms = 0; ms < 3_000; ms += 10) {
            var each = new Story(ms).run(3_000);
            each.server("b").evacuated = true;
            if (!each.run(ms).record.hasCopyOn("c")) {
                each.server("c").barred = true;

                assertThat(each.run(15_000).record.secondary())
                        .as("%s", each.log)
                        .isEqualTo("b");
                assertThat(each.primary().driver.fullCopies).isOne();
                assertServes(each);
            }
        }
    }

    @Test
    void secondSwitchoverAtAnyMomentCopiesNothing() {
        for (int seed = 0; seed < 1_000; seed++) {
            var each = new Story(seed).run(3_000);
            each.switchOver();
            each.run(seed % 100 * 10L).switchOver();

            assertThat(each.run(8_000).record)
                    .as("seed %d: %s", seed, each.log)
                    .isEqualTo(new VolumeRecord(7, "a", "b"));
            assertServes(each);
        }
    }

    @Test
    void secondaryOfNewVolumeWakesItsPrimary() {
        var other = new Story(1);
        other.server("a").down = true;
        other.run(1_000);

        assertThat(other.server("b").sent).contains(new Note.Count("v", 1, 0, 0, 0, false));
    }

    @Test
    void spareThatFailsInTheDrainCostsNoCopy() {
        story.server("a").driver.drainsSpare = false;
        story.server("b").evacuated = true;

        assertThat(story.run(6_000).record.epoch()).isEqualTo(3);
        assertThat(story.log).anyMatch(line -> line.contains("the drain ended"));
        assertServes(story);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void switchoverOutlastsStallOfEitherCopy(String slow) {
        story.switchOver();
        story.server(slow).paused = true;
        story.run(3_000).server(slow).paused = false;

        assertThat(story.run(10_000).record).isEqualTo(new VolumeRecord(5, "b", "a"));
    }

    @Test
    void moveThatIsCalledOffLeavesNothingBehind() {
        story.server("b").evacuated = true;
        story.run(700).server("b").evacuated = false;
        assertThat(story.server("c").driver.size).isPositive();

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertThat(story.server("c").driver.size).isZero();
    }

    @Test
    void spareThatIsEvacuatedItselfGetsNoCopy() {
        story.server("b").evacuated = true;
        story.run(700).server("c").evacuated = true;
        assertThat(story.server("c").driver.size).isPositive();

        assertThat(story.run(20_000).record).isEqualTo(new VolumeRecord(3, "a", "b"));
    }

    @Test
    void evacuatedServerThatNoRecordNamesStaysEmpty() {
        story.server("b").crash();
        story.server("b").down = true;
        while (story.server("c").driver.size == 0) {
            story.run(10);
        }
        assertThat(story.record.hasCopyOn("c")).isFalse();
        story.server("c").evacuated = true;

        assertThat(story.run(5_000).record.hasCopyOn("c")).isFalse();
    }

    @Test
    void copyThatWasJustMadeOnAnEvacuatedServerIsAttachedAndThenMoved() {
        story.server("b").crash();
        story.server("b").down = true;
        while (story.primary().disk.mirror() == null) {
            story.run(10);
        }
        assertThat(story.record.hasCopyOn("c")).isFalse();
        story.server("c").evacuated = true;

        assertThat(story.run(5_000).record.secondary())
                .as("two copies come first, and `evacuate` waits for both")
                .isEqualTo("c");
        story.server("b").down = false;
        assertThat(story.run(30_000).record.secondary()).isEqualTo("b");
    }

    @Test
    void hostsGoOnWhileNoAttachCouldBeAnswered() {
        story.cuts.add(List.of("a", Story.CELL));
        story.server("b").evacuated = true;

        assertServes(story.run(5_000));
        story.run(20_000).cuts.clear();
        assertThat(story.run(5_000).record).isEqualTo(new VolumeRecord(4, "a", "c"));
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 20_000})
    void secondaryWaitsForSlowAttachButNotForEver(int cutMs) {
        story.server("b").evacuated = true;
        while (story.server("a").disk.mirror() == null) {
            story.run(10);
        }
        story.cuts.add(List.of("a", Story.CELL));
        story.run(cutMs).cuts.clear();

        assertThat(story.record.epoch() > 3).as("the secondary has promoted").isEqualTo(cutMs > 10_000);
        assertServes(story.run(10_000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c"})
    void wipeAtAnyMomentLosesNothing(String victim) {
        for (int ms = 0; ms < 4_000; ms += 20) {
            var each = new Story(ms).run(3_000);
            each.server("a").evacuated = true;
            each.run(ms).server(victim).wipe();

            assertThat(each.run(30_000).record)
                    .as("%s", each.log)
                    .matches(record -> record.hasCopyOn("b") && record.hasCopyOn("c"));
            assertServes(each);
        }
    }

    @Test
    void noFaultLosesWritesOrEndsAnEvacuation() {
        for (long seed = 0; seed < Long.getLong("stories", 300); seed++) {
            var each = new Story(seed).run(3_000);
            String leaving = "a";
            for (int fault = 0; fault < 40; fault++) {
                each.server(leaving).evacuated = false;
                leaving = each.servers.get(each.random.nextInt(3)).name;
                each.server(leaving).evacuated = true;
                each.rough = each.random.nextInt(3) == 0;
                each.run(each.random.nextInt(3_000));
                if (each.random.nextInt(8) == 0) {
                    each.servers.get(each.random.nextInt(3)).stop();
                } else {
                    CopyTest.strike(each, false);
                }
                CopyTest.heal(each.run(each.random.nextInt(4_000)));
                each.run(each.random.nextInt(6_000));
            }
            each.rough = false;
            VolumeRecord last = each.run(40_000).record;

            assertThat(last.secondary() != null && !last.hasCopyOn(leaving))
                    .as("seed %d: %s", seed, each.log)
                    .isTrue();
            assertServes(each);
        }
    }
}
