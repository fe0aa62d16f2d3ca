package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.store.Table;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stop or removal is called safe only on what the remaining nodes prove. The operator reaches every node. */
class ProofTest {
    private static final int VOLUMES = 20;

    private final Pool pool = new Pool(1, 7, 7, 1, VOLUMES);

    @BeforeEach
    void stopRepair() {
        pool.change(new RosterChange().stopRepair(true));
    }

    @Test
    void threeOfSevenWholeNodesMayStopOrGo() {
        assertThat(stopOfThree().safe()).isTrue();
        ids(1, 4).forEach(pool::kill);
        assertThat(removalOfThree().isNothing()).isTrue();
    }

    /** It takes some seconds to find that it is cut off. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void aWipedNodeThatNoPeerHasHeardIsNoVoter(int seconds) {
        wipeBehindACut(seconds);
        assertThat(stopOfThree().safe()).isFalse();
        assertThat(stopOfThree().loseQuorum()).isEqualTo(VOLUMES);
    }

    @Test
    void norIsItASurvivor() {
        ids(1, 4).forEach(pool::kill);
        wipeBehindACut(20);
        assertThat(removalOfThree().volumes()).isEqualTo(VOLUMES);
    }

    @Test
    void statusCountsItsCellsWithoutIt() {
        wipeBehindACut(20);
        Sighting seen = pool.await(done -> operator().survey(List.of(), done));
        assertThat(seen.impact().get(Impact.Count.SLACK_2)).isEqualTo(pool.cells());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void disksInDoubtAreNoSurvivors(boolean copied) {
        pool.losePowerOutOfTouch(ids(0, 7));
        pool.start(pool.id(0));
        ids(4, 7).forEach(node -> pool.start(node, copied));
        for (int second = 0; second < 70; second += 10) {
            pool.clock.runFor(10 * SECOND);
            assertThat(removalOfThree().isNothing()).isFalse();
        }
        assertThat(removalOfThree().volumes()).isEqualTo(copied ? VOLUMES : 0);
    }

    @Test
    void aQuarantinedReplicaIsNoVoter() {
        pool.faults = (consequence, fault) -> {};
        pool.at(pool.id(5))
                .node()
                .replicas()
                .quarantine()
                .run(pool.routes.get(0).cell(), () -> {
                    throw new IllegalStateException("planted");
                });
        assertThat(stopOfThree().safe()).isFalse();
    }

    @Test
    void aNodeWhoseDiskHangsIsNoVoter() {
        pool.storage(pool.id(5)).disk().setSyncNs(() -> 3_600 * SECOND);
        pool.clock.runFor(2 * SECOND);
        assertThat(stopOfThree().safe()).isFalse();
    }

    @Test
    void aVolumeThatNoMemberCountedIsNotSafe() {
        int counter = pool.members(0).get(0);
        pool.at(counter).store().remove(Table.REPLICAS, pool.routes.get(0).cell());
        assertThat(stopOfThree().safe()).isFalse();
        assertThat(stopOfThree().cannotSee()).contains("No member counted 1 volume of the catalog.");
    }

    private void wipeBehindACut(int seconds) {
        int wiped = pool.id(0);
        List<Integer> others = ids(1, 7);
        pool.kill(wiped);
        pool.network.cut(node -> node == wiped, others::contains);
        pool.network.cut(others::contains, node -> node == wiped);
        pool.startEmpty(wiped);
        pool.clock.runFor(seconds * SECOND);
    }

    private Forecast stopOfThree() {
        List<Scope> stopping = IntStream.range(1, 4)
                .mapToObj(node -> Scope.parse("node:n" + node))
                .toList();
        return Forecast.of(
                stopping,
                Roll.of(seed().roster().view()),
                pool.await(done -> operator().survey(stopping, done)));
    }

    private RemovalCost removalOfThree() {
        return pool.await(done -> operator().costOfRemoving(Set.copyOf(ids(1, 4)), done));
    }

    private Inspector operator() {
        return new Inspector(pool.client, seed().roster().view(), seed().volumes());
    }

    private Node seed() {
        return pool.at(pool.id(6)).node();
    }

    private List<Integer> ids(int from, int to) {
        return IntStream.range(from, to).mapToObj(pool::id).toList();
    }
}
