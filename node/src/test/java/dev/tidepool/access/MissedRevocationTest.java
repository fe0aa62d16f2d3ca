package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.inventory.Inventory;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three members are silent while a server is revoked, and its promote reaches them before gossip does. */
class MissedRevocationTest {
    private static final Bytes KEY = Bytes.utf8("k");

    private final Guarded cluster = new Guarded(1);
    private final Pool pool = cluster.pool;
    private final List<Integer> away = cluster.members.subList(0, 3);
    private final List<Integer> informed = cluster.members.subList(3, 7);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsPromoteLeavesNoVoteThatOthersWouldComplete(boolean broughtLevel) {
        assertThat(revoke("s1", () -> {})).isEmpty();
        if (broughtLevel) {
            assertThat(putThroughTheThree(1)).isEqualTo(Verdict.OK);
        }
        promoteAtTheThree("s1", 1);
        assertThat(putThroughTheThree(1)).isEqualTo(Verdict.OK);
    }

    @Test
    void norInAVolumeThatItIsGivenAfterwards() {
        assertThat(revoke("s3", () -> {})).isEmpty();
        assertThat(pool.answer(0, new Action.Attach("s0", 1, "s3")).result().verdict())
                .isEqualTo(Verdict.OK);
        assertThat(putThroughTheThree(2)).isEqualTo(Verdict.OK);
        promoteAtTheThree("s3", 2);
        assertThat(putThroughTheThree(2)).isEqualTo(Verdict.OK);
    }

    @Test
    void aSoundSecondaryDoesNotWaitForThemToHearOfIt() {
        assertThat(revoke("s3", () -> {})).isEmpty();
        Guarded.Party sound = cluster.server("s1");
        sound.reachOnly(cluster.members.subList(0, 4));
        long startNs = pool.clock.nowNs();
        assertThat(sound.answer(new Action.Promote("s1", 1)).verdict()).isEqualTo(Verdict.OK);
        assertThat(pool.clock.nowNs() - startNs).as("it waits for no resend").isLessThan(40 * MS);
    }

    @Test
    void aCellThatCannotTakeTheNoticeLeavesTheRevocationInDoubt() {
        assertThat(revoke("s1", () -> pool.kill(informed.get(3)))).isPresent();
    }

    /** Two nodes save the revocation on empty disks, and are then counted for the seats on their own. */
    @Test
    void itsPromoteIsNotGrantedByDisksThatReturnWhileTheCommandRuns() {
        List<Integer> silent = cluster.members.subList(2, 4);
        List<Integer> unmounted = cluster.members.subList(0, 2);
        var ownDisks = unmounted.stream().map(pool::storage).toList();
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        unmounted.forEach(pool::kill);
        unmounted.forEach(pool::startEmpty);
        pool.network.cut(from -> from >= 0, unmounted::contains);
        pool.network.cut(unmounted::contains, to -> to >= 0);
        Runnable mount = () -> {
            unmounted.forEach(pool::kill);
            unmounted.forEach(node -> pool.startOn(node, ownDisks.get(unmounted.indexOf(node))));
        };
        assertThat(revoke("s1", silent, mount)).isEmpty();
        pool.network.cut(from -> from >= 0, unmounted::contains);

        Guarded.Party revoked = cluster.server("s1");
        revoked.reachOnly(cluster.members.subList(0, 4));
        Outcome outcome = revoked.run(new Action.Promote("s1", 1));
        KnownBug.expect(
                "proof-of-no-revocation",
                "verdict=OK",
                () -> assertThat(outcome).isNotInstanceOf(Outcome.Answered.class));
    }

    private Optional<String> revoke(String server, Runnable onceSaved) {
        return revoke(server, away, onceSaved);
    }

    /** Returns the doubt. Afterwards only callers reach the silent ones. */
    private Optional<String> revoke(String server, List<Integer> silent, Runnable onceSaved) {
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        pool.network.isolate(silent::contains);
        RosterView roster = pool.at(informed.get(0)).node().roster().view();
        RosterEditor.Applied applied = pool.await(done -> new RosterEditor(pool.client, informed, node -> {})
                .applyAndReport(Revocations.revoke(List.of(server), cluster.nowSeconds()), done));
        assertThat(applied.unreached()).containsExactlyInAnyOrderElementsOf(silent);
        onceSaved.run();
        var inventory = new Inventory(pool.client, new ShardMap(roster, null), roster::nodes, informed, node -> {});
        Optional<String> doubt = pool.await(done -> inventory.leaveNotices(
                roster.nodes(), applied.unreached(), why -> done.accept(Optional.ofNullable(why))));
        pool.clock.runFor(SECOND);
        pool.network.heal();
        pool.network.cut(from -> from >= 0 && !silent.contains(from), silent::contains);
        return doubt;
    }

    private void promoteAtTheThree(String server, long epoch) {
        assertThat(away).allMatch(node -> pool.at(node).node().roster().view().generationOf(server) == 0);
        Guarded.Party revoked = cluster.server(server);
        revoked.reachOnly(away);
        revoked.run(Transaction.READ); // Only a server that has seen the record claims the takeover.
        assertThat(revoked.run(new Action.Promote(server, epoch))).isNotInstanceOf(Outcome.Answered.class);
    }

    private Verdict putThroughTheThree(long epoch) {
        Guarded.Party primary = cluster.server("s0");
        primary.reachOnly(cluster.members.subList(0, 4));
        Verdict verdict = primary.answer(Transaction.put("s0", epoch, KEY, KEY)).verdict();
        pool.clock.runFor(SECOND);
        return verdict;
    }
}
