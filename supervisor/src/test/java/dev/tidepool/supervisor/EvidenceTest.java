package dev.tidepool.supervisor;

import static dev.tidepool.supervisor.CopyTest.assertServes;
import static dev.tidepool.supervisor.CopyTest.heal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.LastServed;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.client.Reply;
import dev.tidepool.driver.Effort;
import dev.tidepool.supervisor.SimulatedServer.Image;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A copy is whole only on evidence, and is kept until its replacement is proved. Each story begins in epoch 3 on a and b,
 * and fails at any read that lacks an acknowledged write.
 */
class EvidenceTest {
    private static final long ERA = 1_800_000_000_000_000L;

    private final Story story = new Story(1).run(4_000);
    private final SimulatedServer a = story.server("a");
    private final SimulatedServer b = story.server("b");
    private final SimulatedServer c = story.server("c");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatIsAttachedByHandIsNotWhole(boolean keysWereAlwaysFull) {
        var other = new Story(1);
        other.keysAreFull = keysWereAlwaysFull;
        other.run(4_000).keysAreFull = true;
        switchOff(other.server("b"), other.server("c"));
        switchOff(other.run(5_000).server("a"));
        other.record = new VolumeRecord(5, "a", "b");
        other.server("b").down = false;

        assertThat(other.run(20_000).record.epoch()).isEqualTo(5);
        assertRecovers(other);
    }

    @Test
    void diskThatWasUnmountedForOneBootIsNotWhole() {
        switchOff(c);
        Image unmounted = b.image();
        b.wipe();
        assertThat(story.run(20_000).record).isEqualTo(new VolumeRecord(5, "a", "b"));
        switchOff(a);
        b.restartOn(unmounted);

        assertThat(story.run(20_000).record.epoch()).isEqualTo(5);
        assertRecovers(story);
    }

    @Test
    void folderThatMissedEpochsBeforeTheUpgradeIsNotWhole() {
        switchOff(c);
        Image now = b.image();
        var ofOldRelease = new Saved("v", story.record, null, story.firstEpoch, true, 1, null);
        b.wipe();
        story.run(20_000).switchOver();
        switchOff(story.run(5_000).server("a"));
        story.lastServed = Bytes.EMPTY;
        b.restartOn(new Image(ofOldRelease, Progress.NONE, now.size(), now.blocks()));

        assertThat(story.run(20_000).record).isEqualTo(new VolumeRecord(7, "b", "a"));
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void imageOfTheSameEpochGivesWayToItsPeer(String name) {
        Image old = story.server(name).image();
        story.run(700).servers.forEach(SimulatedServer::crash);
        story.server(name).restartOn(old);
        story.cuts.add(List.of(name.equals("a") ? "b" : "a", Story.CELL));

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void imageServesNothingWhileItsPeerIsOff(String name) {
        Image old = story.server(name).image();
        switchOff(story.run(1_500).server("a"), b);
        story.server(name).restartOn(old);
        story.server(name).down = false;

        assertThat(story.run(30_000).record.epoch()).isEqualTo(3);
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void imageFromQuietTimeGivesWayThoughBothDieAtTheNextWrite(String name) {
        story.quiet = true;
        Image old = story.run(3_000).server(name).image();
        assertThat(a.raisesCountsIn(300)).isTrue();
        story.quiet = false;
        switchOff(story.run(10).server("a"), b);
        story.server(name).restartOn(old);
        story.cuts.add(List.of(name.equals("a") ? "b" : "a", Story.CELL));
        a.down = false;
        b.down = false;

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void imageFromQuietTimeServesNothingAlone(boolean isOnlyCopy) {
        if (isOnlyCopy) {
            switchOff(b, c);
        }
        story.run(5_000).quiet = true;
        Image old = story.run(3_000).primary().image();
        assertThat(a.raisesCountsIn(300)).isTrue();
        assertThat(LastServed.parse(story.lastServed))
                .matches(key -> key.primaryCount() > old.progress().own());
        story.quiet = false;
        long writes = story.run(10).writes;
        switchOff(b);
        a.restartOn(old);

        assertThat(story.run(20_000).writes).isEqualTo(writes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void imageFromTimeWhenNoCountCouldBeSavedGivesWay(String name) {
        story.server(name).diskIsFull = true;
        Image old = story.run(500).server(name).image();
        story.run(10_000).servers.forEach(SimulatedServer::crash);
        story.server(name).diskIsFull = false;
        story.server(name).restartOn(old);
        story.cuts.add(List.of(name.equals("a") ? "b" : "a", Story.CELL));

        assertRecovers(story.run(20_000));
    }

    @Test
    void onlyOneWriteWaitsForPeerThatCannotCount() {
        b.diskIsFull = true;

        assertThat(a.raisesCountsIn(1_000)).isFalse();
        assertThat(a.raisesCountsIn(0)).isTrue();
    }

    @Test
    void imageOfAnOnlyCopyWaitsForTheOperatorsWord() {
        switchOff(b, c);
        Image old = story.run(5_000).primary().image();
        story.run(1_500).primary().restartOn(old);
        long writes = story.writes;

        assertThat(story.run(30_000).writes).isEqualTo(writes);
        story.acceptLossBeyond(a);
        Declaration.trust("a", false, story::decide);
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void imageFromAfterTheCellsLastCountServesNothingAlone(String name) {
        SimulatedServer lone = startAloneOnUnheardImage(name);

        assertThat(story.run(30_000).record.epoch()).isEqualTo(3);
        assertThat(lone.awaited).isEqualTo(name.equals("a") ? "b" : "a");
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void imageServesNothingThoughTheRecordHasMadeItThePrimary(boolean bySwitchover) {
        startAloneOnUnheardImage("b");
        story.record = bySwitchover ? new VolumeRecord(5, "b", "a") : new VolumeRecord(4, "b", null);

        assertRecovers(story.run(30_000));
    }

    @Test
    void imageIsExposedByCountOfLaterEpoch() {
        Image old = b.image();
        story.record = new VolumeRecord(4, "a", "b");
        LastServed key = Objects.requireNonNull(LastServed.parse(story.run(2_000).lastServed));
        switchOff(a, b);
        story.lastServed = key.withCounts(0, 0).value();
        story.record = new VolumeRecord(5, "b", null);
        b.restartOn(old);

        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wiped", "altered", "barred", "barred and dropped", "trusted"})
    void restartedCopyServesOnceItsPeerIsKnownToHaveNothingBetter(String news) {
        switchOff(a, b);
        b.down = false;
        assertThat(story.run(30_000).record.epoch()).isEqualTo(3);

        switch (news) {
            case "wiped" -> a.wipe();
            case "altered" -> a.driver.altered = true;
            case "barred and dropped" -> story.record = new VolumeRecord(4, "b", null);
            case "trusted" -> Declaration.trust("b", false, story::decide);
            default -> {}
        }
        a.barred = news.startsWith("barred");
        a.down = a.barred || news.equals("trusted");

        assertServes(story.run(10_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondaryThatToldNoCountLetsWholePrimaryGoFirst(boolean primaryIsWiped) {
        story.cuts.add(List.of("b", Story.CELL));
        story.record = new VolumeRecord(4, "a", "b");
        story.quiet = true;
        Image old = story.run(2_000).server("b").image();
        story.quiet = primaryIsWiped;
        switchOff(story.run(2_000).server("a"));
        story.cuts.clear();
        b.restartOn(old);
        if (primaryIsWiped) {
            a.wipe();
        }
        story.run(12_000).quiet = false;

        assertRecovers(story);
    }

    @Test
    void pairThatRestartsTogetherNeedsNoOperator() {
        story.servers.forEach(SimulatedServer::crash);

        assertServes(story.run(6_000));
        assertThat(story.servers).allMatch(each -> each.awaited.isEmpty());
    }

    @Test
    void imageFromAmidTheLastWritesGivesWay() {
        Image old = a.image();
        story.run(10).servers.forEach(SimulatedServer::crash);
        a.restartOn(old);

        KnownBug.expect("image-amid-last-writes", "what a serves", () -> story.run(30_000));
    }

    @Test
    void imageOfPrimaryThatMissedAnEpochGivesWay() {
        story.cuts.add(List.of("a", Story.CELL));
        story.record = new VolumeRecord(4, "a", "b");
        Image old = story.run(2_000).server("a").image();
        story.run(2_000).servers.forEach(SimulatedServer::crash);
        story.cuts.clear();
        a.restartOn(old);

        KnownBug.expect("image-from-between-epochs", "what a serves", () -> story.run(30_000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void cellsCountExposesImageWhosePeerIsBarred(String name) {
        Image old = story.server(name).image();
        switchOff(story.run(1_500).server("a"), b);
        story.server(name.equals("a") ? "b" : "a").barred = true;
        story.server(name).restartOn(old);
        story.server(name).down = false;

        assertThat(story.run(30_000).server(name).disk.whole()).isFalse();
        assertThat(story.record.epoch()).isEqualTo(3);
    }

    @Test
    void imageThatWentOnAloneNeverReplacesTheNewerCopy() {
        story.cuts.add(List.of("a", Story.CELL));
        Image old = b.image();
        switchOff(story.run(700).server("a"));
        List<Long> newer = a.image().blocks();
        b.restartOn(old);
        story.acceptLossBeyond(b);
        a.barred = true;
        assertThat(story.run(30_000).record).isEqualTo(new VolumeRecord(5, "b", "c"));
        a.barred = false;
        heal(story);

        assertThat(story.run(30_000).server("a").image().blocks()).isEqualTo(newer);
        c.crash();
        story.run(20_000).server("a").crash();
        assertThat(story.run(30_000).server("a").image().blocks()).isEqualTo(newer);

        switchOff(b, c);
        story.acceptLossBeyond(a);
        Declaration.trust("a", false, story::decide);
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void shortFileIsNotWhole(String name) {
        switchOff(a, b);
        story.server(name).driver.size /= 2;
        story.server(name).down = false;

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertRecovers(story);
        assertThat(story.secondary().driver.size).isEqualTo(1 << 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void blocksThatWerePutBackAloneAreNotWhole(String name) {
        SimulatedServer one = story.server(name);
        long[] old = one.driver.blocks.clone();
        switchOff(story.run(700).server("a"), b);
        one.driver.blocks = old;
        one.driver.altered = true;
        one.down = false;

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertRecovers(story);
    }

    @Test
    void operatorDeclaresBlocksThatWerePutBackGood() {
        switchOff(a, b);
        a.driver.altered = true;
        a.down = false;
        assertThat(story.run(5_000).server("a").disk.whole()).isFalse();

        Declaration.trust("a", false, story::decide);
        assertRecovers(story);
    }

    @Test
    void wordIsTakenForCopyThatRelease07LeftWhole() {
        switchOff(a, b);
        a.disk = new Saved("v", story.record, null, story.firstEpoch, true, 1, null);
        a.driver.altered = true;
        a.down = false;

        Declaration.trust("a", false, story.run(5_000)::decide);
        assertRecovers(story);
    }

    @Test
    void copyWhoseCatchUpWasInterruptedIsNoFormerCopy() {
        interruptCatchUp();
        assertThat(b.disk.partial()).isTrue();
        assertThat(b.disk.lastWhole()).isZero();
        long writes = story.writes;

        Declaration.trust("b", false, story::decide);
        assertThat(story.run(20_000).writes).isEqualTo(writes);
        heal(story);
        Declaration.trust("a", false, story.run(5_000)::decide);
        assertRecovers(story);
    }

    @Test
    void butItsBlocksOutlastTheNextCopyingAndCanBeTakenWithoutTheirState() {
        interruptCatchUp();
        Image torn = b.image();
        a.driver.stalls = true;
        a.down = false;
        switchOff(story.run(20_000).server("a"));
        assertThat(story.run(5_000).server("b").image().blocks()).isEqualTo(torn.blocks());

        b.restartOn(new Image(Saved.nothing("v"), torn.progress(), torn.size(), torn.blocks()));
        story.acceptLossBeyond(b);
        Declaration.trust("b", false, story::decide);
        assertServes(story.run(20_000));
    }

    /** Leaves b running alone, with blocks that a has begun to overwrite. */
    private void interruptCatchUp() {
        switchOff(c);
        b.stop();
        story.run(2_000);
        a.driver.stalls = true;
        b.down = false;
        for (int before = a.driver.mirrors; a.driver.mirrors == before; ) {
            story.run(10);
        }
        switchOff(a);
        a.driver.stalls = false;
        story.run(5_000);
    }

    @Test
    void wordForCopyThatRelease07MayHaveLeftHalfMadeErasesNothing() {
        switchOff(a, b, c);
        var halfMade = new Saved("v", new VolumeRecord(2, "a", null), null, story.firstEpoch, false, 1, null);
        c.restartOn(
                new Image(halfMade, Progress.NONE, a.image().size(), c.image().blocks()));
        c.down = false;
        Declaration.trust("c", false, story.run(2_000)::decide);
        heal(story);

        Declaration.trust("a", false, story.run(20_000)::decide);
        assertRecovers(story);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreFromBeforeTheFirstOpeningMakesNoZerosUnasked(boolean secondaryHasBlocks) {
        switchOff(a, b);
        a.wipe();
        restoreTo("a", 1);
        story.loseKeys();
        if (!secondaryHasBlocks) {
            b.wipe();
            story.acceptLossBeyond(a);
        }
        heal(story);
        assertThat(story.run(20_000).server("a").driver.size).isZero();
        Declaration.trust("a", false, story::decide);
        assertThat(story.run(20_000).server("a").driver.size).isZero();

        Declaration.trust(secondaryHasBlocks ? "b" : "a", !secondaryHasBlocks, story::decide);
        assertRecovers(story);
    }

    @Test
    void diskOfAnotherServerIsLeftAlone() {
        switchOff(a, c);
        b.restartOn(a.image());

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertThat(b.image()).isEqualTo(a.image());
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void wordIsTakenForDiskThatCameOutOfThePeer(String name) {
        switchOff(a, b, c);
        Image moved = story.server(name.equals("a") ? "b" : "a").image();
        var slower =
                new Progress(3, name, moved.progress().own(), moved.progress().own() + 9, false);
        story.server(name).restartOn(new Image(moved.saved(), slower, moved.size(), moved.blocks()));
        story.server(name).down = false;
        Declaration.trust(name, false, story.run(5_000)::decide);

        assertServes(story.run(10_000));
    }

    @Test
    void recruitHasItsFormerBlocksOrWholeOnesWheneverItsPrimaryDies() {
        for (int ms = 0; ms < 4_000; ms += 50) {
            var each = new Story(ms).run(4_000);
            switchOff(each.server("c"));
            each.server("a").crash();
            List<Long> former = each.server("a").image().blocks();
            switchOff(each.run(2_000 + ms).server("b"));

            assertThat(each.run(5_000).server("a").image().blocks())
                    .zipSatisfy(former, (now, then) -> assertThat(now).isGreaterThanOrEqualTo(then));
        }
    }

    @Test
    void deposedCopyTakesTheVolumeBackFromServerThatNeverServed() {
        b.wipe();
        b.down = true;
        story.record = new VolumeRecord(4, "b", null);

        assertRecovers(story.run(20_000));
    }

    @Test
    void deposedCopyStaysOutOnceItsPeerHasServed() {
        switchOff(a, c);
        story.run(5_000).server("b").wipe();
        heal(story);

        assertThat(story.run(20_000).record).isEqualTo(new VolumeRecord(4, "b", null));
    }

    @Test
    void deposedCopyStaysOutIfItsPeerWouldNotHavePutTheKey() {
        var other = new Story(1);
        other.server("b").tellsNoCounts = true;
        other.run(4_000).server("b").wipe();
        other.record = new VolumeRecord(4, "b", null);

        assertThat(other.run(20_000).record.epoch()).isEqualTo(4);
    }

    @Test
    void primaryPutsAnUntrueSizeRight() {
        story.size = Bytes.utf8("2G");
        story.switchOver();

        assertThat(story.run(5_000).size).isEqualTo(Bytes.utf8("1M"));
        assertRecovers(story);
    }

    @Test
    void operatorDeclaresFormerCopyGood() {
        switchOff(a, c);
        story.run(5_000).server("b").wipe();
        heal(story);
        story.run(5_000).acceptLossBeyond(a);

        assertThat(Declaration.trust("a", false, story::decide)).isInstanceOf(Reply.Ok.class);
        assertRecovers(story);
    }

    @Test
    void wordForAnEmptyServerCanBeTakenBack() {
        switchOff(a, b);
        Declaration.trust("c", false, story::decide);
        heal(story);

        Declaration.trust("b", false, story.run(20_000)::decide);
        assertRecovers(story);
    }

    @Test
    void wordForBarredServerChangesNothing() {
        Bytes before = story.lastServed;
        Reply barred = new Reply.Refused(Verdict.BARRED, story.record, List.of(), Effort.NONE);

        assertThat(Declaration.trust(
                        "c", false, action -> action instanceof Action.Attach ? barred : story.decide(action)))
                .isEqualTo(barred);
        assertThat(story.lastServed).isEqualTo(before);
    }

    @Test
    void anotherClustersVolumeOfTheSameFirstEpochErasesNothing() {
        switchOff(a, b);
        Image kept = a.image();
        b.wipe();
        story.cluster = 2;
        story.record = new VolumeRecord(-1, "b", "c");
        story.reuseName("b", "c");
        heal(story);
        story.run(10_000).switchOver();

        assertThat(story.run(30_000).firstEpoch).isEqualTo(kept.saved().firstEpoch());
        assertThat(a.image()).isEqualTo(kept);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreIntoAnotherClusterGetsTwoCopies(boolean knowsFirstEpoch) {
        switchOff(a, b, c);
        restoreTo("a", 3);
        story.cluster = 2;
        if (!knowsFirstEpoch) {
            story.loseKeys();
        }
        a.down = false;
        b.down = false;

        assertThat(story.run(40_000).record.secondary()).isEqualTo("b");
        assertServes(story);
    }

    @Test
    void soDoesSecondRestoreOfThatBackup() {
        restoreIntoAnotherClusterGetsTwoCopies(true);
        restoreInto(3, 2 * ERA, new RestoredFrom.Origin(1, 1));

        assertThat(story.run(40_000).record.secondary()).isEqualTo("b");
        assertServes(story);
    }

    @Test
    void volumeThatOnlyItsServersRememberIsServedByTheOneThatClaimedIt() {
        restoreInto(3, ERA, new RestoredFrom.Origin(2, 0));

        assertServes(story.run(40_000));
    }

    /** The first is another cluster's volume of that name. The second is an earlier restore of the same backup. */
    @ParameterizedTest
    @CsvSource({"4, 1", "1, -1"})
    void restoredBlocksPassForNoUnrelatedOrEarlierVolume(long origin, long erasLater) {
        restoreIntoAnotherClusterGetsTwoCopies(true);
        restoreInto(3, ERA + erasLater * ERA / 2, new RestoredFrom.Origin(origin, 1));
        Image kept = a.image();

        story.run(40_000);
        assertThat(a.image()).isEqualTo(kept);
    }

    @Test
    void restoreToWipedPrimaryFallsBackOnTheSecondary() {
        switchOff(a, b);
        a.wipe();
        restoreTo("a", 3);

        assertRecovers(story);
    }

    /** The record that the restore went by is from before b was dropped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotOnTheOperatorsWordAlone(boolean keysAreFull) {
        switchOff(b, c);
        switchOff(story.run(5_000).server("a"));
        Image good = a.image();
        a.wipe();
        restore(new RestoredFrom(ERA, 3, false, List.of(new RestoredFrom.Origin(1, 1)), 0, "a"));
        if (keysAreFull) {
            story.restoredFrom = Bytes.EMPTY;
        }
        a.down = false;
        b.down = false;

        assertThat(story.run(30_000).record.primary()).isEqualTo("a");
        a.restartOn(good);
        assertRecovers(story);
    }

    @Test
    void copiesThatWaitAfterSuchARestoreStillShowWhichIsNewer() {
        switchOff(b);
        long last = story.run(20_000).record.epoch();
        switchOff(a, c);
        a.wipe();
        restore(new RestoredFrom(ERA, 3, false, List.of(new RestoredFrom.Origin(1, 1)), 0, "a"));
        heal(story);

        story.run(20_000);
        assertThat(List.of(b.disk, c.disk)).allMatch(saved -> saved.record().epoch() >= ERA && !saved.whole());
        assertThat(List.of(b.disk, c.disk)).extracting(Saved::lastWhole).containsExactly(3L, last);
    }

    @Test
    void soDoesOneThatLearnsOnlyLaterThatOthersHaveServed() {
        switchOff(a, c);
        story.record = new VolumeRecord(4, "a", null);
        assertThat(story.run(3_000).server("b").disk.wholeUntil()).isEqualTo(3);
        a.driver.stalls = true;
        a.down = false;
        switchOff(story.run(20_000).server("a"));

        assertThat(story.run(5_000).server("b").disk.wholeUntil()).isZero();
        assertThat(b.disk.lastWhole()).isEqualTo(3);
    }

    @Test
    void andAnOnlyCopyThatWentBackWithinItsEpoch() {
        switchOff(b, c);
        Image earlier = story.run(10_000).server("a").image();
        story.run(10_000);
        a.restartOn(earlier);

        assertThat(story.run(10_000).server("a").disk.whole()).isFalse();
        assertThat(a.disk.lastWhole()).isEqualTo(4);
    }

    @Test
    void secondaryThatThePlanNamesIsWhole() {
        switchOff(a, b);
        restore(new RestoredFrom(ERA, 3, false, List.of(new RestoredFrom.Origin(1, 1)), Names.hash("b"), "a"));
        story.record = new VolumeRecord(ERA + 1, "b", null);
        b.down = false;

        assertServes(story.run(20_000));
    }

    @Test
    void soIsBarredPrimaryThatItNames() {
        switchOff(a, b);
        restore(new RestoredFrom(ERA, 3, false, List.of(new RestoredFrom.Origin(1, 1)), 0, Names.standInFor("a")));
        story.record = new VolumeRecord(ERA + 1, "a", null);
        a.down = false;

        assertServes(story.run(20_000));
    }

    /** The first has missed what the chosen copy served. The second was dropped before the restore. */
    @ParameterizedTest
    @CsvSource({"a, true", "b, false"})
    void primaryOfALaterRecordIsNotTheChoiceOfARestoreThatLeftNoKey(String name, boolean keyless) {
        SimulatedServer stale = story.server(name);
        switchOff(stale, c);
        switchOff(story.run(5_000).server(story.record.primary()));
        story.record = new VolumeRecord(ERA + 3, name, null);
        story.entry = Story.naming(ERA);
        story.lastServed =
                keyless ? Bytes.EMPTY : LastServed.unserved(story.firstEpoch).value();
        story.keysAreFull = true;
        stale.down = false;

        assertThat(story.run(20_000).server(name).disk.whole()).isFalse();
    }

    @Test
    void keyThatRestoreHasResetProvesNothingOfPrimaryThatWouldNotPutIt() {
        var other = new Story(1);
        other.server("a").tellsNoCounts = true;
        switchOff(other.run(4_000).server("a"), other.server("b"));
        other.restoredFrom = new RestoredFrom(ERA, 3, true, List.of(new RestoredFrom.Origin(1, 1)), 0, "a").value();
        other.lastServed = LastServed.unserved(other.firstEpoch).value();
        other.record = new VolumeRecord(ERA + 1, "a", "b");
        other.server("b").down = false;

        assertThat(other.run(20_000).record.primary()).isEqualTo("a");
    }

    @Test
    void restoreToDroppedCopyErasesNoNewerOne() {
        switchOff(a, c);
        switchOff(story.run(5_000).server("b"));
        Image newer = b.image();
        restoreTo("a", 3);
        story.acceptLossBeyond(a);

        assertRecovers(story);
        assertThat(b.image())
                .isEqualTo(new Image(newer.saved().asKept(), newer.progress(), newer.size(), newer.blocks()));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7})
    void spoiledFirstEpochIsPutBack(long spoiled) {
        story.firstEpoch = spoiled;
        switchOff(a);
        b.wipe();

        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        assertRecovers(story);
    }

    @Test
    void volumeOpensThoughItsPrimaryIsWipedInTheFirstOpen() {
        for (int ms = 0; ms < 2_000; ms += 20) {
            var each = new Story(ms).run(ms);
            each.server("a").wipe();
            assertRecovers(each);
        }
    }

    @Test
    void secondaryWithFullDiskDoesNotTakeTheVolume() {
        b.diskIsFull = true;
        a.stop();

        assertThat(story.run(10_000).record.epoch()).isEqualTo(3);
        heal(story);
        assertServes(story.run(5_000));
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void copyOnDeadDiskIsReplaced(String name) {
        story.server(name).diskIsDead = true;

        assertRecovers(story);
        assertThat(story.record.hasCopyOn(name)).isFalse();
    }

    @Test
    void recruitWhoseDiskFailsIsGivenUp() {
        var other = new Story(1);
        other.server("b").diskHangs = true;

        assertThat(other.run(30_000).record).isEqualTo(new VolumeRecord(3, "a", "c"));
    }

    @Test
    void noSwapOfDisksOrAttachByHandLosesWrites() {
        for (long seed = 0; seed < Long.getLong("stories", 150); seed++) {
            var each = new Story(seed).run(4_000);
            var unmounted = new HashMap<String, Image>();
            Image bare = new Story(0).server("a").image();
            for (int fault = 0; fault < 40; fault++) {
                SimulatedServer one = each.servers.get(each.random.nextInt(3));
                each.rough = each.random.nextInt(3) == 0;
                int kind = each.random.nextInt(6);
                each.log.add(each.nowMs + " kind " + kind + " of " + one.name);
                if (kind == 0) {
                    Image other = unmounted.getOrDefault(one.name, bare);
                    unmounted.put(one.name, one.image());
                    one.restartOn(other);
                } else if (kind == 1 && !one.equals(each.primary())) {
                    each.record = new VolumeRecord(each.record.epoch() + 1, each.record.primary(), one.name);
                } else {
                    CopyTest.strike(each, false);
                }
                each.run(each.random.nextInt(6_000));
            }
            assertThat(each.writes).isPositive();
        }
    }

    /** The cluster is lost, and a and b start in another, where a restore has given the volume to a. */
    private void restoreInto(long cluster, long era, RestoredFrom.Origin origin) {
        switchOff(a, b, c);
        restore(new RestoredFrom(era, Math.min(story.record.epoch(), era - 1), true, List.of(origin), 0, "a"));
        story.cluster = cluster;
        a.down = false;
        b.down = false;
    }

    /** The cell hears no count above the image's. */
    private SimulatedServer startAloneOnUnheardImage(String name) {
        SimulatedServer one = story.server(name);
        story.cuts.add(List.of("a", Story.CELL));
        Image old = story.run(100).server(name).image();
        switchOff(story.run(700).server("a"), b);
        story.cuts.clear();
        one.restartOn(old);
        one.down = false;
        return one;
    }

    private void restoreTo(String primary, long lastEpoch) {
        restore(new RestoredFrom(ERA, lastEpoch, true, List.of(new RestoredFrom.Origin(1, 1)), 0, primary));
    }

    private void restore(RestoredFrom mark) {
        story.record = new VolumeRecord(mark.epoch(), mark.primary(), null);
        story.entry = Story.naming(mark.epoch());
        story.restoredFrom = mark.value();
        story.lastServed = LastServed.unserved(story.firstEpoch).value();
    }

    private static void switchOff(SimulatedServer... servers) {
        for (SimulatedServer server : servers) {
            server.crash();
            server.down = true;
        }
    }

    private static void assertRecovers(Story story) {
        heal(story);
        assertThat(story.run(40_000).record.secondary()).as("%s", story.log).isNotNull();
        assertServes(story);
    }
}
