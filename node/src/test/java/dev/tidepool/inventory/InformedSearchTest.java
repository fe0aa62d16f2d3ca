package dev.tidepool.inventory;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.gossip.Entry;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.SimDisk;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A search carries a revocation that no node has. */
class InformedSearchTest {
    private final List<Entry> revocation = revocationElsewhere();
    private final Pool pool = new Pool(1, 7, 3, 1, 1);
    private final int node = pool.id(0);

    @Test
    void aNodeWithASlowDiskIsAwaitedUntilItHasSynced() {
        pool.storage(node).disk().setSyncNs(() -> 900 * MS);
        assertThat(search(pool.client, revocation, List.of()).silent()).isEmpty();
        pool.losePower(node);
        pool.start(node);
        assertThat(rosterOf(pool).generationOf("s3")).isPositive();
    }

    @Test
    void oneThatCannotSaveAnswersOnlyIfItIsNotCountedOn() {
        pool.storage(node).disk().setFault(SimDisk.Fault.SYNCS_FAIL);
        assertThat(search(pool.client, revocation, List.of()).silent()).containsExactly(node);
        assertThat(search(pool.client, revocation, List.of(node)).silent()).isEmpty();
    }

    @Test
    void aServerCannotRevokeAnotherWithItsOwnSearch() {
        SimHost host = pool.network.start(-1_000);
        host.claim(Claims.of(Role.SERVER, "s0", 0, 1_800_000_000));
        var server = new Rpc(host, host, new SplittableRandom(1));
        assertThat(search(server, List.of(), List.of()).silent()).isEmpty();
        assertThat(search(server, revocation, List.of()).silent()).hasSize(7);
        assertThat(rosterOf(pool).generationOf("s3")).isZero();
    }

    private SearchRound search(Rpc asker, List<Entry> carried, List<Integer> silent) {
        var search = new Candidates.Search(
                asker.random().nextLong(), Bytes.EMPTY, Bytes.utf8("s0"), false, Bytes.EMPTY, 10, silent);
        long deadlineNs = pool.clock.nowNs() + 5 * SECOND;
        return pool.await(done ->
                new SearchRound(asker, pool.infos, Set.of(), search, false, false, carried, deadlineNs, done).start());
    }

    private static List<Entry> revocationElsewhere() {
        Pool other = Pool.heldAt(Protocol.OLDEST, 1, 7, 3, 1);
        other.change(new RosterChange().revoke("s3", 1));
        return InformedRead.revocationsOf(List.of("s3"), rosterOf(other));
    }

    private static RosterView rosterOf(Pool of) {
        return of.at(of.id(0)).node().roster().view();
    }
}
