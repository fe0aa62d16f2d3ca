package dev.tidepool.health;

import static dev.tidepool.env.Scheduler.SECOND;
import static dev.tidepool.roster.SimCluster.ids;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.roster.SimCluster;
import dev.tidepool.roster.SimCluster.Member;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.topology.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LossCheckTest {
    /** The second client, after the founder. */
    private static final IntPredicate OPERATOR = party -> party == -2;

    private final SimCluster cluster = new SimCluster(1, 72, 12, 3).founded(0, 0);

    @Test
    void deadNodesMayGoEvenIfTheyAreMostOfTheCluster() {
        List<Member> dead = cluster.running(node -> !node.site().zone().equals("z0"));
        dead.forEach(cluster::kill);
        assertThat(objectionTo(dead)).isEmpty();
    }

    @Test
    void aRunningNodeThatOnlyTheOperatorMissesStays() {
        List<Member> named = cluster.running(node -> !node.site().zone().equals("z0"));
        Member last = named.get(named.size() - 1);
        named.subList(0, named.size() - 1).forEach(cluster::kill);
        cluster.network.cut(OPERATOR, ids(List.of(last)));
        assertThat(objectionTo(named).orElseThrow())
                .startsWith(last.info().name() + " does not answer here, but it runs");
    }

    @Test
    void anOperatorOnTheSmallSideOfACutRemovesNobody() {
        cluster.network.isolate(
                OPERATOR.or(ids(cluster.running(node -> node.site().zone().equals("z0")))));
        List<Member> beyond = cluster.running(node -> node.site().rack().equals("r1"));
        assertThat(objectionTo(beyond).orElseThrow()).contains("this machine may be cut off");
    }

    /** A rollout restarts such nodes together, on its way back and when it is resumed. */
    @Test
    void runningNodesBeyondAWholeCutAreNotCalledDown() {
        List<Member> beyond = cluster.running(node -> node.site().zone().equals("z0"));
        cluster.network.isolate(ids(beyond));
        Optional<String> objection = objectionTo(beyond);
        KnownBug.expect(
                "back-restarts-unheard-nodes-at-once, resume-skips-slack",
                "an objection",
                () -> assertThat(objection).as("an objection").isPresent());
    }

    @Test
    void theLastNodesStay() {
        assertThat(objectionTo(cluster.running())).contains("no node would be left");
    }

    private Optional<String> objectionTo(List<Member> named) {
        List<NodeInfo> suspects = named.stream().map(Member::info).toList();
        List<NodeInfo> staying = cluster.infos.stream()
                .filter(node -> !suspects.contains(node))
                .sorted(Comparator.comparing(node -> node.site().zone()))
                .toList();
        var results = new ArrayList<Optional<String>>();
        new LossCheck(cluster.client(cluster.infos.stream().map(NodeInfo::id).collect(Collectors.toSet())), staying)
                .examine(suspects, results::add);
        assertThat(cluster.clock.runUntil(() -> !results.isEmpty(), 60 * SECOND))
                .isTrue();
        return results.get(0);
    }
}
