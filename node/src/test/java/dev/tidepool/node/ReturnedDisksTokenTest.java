package dev.tidepool.node;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.ShardMap;
import dev.tidepool.inventory.DirectInventory;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.InformedRead;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterEditor;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.SimStorage;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two members are silent during a revocation, and two run on empty disks. Then those four hear only each other, on their own disks. */
class ReturnedDisksTokenTest {
    private final Pool pool = Pool.withShards(30, 1, 1);
    private final List<Integer> ofCatalog = Objects.requireNonNull(
                    pool.at(pool.members(0).get(0)).node().roster().view().shard(0))
            .nodes();

    /** A refilled seat in the catalog would leave any revocation in doubt, so the two have none. */
    private final List<Integer> members = pool.members(0).stream()
            .sorted(Comparator.comparing(ofCatalog::contains))
            .toList();

    private final List<Integer> unmounted = members.subList(0, 2);
    private final List<Integer> silent = members.subList(2, 4);
    private final List<Integer> informed = members.subList(4, 7);
    private final List<SimStorage> ownDisks =
            unmounted.stream().map(pool::storage).toList();

    @BeforeEach
    void learnTheRoute() {
        pool.clock.runFor(3 * SECOND); // Until then the seats are new, and prove nothing anyway.
        assertThat(unmounted).doesNotContainAnyElementsOf(ofCatalog);
        assertThat(check()).isEqualTo("good");
    }

    @Test
    void disksWhoseSeatsWereRefilledPassNoToken() {
        refillTheTwo();
        assertThat(revoke(() -> {})).isEmpty();
        returnTheDisks();
        // Their witnesses could find them old, but may as well be out of reach.
        Stream.of(MethodCode.values())
                .filter(method -> method != MethodCode.ROSTER_TOKEN_FACTS)
                .forEach(method -> pool.network.cutMethod(method.code));
        assertThat(check()).isEqualTo("NO_MAJORITY");

        pool.network.heal();
        assertThat(check()).isEqualTo("CREDENTIAL_REVOKED");
    }

    @Test
    void withNoRefillTheRevocationDoesNotSucceed() {
        unmountWithNoRefill();
        assertThat(revoke(() -> {})).isPresent();
    }

    @Test
    void notEvenIfTheSilentOnesTakeItsNotice() {
        unmountWithNoRefill();
        assertThat(revoke(() -> {
                    pool.network.heal();
                    pool.network.cut(from -> from >= 0 && !silent.contains(from), silent::contains);
                }))
                .isPresent();
    }

    /** Their own disks make the quorum that confirms it, and a notice to the silent ones is all that they hear, as at level 4. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoDisksThatReturnWhileTheCommandRuns(boolean decisionIsLost) {
        if (decisionIsLost) {
            pool.network.cutMethod(MethodCode.DECIDE.code);
        }
        pool.change(new RosterChange().stopRepair(true));
        unmounted.forEach(pool::kill);
        unmounted.forEach(pool::startEmpty);
        keepOtherNodesFrom(unmounted);
        assertThat(revoke(List.of(), this::startOnOwnDisks)).isEmpty();
        isolateTheFour();
        assertThat(check()).isEqualTo("NO_MAJORITY");
    }

    @Test
    void aBareQuorumWithTwoRefilledSeatsPassesAGoodTokenAtOnce() {
        refillTheTwo();
        informed.forEach(pool::kill);
        assertGoodAtOnce();
    }

    @Test
    void soDoesOneWithTwoRestartedMembers() {
        pool.change(new RosterChange().stopRepair(true));
        returnTheDisks();
        pool.clock.runFor(3 * SECOND);
        assertGoodAtOnce();
    }

    private void assertGoodAtOnce() {
        long startNs = pool.clock.nowNs();
        assertThat(check()).isEqualTo("good");
        assertThat(pool.clock.nowNs() - startNs).as("it waits for no resend").isLessThan(10 * MS);
    }

    private void refillTheTwo() {
        long cell = pool.routes.get(0).location().cell();
        long generation = pool.newest(cell).generation();
        // Repair would soon renew the seats, and so end the old disks' claim.
        Stream.of(MethodCode.OFFER, MethodCode.REPAIR_STEPS, MethodCode.REPAIR_RELAY_STEPS)
                .forEach(method -> pool.network.cutMethod(method.code));
        for (int node : unmounted) {
            pool.kill(node);
            pool.startEmpty(node);
        }
        pool.within(
                20 * SECOND,
                () -> unmounted.stream()
                        .allMatch(node -> pool.at(node)
                                .node()
                                .replicas()
                                .fills()
                                .in(pool.newest(cell))
                                .of(node)
                                .seated()));
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(30 * SECOND);
        pool.network.heal();
        assertThat(pool.newest(cell).generation()).isEqualTo(generation);
    }

    private void unmountWithNoRefill() {
        pool.change(new RosterChange().stopRepair(true));
        unmounted.forEach(pool::kill);
        unmounted.forEach(pool::startEmpty);
        pool.clock.runFor(20 * SECOND);
    }

    /** As the command does it. Returns its doubt. */
    private Optional<String> revoke(Runnable onceSaved) {
        return revoke(List.of("s3"), onceSaved);
    }

    private Optional<String> revoke(List<String> carried, Runnable onceSaved) {
        pool.network.isolate(silent::contains);
        RosterView roster = pool.at(informed.get(0)).node().roster().view();
        RosterEditor.Applied applied = pool.await(done -> new RosterEditor(pool.client, informed, node -> {})
                .applyAndReport(new RosterChange().revoke("s3", 1), done));
        assertThat(applied.unreached()).containsExactlyInAnyOrderElementsOf(silent);
        onceSaved.run();
        var inventory =
                new DirectInventory(pool.client, new ShardMap(roster, null), roster::nodes, informed, node -> {});
        return pool.await(done -> inventory.leaveNotices(
                roster.nodes(),
                applied.unreached(),
                InformedRead.revocationsOf(carried, roster),
                why -> done.accept(Optional.ofNullable(why))));
    }

    private void returnTheDisks() {
        isolateTheFour();
        startOnOwnDisks();
    }

    private void isolateTheFour() {
        pool.network.heal();
        pool.network.isolate(members.subList(0, 4)::contains);
    }

    private void keepOtherNodesFrom(List<Integer> nodes) {
        pool.network.cut(from -> from >= 0, nodes::contains);
        pool.network.cut(nodes::contains, to -> to >= 0);
    }

    private void startOnOwnDisks() {
        unmounted.forEach(pool::kill);
        IntStream.range(0, 2).forEach(i -> pool.startOn(unmounted.get(i), ownDisks.get(i)));
    }

    private String check() {
        return pool.await(done -> new TokenCheck(
                        pool.at(silent.get(0)).node(),
                        new TokenCheck.Token("s3", 0, Long.MAX_VALUE),
                        "v0",
                        Priority.FAILOVER,
                        5 * SECOND,
                        objection -> done.accept(
                                objection == null ? "good" : objection.reason().name()))
                .start());
    }
}
