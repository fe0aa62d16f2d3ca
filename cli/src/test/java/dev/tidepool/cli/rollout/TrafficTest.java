package dev.tidepool.cli.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Node 1 is changed, and node 2 untouched. */
class TrafficTest {
    private static final Traffic.Usual CALM = new Traffic.Usual(0, 0);
    private static final Traffic.Counts WELL = unanswered(0);

    @Test
    void unansweredRequestsCountAgainstAChangeOnlyWhereOthersFareBetter() {
        assertThat(judge(CALM, unanswered(2_000), WELL)).contains("2,000 of 10,000 requests unanswered");
        assertThat(judge(CALM, unanswered(2_000), unanswered(1_500))).isNull();
        assertThat(judge(CALM, unanswered(20), WELL)).isNull();
        assertThat(judge(new Traffic.Usual(0.2, 0), unanswered(2_000), Traffic.Counts.NONE))
                .as("with no untouched traffic, in a cluster that was overloaded before")
                .isNull();
    }

    @Test
    void oneBugIsEnoughUnlessTheUntouchedNodesMeetBugsToo() {
        assertThat(judge(CALM, faults(1), WELL)).contains("met 1 bug");
        assertThat(judge(CALM, faults(2), faults(1))).isNull();
    }

    @Test
    void aChangedNodeAnswersForBugsThatItMetWhileNobodyWatched() {
        var traffic = new Traffic(CALM);
        traffic.add(List.of(new Traffic.Reading(1, 1, faults(1)), new Traffic.Reading(2, 1, faults(9))), Set.of(1));
        assertThat(traffic.objectionTo(Set.of(1), Set.of(2))).contains("met 1 bug");
    }

    @Test
    void theOldProcessOfANodeIsNotHeldAgainstItsNewOne() {
        var traffic = after(CALM, unanswered(5_000).plus(faults(3)), WELL);
        traffic.add(List.of(new Traffic.Reading(1, 2, WELL)), Set.of(1));
        assertThat(traffic.objectionTo(Set.of(1), Set.of(2))).isNull();
    }

    @Test
    void stalledFailoversCountWhicheverNodeWasToldOfThem() {
        var stalls = new Traffic.Counts(Share.NONE, new Share(30, 10_000), 0);
        assertThat(after(CALM, WELL, stalls).objectionOfClients()).contains("30 of 10,000 failovers");
        assertThat(after(new Traffic.Usual(0, 0.003), WELL, stalls).objectionOfClients())
                .isNull();
    }

    private static @Nullable String judge(Traffic.Usual usual, Traffic.Counts changed, Traffic.Counts untouched) {
        return after(usual, changed, untouched).objectionTo(Set.of(1), Set.of(2));
    }

    private static Traffic after(Traffic.Usual usual, Traffic.Counts changed, Traffic.Counts untouched) {
        var traffic = new Traffic(usual);
        traffic.add(readings(Traffic.Counts.NONE, Traffic.Counts.NONE), Set.of(1));
        traffic.add(readings(changed, untouched), Set.of(1));
        return traffic;
    }

    private static List<Traffic.Reading> readings(Traffic.Counts changed, Traffic.Counts untouched) {
        return List.of(new Traffic.Reading(1, 1, changed), new Traffic.Reading(2, 1, untouched));
    }

    private static Traffic.Counts unanswered(long count) {
        return new Traffic.Counts(new Share(count, 10_000), Share.NONE, 0);
    }

    private static Traffic.Counts faults(long count) {
        return new Traffic.Counts(Share.NONE, Share.NONE, count);
    }
}
