package dev.tidepool.recovery;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.Page;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeIdentity;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.Installer;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.member.Replica;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Table;
import dev.tidepool.testing.SimHost;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost cell is replaced while time passes, for the recovery or for a client. */
class ReplacementTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Bytes VALUE = Bytes.utf8("v");
    private static final long ERA = 1_800_000_000_000_000L;
    private static final int WRITER = -2;

    /** Long enough for the scrub to find a cell that has no name, and for its retention to end. */
    private static final long NEGLECT_NS = 200 * SECOND;

    private final Pool pool = new Pool(1, 21, 7, 1, 1);
    private final List<Integer> members = pool.members(0);
    private final int survivor = members.get(Seat.PER_CELL - 1);
    private final CellState first = ((Outcome.Answered) pool.run(0, Transaction.READ)).state();
    private final RosterView roster = pool.at(survivor).node().roster().view();
    private final SimHost recovery = pool.network.start(-3);
    private final Rpc recoveryRpc = rpcOn(recovery);
    private final Volumes writer = client(WRITER);
    private final Volumes bystander = client(-4);
    private final List<Outcome> outcomes = new ArrayList<>();

    @Test
    void aRecoveryThatIsSuspendedBeforeItsClaimLosesNothing() {
        pool.run(0, Transaction.put("s0", 1, KEY, VALUE));
        var creations = new ArrayList<Creation>();
        suspendBeforeClaim(loseAndSeal(), creations);
        pool.clock.runFor(NEGLECT_NS);
        recovery.resume();
        pool.clock.runFor(NEGLECT_NS);

        assertThat(creations).singleElement().extracting(Creation::status).isEqualTo(Creation.Status.CREATED);
        assertThat(value()).isEqualTo(VALUE);
        assertThat(volumeRows()).hasSize(Seat.PER_CELL);
    }

    @Test
    void theCellOfAKilledRecoveryGoesOnceAnotherHasFinished() {
        pool.run(0, Transaction.put("s0", 1, KEY, VALUE));
        Wreck wreck = loseAndSeal();
        suspendBeforeClaim(wreck, new ArrayList<>());
        recovery.kill();
        pool.clock.runFor(NEGLECT_NS);
        assertThat(replace(pool.client, wreck).status()).isEqualTo(Creation.Status.CREATED);
        pool.clock.runFor(NEGLECT_NS);

        assertThat(value()).isEqualTo(VALUE);
        assertThat(volumeRows()).hasSize(Seat.PER_CELL);
    }

    @Test
    void aLateRecoveryDoesNotBringBackAVolumeThatWasRecoveredAndDeleted() {
        Wreck wreck = loseAndSeal();
        replace(pool.client, wreck);
        assertThat(run(bystander, new Action.Delete())).isInstanceOf(Outcome.Answered.class);

        assertThat(replace(recoveryRpc, wreck).status()).isEqualTo(Creation.Status.FAILED);
        assertThat(run(bystander, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);
    }

    /** A stamp of 0 stands for no key, and the last is from a clock that is ahead of the nodes'. */
    @ParameterizedTest
    @ValueSource(longs = {0, ERA - 1_000_000, ERA + 1_000_000})
    void aWaitingWriteThatTheRecoveryKeptIsNotAppliedAgain(long stamp) {
        Request.Key key = stamp == 0 ? null : new Request.Key(7, stamp);
        leaveWaiting(new Request(Transaction.cas(KEY, Bytes.EMPTY, VALUE), Priority.CLIENT, 120 * SECOND, key));
        replace(recoveryRpc, loseAndSeal());
        assertThat(value()).isEqualTo(VALUE);
        run(bystander, Transaction.cas(KEY, VALUE, Bytes.EMPTY));

        assertThat(finishWaiting())
                .isInstanceOfSatisfying(
                        Outcome.Unknown.class,
                        unknown -> assertThat(unknown.reason()).isEqualTo(Outcome.Reason.FORGOTTEN));
        assertThat(value()).isEqualTo(Bytes.EMPTY);
    }

    /** The lost members decided it, and a backup may have it. */
    @Test
    void aWaitingWriteThatNoSurvivorSawIsNotAppliedAgain() {
        run(writer, Transaction.READ);
        pool.network.cut(
                from -> from == WRITER || members.subList(0, Seat.MAJORITY).contains(from),
                members.subList(Seat.MAJORITY, Seat.PER_CELL)::contains);
        leaveWaiting(Request.of(Transaction.cas(KEY, Bytes.EMPTY, VALUE), 120 * SECOND));
        replace(recoveryRpc, loseAndSeal());

        assertThat(finishWaiting()).isInstanceOf(Outcome.Unknown.class);
        assertThat(value()).isEqualTo(Bytes.EMPTY);
    }

    @Test
    void aWaitingPromoteThatTookEffectIsNotCalledRefused() {
        leaveWaiting(Request.of(new Action.Promote("s1", 1), 120 * SECOND));
        Wreck wreck = loseAndSeal();
        assertThat(wreck.image().record().primary()).isEqualTo("s1");
        replace(recoveryRpc, wreck);

        assertThat(finishWaiting()).isInstanceOf(Outcome.Unknown.class);
    }

    @Test
    void aLaterWriteOnTheOldRouteReachesTheNewCell() {
        run(writer, Transaction.READ);
        replace(recoveryRpc, loseAndSeal());
        var cas = Transaction.cas(KEY, Bytes.EMPTY, VALUE);
        var keyed = new Request(cas, Priority.CLIENT, 10 * SECOND, new Request.Key(7, ERA + 1));

        assertThat(pool.<Outcome>await(done -> writer.submit("v0", keyed, done)))
                .isInstanceOf(Outcome.Answered.class);
        assertThat(value()).isEqualTo(VALUE);
    }

    @Test
    void aShardRefusesAReplacementThatChangesTheIdentity() {
        var catalog = new CatalogClient(pool.client, new ShardMap(roster, null));
        var stranger = new Amendment.Replace("v0", first.cell(), new Location(~first.cell(), 0, members));
        var heir = new Amendment.Replace("v0", first.cell(), new Location(first.cell() ^ 1, 0, members));

        assertThat(amend(catalog, List.of(stranger)).first().cell()).isEqualTo(first.cell());
        assertThat(amend(catalog, List.of(heir)).first().cell()).isEqualTo(first.cell() ^ 1);
    }

    /** The nodes went back to before the name's last volume, whose watchers still run. */
    @Test
    void aBackupsLaterVolumeComesBackWithItsOwnIdentity() {
        var saved = new Image("v0", ~first.cell(), 0, new VolumeRecord(3, "s1", null), Keys.NONE);
        var later = new NewVolume("v0", "s1", null, ERA, loseAndSeal().heritage(saved, ERA));

        pool.<Creation>await(done -> new Creator(recoveryRpc, roster).create(later, done));

        long cell =
                ((Outcome.Answered) run(bystander, Transaction.READ)).state().cell();
        assertThat(VolumeIdentity.isSame(cell, saved.cell())).isTrue();
    }

    @Test
    void aVolumeOfAFullShardComesBack() {
        var catalog = new CatalogClient(pool.client, new ShardMap(roster, null));
        int shards = Shards.count(roster);
        Iterator<String> names = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "x".repeat(100) + i)
                .filter(name -> Shards.keyOf(name) % shards == Shards.keyOf("v0") % shards)
                .iterator();
        var far = new Location(7, 1L << 60, members);
        var moves = new ArrayList<Amendment>();
        for (int count = 64; count > 0; ) {
            List<Amendment> claims = Stream.generate(names::next)
                    .limit(count)
                    .<Amendment>map(name -> new Amendment.Claim(name, 0, 1, new Location(7, 0, members)))
                    .toList();
            count /= amend(catalog, claims).full() ? 2 : 1;
            claims.forEach(claim -> moves.add(new Amendment.Move(claim.name(), far)));
        }
        assertThat(amend(catalog, moves.subList(0, 64)).full()).isFalse();

        assertThat(replace(recoveryRpc, loseAndSeal()).status()).isEqualTo(Creation.Status.CREATED);
        assertThat(((Outcome.Answered) run(bystander, Transaction.READ))
                        .state()
                        .record()
                        .epoch())
                .isEqualTo(ERA);
    }

    @Test
    void aRestoredVolumeTakesNoMoreOfItsShardThanANewOne() {
        var restored = new NewVolume("back", "s0", null, ERA, Heritage.restored(Keys.NONE, ERA));
        Creation creation = pool.await(done -> new Creator(recoveryRpc, roster).create(restored, done));
        assertThat(Objects.requireNonNull(creation.route()).record()).isEqualTo(new VolumeRecord(ERA, "s0", null));
        var catalog = new CatalogClient(pool.client, new ShardMap(roster, null));
        assertThat(amend(catalog, List.of(new Amendment.Disown("back", 7)))
                        .first()
                        .epoch())
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 1_500, 3_000})
    void aRestoreWaitsForASlowNodeThatNoneCanReplace(int syncMs) {
        assertThat(besideASlowDisk(new Pool(1, 7, 3, 1, 1), syncMs, Heritage.restored(Keys.NONE, ERA)))
                .isEqualTo(Creation.Status.CREATED);
    }

    @Test
    void soItDoesIfTheOnlySpareIsDead() {
        var eight = new Pool(1, 8, 3, 1, 1);
        eight.kill(eight.id(7));
        Creation.Status status = besideASlowDisk(eight, 1_500, Heritage.restored(Keys.NONE, ERA));
        assertThat(status).isEqualTo(Creation.Status.CREATED);
    }

    @Test
    void andSoDoesAPlainCreation() {
        Creation.Status status = besideASlowDisk(new Pool(1, 7, 3, 1, 1), 1_500, Heritage.NONE);
        assertThat(status).isEqualTo(Creation.Status.CREATED);
    }

    private static Creation.Status besideASlowDisk(Pool small, int syncMs, Heritage heritage) {
        small.storage(small.id(6)).disk().setSyncNs(() -> syncMs * MS);
        var creator =
                new Creator(small.client, small.at(small.id(0)).node().roster().view());
        var volume = new NewVolume("back", "s0", null, ERA, heritage);
        Creation creation = small.await(done ->
                creator.createAll(List.of(volume), Creator.Share.ALL, (at, made) -> done.accept(made), () -> {}));
        return creation.status();
    }

    @Test
    void aNameWhoseDeleterDiedHalfwayIsCreatedAgain() {
        pool.await((Consumer<Outcome> done) ->
                bystander.cells().submit(new Route(first), Request.of(new Action.Delete(), SECOND), done));
        var again = new NewVolume("v0", "s1", null);
        assertThat(pool.<Creation>await(done -> new Creator(recoveryRpc, roster).create(again, done))
                        .status())
                .isEqualTo(Creation.Status.CREATED);
        assertThat(run(writer, Transaction.READ)).isInstanceOf(Outcome.Answered.class);
    }

    private Entries amend(CatalogClient catalog, List<Amendment> amendments) {
        return Objects.requireNonNull(
                pool.<CatalogReply<Entries>>await(done -> catalog.claim(amendments, Priority.CLIENT, 10 * SECOND, done))
                        .answer());
    }

    /** The members vote for the request, and the writer hears no more. */
    private void leaveWaiting(Request request) {
        run(writer, Transaction.READ);
        writer.submit("v0", request, outcomes::add);
        Predicate<Integer> hasVoted =
                member -> pool.at(member).node().replicas().pledge(first).vote() != null;
        assertThat(pool.clock.runUntil(() -> members.stream().anyMatch(hasVoted), SECOND))
                .isTrue();
        pool.network.cut(from -> true, to -> to == WRITER);
        pool.clock.runFor(50 * MS);
        assertThat(outcomes).isEmpty();
    }

    private Outcome finishWaiting() {
        pool.network.heal();
        pool.clock.runUntil(() -> !outcomes.isEmpty(), 130 * SECOND);
        return outcomes.get(0);
    }

    private Wreck loseAndSeal() {
        var removal = new RosterChange();
        for (int node : members.subList(0, Seat.MAJORITY)) {
            pool.kill(node);
            removal.setRole(Objects.requireNonNull(roster.node(node)).name(), NodeRole.REMOVED);
        }
        pool.change(removal);
        pool.clock.runFor(SECOND);
        var salvage = new Salvage(new RollCall(recoveryRpc, roster), new CopiedSeats());
        List<Wreck> wrecks =
                pool.await(done -> salvage.examine(List.of(new Page.Volume("v0", first.location())), done));
        pool.<Boolean>await(done -> salvage.seal(wrecks, Installer.PLAIN, done));
        return wrecks.get(0);
    }

    private void suspendBeforeClaim(Wreck wreck, List<Creation> creations) {
        int sealed = volumeRows().size();
        // As the command does. A single creation would give up at its deadline.
        new Creator(recoveryRpc, roster)
                .createAll(
                        List.of(successor(wreck)),
                        Creator.Share.ALL,
                        (position, made) -> creations.add(made),
                        () -> {});
        assertThat(pool.clock.runUntil(() -> volumeRows().size() == sealed + Seat.PER_CELL, 5 * SECOND))
                .isTrue();
        recovery.pause();
    }

    private Creation replace(Rpc rpc, Wreck wreck) {
        return pool.await(done -> new Creator(rpc, roster).create(successor(wreck), done));
    }

    private static NewVolume successor(Wreck wreck) {
        return new NewVolume("v0", "s0", null, ERA, wreck.heritage(wreck.image(), ERA));
    }

    private List<CellState> volumeRows() {
        var states = new ArrayList<CellState>();
        for (int node : roster.nodeIds()) {
            pool.at(node).store().scan(Table.REPLICAS, 0, 1_000, (cell, row) -> {
                CellState state = Replica.decode(row).state();
                if (state != null && !state.isSystem()) {
                    states.add(state);
                }
            });
        }
        return states;
    }

    private Bytes value() {
        Outcome outcome = run(bystander, Transaction.get(KEY));
        assertThat(outcome).isInstanceOf(Outcome.Answered.class);
        return ((Outcome.Answered) outcome).result().values().get(0);
    }

    private Outcome run(Volumes client, Action action) {
        return pool.await(done -> client.submit("v0", Request.of(action, 10 * SECOND), done));
    }

    private Volumes client(int id) {
        return new Volumes(rpcOn(pool.network.start(id)), new ShardMap(roster, null));
    }

    private Rpc rpcOn(SimHost host) {
        return new Rpc(host, host, new SplittableRandom(pool.client.random().nextLong()));
    }
}
