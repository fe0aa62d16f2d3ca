package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.creation.Installer;
import dev.tidepool.creation.Refounder;
import dev.tidepool.driver.Outcome;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.SimStorage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell's nodes run on empty folders for a while, and then on their own disks again. */
class FoundDisksTest {
    private static final int SHARD = Shards.keyOf("v0") % 4;

    private final Pool pool = new Pool(1, 27, 9, 3, 1);
    private final long cell = pool.routes.get(0).cell();
    private final List<Integer> members = pool.members(0);
    private final Map<Integer, SimStorage> disks = new LinkedHashMap<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCellThatLostItsNameMeanwhileGrantsNothing(boolean keepMarks) {
        mislay(members, keepMarks);
        bury();
        putBack();

        assertNoPromoteFor(30 * SECOND);
        pool.within(
                200 * SECOND,
                () -> members.stream()
                        .allMatch(node -> pool.at(node).node().replicas().get(cell) == null));
    }

    @Test
    void norAfterTheWitnessesAndTheRosterHaveForgottenTheOtherDisks() {
        mislay(members, false);
        bury();
        putBack();
        pool.clock.runFor(5 * SECOND);
        members.forEach(pool::kill);
        members.forEach(pool::start);

        assertNoPromoteFor(10 * SECOND);
    }

    @Test
    void norOnTheWordOfAShardThatWasReplacedToo() {
        mislay(members, false);
        mislay(shard().nodes(), false);
        var refounder = new Refounder(pool.client, outsider().roster().view(), Installer.PLAIN);
        Optional<Location> made = pool.await(done ->
                refounder.remake(SHARD, 1L << 50, Keys.NONE, location -> done.accept(Optional.ofNullable(location))));
        pool.change(new RosterChange().setShard(SHARD, made.orElseThrow()));
        pool.clock.runFor(2 * SECOND);
        putBack();

        assertNoPromoteFor(30 * SECOND);
    }

    @Test
    void aCellThatKeptItsNameComesBackThoughItsShardWasAwayToo() {
        mislay(members, false);
        mislay(shard().nodes(), false);
        putBack();

        pool.clock.runFor(5 * SECOND);
        pool.answer(0, new Action.Promote("s3", 1));
    }

    @Test
    void aNodeIsNotReadyWhileItsSeatsAwaitTheCatalog() {
        mislay(members, false);
        List<Integer> keepers =
                shard().nodes().stream().filter(node -> !members.contains(node)).toList();
        keepers.forEach(pool::kill);
        putBack();
        pool.clock.runFor(10 * SECOND);

        // A member that shares another cell with the keepers cannot rejoin it, and says that first.
        List<Optional<String>> missing = members.stream()
                .map(member -> pool.<Optional<String>>await(done ->
                        pool.at(member).node().comeback().check(what -> done.accept(Optional.ofNullable(what)))))
                .toList();
        assertThat(missing)
                .allMatch(Optional::isPresent)
                .anyMatch(what -> what.orElseThrow().contains("the catalog has yet to confirm"));
        keepers.forEach(pool::start);
        pool.within(10 * SECOND, () -> pool.run(0, Transaction.READ) instanceof Outcome.Answered);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void twoPartnersThatNeverLeftStandInForASilentCatalog(int stayed) {
        mislay(members.subList(stayed, members.size()), false);
        shard().nodes().stream().filter(node -> !members.contains(node)).forEach(pool::kill);
        putBack();
        pool.clock.runFor(10 * SECOND);

        assertThat(pool.run(0, Transaction.READ) instanceof Outcome.Answered).isEqualTo(stayed == 2);
    }

    private void mislay(List<Integer> nodes, boolean keepMarks) {
        List<Integer> more =
                nodes.stream().filter(node -> !disks.containsKey(node)).toList();
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(SECOND);
        more.forEach(keepMarks ? pool::kill : pool::losePower);
        more.forEach(node -> disks.put(node, pool.storage(node)));
        more.forEach(pool::startEmpty);
        pool.clock.runFor(10 * SECOND);
    }

    private void putBack() {
        disks.keySet().forEach(pool::kill);
        disks.forEach(pool::startOn);
    }

    /** As a forced deletion does, once no node has a row. */
    private void bury() {
        List<Amendment> burial = List.of(new Amendment.Bury("v0", cell, 1, 0));
        CatalogReply<Entries> reply =
                pool.await(done -> outsider().volumes().catalog().amend(burial, Priority.CLIENT, 30 * SECOND, done));
        assertThat(Objects.requireNonNull(reply.answer()).first().location()).isNull();
        pool.change(new RosterChange().stopRepair(false));
    }

    private void assertNoPromoteFor(long durationNs) {
        for (long endNs = pool.clock.nowNs() + durationNs; pool.clock.nowNs() < endNs; pool.clock.runFor(10 * MS)) {
            assertThat(pool.run(0, new Action.Promote("s3", 1))).isNotInstanceOf(Outcome.Answered.class);
        }
    }

    private Location shard() {
        return Objects.requireNonNull(outsider().roster().view().shard(SHARD));
    }

    private Node outsider() {
        return pool.at(pool.running.keySet().stream()
                        .filter(node -> !members.contains(node) && !disks.containsKey(node))
                        .findFirst()
                        .orElseThrow())
                .node();
    }
}
