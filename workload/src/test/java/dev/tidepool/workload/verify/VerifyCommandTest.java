package dev.tidepool.workload.verify;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Small histories of volume v, created on a and b, judged through the command as a user would. */
class VerifyCommandTest {
    @TempDir
    Path folder;

    private record Run(int exitCode, String output) {
        void passes() {
            assertThat(exitCode).as(output).isZero();
        }

        void fails(String... phrases) {
            assertThat(output).contains(phrases);
            assertThat(exitCode).isEqualTo(1);
        }
    }

    private Run verify(String events, String history, String... options) throws IOException {
        Files.writeString(folder.resolve("nodes.csv"), "node,zone,rack,machine\nn,z,r,m\n");
        Files.writeString(folder.resolve("servers.csv"), "server,zone,rack\na,z,r\nb,z,r\nc,z,r\n");
        Files.writeString(folder.resolve("volumes.csv"), "volume,primary,secondary\nv,a,b\n");
        Files.writeString(folder.resolve("events.csv"), "at_ms,action,target,server,epoch,key,expect,value\n" + events);
        Path file = Files.writeString(
                folder.resolve("history.csv"),
                "op,volume,server,epoch,key,expect,value,due_us,start_us,end_us,outcome,"
                        + "got_epoch,got_primary,got_secondary,got_value,attempts,redirects,hints\n" + history);
        var output = new StringWriter();
        int exitCode = new CommandLine(new VerifyCommand())
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(Stream.concat(Stream.of(folder.toString(), file.toString()), Stream.of(options))
                        .toArray(String[]::new));
        return new Run(exitCode, output.toString());
    }

    /** Each row is "op,server,epoch,key,expect,value start..end outcome,epoch,primary,secondary,value". */
    private Run answers(String... rows) throws IOException {
        var history = new StringBuilder();
        for (String row : rows) {
            String[] parts = row.split(" |\\.\\.", -1);
            history.append(String.join(
                    ",", parts[0].replaceFirst(",", ",v,"), parts[1], parts[1], parts[2], parts[3], "1,0,0\n"));
        }
        return verify("", history.toString(), "--answers-only");
    }

    @Test
    void repeatedPromoteIsGrantedAndTheDeposedPrimaryIsRefused() throws IOException {
        answers("promote,b,1,,, 0..1 ok,2,b,,", "promote,b,1,,, 2..3 ok,2,b,,", "check,a,1,,, 4..5 refused,2,b,,")
                .passes();
    }

    @Test
    void aNameCanBeDeletedAndCreatedAgain() throws IOException {
        answers(
                        "put,a,1,k,,x 0..1 ok,1,a,b,",
                        "create,c,,,, 2..3 refused,,,,",
                        "delete,a,,,, 4..5 ok,1,a,b,",
                        "delete,a,,,, 6..7 refused,,,,",
                        "promote,b,1,,, 6..7 refused,,,,",
                        "create,c,,,,a 8..9 ok,3,c,a,",
                        "get,c,,k,, 10..11 ok,3,c,a,")
                .passes();
    }

    @Test
    void aNameThatWasFreeCannotExistUncreated() throws IOException {
        String deletion = "delete,a,,,, 0..9 unknown,,,,";
        answers(deletion, "read,b,,,, 1..2 refused,,,,", "create,c,,,, 3..4 refused,,,,")
                .fails("created and deleted", "(no such volume)", "(exists)");
        answers(deletion, "create,c,,,, 1..2 refused,,,,", "read,b,,,, 3..4 refused,,,,")
                .passes();
    }

    @Test
    void aDeletedVolumesEpochIsNeverGranted() throws IOException {
        String deletion = "delete,a,,,, 0..1 ok,1,a,b,";
        String creation = "create,b,,,, 2..3 ok,2,b,,";
        answers(deletion, creation, "promote,b,1,,, 4..5 ok,2,b,,").fails("line 4:", "deletion at epoch 1");
        answers(deletion, creation, "promote,b,1,,, 4..5 refused,2,b,,").passes();
    }

    @Test
    void aNewVolumeHasOneCreatorNewEpochsAndNoKeys() throws IOException {
        String deletion = "delete,a,,,, 2..3 ok,1,a,b,";
        String creation = "create,b,,,, 4..5 ok,3,b,,";
        answers(deletion, creation, "create,c,,,, 4..5 ok,4,c,,").fails("no order");
        answers(deletion, "create,b,,,, 4..5 ok,1,b,,").fails("no order");
        answers(deletion, "read,b,,,, 4..5 ok,1,a,b,").fails("no order");
        answers(deletion, "create,b,,,, 4..5 failed,,,,", "read,b,,,, 6..7 ok,3,b,,")
                .fails("no order");
        answers("put,a,1,k,,x 0..1 ok,1,a,b,", deletion, creation, "get,b,,k,, 6..7 ok,3,b,,x")
                .fails("no order");
    }

    @Test
    void oneDeletionEndsOneVolume() throws IOException {
        answers("read,b,,,, 0..1 refused,,,,").fails("epoch missing");
        answers("delete,a,,,, 0..1 unknown,,,,", "create,b,,,, 2..3 ok,3,b,,", "read,b,,,, 4..5 refused,,,,")
                .fails("no order");
    }

    @Test
    void bothCopiesCannotWin() throws IOException {
        answers("promote,a,1,,, 0..9 ok,2,a,,", "promote,b,1,,, 0..9 ok,2,b,,")
                .fails("one primary per epoch", "line 2:", "line 3:");
    }

    @Test
    void deposedPrimaryCannotPassACheck() throws IOException {
        answers("promote,b,1,,, 0..1 ok,2,b,,", "check,a,1,,, 2..3 ok,1,a,b,").fails("epochs only increase");
    }

    @Test
    void droppedCopyCannotPromote() throws IOException {
        answers("promote,b,1,,, 0..1 ok,2,b,,", "promote,a,2,,, 2..3 ok,3,a,,").fails("one valid request");
    }

    @Test
    void refusalsNeedAReason() throws IOException {
        answers("promote,b,1,,, 0..1 refused,1,a,b,").fails("was refused");
        answers("promote,b,1,,, 0..1 ok,2,b,,", "promote,b,1,,, 2..3 refused,2,b,,")
                .fails("was refused");
        answers("cas,a,,k,,x 0..1 refused,1,a,b,").fails("no order");
    }

    @Test
    void attachIsGrantedOnce() throws IOException {
        answers("attach,a,1,,,c 0..1 ok,2,a,c,", "attach,a,1,,,c 0..3 refused,2,a,c,")
                .passes();
        answers("attach,a,1,,,c 0..1 ok,2,a,c,", "attach,a,1,,,c 0..3 ok,2,a,c,")
                .fails("two attaches");
    }

    @Test
    void everyFieldOfTheRecordIsChecked() throws IOException {
        answers("get,a,,k,, 0..1 ok,1,a,c,").fails("created as");
        answers("read,a,,,, 0..1 ok,,,,").fails("epoch missing");
    }

    @Test
    void unknownMayLandLateButFailedNever() throws IOException {
        String before = "read,a,,,, 5..6 ok,1,a,b,";
        String after = "read,a,,,, 7..8 ok,2,b,,";
        answers("promote,b,1,,, 0..1 unknown,,,,", before, after).passes();
        answers("promote,b,1,,, 0..1 failed,,,,", before, after).fails("one valid request");
    }

    @Test
    void unknownLandsAtMostOnce() throws IOException {
        answers(
                        "put,a,1,k,,x 0..1 unknown,,,,",
                        "get,a,,k,, 2..3 ok,1,a,b,x",
                        "put,a,1,k,,y 4..5 ok,1,a,b,",
                        "get,a,,k,, 6..7 ok,1,a,b,x")
                .fails("after it had been replaced");
    }

    @Test
    void unknownPutCannotOutliveItsEpoch() throws IOException {
        answers(
                        "put,a,1,k,,x 0..1 unknown,,,,",
                        "promote,b,1,,, 2..3 ok,2,b,,",
                        "get,b,,k,, 4..5 ok,2,b,,",
                        "get,b,,k,, 6..7 ok,2,b,,x")
                .fails("keys are linearizable");
    }

    @Test
    void epochThatNobodySawStillHadOnePrimary() throws IOException {
        List<String> rows = new ArrayList<>(List.of(
                "promote,a,1,,, 0..1 unknown,,,,", "promote,b,1,,, 0..1 unknown,,,,",
                "attach,a,2,,,c 0..1 unknown,,,,", "attach,b,2,,,c 0..1 unknown,,,,",
                "put,a,2,j,,x 0..1 unknown,,,,", "put,b,2,k,,y 0..1 unknown,,,,",
                "promote,c,3,,, 2..3 ok,4,c,,", "get,c,,k,, 4..5 ok,4,c,,y"));
        answers(rows.toArray(String[]::new)).passes();
        rows.add("get,c,,j,, 4..5 ok,4,c,,x");
        answers(rows.toArray(String[]::new)).fails("no operation can have written");
    }

    @Test
    void lostWritesAndLostUpdatesAreNamed() throws IOException {
        answers("put,a,1,k,,x 0..1 ok,1,a,b,", "get,a,,k,, 2..3 ok,1,a,b,").fails("after it had been replaced");
        answers("cas,a,,k,,x 0..9 ok,1,a,b,", "cas,b,,k,,y 0..9 ok,1,a,b,").fails("two compare-and-sets");
    }

    private static final String EVENTS = "1,promote,v,b,1,,,\n1.5,kill,node:n,,,,,\n2.5,check,v,b,,,,\n";
    private static final String PROMOTE = "promote,v,b,1,,,,8000,8010,9000,ok,2,b,,,1,0,0\n";
    private static final String CHECK = "check,v,b,2,,,,9500,9500,9600,ok,2,b,,,1,0,0\n";

    @Test
    void rowsMayComeInAnyOrderAndAreSummed() throws IOException {
        Run run = verify(EVENTS, CHECK + PROMOTE);

        run.passes();
        assertThat(run.output).containsPattern("promote +1 +1 +0 +0 +0 +1.00 ").contains("PASS");
    }

    @Test
    void rowsMustBeTheEventsOneToOne() throws IOException {
        verify(EVENTS, PROMOTE).fails("records the check by b");
        verify(EVENTS, PROMOTE + CHECK + CHECK).fails("belongs to no event");
        verify(EVENTS, PROMOTE + CHECK.replace("9500,9500", "9550,9550")).fails("the closest has due_us 9550");
        verify(EVENTS, PROMOTE + CHECK.replace("9500,9500", "9500,9400")).fails("before it was due");
        verify(EVENTS.replace("b,1", "b,7"), PROMOTE + CHECK).fails("with epoch 7");
    }

    @Test
    void emptyEpochIsTheHighestShown() throws IOException {
        verify(EVENTS, PROMOTE + "check,v,b,1,,,,9500,9500,9600,refused,2,b,,,1,0,0\n")
                .fails("highest shown by then was 2");
        verify(EVENTS, PROMOTE.replace("9000", "9501") + CHECK).fails("highest shown by then was 1");
    }

    @Test
    void statedClockErrorForgivesOnlyThatMuch() throws IOException {
        String events = "1,promote,v,b,1,,,\n2.5,check,v,a,,,,\n";
        String history = PROMOTE + "check,v,a,1,,,,9500,9500,9600,ok,1,a,b,,1,0,0\n";

        verify(events, history, "--clock-error-us", "250").passes();
        verify(events, history, "--clock-error-us", "249").fails("epochs only increase");
    }

    @Test
    void unansweredOperationsWaitForever() throws IOException {
        Run run = verify(EVENTS, PROMOTE + "check,v,b,,,,,9500,,,failed,,,,,0,0,0\n");

        run.passes();
        assertThat(run.output).containsPattern("all +2 +1 +0 +1 +0 +1.00 +inf");
    }

    @Test
    void unreadableHistoryIsBadInput() throws IOException {
        Run run = verify(EVENTS, PROMOTE + CHECK.replace("ok", "fine"));

        assertThat(run.exitCode).isEqualTo(2);
        assertThat(run.output).contains("history.csv:3: outcome is 'fine'");
    }
}
