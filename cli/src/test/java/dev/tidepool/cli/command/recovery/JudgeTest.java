package dev.tidepool.cli.command.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Keys;
import dev.tidepool.cell.RestoredFrom;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.cli.admin.NameUse;
import dev.tidepool.cli.command.recovery.Trace.Source;
import dev.tidepool.cli.command.recovery.Verdict.Kind;
import dev.tidepool.recovery.Image;
import dev.tidepool.wire.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backup says: epoch 1, primary s1, secondary s2. The server "bad" is barred. A space parts rows. */
class JudgeTest {
    private static final long OLD = 1;
    private static final long HERE = 2;
    private static final long ERA = 1L << 50;
    private static final Judge.Cluster CLUSTER = new Judge.Cluster(HERE, ERA, "bad"::equals, name -> true, List.of());
    private static final Judge TRUSTING = new Judge(new Judge.Word(null, List.of(), null, true), CLUSTER);
    private static final Image SAVED = new Image("v", 7, 0, new VolumeRecord(1, "s1", "s2"), Keys.NONE);
    private static final Trace BACKUP = Trace.of(Source.BACKUP, SAVED, OLD);

    @TempDir
    Path folder;

    @Test
    void aBarredServersClaimFillsInNoPrimary() throws IOException {
        Verdict verdict = claiming("bad,v,5,bad,s3,,1 s3,v,5,bad,s3,,1").verdict(BACKUP, NameUse.FREE);

        assertThat(verdict.copies().servers()).isEmpty();
        assertThat(verdict.reason()).contains("barred", "claimed by s3");
        assertThat(planning("v,bad,,5").verdict(BACKUP, NameUse.FREE).kind()).isEqualTo(Kind.OPEN);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "s1:n1 s1:n2 s2:n1 s2:n2 s3:n1 s3:n2; ''",
                "s1:n1 s1:n2 s2:n1 s3:n1 s3:n2; s2",
                "s1:n1 s1:n2 s2:n1 s2:n2; s3",
                "s2:n1 s2:n2 s3:n1 s3:n2; s1"
            })
    void claimsProveNothingWhileAnHeirMayHearRemovedNodes(String ignoring, String exposed) throws IOException {
        String rows = "s1,v,1,s1,s2,s3,1, s2,v,1,s1,s2,,1, s3,v,1,s1,s2,,1, " + ignoring.replace(":", ",,,,,,,");
        var claims = new ClaimFiles(List.of(write(ClaimFiles.HEADER + ",ignores", rows)));
        var judge = new Judge(
                new Judge.Word(claims, List.of(), null, false),
                new Judge.Cluster(HERE, ERA, any -> false, any -> false, List.of("n1", "n2")));

        Verdict verdict = judge.verdict(Trace.of(Source.LOST_CELL, SAVED, HERE), NameUse.FREE);
        assertThat(verdict.kind()).isEqualTo(exposed.isEmpty() ? Kind.PROVEN : Kind.OPEN);
        assertThat(verdict.reason()).contains(exposed.isEmpty() ? "" : "a promote to " + exposed + ",");
        assertThat(judge.verdict(Trace.of(BACKUP.source(), SAVED, HERE), NameUse.FREE)
                        .kind())
                .as("from a backup, as after a forced deletion")
                .isEqualTo(verdict.kind());
        assertThat(judge.verdict(BACKUP, NameUse.FREE).kind())
                .as("in another cluster")
                .isEqualTo(Kind.PROVEN);
        assertThat(claims.silent(List.of())).as("such a row closes nothing").contains("s1", "s2", "s3");
    }

    @Test
    void theLastRecordIsOneThatExisted() throws IOException {
        Verdict verdict = claiming("s1,v,1,s1,s2,,1 s2,v,2,s2,,,1", "s3").verdict(BACKUP, NameUse.FREE);

        assertThat(verdict.kind()).isEqualTo(Kind.OPEN);
        assertThat(verdict.last()).isEqualTo(new VolumeRecord(2, "s2", null));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"v,s2,,1;CONFLICT", "v,s2,,;CONFLICT", "v,s1,,1;ALREADY_BACK", "v,s2,," + ERA + ";ALREADY_BACK"})
    void aCorrectedPlanIsComparedWithARecoveredVolumeThoughThereIsNoBackup(String row, Kind kind) throws IOException {
        NameUse recovered = restoredOnS1();
        Trace itself = Trace.of(Source.BACKUP, Objects.requireNonNull(recovered.living()), HERE);

        assertThat(planning(row).verdict(itself, recovered).kind()).isEqualTo(kind);
    }

    @Test
    void aVoteForATakeoverMakesNoPrimary() {
        assertThat(TRUSTING.verdict(votedFor("s2"), NameUse.FREE).kind()).isEqualTo(Kind.OPEN);
        assertThat(TRUSTING.verdict(votedFor("s1"), NameUse.FREE).kind()).isEqualTo(Kind.OPERATORS_WORD);
    }

    @Test
    void aDeletedVolumeStaysDeleted() {
        assertThat(TRUSTING.verdict(Trace.of(Source.DELETION_DECIDED, SAVED, HERE), NameUse.FREE)
                        .kind())
                .isEqualTo(Kind.DELETED);
        assertThat(TRUSTING.verdict(Trace.of(Source.DELETION_VOTED, SAVED, HERE), NameUse.FREE)
                        .kind())
                .isEqualTo(Kind.OPEN);
    }

    @Test
    void aPairThatWasFirstOpenedAfterTheBackupGetsItsFirstEpoch() throws IOException {
        Verdict verdict = claiming("s1,v,3,s1,s2,,2 s2,v,3,s1,s2,,2").verdict(BACKUP, NameUse.FREE);

        assertThat(verdict.kind()).isEqualTo(Kind.PROVEN);
        assertThat(verdict.copies().firstEpoch()).isEqualTo(2);
    }

    @Test
    void onlyTheMarkProvesThatAVolumeIsBack() {
        assertThat(TRUSTING.verdict(BACKUP, living(ERA, Keys.NONE)).kind()).isEqualTo(Kind.CONFLICT);
        assertThat(TRUSTING.verdict(BACKUP, restoredOnS1()).kind()).isEqualTo(Kind.ALREADY_BACK);
    }

    @Test
    void aWrongChoiceIsReportedOnceItShows() throws IOException {
        assertThat(claiming("s2,v,2,s2,,,1").verdict(BACKUP, restoredOnS1()).reason())
                .contains("Undo");
        assertThat(planning("v,s2,,").verdict(BACKUP, restoredOnS1()).reason()).contains("Undo");
    }

    @Test
    void aRecordOfAnEarlierChoiceIsReportedButNotCalledTheRightOne() throws IOException {
        Verdict verdict =
                claiming("s2,v," + ERA / 2 + ",s2,,,1 s1,v," + ERA + ",s1,,,1").verdict(BACKUP, restoredOnS1());

        assertThat(verdict.kind()).isEqualTo(Kind.CONFLICT);
        assertThat(verdict.reason()).contains("Two choices disagree").doesNotContain("Undo");
        assertThat(claiming("s2,v," + (ERA / 2 + 1) + ",s2,,," + ERA / 2)
                        .verdict(BACKUP, restoredOnS1())
                        .reason())
                .as("of a volume that began in that era")
                .contains("Undo");
    }

    @Test
    void twoRecordsOfOneEpochConflict() throws IOException {
        Verdict verdict = claiming("s2,v,2,s2,,,1").verdict(Trace.of(Source.BACKUP, SAVED, HERE), living(2, Keys.NONE));

        assertThat(verdict.kind()).isEqualTo(Kind.CONFLICT);
    }

    @Test
    void aPlanThatIsOlderThanTheRecordIsNotTaken() throws IOException {
        var later = new Image("v", 7, 4, new VolumeRecord(5, "s2", "s3"), Keys.NONE);

        assertThat(planning("v,s1,,1")
                        .verdict(Trace.of(Source.BACKUP, later, OLD), NameUse.FREE)
                        .kind())
                .isEqualTo(Kind.OPEN);
    }

    @Test
    void aForkShowsOnceAllWhoCouldHavePassedTheVolumeOnHaveStayed() throws IOException {
        String fork = "s1,v,3,s1,s4,,1 s4,v,3,s1,s4,,1 s2,v,2,s2,,s3,1";
        assertThat(claiming(fork + " s3,v,2,s2,,,1")
                        .verdict(BACKUP, NameUse.FREE)
                        .kind())
                .isEqualTo(Kind.CONFLICT);
        assertThat(claiming(fork).verdict(BACKUP, NameUse.FREE).kind()).isEqualTo(Kind.PROVEN);
    }

    @Test
    void aVolumeThatOnlyClaimsHaveIsNotBackIfItsNameWasCreatedAnew() throws IOException {
        String claim = "s2,v," + (ERA + 1) + ",s2,,," + ERA;
        for (long cluster : List.of(OLD, HERE)) {
            Trace claimed = Trace.ofName("v", cluster);
            assertThat(claiming(claim)
                            .verdict(claimed, living(2 * ERA, Keys.NONE))
                            .kind())
                    .isEqualTo(Kind.CONFLICT);
            assertThat(claiming(claim)
                            .verdict(claimed, living(ERA + 2, Keys.NONE))
                            .kind())
                    .isEqualTo(Kind.ALREADY_BACK);
        }
    }

    @Test
    void aVolumeThatCameBackWithoutKeysSupersedesNothing() {
        var mark = new RestoredFrom(ERA, 2, false, List.of(new RestoredFrom.Origin(OLD, 0)), 0, "s1");
        NameUse keyless = living(ERA, Keys.NONE.with(new TreeMap<>(Map.of(RestoredFrom.KEY, mark.value()))));
        Trace saved = Trace.of(Source.BACKUP, new Image("v", -1, 0, SAVED.record(), Keys.NONE), OLD);
        assertThat(TRUSTING.verdict(saved, keyless).kind()).isEqualTo(Kind.CONFLICT);
    }

    @ParameterizedTest
    @CsvSource({"s1, 0", "s3, 3"})
    void aPlansFirstEpochIsOnlyThatOfItsLastCopies(String primary, long firstEpoch) throws IOException {
        var plan = new Plan(write("volume,primary,secondary,last_primary,first_epoch", "v," + primary + ",,s3,#3"));
        Keys keys = Keys.NONE.with(new TreeMap<>(Map.of(Bytes.utf8("first-epoch"), Bytes.utf8("1"))));
        Verdict verdict = new Judge(new Judge.Word(null, List.of(), plan, false), CLUSTER)
                .verdict(Trace.of(Source.BACKUP, SAVED.withKeys(keys), OLD), NameUse.FREE);
        assertThat(verdict.copies().firstEpoch()).isEqualTo(firstEpoch);
    }

    @ParameterizedTest
    @CsvSource({"s1, ALREADY_BACK", "s2, CONFLICT"})
    void aPlanIsNotDoneIfItsNameWasCreatedAnewOnAnotherServer(String primary, Kind kind) throws IOException {
        NameUse anew = living(ERA, Keys.NONE);
        Trace itself = Trace.of(Source.BACKUP, Objects.requireNonNull(anew.living()), HERE);
        for (Trace trace : List.of(Trace.ofName("v", HERE), itself)) {
            assertThat(planning("v," + primary + ",,2").verdict(trace, anew).kind())
                    .isEqualTo(kind);
        }
    }

    @ParameterizedTest
    @CsvSource({"s1, ALREADY_BACK", "s2, CONFLICT"})
    void norIfItsKeysLeftNoRoomForTheMark(String primary, Kind kind) throws IOException {
        Keys full = Keys.NONE.with(new TreeMap<>(Map.of(Bytes.utf8("k"), Bytes.utf8("x".repeat(8_150)))));
        for (long cluster : List.of(OLD, HERE)) {
            Trace saved = Trace.of(Source.BACKUP, SAVED.withKeys(full), cluster);
            assertThat(planning("v," + primary + ",,2")
                            .verdict(saved, living(ERA, full))
                            .kind())
                    .isEqualTo(kind);
        }
    }

    private static Trace votedFor(String primary) {
        var voted = new Image("v", 7, 1, new VolumeRecord(2, primary, null), Keys.NONE);
        return new Trace(Source.LOST_CELL, voted, SAVED.record(), HERE);
    }

    private static NameUse restoredOnS1() {
        var mark = new RestoredFrom(ERA, 1, false, List.of(new RestoredFrom.Origin(OLD, 7)), 0, "s1");
        return living(ERA, Keys.NONE.with(new TreeMap<>(Map.of(RestoredFrom.KEY, mark.value()))));
    }

    private static NameUse living(long epoch, Keys keys) {
        return new NameUse(new Image("v", 7, 0, new VolumeRecord(epoch, "s1", null), keys), null);
    }

    private Judge claiming(String rows, String... silent) throws IOException {
        var claims = new ClaimFiles(List.of(write(ClaimFiles.HEADER, rows)));
        return new Judge(new Judge.Word(claims, List.of(silent), null, false), CLUSTER);
    }

    private Judge planning(String rows) throws IOException {
        var plan = new Plan(write("volume,primary,secondary,last_epoch", rows));
        return new Judge(new Judge.Word(null, List.of(), plan, false), CLUSTER);
    }

    private Path write(String header, String rows) throws IOException {
        return Files.writeString(folder.resolve("rows.csv"), header + "\n" + rows.replace(' ', '\n'));
    }
}
