package dev.tidepool.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.VolumeRecord;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Besides what each test asserts, its story fails at any read that lacks an acknowledged write. */
class CopyTest {
    private final Story story = new Story(1).run(3_000);

    @Test
    void newVolumeEndsUpOnTheServersThatItNames() {
        assertThat(story.record).isEqualTo(new VolumeRecord(3, "a", "b"));
        assertServes(story);
    }

    @Test
    void newVolumeOpensThoughItsPrimaryIsDead() {
        var other = new Story(1);
        other.primary().down = true;
        assertThat(other.run(20_000).record).isEqualTo(new VolumeRecord(3, "b", "c"));
    }

    @Test
    void secondaryTakesOverFromPrimaryThatCanOnlySendToIt() {
        story.cuts.addAll(List.of(List.of("b", "a"), List.of("a", Story.CELL)));
        assertThat(story.run(3_000).record.primary()).isEqualTo("b");
        assertServes(story);
    }

    @Test
    void primaryDropsSecondaryThatCannotHearIt() {
        story.cuts.add(List.of("a", "b"));
        assertThat(story.run(20_000).record).isEqualTo(new VolumeRecord(5, "a", "c"));
    }

    @Test
    void pairOutlivesCutWhileTidepoolIsDown() {
        story.cuts.addAll(List.of(List.of("a", Story.CELL), List.of("b", Story.CELL), List.of("a", "b")));
        story.run(10_000).cuts.remove(List.of("a", "b"));
        assertServes(story.run(1_000));
    }

    @Test
    void secondaryTakesOverFromPrimaryThatCannotEndTheirBrokenLink() {
        story.cuts.add(List.of("a", Story.CELL));
        story.primary().driver.stalls = true;
        assertThat(story.run(6_000).record.primary()).isEqualTo("b");
        assertServes(story);
    }

    @Test
    void pairOutlivesStalledMirrorWhileTidepoolIsDown() {
        story.cuts.addAll(List.of(List.of("a", Story.CELL), List.of("b", Story.CELL)));
        story.primary().driver.stalls = true;
        story.run(10_000).primary().driver.stalls = false;
        assertServes(story.run(1_000));
    }

    @Test
    void copyingThatKeepsFailingIsTriedEverLessOften() {
        SimulatedDriver driver = story.primary().driver;
        driver.stalls = true;
        story.run(60_000);
        assertThat(driver.mirrors).isBetween(3, 5);
        driver.stalls = false;
        assertThat(story.run(65_000).record.secondary()).isNotNull();
    }

    @Test
    void soIsOneThatHangsThePrimarysDriver() {
        SimulatedDriver driver = story.primary().driver;
        story.secondary().crash();
        driver.hangsInMirror = true;
        driver.mirrors = 0;
        story.secondary().down = true;
        story.run(60_000);
        assertThat(driver.mirrors).isBetween(2, 5);
        driver.hangsInMirror = false;
        assertThat(story.run(65_000).record.secondary()).isNotNull();
    }

    @Test
    void serverWhoseAddressHasChangedDropsNobody() {
        story.primary().replaced = true;
        story.cuts.add(List.of("b", "a"));
        assertThat(story.run(5_000).record.primary()).isEqualTo("b");
    }

    @Test
    void barredServerThatReturnsIsSentNothing() {
        SimulatedServer peer = story.secondary();
        peer.stop();
        long[] blocks = story.run(1_000).server("b").driver.blocks.clone();
        peer.barred = true;
        heal(story);
        assertThat(story.run(10_000).record.secondary()).isEqualTo("c");
        assertThat(peer.driver.blocks)
                .satisfiesAnyOf(
                        now -> assertThat(now).isEqualTo(blocks),
                        now -> assertThat(now).containsOnly(0));
        assertThat(story.primary().driver.mirrors).isEqualTo(2);
    }

    @Test
    void operatorsPromoteIsServedAtOnceBesidePausedAgent() {
        story.primary().paused = true;
        story.record = new VolumeRecord(4, "b", null);
        assertServes(story.run(500));
    }

    @Test
    void peerThatIsGoneIsNotWaitedFor() {
        story.run(15_000).primary().crash();
        story.primary().down = true;
        story.run(100).secondary().pulses.refused("a");
        assertServes(story.run(800));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyAWantedVolumeTakesOverOutOfTurn(boolean wanted) {
        story.run(15_000).primary().crash();
        story.primary().down = true;
        SimulatedServer secondary = story.run(100).secondary();
        secondary.leftAlone = !wanted;
        secondary.copy().lose("a", false);
        assertThat(story.run(800).record.primary()).isEqualTo(wanted ? "b" : "a");
    }

    @Test
    void healthyPairIsNotGivenUpForAFormerCopy() {
        story.run(5_000).primary().copy().prefer("c", Long.MAX_VALUE);
        assertThat(story.run(5_000).record.epoch()).isEqualTo(3);
    }

    @Test
    void refusalIsIgnoredIfThePeerAnswers() {
        SimulatedServer secondary = story.run(1_000).secondary();
        secondary.pulses.refused("a");
        secondary.take("a", new Note.Kept("probe", List.of(), 0, false));
        assertThat(story.run(5_000).record.epoch()).isEqualTo(3);
    }

    @Test
    void idlePairSendsLittleButPulses() {
        story.quiet = true;
        story.servers.forEach(server -> server.leftAlone = true);
        story.run(15_000).servers.forEach(server -> server.sent.clear());

        for (SimulatedServer server : story.run(30_000).servers) {
            assertThat(server.sent)
                    .filteredOn(note -> !(note instanceof Note.Pulse || note instanceof Note.Kept))
                    .hasSizeLessThan(2);
        }
        assertThat(story.record.epoch()).isEqualTo(3);
    }

    @Test
    void peerThatIgnoresPulsesKeepsItsPair() {
        story.servers.forEach(server -> server.ignoresPulses = true);
        assertThat(story.run(30_000).record.epoch()).isEqualTo(3);
        assertServes(story);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 10_000})
    void silentPrimaryIsReplacedAfterTheTimeOfSilence(long ms) {
        var other = new Story(1);
        other.silence = new Silence(ms);
        other.run(5_000).primary().paused = true;
        assertThat(other.run(ms * 7 / 10).record.epoch()).isEqualTo(3);
        assertServes(other.run(ms * 4 / 10 + 300));
    }

    @Test
    void readIsConfirmedOnlyByAnEchoToALaterBeat() {
        assertThat(confirmedIn(story.primary(), 100)).isTrue();
        Note earlier = story.secondary().sent.stream()
                .filter(Note.Echo.class::isInstance)
                .reduce((first, later) -> later)
                .orElseThrow();
        story.cuts.add(List.of("a", "b"));
        story.run(30);
        AtomicBoolean confirmed = story.primary().confirm();
        story.primary().take("b", earlier);

        story.run(500).cuts.clear();
        assertThat(confirmed).isFalse();
        story.run(100);
        assertThat(confirmed).isTrue();
    }

    @Test
    void primaryThatWasPausedWithItsClockConfirmsNoRead() {
        SimulatedServer former = story.primary();
        former.paused = true;
        assertServes(story.run(5_000));
        former.frozenMs = 5_100;
        former.paused = false;
        story.cuts.add(List.of("a", Story.CELL));
        former.driver.servedFirstEpoch = 0; // Its hosts wait for the confirmation.

        assertThat(confirmedIn(former, 5_000)).isFalse();
    }

    private boolean confirmedIn(SimulatedServer server, long ms) {
        AtomicBoolean confirmed = server.confirm();
        story.run(ms);
        return confirmed.get();
    }

    @Test
    void switchoverCopiesNothing() {
        story.switchOver();
        assertServes(story.run(1_000));
        assertThat(story.run(10_000).record).isEqualTo(new VolumeRecord(5, "b", "a"));
        assertThat(story.primary().driver.fullCopies).isZero();
    }

    @Test
    void switchoverCopiesAllIfTheDrainFailed() {
        story.primary().driver.drains = false;
        story.switchOver();
        assertThat(story.run(10_000).primary().driver.fullCopies).isOne();
    }

    @Test
    void newVolumeTakesNoWriteBeforeItHasBothCopies() {
        var other = new Story(1);
        while (other.writes == 0) {
            other.run(10);
        }
        assertThat(other.record.secondary()).isEqualTo("b");
    }

    @Test
    void offerDoesNotEmptyTheSecondary() {
        for (int repeat = 0; repeat < 10; repeat++) {
            story.run(10).server("b").take("a", new Note.Beat("v", 3, 1, 7, 0, 0, false, true, 0, 1));
        }
        assertThat(story.run(5_000).record.epoch()).isEqualTo(3);
    }

    @Test
    void repeatedOfferDoesNotMakeWipedRecruitWhole() {
        story.server("c").down = true;
        story.record = new VolumeRecord(4, "a", null);
        while (story.primary().driver.fullCopies == 1) {
            story.run(10);
        }
        Note offer = story.primary().sent.stream()
                .filter(note -> note instanceof Note.Beat beat && beat.ticket() == 0)
                .reduce((earlier, later) -> later)
                .orElseThrow();
        story.cuts.add(List.of("a", "b"));
        story.run(30).server("b").wipe();
        story.run(200).server("b").take("a", offer);
        story.run(200).cuts.clear();
        story.run(20_000).primary().crash();
        assertServes(story.run(5_000));
    }

    @Test
    void deafPrimarysBeatHoldsNoSecondaryBack() {
        story.cuts.addAll(List.of(List.of("a", Story.CELL), List.of("b", Story.CELL), List.of("a", "b")));
        List<Note> beats = story.run(5_000).primary().sent;
        story.secondary().take("a", beats.get(beats.size() - 1));
        story.cuts.remove(List.of("b", Story.CELL));
        assertServes(story.run(1_000));
    }

    @Test
    void wipedSecondaryDoesNotPromote() {
        story.primary().crash();
        story.primary().down = true;
        story.secondary().wipe();
        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
        story.primary().down = false;
        assertServes(story.run(5_000));
    }

    @Test
    void secondaryThatLostOnlyItsBlocksDoesNotPromote() {
        story.servers.forEach(SimulatedServer::crash);
        story.primary().down = true;
        story.secondary().driver.size = 0;
        assertThat(story.run(20_000).record.epoch()).isEqualTo(3);
    }

    @Test
    void deposedCopyIsKeptUntilItHearsOfTwoOthers() {
        story.server("c").down = true;
        story.cuts.add(List.of("b", "a"));
        story.record = new VolumeRecord(4, "b", null);
        assertThat(story.run(20_000).server("a").driver.size).isPositive();
        story.server("c").down = false;
        assertThat(story.run(20_000).server("a").driver.size).isPositive();
        story.cuts.clear();
        assertThat(story.run(2_000).server("a").driver.size).isZero();
    }

    @Test
    void operatorsAttachOfEmptyServerDeletesNoCopy() {
        story.primary().wipe();
        story.record = new VolumeRecord(4, "a", "c");
        assertThat(story.run(20_000).server("b").driver.size).isPositive();
    }

    @Test
    void blocksAreKeptWhileTheFirstEpochIsLost() {
        long first = story.firstEpoch;
        story.loseKeys();
        story.record = new VolumeRecord(1_000, "a", null);
        assertThat(story.run(20_000).firstEpoch).isZero();
        story.firstEpoch = first;
        assertServes(story.run(5_000));
    }

    @Test
    void reusedNameTakesThePlaceOfItsOldCopies() {
        story.reuseName("a", "b");
        assertThat(story.run(20_000).record).isEqualTo(new VolumeRecord(7, "a", "b"));
        assertServes(story);
    }

    @Test
    void reusedNameGetsItsSecondCopyBesideOldOnes() {
        story.reuseName("c", "a");
        assertServes(story.run(60_000));
        assertThat(story.record.secondary()).isNotNull();
    }

    @Test
    void tombstoneDropsTheBlocks() {
        story.entry = new CatalogEntry(1, 3, -1, 0, null);
        story.servers.forEach(SimulatedServer::crash);
        assertThat(story.run(2_000).servers)
                .allMatch(each -> each.driver.size == 0 && each.disk.equals(Saved.nothing("v")));
    }

    @Test
    void deletionThatNoWatchTellsOfDropsTheBlocks() {
        story.servers.forEach(each -> each.leftAlone = true);
        story.run(1_000).entry = new CatalogEntry(1, 3, -1, 0, null);
        assertThat(story.run(15_000).servers).allMatch(each -> each.driver.size == 0);
    }

    @Test
    void halfMadeCopyIsDroppedWithItsVolume() {
        Story other = crashedWhileMakingTheFirstCopy();
        other.entry = new CatalogEntry(1, other.record.epoch(), -1, 0, null);
        assertThat(other.run(2_000).primary().driver.size).isZero();
    }

    @Test
    void halfMadeCopyIsMadeAgain() {
        assertServes(crashedWhileMakingTheFirstCopy().run(10_000));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newVolumeOpensWheneverItsEpochChanges(boolean primaryCrashes) {
        for (int ms = 0; ms < 1_000; ms += 10) {
            var each = new Story(ms).run(ms);
            if (primaryCrashes) {
                each.primary().crash();
            }
            each.record = new VolumeRecord(each.record.epoch() + 1, "a", null);
            assertServes(each.run(20_000));
            assertThat(each.record.secondary()).isNotNull();
        }
    }

    private static Story crashedWhileMakingTheFirstCopy() {
        var other = new Story(1);
        while (other.primary().driver.size == 0) {
            other.run(10);
        }
        other.primary().crash();
        assertThat(other.primary().disk.whole()).isFalse();
        return other;
    }

    static Stream<Arguments> noProofs() {
        long era = 1_800_000_000_000_000L;
        return Stream.of(
                arguments("no row", CatalogEntry.ABSENT, 1),
                arguments("the shard's floor", new CatalogEntry(1, 3, 1, 0, null), 1),
                arguments("an earlier volume's tombstone", new CatalogEntry(1, 2, -1, 0, null), 1),
                arguments("a forced deletion", new CatalogEntry(1, era, -1, 0, null), 1),
                arguments("a volume that was created before the restore", Story.naming(era), 1),
                arguments("another cluster's tombstone", new CatalogEntry(1, 3, -1, 0, null), 2));
    }

    @ParameterizedTest
    @MethodSource("noProofs")
    void blocksStayWithoutProofOfDeletion(String what, CatalogEntry entry, long cluster) {
        story.entry = entry;
        story.cluster = cluster;
        story.record = new VolumeRecord(entry.epoch(), "a", "b");
        story.loseKeys();
        story.servers.forEach(SimulatedServer::crash);
        long[] blocks = story.primary().driver.blocks.clone();
        assertThat(story.run(20_000).primary().driver.blocks).as(what).isEqualTo(blocks);
    }

    @Test
    void notesOfAnotherServerThanThePrimaryEmptyNoCopy() {
        story.primary().wipe();
        story.record = new VolumeRecord(4, "a", "c");
        SimulatedServer last = story.run(20_000).server("b");
        long[] blocks = last.driver.blocks.clone();
        last.take("c", new Note.Beat("v", 4, 1, 7, 0, 0, false, true, 0, 1));
        last.take("c", new Note.Release("v", 4));
        story.run(2_000);
        assertThat(last.driver.blocks).isEqualTo(blocks);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "ab", "ba"})
    void cleanRestartCopiesOnlyWhatChanged(String servers) {
        story.server(servers.substring(0, 1)).stop();
        assertServes(story.run(300));
        story.server(servers.substring(servers.length() - 1)).stop();
        heal(story.run(20_000));
        assertThat(story.run(10_000).record.secondary()).isNotNull();
        // A survivor that stops too takes its list of changed blocks along.
        assertThat(story.servers.stream()
                        .mapToInt(each -> each.driver.fullCopies)
                        .sum())
                .isEqualTo(servers.length());
    }

    @Test
    void crashCopiesAll() {
        story.server("c").down = true;
        long before = story.primary().driver.fullCopies;
        story.secondary().crash();
        assertThat(story.run(20_000).primary().driver.fullCopies).isEqualTo(before + 1);
    }

    @Test
    void peerThatStoppedForGoodIsReplaced() {
        story.secondary().stop();
        assertThat(story.run(Copy.RETURN_MS + 20_000).record.secondary()).isEqualTo("c");
    }

    @Test
    void peerThatLostItsBlocksWhileItWasStoppedGetsThemAll() {
        SimulatedServer peer = story.secondary();
        peer.stop();
        peer.driver.obey(new Order.Drop(), Saved.nothing("v"));
        heal(story);
        assertThat(story.run(10_000).primary().driver.fullCopies).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noFaultLosesWritesOrOutlastsItsEnd(boolean withCleanStops) {
        for (long seed = 0; seed < Long.getLong("stories", 300); seed++) {
            var random = new Story(seed).run(seed % 2 * 3_000);
            random.rough = true;
            boolean destructive = seed % 3 == 0;
            for (int fault = 0; fault < 40; fault++) {
                if (withCleanStops && random.random.nextBoolean()) {
                    SimulatedServer one = random.servers.get(random.random.nextInt(3));
                    one.stop();
                    one.down = random.run(random.random.nextInt(2_000)).mishap(4);
                    random.rough = random.random.nextBoolean();
                } else {
                    strike(random, destructive);
                }
                random.run(random.random.nextInt(4_000));
            }
            random.rough = false;
            heal(random);
            random.run(30_000);
            if (!destructive) {
                assertThat(random.record.secondary())
                        .as("seed %d: %s", seed, random.log)
                        .isNotNull();
                assertServes(random);
            }
        }
    }

    @Test
    void noWrongVerdictOrTimeOfSilenceLosesWritesOrGivesStaleReads() {
        for (long seed = 0; seed < 100; seed++) {
            var hasty = new Story(seed);
            hasty.silence = new Silence(1_000L << (seed % 4));
            hasty.renewalGapMs = seed % 3 * 500;
            hasty.run(3_000).rough = true;
            for (int fault = 0; fault < 40; fault++) {
                strike(hasty, false);
                for (SimulatedServer server : hasty.run(hasty.random.nextInt(4_000)).servers) {
                    server.pulses.refused(hasty.servers.get(hasty.random.nextInt(3)).name);
                }
            }
            hasty.rough = false;
            heal(hasty);
            assertServes(hasty.run(60_000));
        }
    }

    static void strike(Story story, boolean destructive) {
        SimulatedServer one = story.servers.get(story.random.nextInt(3));
        String other = List.of("a", "b", "c", Story.CELL).get(story.random.nextInt(4));
        int fault = story.random.nextInt(destructive ? 13 : 11);
        story.log.add(story.nowMs + " fault " + fault + " of " + one.name + " and " + other);
        switch (fault) {
            case 0 -> story.cuts.add(List.of(one.name, other));
            case 1 -> story.cuts.add(List.of(other, one.name));
            case 2 -> one.paused = true;
            case 3, 4 -> {
                one.crash();
                one.down = fault == 4;
            }
            case 5 -> {
                if (story.record.secondary() != null) {
                    story.switchOver();
                }
            }
            case 6 -> {
                if (story.record.secondary() != null) {
                    story.record = new VolumeRecord(story.record.epoch() + 1, story.secondary().name, null);
                }
            }
            case 11 -> one.wipe();
            case 12 -> {
                if (story.random.nextInt(4) == 0) {
                    one.wipe();
                    story.reuseName(one.name, one.name.equals("a") ? "b" : "a");
                }
            }
            default -> heal(story);
        }
    }

    static void heal(Story story) {
        story.cuts.clear();
        for (SimulatedServer server : story.servers) {
            server.down = false;
            server.paused = false;
        }
    }

    static void assertServes(Story story) {
        long before = story.writes;
        assertThat(story.run(100).writes).as("%s", story.log).isGreaterThan(before);
        AtomicBoolean read = story.primary().driver.paired ? story.primary().confirm() : new AtomicBoolean(true);
        story.run(read.get() ? 0 : 100);
        assertThat(read).isTrue();
    }
}
