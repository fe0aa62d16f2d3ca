package dev.tidepool.node;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.KnownBug;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In a small cluster a few nodes are most of it, and a dead rack leaves few to ask. */
class SmallClusterTokenTest {

    @Test
    void twoSilentNodesAndTwoReturnedDisksPassNothingThatHasNoCell() {
        var pool = new Pool(1, 7, 3, 1, 1);
        List<Integer> four = pool.members(0).subList(0, 4);
        List<Integer> unmounted = four.subList(2, 4);
        var ownDisks = unmounted.stream().map(pool::storage).toList();
        unmounted.forEach(pool::kill);
        unmounted.forEach(pool::startEmpty);
        pool.clock.runFor(60 * SECOND);
        pool.network.isolate(four.subList(0, 2)::contains);
        pool.change(new RosterChange().revoke("s3", 1));
        unmounted.forEach(pool::kill);
        pool.network.heal();
        pool.network.isolate(four::contains);
        unmounted.forEach(node -> pool.startOn(node, ownDisks.get(unmounted.indexOf(node))));
        pool.clock.runFor(3 * SECOND);
        assertThat(check(pool, four.get(0), null)).isEqualTo("NO_MAJORITY");

        pool.network.heal();
        assertThat(check(pool, four.get(0), null)).isEqualTo("CREDENTIAL_REVOKED");
    }

    @Test
    void norDoTwoSilentNodesAndTheOriginalsOfTwoClones() {
        var pool = new Pool(1, 7, 3, 1, 1);
        pool.clock.runFor(3 * SECOND);
        List<Integer> four = pool.members(0).subList(0, 4);
        List<Runnable> originals =
                four.subList(2, 4).stream().map(pool::pauseBehindAClone).toList();
        pool.clock.runFor(60 * SECOND);
        pool.network.isolate(four.subList(0, 2)::contains);
        pool.change(new RosterChange().revoke("s3", 1));
        pool.network.heal();
        pool.network.isolate(four::contains);
        originals.forEach(Runnable::run);

        String verdict = check(pool, four.get(0), null);
        assertThat(verdict).isEqualTo("NO_MAJORITY");
    }

    /** The four hold just what they would if nothing had been revoked. */
    @Test
    void theOriginalsOfFourClonesPassNoRevokedToken() {
        var pool = new Pool(1, 7, 3, 1, 1);
        pool.clock.runFor(3 * SECOND);
        List<Integer> four = pool.members(0).subList(0, 4);
        List<Runnable> originals = four.stream().map(pool::pauseBehindAClone).toList();
        pool.clock.runFor(60 * SECOND);
        pool.change(new RosterChange().revoke("s3", 1));
        pool.network.isolate(four::contains);
        originals.forEach(Runnable::run);

        String verdict = check(pool, four.get(0), null);
        KnownBug.expect(
                "originals-pass-revoked-token",
                "good",
                () -> assertThat(verdict).isIn("NO_MAJORITY", "CREDENTIAL_REVOKED"));
    }

    @Test
    void fourRestartedNodesPassAGoodToken() {
        var pool = new Pool(1, 7, 3, 1, 1);
        pool.clock.runFor(3 * SECOND);
        List<Integer> four = pool.members(0).subList(0, 4);
        List.copyOf(pool.running.keySet()).forEach(pool::kill);
        four.forEach(pool::start);
        assertThat(check(pool, four.get(0), "v0")).isEqualTo("good");

        String verdict = check(pool, four.get(0), null);
        KnownBug.expect(
                "proof-of-no-revocation",
                "NO_MAJORITY",
                () -> assertThat(verdict).isEqualTo("good"));
    }

    @ParameterizedTest
    @CsvSource({"7, 1", "9, 3", "30, 10"})
    void goodTokensPassAfterARestartOfAllButADeadRack(int nodes, int dead) {
        var pool = new Pool(1, nodes, nodes / dead, 1, 1);
        pool.clock.runFor(5 * SECOND);
        List.copyOf(pool.running.keySet()).forEach(pool::kill);
        pool.infos.stream()
                .filter(node -> !node.site().equals(pool.infos.get(0).site()))
                .forEach(node -> pool.start(node.id()));
        assertThat(pool.running).hasSize(nodes - dead);
        int gateway = pool.running.keySet().iterator().next();

        assertThat(check(pool, gateway, "v0")).isEqualTo("good");
        assertThat(check(pool, gateway, null)).isEqualTo("good");
    }

    private static String check(Pool pool, int gateway, @Nullable String volume) {
        return pool.await(done -> new TokenCheck(
                        pool.at(gateway).node(),
                        new TokenCheck.Token("s3", 0, Long.MAX_VALUE),
                        volume,
                        Priority.FAILOVER,
                        5 * SECOND,
                        objection -> done.accept(
                                objection == null ? "good" : objection.reason().name()))
                .start());
    }
}
