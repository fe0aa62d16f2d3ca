package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.inventory.ServerChange;
import dev.tidepool.repair.ByHand;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.testing.SimSigner;
import dev.tidepool.watch.Watcher;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three members are silent while a server is revoked, and its promote reaches them before gossip does. */
class MissedRevocationTest {
    private static final Bytes KEY = Bytes.utf8("k");

    /** Three silent nodes leave no room for an old disk. The command still does all its work. */
    private static final String TOO_MANY = DirectInventory.NO_ROOM;

    private final Guarded cluster = new Guarded(1);
    private final Pool pool = cluster.pool;
    private final List<Integer> away = cluster.members.subList(0, 3);
    private final List<Integer> informed = cluster.members.subList(3, 7);

    /** No story touches it, so the command's search begins at once. */
    private final int seed = informed.get(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsPromoteLeavesNoVoteThatOthersWouldComplete(boolean broughtLevel) {
        assertThat(revoke("s1", () -> {})).contains(TOO_MANY);
        if (broughtLevel) {
            assertThat(putThroughTheThree(1)).isEqualTo(Verdict.OK);
        }
        promoteAtTheThree("s1", 1);
        assertThat(putThroughTheThree(1)).isEqualTo(Verdict.OK);
    }

    @Test
    void besideTwoItIsConfirmedAndLeavesNoSuchVoteEither() {
        List<Integer> two = away.subList(0, 2);
        assertThat(revoke(List.of("s1"), two, () -> {})).isEmpty();
        promoteAt(two, "s1", 1);
        assertThat(putThroughTheThree(1)).isEqualTo(Verdict.OK);
    }

    @Test
    void norInAVolumeThatItIsGivenAfterwards() {
        assertThat(revoke("s3", () -> {})).contains(TOO_MANY);
        assertThat(pool.answer(0, new Action.Attach("s0", 1, "s3")).result().verdict())
                .isEqualTo(Verdict.OK);
        assertThat(putThroughTheThree(2)).isEqualTo(Verdict.OK);
        promoteAtTheThree("s3", 2);
        assertThat(putThroughTheThree(2)).isEqualTo(Verdict.OK);
    }

    @Test
    void aSoundSecondaryDoesNotWaitForThemToHearOfIt() {
        assertThat(revoke("s3", () -> {})).contains(TOO_MANY);
        Guarded.Party sound = cluster.server("s1");
        sound.reachOnly(cluster.members.subList(0, 4));
        long startNs = pool.clock.nowNs();
        assertThat(sound.answer(new Action.Promote("s1", 1)).verdict()).isEqualTo(Verdict.OK);
        cluster.assertNoWaitSince(startNs);
    }

    @Test
    void theyShowItsWatchNoRecordAndStillWakeASoundOne() {
        List<Long> revoked = epochsShownTo(cluster.server("s3"));
        Guarded.Party reader = cluster.reader();
        List<Long> sound = epochsShownTo(reader);
        assertThat(revoke("s3", () -> {})).contains(TOO_MANY);
        assertThat(putThroughTheThree(1)).isEqualTo(Verdict.OK);
        Guarded.Party primary = cluster.server("s0");
        primary.reachOnly(informed);
        assertThat(primary.answer(new Action.Promote("s0", 1)).verdict()).isEqualTo(Verdict.OK);
        assertThat(putThroughTheThree(2)).isEqualTo(Verdict.OK);
        assertThat(away).allMatch(node -> !hasRevoked(node, "s3"));
        assertThat(revoked).containsExactly(1L);
        assertThat(sound).containsExactly(1L, 2L);
    }

    private static List<Long> epochsShownTo(Guarded.Party party) {
        var epochs = new ArrayList<Long>();
        new Watcher(party.rpc, party.volumes).watch("v0", new Watcher.Listener() {
            @Override
            public void changed(VolumeRecord record) {
                epochs.add(record.epoch());
            }

            @Override
            public void deleted() {
                epochs.clear();
            }
        });
        return epochs;
    }

    /** One node's clock is fast, and the other two in reach take the credential. */
    @Test
    void aTimeoutIsNotBlamedOnTheCredentialByOneNodesWord() {
        pool.at(away.get(0)).node().access().use(() -> Guarded.EXPIRY_SECONDS + 1, new SimSigner());
        Guarded.Party sound = cluster.server("s1");
        sound.reachOnly(away);
        cluster.cutNodesFromEachOther(); // Or the leader would reach the other four.
        assertThat(sound.run(Transaction.READ).reason()).isEqualTo(Outcome.Reason.NO_MAJORITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aCellThatCannotTakeTheNoticeLeavesTheRevocationInDoubt(int silent) {
        assertThat(revoke(
                        List.of("s1"),
                        away.subList(0, silent),
                        () -> informed.subList(silent, 4).forEach(pool::kill)))
                .isPresent()
                .isNotEqualTo(Optional.of(TOO_MANY));
    }

    /** Two nodes save the revocation on empty disks, and are then counted for the seats on their own. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsPromoteIsNotGrantedByDisksThatReturnWhileTheCommandRuns(boolean startAgain) {
        List<Integer> silent = cluster.members.subList(2, 4);
        List<Integer> unmounted = cluster.members.subList(0, 2);
        Runnable mount = unmount(unmounted);
        assertThat(revoke(List.of("s1"), silent, mount)).isEmpty();
        if (startAgain) {
            mount.run();
        }
        pool.network.cut(from -> from >= 0, unmounted::contains);

        Guarded.Party revoked = cluster.server("s1");
        revoked.reachOnly(cluster.members.subList(0, 4));
        assertThat(revoked.run(new Action.Promote("s1", 1))).isNotInstanceOf(Outcome.Answered.class);
        assertThat(putThroughTheThree(1)).isEqualTo(Verdict.OK);
    }

    /** The search passes them over, and then they make the cell's quorum. */
    @Test
    void norByDisksThatReturnAfterItsSearch() {
        List<Integer> four = membersOutsideTheCatalogFirst().limit(4).toList();
        List<Integer> unmounted = four.subList(0, 2);
        Runnable mount = unmount(unmounted);
        Runnable returnLate = () -> {
            pool.network.isolate(unmounted::contains);
            pool.clock.after(500 * MS, () -> {
                pool.network.heal();
                pool.network.isolate(four.subList(2, 4)::contains);
                mount.run();
            });
        };
        assertThat(revoke(List.of("s1"), four.subList(2, 4), returnLate)).isEmpty();
        mount.run();

        Guarded.Party revoked = cluster.server("s1");
        revoked.reachOnly(four);
        assertThat(revoked.run(new Action.Promote("s1", 1))).isNotInstanceOf(Outcome.Answered.class);
        Guarded.Party sound = cluster.server("s0");
        sound.reachOnly(four);
        assertThat(sound.answer(new Action.Promote("s0", 1)).verdict()).isEqualTo(Verdict.OK);
    }

    /** The search finds the cell whole, so nothing else is asked of its members. */
    @Test
    void norByAQuorumOfThem() {
        List<Integer> unmounted = cluster.members.subList(0, 4);
        Runnable mount = unmount(unmounted);
        Runnable returnBeforeGossip = () -> {
            mount.run();
            cutOnlyGossip();
            pool.clock.runFor(5 * SECOND);
            assertThat(unmounted).noneMatch(node -> hasRevoked(node, "s1"));
            pool.network.heal(); // The command fetches the roster with gossip's requests.
            pool.network.cut(from -> from >= 0, unmounted::contains);
            pool.clock.after(100 * MS, this::cutOnlyGossip);
        };
        assertThat(revoke(List.of("s1"), List.of(), returnBeforeGossip)).isEmpty();
        assertThat(pool.newest(cluster.cell).slot()).as("it left no notice").isEqualTo(cluster.first.slot());
        mount.run();

        Guarded.Party revoked = cluster.server("s1");
        revoked.reachOnly(unmounted);
        assertThat(revoked.run(new Action.Promote("s1", 1)).reason()).isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
    }

    @Test
    void suchDisksSaveMoreRevocationsThanOneRequestHolds() {
        List<String> holders = IntStream.range(0, 2 * InformedRead.MAX_ENTRIES + 1)
                .mapToObj(i -> "host" + i)
                .toList();
        List<Integer> unmounted = cluster.members.subList(0, 2);
        assertThat(revoke(holders, cluster.members.subList(2, 4), unmount(unmounted)))
                .isEmpty();
        unmounted.forEach(node -> assertThat(holders.stream()
                        .filter(holder -> !hasRevoked(node, holder))
                        .count())
                .isZero());
    }

    @Test
    void theyAlsoSaveThatOfARemovedServer() {
        List<Integer> unmounted = cluster.members.subList(0, 2);
        Runnable mount = unmount(unmounted);
        pool.kill(cluster.members.get(2)); // The removal waits for it between its write and its search.
        RosterView roster = pool.at(informed.get(0)).node().roster().view();
        var ended = new ArrayList<ServerChange>();
        new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, informed, node -> {})
                .remove("s3", ended::add);
        pool.within(60 * SECOND, () -> unmounted.stream().allMatch(node -> hasRevoked(node, "s3")));
        pool.clock.runFor(100 * MS);
        mount.run();
        assertThat(unmounted).noneMatch(node -> hasRevoked(node, "s3"));

        pool.within(60 * SECOND, () -> !ended.isEmpty());
        assertThat(ended.get(0).status()).as(ended.get(0).message()).isEqualTo(ServerChange.Status.OK);
        assertThat(unmounted).allMatch(node -> hasRevoked(node, "s3"));
    }

    /** One disk is away for the whole command, and a node that missed it then replaces one of the four that have it. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void itsPromoteIsNotGrantedAfterASwap(int silent) {
        int newcomer = pool.running.keySet().stream()
                .filter(node -> !cluster.members.contains(node))
                .findFirst()
                .orElseThrow();

        List<Integer> lacking = Stream.concat(
                        Stream.of(newcomer), membersOutsideTheCatalogFirst().limit(3))
                .toList();
        Runnable mount = unmount(lacking.subList(3, 4));
        Optional<String> doubt = revoke(List.of("s1"), lacking.subList(0, silent), () -> {});
        mount.run();
        ByHand.swapIn(pool, cluster.cell, List.of(newcomer));

        Guarded.Party revoked = cluster.server("s1");
        revoked.reachOnly(lacking);
        Outcome outcome = revoked.run(new Action.Promote("s1", 1));
        if (silent == 2) {
            assertThat(doubt).isEmpty();
            assertThat(outcome).isNotInstanceOf(Outcome.Answered.class);
        } else {
            assertThat(doubt).as("as these four all lack it").contains(TOO_MANY);
        }
    }

    /** They start on empty disks, and hear no node. The result starts them on their own, and they still hear none. */
    private Runnable unmount(List<Integer> unmounted) {
        var ownDisks = unmounted.stream().map(pool::storage).toList();
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        unmounted.forEach(pool::kill);
        unmounted.forEach(pool::startEmpty);
        pool.network.cut(from -> from >= 0, unmounted::contains);
        pool.network.cut(unmounted::contains, to -> to >= 0);
        return () -> {
            unmounted.forEach(pool::kill);
            unmounted.forEach(node -> pool.startOn(node, ownDisks.get(unmounted.indexOf(node))));
            pool.network.cut(from -> from >= 0, unmounted::contains);
        };
    }

    /** The catalog then keeps a quorum without four of them. It omits the one that a swap replaces, and the command's seed. */
    private Stream<Integer> membersOutsideTheCatalogFirst() {
        List<Integer> ofCatalog = Objects.requireNonNull(
                        pool.at(seed).node().roster().view().shard(0))
                .nodes();
        return cluster.members.stream()
                .skip(1)
                .filter(node -> node != seed)
                .sorted(Comparator.comparing(ofCatalog::contains));
    }

    private void cutOnlyGossip() {
        pool.network.heal();
        Stream.of(MethodCode.ROSTER_NEWS, MethodCode.ROSTER_COMPARE, MethodCode.ROSTER_PULL)
                .forEach(method -> pool.network.cutMethod(method.code));
    }

    private boolean hasRevoked(int node, String holder) {
        return pool.at(node).node().roster().view().generationOf(holder) > 0;
    }

    private Optional<String> revoke(String server, Runnable onceSaved) {
        return revoke(List.of(server), away, onceSaved);
    }

    /** Returns the doubt. Afterwards only callers reach the silent ones. */
    private Optional<String> revoke(List<String> servers, List<Integer> silent, Runnable onceSaved) {
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        pool.network.isolate(silent::contains);
        RosterView roster = pool.at(seed).node().roster().view();
        var editor = new RosterEditor(pool.client, informed, node -> {});
        RosterEditor.Applied applied =
                pool.await(done -> editor.applyAndReport(Revocations.revoke(servers, cluster.nowSeconds()), done));
        assertThat(applied.unreached()).containsExactlyInAnyOrderElementsOf(silent);
        onceSaved.run();
        var inventory =
                new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, List.of(seed), node -> {});
        Optional<String> doubt = pool.await(done -> inventory.leaveNotices(
                roster.nodes(),
                applied.unreached(),
                InformedRead.revocationsOf(servers, editor.reader().view()),
                why -> done.accept(Optional.ofNullable(why))));
        pool.clock.runFor(SECOND);
        pool.network.heal();
        pool.network.cut(from -> from >= 0 && !silent.contains(from), silent::contains);
        return doubt;
    }

    private void promoteAtTheThree(String server, long epoch) {
        promoteAt(away, server, epoch);
    }

    private void promoteAt(List<Integer> unaware, String server, long epoch) {
        assertThat(unaware).allMatch(node -> !hasRevoked(node, server));
        Guarded.Party revoked = cluster.server(server);
        revoked.reachOnly(unaware);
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
