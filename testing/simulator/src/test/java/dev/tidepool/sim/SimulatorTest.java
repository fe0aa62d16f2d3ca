package dev.tidepool.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidepool.sim.world.World;
import dev.tidepool.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SimulatorTest {

    @Test
    void oneCellKeepsEveryPromise() throws InterruptedException {
        assertClean(
                Sweep.run(Level.CELL, 1, 3_000, 1),
                "slot: decided by its anchor",
                "slot: takeover",
                "slot: new seats",
                "slot: a veto was overridden",
                "an answer from an outline",
                "slot: decided again by another driver",
                "outcome: DELETED",
                "outcome: BARRED",
                "outcome: unknown, FORGOTTEN",
                "fault: a late copy of a try",
                "fault: a late copy of a question",
                "ferry: a late parcel was answered",
                "ferry: a forged parcel",
                "outcome: a retry got the first result",
                "start: BEHIND_MARK",
                "start: DAMAGED",
                "start: SYNCED_ONLY",
                "mover: died after its reseat",
                "progress: with exactly 4 members",
                "progress: a move was not settled",
                "progress: needed all 7, as 4 or more are suspect");
    }

    @Test
    @Slow
    void aFarCallerGetsPastWritersThatNeverRest() throws InterruptedException {
        assertClean(Sweep.run(Level.RIVALS, 1, 300, 1), "rivals: 3 members are dead", "slot: decided by its anchor");
    }

    @Test
    @Slow
    void wholeNodesKeepEveryPromiseAndHeal() throws InterruptedException {
        var situations = new ArrayList<>(List.of(
                "creation: EXISTS",
                "tidied: a deleted cell",
                "tidied: a forwarding pointer",
                "disaster: a drain",
                "disaster: the power goes as a swap's votes leave",
                "retirement: a volume's move is cut",
                "retirement: a shard's move is cut",
                "retirement: a former member restarts",
                "disk: TRUSTED",
                "disk: UNWITNESSED",
                "disk: SUSPECT",
                "disk: OLD",
                "fleet: over 32 nodes on shared cores",
                "one old disk: restored",
                "one old disk: the original woke",
                "rollback: restored",
                "rollback: the clone rejoined",
                "rollback: the old disk rejoined",
                "rollback: the original woke",
                "unmounting: a voter was refilled",
                "unmounting: the real disk returned after a refill",
                "blackout: under the standing vouch",
                "blackout: four members need a vouch",
                "blackout: a node stays away"));
        for (String role : List.of("driver", "newcomer", "survivor")) {
            for (String step : List.of("offer", "prepare", "accept", "decision", "install")) {
                situations.add("second death: the " + role + ", at the " + step);
            }
        }
        // Any change deals the seeds anew, and some of these come up in only one seed of fifty.
        for (int first = 1; first <= 200 || (first <= 400 && !situations.isEmpty()); first += 50) {
            Sweep sweep = Sweep.run(Level.FLEET, first, 50, 1);
            assertClean(sweep);
            situations.removeAll(sweep.reached().keySet());
        }
        assertThat(situations).as("never reached").isEmpty();
    }

    @Test
    @Slow
    void keysCredentialsBarsAndWatchesKeepEveryPromise() throws InterruptedException {
        assertClean(
                Sweep.run(Level.CALLERS, 1, 100, 1),
                "key: retried after a swap",
                "key: retried after a deletion",
                "key: retried after a re-creation",
                "key: retried under the horizon",
                "key: a refusal was retried under the horizon, in a later epoch",
                "key: refused, GONE",
                "key: refused, BARRED",
                "key: refused, EXISTS",
                "key: refused, BAD_INPUT",
                "key: unknown, EARLY",
                "key: unknown, BARRED",
                "credential: a server's command was decided",
                "credential: an outsider skipped a phase",
                "credential: an outsider tried without asking",
                "credential: a revoked one got CREDENTIAL_REVOKED",
                "credential: some nodes missed a revocation",
                "credential: a revoked secondary asked members that had missed it",
                "bar: BAR IN_USE",
                "bar: UNBAR OK",
                "bar: a copy was asked for a barred server",
                "fault: a quorum needs members that missed a command",
                "slot: decided by its anchor",
                "slot: a veto was overridden",
                "watch: a later record",
                "watch: a deletion");
    }

    @ParameterizedTest
    @EnumSource(names = {"CELL", "FLEET", "CALLERS"})
    @Slow
    void aSeedReplaysExactly(Level level) {
        var fingerprints = new HashSet<Long>();
        for (long seed = 1; seed <= 3; seed++) {
            var first = new ArrayList<String>();
            var second = new ArrayList<String>();
            long fingerprint = fingerprint(level, new World(seed, first::add));
            assertThat(fingerprint(level, new World(seed, second::add))).isEqualTo(fingerprint);
            assertThat(second).isEqualTo(first);
            assertThat(fingerprint(level, new World(seed, null))).as("untraced").isEqualTo(fingerprint);
            assertThat(fingerprints.add(fingerprint))
                    .as("another seed, another run")
                    .isTrue();
        }
    }

    private static long fingerprint(Level level, World world) {
        level.run(world);
        return world.trace.fingerprint();
    }

    /** A sweep that no longer gets into trouble proves nothing by getting out of it. */
    private static void assertClean(Sweep sweep, String... situations) {
        sweep.failures().forEach((seed, failure) -> {
            throw new AssertionError("replay with: testing/simulator/run trace " + sweep.level() + " " + seed, failure);
        });
        assertThat(sweep.reached().keySet()).containsAll(List.of(situations));
    }

    /** Hunting them all takes minutes, but one that no longer fits the code should be noticed at once. */
    @Test
    void everyPlantedBugStillCompiles(@TempDir Path scratch) throws IOException {
        for (PlantedBug bug : PlantedBug.all()) {
            Path folder = Files.createTempDirectory(scratch, "bug");
            assertThatCode(() -> bug.compile(folder)).as(bug.name()).doesNotThrowAnyException();
        }
    }
}
