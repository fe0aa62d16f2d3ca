package dev.tidepool.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cli.admin.VolumeHistory.Change;
import dev.tidepool.server.history.ChangeLine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VolumeHistoryTest {
    private static final String CREATED = "1,v,decided,create,1,a,b,c1,0,";

    @Test
    void votesAloneAreNoChange() {
        String vote = "2,v,voted,promote,2,b,,c1,1,server b";
        assertThat(of(CREATED, vote, vote, vote, vote)).map(Change::change).containsExactly("create");
    }

    @Test
    void loserOfARaceIsNeitherTheCallerNorTheTime() {
        assertThat(of(
                        CREATED,
                        "2,v,voted,promote,2,b,,c1,1,server b",
                        "3,v,voted,promote,2,a,,c1,1,server a",
                        "9,v,decided,promote,2,a,,c1,1,"))
                .last()
                .isEqualTo(new Change("3", true, "promote", 2, "a", null, List.of("server a"), false));
    }

    @Test
    void creationThatLostItsNameIsNotShown() {
        assertThat(of(CREATED, "1,v,decided,create,1,x,y,c2,0,", "5,v,decided,delete,1,a,b,c1,1,"))
                .map(Change::primary)
                .containsExactly("a", "a");
    }

    @Test
    void creatorIsWhoeverInstalledFirst() {
        assertThat(of("7,v,decided,create,1,a,b,c1,0,a node", CREATED + "a program", "9,v,decided,delete,1,a,b,c1,1,")
                        .get(0)
                        .callers())
                .containsExactly("a program");
    }

    @Test
    void refillDoesNotDateACreation() {
        assertThat(of(CREATED, "9,v,decided,delete,1,a,b,c1,1,").get(0).timeExact())
                .isFalse();
    }

    @Test
    void missingEpochsAndVotesAreAdmitted() {
        assertThat(of(CREATED, "9,v,decided,attach,3,b,c,c1,2,"))
                .last()
                .isEqualTo(new Change("9", false, "attach", 3, "b", "c", List.of(), true));
    }

    @Test
    void epochsGiveTheOrderWhateverTheClocksSay() {
        assertThat(of("0,v,decided,switchover,3,b,a,c1,1,", CREATED))
                .map(Change::change)
                .containsExactly("create", "switchover");
    }

    @Test
    void aWholeVolumeMayBeMissingBetweenADeletionAndALaterCreation() {
        String deleted = "2,v,decided,delete,1,a,b,c1,1,";
        assertThat(of(CREATED, deleted, "3,v,decided,create,6,a,b,c3,0,", "4,v,decided,delete,6,a,b,c3,1,"))
                .map(change -> change.change() + " " + change.followsGap())
                .containsExactly("create false", "delete false", "create true", "delete false");
        assertThat(of(CREATED, deleted, "3,v,decided,create,3,a,b,c2,0,", "4,v,decided,delete,3,a,b,c2,1,"))
                .noneMatch(Change::followsGap);
    }

    @Test
    void aVolumeThatIsGoneWithNoDeletionEndsInAGap() {
        List<Change> forced = of(CREATED, "2,v,voted,promote,2,b,,c1,1,server b");
        assertThat(VolumeHistory.endsInGap(forced, true)).isTrue();
        assertThat(VolumeHistory.endsInGap(forced, false)).isFalse();
        assertThat(VolumeHistory.endsInGap(of(CREATED, "2,v,decided,delete,1,a,b,c1,1,"), true))
                .isFalse();
    }

    private static List<Change> of(String... lines) {
        return VolumeHistory.of(
                Stream.of(lines)
                        .map(line -> ChangeLine.parse(line.replace(',', '\t')))
                        .toList(),
                null,
                "");
    }
}
