package dev.tidepool.retry;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.catalog.Shards;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.creation.Requester;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.inspect.Advice;
import dev.tidepool.inspect.Roll;
import dev.tidepool.inspect.Sighting;
import dev.tidepool.inspect.StatusReport;
import dev.tidepool.member.Pledge;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What callers are told of the name v while deletions of other names fill its shard. */
@Medium
class FoldedNamesTest {
    private static final NewVolume VOLUME = new NewVolume("v", "s0", "s1");
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Transaction PUT =
            new Transaction(List.of(), List.of(), List.of(new Transaction.Write(KEY, KEY)));
    private static final long PATIENCE_NS = 60 * SECOND;
    private static final int CREATOR = -77;

    private final List<Creation> told = new ArrayList<>();
    private Pool pool = settled(new Pool(1, 7, 7, 1, 1));
    private long lastId;

    @Test
    void aFoldedVolumesEpochsStayRefused() {
        create();
        assertThat(verdictOf(new Action.Promote("s1", 1))).isEqualTo(Verdict.OK);
        deleteAndFold();

        long first = create().route().record().epoch();
        for (long epoch = 1; epoch <= 2; epoch++) {
            assertThat(verdictOf(new Action.Promote("s1", epoch))).isEqualTo(Verdict.REFUSED);
        }
        assertThat(verdictOf(new Action.Promote("s1", first))).isEqualTo(Verdict.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatAFoldedVolumeAppliedIsNeitherDeniedNorAppliedAgain(boolean foldedBefore) {
        if (foldedBefore) {
            fold();
        }
        Request put = keyed(PUT);
        long seenByASlowTry = entry().cell();
        create();
        assertThat(write(put)).isInstanceOf(Outcome.Answered.class);
        deleteAndFold();

        long deadlineNs = pool.clock.nowNs() + PATIENCE_NS;
        Outcome slow = pool.await(done ->
                new NameFence(new Gateway(node()), "v", put, deadlineNs, () -> {}, done).startAfter(seenByASlowTry));
        assertThat(slow).isInstanceOf(Outcome.Unknown.class);
        assertThat(write(keyed(PUT))).as("a later key").isInstanceOf(Outcome.NotApplied.class);

        create();
        assertThat(write(put)).isInstanceOf(Outcome.Unknown.class);
        assertThat(write(keyed(PUT))).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void aLateTryOfAKeyedCreationBringsNoFoldedVolumeBack() {
        Request.Key key = keyed(PUT).key();
        pool.<Creation>await(done -> requests().create(VOLUME, key, PATIENCE_NS, done));
        deleteAndFold();
        assertThat(pool.<Creation>await(done -> requests().create(VOLUME, key, PATIENCE_NS, done)))
                .isEqualTo(Creation.FORGOTTEN);
    }

    @Test
    void norDoesOneWithNoKeyThatWaitedInItsClient() {
        long takenNs = pool.clock.nowNs();
        create();
        deleteAndFold();
        assertThat(createTakenAt(takenNs).status()).isEqualTo(Creation.Status.FAILED);
        assertThat(entry().location()).isNull();
        create();
    }

    @Test
    void norDoesOneThatAProxyDeliversAfterTheFold() {
        var creator = new Creator(node().rpc(), node().roster().view());
        Supplier<Creation> overHttp =
                () -> pool.await(done -> creator.create(VOLUME, null, Requester.REMOTE, PATIENCE_NS, done));
        assertThat(overHttp.get().status()).isEqualTo(Creation.Status.CREATED);
        deleteAndFold();
        pool.clock.runFor(SECOND);

        assertThat(overHttp.get()).isEqualTo(Creation.OVERTAKEN);
        assertThat(entry().location()).isNull();
    }

    @Test
    void norDoesOneThatWasCutOffFromTheCatalog() {
        pool.network.isolate(party -> party == CREATOR);
        startCreator();
        create();
        deleteAndFold();
        pool.network.heal();

        pool.within(PATIENCE_NS, () -> !told.isEmpty());
        assertThat(told.get(0).problem()).contains("deleted while this request waited");
        assertThat(entry().location()).isNull();
    }

    @Test
    void aFoldOfEarlierDeletionsFailsNoCreationThatWaited() {
        for (int batch = 0; batch < 15; batch++) {
            deleteOthers();
        }
        pool.clock.runFor(2 * SECOND);
        long takenNs = pool.clock.nowNs();
        assertThat(entry().isFolded()).isFalse();
        fold();
        assertThat(createTakenAt(takenNs).status()).isEqualTo(Creation.Status.CREATED);
    }

    @Test
    void aCreatorThatMissedItsVolumesWholeLifeDoesNotMakeItAgain() {
        startCreator();
        assertThat(pool.clock.runUntil(this::aMemberHasVotedInTheShard, SECOND)).isTrue();
        pool.network.isolate(party -> party == CREATOR);
        pool.clock.runFor(SECOND);
        deleteAndFold();
        pool.network.heal();

        pool.within(PATIENCE_NS, () -> !told.isEmpty());
        assertThat(told.get(0).status()).isEqualTo(Creation.Status.UNKNOWN);
        assertThat(told.get(0).problem()).contains("created and deleted");
        assertThat(entry().location()).isNull();
    }

    @Test
    void aFoldFailsNoCreationThatIsUnderWay() {
        fold();
        SimHost creator = startCreator();
        assertThat(pool.clock.runUntil(() -> creator.messagesSent() > 7, SECOND))
                .as("it asks for seats")
                .isTrue();
        creator.pause();
        long floor = entryOf(nextName()).epoch();
        while (entryOf(nextName()).epoch() < floor + 3) {
            assertThat(deleteOthers()).isTrue();
        }
        creator.resume();

        pool.within(PATIENCE_NS, () -> !told.isEmpty());
        assertThat(told.get(0).status()).isEqualTo(Creation.Status.CREATED);
    }

    @Test
    void statusWarnsOfAShardThatVolumesFillButNotOfTombstones() {
        fold();
        assertThat(status().fullestShardPercent()).isZero();
        assertThat(status().advice()).isEmpty();

        List<NewVolume> volumes = Stream.generate(() -> new NewVolume(nextName(), "s0", "s1"))
                .limit(1_400)
                .toList();
        var creator = new Creator(node().rpc(), node().roster().view());
        pool.await(
                done -> creator.createAll(volumes, Creator.Share.ALL, (at, creation) -> {}, () -> done.accept(true)));
        assertThat(status().fullestShardPercent()).isEqualTo(84);
        assertThat(status().advice())
                .extracting(Advice::title)
                .containsExactly("The catalog's fullest shard is 84% full.");
    }

    @Test
    void theLargestShardIsRepaired() {
        for (int batch = 0; batch < 19; batch++) {
            deleteOthers();
        }
        assertThat(pool.newest(shardCell()).keys().sizeBytes()).isGreaterThan(250 * 1024);
        pool.kill(pool.id(3));
        pool.startEmpty(pool.id(3));
        pool.becomesWholeWithin(PATIENCE_NS);
        create();
    }

    private StatusReport status() {
        Sighting sighting = pool.await(done -> node().inspection().inspector().survey(List.of(), done));
        return StatusReport.of(null, Roll.of(node().roster().view()), sighting, List.of(), 0);
    }

    private static Pool settled(Pool pool) {
        pool.clock.runFor(5 * SECOND);
        return pool;
    }

    private long shardCell() {
        RosterView roster = node().roster().view();
        return roster.shard(Shards.keyOf("v") % Shards.count(roster)).cell();
    }

    private boolean aMemberHasVotedInTheShard() {
        return pool.running.values().stream()
                .map(each -> each.store().get(Table.PLEDGES, shardCell()))
                .anyMatch(row -> row != null && Pledge.decode(row).vote() != null);
    }

    private SimHost startCreator() {
        SimHost host = pool.network.start(CREATOR);
        new Creator(
                        new Rpc(host, host, new SplittableRandom(1)),
                        node().roster().view())
                .create(VOLUME, null, new Requester(host.nowNs(), () -> false), PATIENCE_NS, told::add);
        return host;
    }

    /** With no key, as by a Java client. */
    private Creation createTakenAt(long takenNs) {
        var creator = new Creator(node().rpc(), node().roster().view());
        var requester = new Requester(takenNs, () -> false);
        return pool.await(done -> creator.create(VOLUME, null, requester, PATIENCE_NS, done));
    }

    private Creation create() {
        Creation creation = createTakenAt(pool.clock.nowNs());
        assertThat(creation.status()).isEqualTo(Creation.Status.CREATED);
        return creation;
    }

    private void deleteAndFold() {
        assertThat(verdictOf(new Action.Delete())).isEqualTo(Verdict.OK);
        pool.clock.runFor(SECOND);
        fold();
    }

    private void fold() {
        while (!entry().isFolded()) {
            assertThat(deleteOthers()).isTrue();
        }
    }

    /** Claims and buries a hundred names, and returns whether the shard had room. */
    private boolean deleteOthers() {
        CatalogEntry free = entryOf(nextName());
        var amendments = new ArrayList<Amendment>();
        for (int i = 0; i < 100; i++) {
            String name = nextName();
            var cell = new Location(-lastId, 0, pool.members(0));
            amendments.add(new Amendment.Claim(name, free.version(), free.nextEpoch(), cell));
            amendments.add(new Amendment.Bury(name, cell.cell(), free.nextEpoch(), 0));
        }
        CatalogReply<Entries> reply =
                pool.await(done -> catalog().claim(amendments, Priority.CLIENT, PATIENCE_NS, done));
        return !reply.answer().full();
    }

    private String nextName() {
        int shards = Shards.count(node().roster().view());
        String name;
        do {
            name = "x".repeat(120) + ++lastId;
        } while (Shards.keyOf(name) % shards != Shards.keyOf("v") % shards);
        return name;
    }

    private CatalogEntry entry() {
        return entryOf("v");
    }

    private CatalogEntry entryOf(String name) {
        CatalogReply<Entries> reply =
                pool.await(done -> catalog().lookUp(List.of(name), true, Priority.CLIENT, PATIENCE_NS, done));
        return reply.answer().first();
    }

    private Verdict verdictOf(Action action) {
        Outcome outcome = pool.await(done -> node().submit("v", Request.of(action, PATIENCE_NS), done));
        return ((Outcome.Answered) outcome).result().verdict();
    }

    private Request keyed(Action action) {
        var key = new Request.Key(++lastId, node().clock().nowUs());
        return new Request(action, Priority.CLIENT, PATIENCE_NS, key);
    }

    private Outcome write(Request request) {
        return pool.await(done -> requests().write("v", request, done));
    }

    private KeyedRequests requests() {
        return new KeyedRequests(new Gateway(node()));
    }

    /** It asks the same member as creators do. */
    private CatalogClient catalog() {
        return new CatalogClient(node().rpc(), new ShardMap(node().roster().view(), null));
    }

    private Node node() {
        return pool.at(pool.id(0)).node();
    }
}
