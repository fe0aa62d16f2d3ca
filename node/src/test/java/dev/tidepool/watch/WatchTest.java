package dev.tidepool.watch;

import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.catalog.ShardMap;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.BeganIn;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Vote;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.Creator;
import dev.tidepool.creation.Heritage;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.NodeRole;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Table;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.Medium;
import dev.tidepool.testing.SimHost;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Medium
class WatchTest {
    private static final int HOST = -7;
    private static final int OTHER_HOST = -8;
    private static final long ERA = 1_800_000_000_000_000L;
    private static final VolumeRecord FIRST = new VolumeRecord(1, "s0", "s1");
    private static final VolumeRecord PROMOTED = new VolumeRecord(2, "s1", null);

    private final Pool pool = new Pool(1, 20, 5, 1, 10);
    private final List<VolumeRecord> heard = new ArrayList<>();
    private final Watcher watcher;
    private boolean deleted;
    private boolean deaf;

    private final Watcher.Listener listener = new Watcher.Listener() {
        @Override
        public void changed(VolumeRecord record) {
            heard.add(record);
        }

        @Override
        public void deleted() {
            deleted = true;
        }

        @Override
        public void cannotHear(Outcome.Reason why) {
            deaf = true;
        }

        @Override
        public void hearsAgain() {
            deaf = false;
        }
    };

    WatchTest() {
        watcher = watcherOn(HOST);
        watcher.watch("v0", listener);
        pool.clock.runFor(SECOND);
        assertThat(heard).containsExactly(FIRST);
    }

    @Test
    void hearsOfATakeoverFromTheVotesAloneWithThreeMembersDead() {
        pool.clock.runFor(3 * WatchTimes.LEASE_NS);
        pool.members(0).subList(0, 3).forEach(pool::kill);
        pool.network.cut(from -> from == HOST, to -> true);
        pool.answer(0, new Action.Promote("s1", 1));
        pool.clock.runFor(60 * MS);
        assertThat(heard).containsExactly(FIRST, PROMOTED);
    }

    @Test
    void aWatchOfKeysHearsEachLastWriteAndReadsNothingBetween() {
        var values = new ArrayList<String>();
        Bytes key = Bytes.utf8("k");
        watcher.watch("v0", new Watcher.Listener() {
            @Override
            public void changed(VolumeRecord record) {}

            @Override
            public void deleted() {}

            @Override
            public boolean wantsKeys() {
                return true;
            }

            @Override
            public void read(CellState state) {
                values.add(state.keys().get(key).toString());
            }
        });
        pool.clock.runFor(SECOND);
        pool.members(0).subList(0, 3).forEach(pool::kill);
        for (String value : List.of("a", "b", "c")) {
            pool.answer(0, Transaction.put("s0", 1, key, Bytes.utf8(value)));
            assertThat(pool.clock.runUntil(() -> values.contains(value), SECOND))
                    .isTrue();
        }

        pool.network.cut(from -> true, to -> to == HOST);
        pool.answer(0, Transaction.put("s0", 1, key, Bytes.utf8("d")));
        pool.clock.runFor(SECOND);
        pool.network.heal();
        assertThat(pool.clock.runUntil(() -> values.contains("d"), 2 * WatchTimes.RENEW_NS))
                .as("with its notices lost")
                .isTrue();
        assertThat(values).isSorted();

        pool.clock.runFor(WatchTimes.LEASE_NS); // Each member still tells once that the slot is decided.
        values.clear();
        pool.clock.runFor(3 * WatchTimes.LEASE_NS);
        assertThat(values).isEmpty();
    }

    @Test
    void aVoteThatCannotBeReadCostsOnlyItsReplica() {
        var contained = new ArrayList<String>();
        pool.faults = (consequence, fault) -> contained.add(consequence);
        int member = pool.members(1).get(0);
        long cell = pool.routes.get(1).cell();
        pool.at(member).store().put(Table.PLEDGES, cell, new byte[] {1});

        pool.ask(
                member,
                Subscription.METHOD,
                new Subscription(9, 1, List.of(new Subscription.Known(cell, 1, 0)), Map.of()));

        assertThat(contained).containsExactly("the replica of v1 is quarantined");
    }

    @Test
    void oneNoticeIsEnoughToMakeItRead() {
        List<Integer> members = pool.members(0);
        pool.network.cut(members.subList(1, 7)::contains, to -> to == HOST);
        pool.answer(0, new Action.Promote("s1", 1));
        pool.clock.runFor(60 * MS);
        pool.network.heal();
        pool.clock.runFor(250 * MS);
        assertThat(heard).containsExactly(FIRST, PROMOTED);
    }

    @Test
    void votesThatLoseAreNeverReported() {
        List<Integer> members = pool.members(0);
        pool.network.cut(from -> from == HOST, to -> true);
        for (int node : members.subList(0, 3)) {
            pool.ask(node, Consensus.ACCEPT, new Accept(pool.routes.get(0).cell(), 1, Vote.TAKEOVER, null));
        }
        pool.clock.runFor(200 * MS);
        members.subList(0, 3).forEach(pool::kill);
        pool.answer(0, new Action.Promote("s0", 1));
        pool.clock.runFor(60 * MS);
        assertThat(heard).containsExactly(FIRST, new VolumeRecord(2, "s0", null));
    }

    @Test
    void catchesUpAfterACutThatLostEveryNotice() {
        pool.network.isolate(node -> node == HOST);
        pool.answer(0, new Action.Promote("s1", 1));
        pool.clock.runFor(2 * WatchTimes.LEASE_NS);
        pool.network.heal();
        pool.within(6 * SECOND, () -> heard.contains(PROMOTED));
    }

    @Test
    void saysWithinHalfAMinuteThatItCannotHearButNotForAMinority() {
        pool.network.isolate(pool.members(0).subList(0, 3)::contains);
        pool.clock.runFor(WatchTimes.LEASE_NS);
        assertThat(deaf).isFalse();

        pool.network.isolate(node -> node == HOST);
        pool.within(30 * SECOND, () -> deaf);
        assertThat(watcher.trouble("v0")).isEqualTo(Outcome.Reason.NO_MAJORITY);

        pool.network.heal();
        pool.within(5 * SECOND, () -> !deaf);
        assertThat(watcher.trouble("v0")).isNull();
    }

    @Test
    void andSoBehindThousandsOfOtherWatches() {
        var crowded = new Pool(1, 7, 7, 1, 6_000);
        Watcher many = watcherOn(crowded, HOST);
        for (int volume = 0; volume < crowded.routes.size(); volume++) {
            many.watch("v" + volume, listener);
        }
        crowded.within(30 * SECOND, () -> heard.size() > crowded.routes.size());

        crowded.network.isolate(node -> node == HOST);
        crowded.clock.runFor(30 * SECOND);

        assertThat(crowded.routes).allMatch(route -> many.trouble(route.name()) != null);
    }

    @Test
    void followsItsCellToAllNewMembers() {
        List<Integer> old = pool.members(0);
        var drain = new RosterChange();
        pool.infos.stream()
                .filter(node -> old.contains(node.id()))
                .forEach(node -> drain.setRole(node.name(), NodeRole.DRAINING));
        pool.change(drain);
        pool.within(300 * SECOND, () -> Collections.disjoint(old, pool.members(0)));
        pool.clock.runFor(SECOND);
        pool.answer(0, new Action.Promote("s1", 1));
        pool.clock.runFor(60 * MS);
        assertThat(heard).containsExactly(FIRST, PROMOTED);
    }

    /** A write through a leader has twice the hops to lose, so it gets a client's usual time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void underLossItTellsOnlyGrantedRecordsInOrderAndEndsAtTheLast(boolean led) {
        Node node = pool.at(pool.id(0)).node();
        Volumes writer = led ? node.callers() : node.volumes();
        pool.network.loss(0.2).duplication(0.1).delay(MS, 30 * MS);
        var granted = new ArrayList<>(List.of(FIRST));
        for (int i = 0; i < 100; i++) {
            VolumeRecord now = granted.get(i);
            Request swap = Request.of(new Action.Switchover(now.primary(), now.epoch()), (led ? 10 : 2) * SECOND);
            Outcome outcome = pool.await(done -> writer.submit("v0", swap, done));
            granted.add(((Outcome.Answered) outcome).result().record());
        }
        pool.within(WatchTimes.LEASE_NS, () -> heard.contains(new VolumeRecord(201, "s0", "s1")));
        assertThat(granted).containsSubsequence(heard);
    }

    @Test
    void endsWithTheVolumeThoughItsNameWasUsedAgainUnheard() {
        replaceUnheard(1, 0);
        pool.within(WatchTimes.LEASE_NS, () -> deleted);
        assertThat(heard).containsExactly(FIRST);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 1_800_000_000_000_000L})
    void aListenerThatComesAfterThatHearsOnlyTheNewVolume(long leastEpoch) {
        replaceUnheard(leastEpoch, 0);
        var news = new ArrayList<Object>();
        watcher.watch("v0", new Watcher.Listener() {
            @Override
            public void changed(VolumeRecord record) {
                news.add(record);
            }

            @Override
            public void deleted() {
                news.add("deleted");
            }
        });
        pool.clock.runFor(WatchTimes.LEASE_NS);

        assertThat(deleted).isTrue();
        assertThat(news).containsExactly(new VolumeRecord(Math.max(3, leastEpoch), "s2", null));
    }

    @Test
    void endsThoughTheNewOneHasTheEpochOfARecoveredVolume() {
        replaceUnheard(1_800_000_000_000_000L, 0);
        pool.within(WatchTimes.LEASE_NS, () -> deleted);
        assertThat(heard).containsExactly(FIRST);
    }

    @Test
    void endsEvenIfTheOldCellIsLongGone() {
        replaceUnheard(1_800_000_000_000_000L, 1_800 * SECOND);
        pool.within(WatchTimes.LEASE_NS, () -> deleted);
        assertThat(heard).containsExactly(FIRST);
    }

    @Test
    void andIfTheNameWasDeletedTwice() {
        deleteTwiceInNewEra();
        pool.within(WatchTimes.LEASE_NS, () -> deleted || heard.size() > 1);
        assertThat(heard).containsExactly(FIRST);
    }

    @Test
    void evenIfYetAnotherEraHasBegun() {
        deleteTwiceInNewEra();
        pool.network.isolate(party -> party == HOST);
        pool.change(new RosterChange().raiseFirstEpoch(2 * ERA));
        pool.network.heal();
        pool.within(WatchTimes.LEASE_NS, () -> deleted || heard.size() > 1);
        assertThat(heard).containsExactly(FIRST);
    }

    private void deleteTwiceInNewEra() {
        pool.change(new RosterChange().raiseFirstEpoch(ERA));
        replaceUnheard(1, 0);
        replaceUnheard(1, 1_800 * SECOND);
    }

    /** A rebuilt shard knows no more than this entry does. */
    @Test
    void andIfTheCatalogHasForgottenTheDeletion() {
        pool.network.isolate(party -> party == HOST);
        changeIdentityAndKeepTheEntrysEpoch("v0", pool.routes.get(0).cell());
        pool.network.heal();

        pool.within(WatchTimes.LEASE_NS, () -> deleted || heard.size() > 1);
        assertThat(heard).containsExactly(FIRST);
    }

    private void changeIdentityAndKeepTheEntrysEpoch(String volume, long lost) {
        pool.running.values().forEach(each -> each.node().replicas().drop(lost));
        Node node = pool.at(pool.id(0)).node();
        var next = new NewVolume(volume, "s2", null, ERA, new Heritage(Keys.NONE, 1, lost, ~lost));
        pool.<Creation>await(done -> new Creator(node.rpc(), node.roster().view()).create(next, done));
    }

    @Test
    void followsARecoveryOfANameThatWasUsedBefore() {
        replaceUnheard(1, 0);
        pool.within(WatchTimes.LEASE_NS, () -> deleted);
        deleted = false;
        watcher.watch("v0", listener);
        pool.clock.runFor(SECOND);
        Node node = pool.at(pool.id(0)).node();
        var creator = new Creator(node.rpc(), node.roster().view());
        Creation taken = pool.await(done -> creator.create(new NewVolume("v0", "s2", null), done));
        long lost = Objects.requireNonNull(taken.route()).cell();

        pool.network.isolate(party -> party == HOST);
        pool.running.values().forEach(each -> each.node().replicas().drop(lost));
        long era = 1_800_000_000_000_000L;
        var recovered = new NewVolume("v0", "s2", null, era, new Heritage(Keys.NONE, 1, lost, lost));
        pool.<Creation>await(done -> creator.create(recovered, done));
        pool.network.heal();

        pool.within(WatchTimes.LEASE_NS, () -> deleted || heard.contains(new VolumeRecord(era, "s2", null)));
        assertThat(deleted).isFalse();
    }

    @Test
    void aCallerThatKnowsAnEpochOfTheNamesLastVolumeHearsOfItsDeletion() {
        replaceUnheard(1, 0);
        assertThat(firstNewsAfter(1, watcherOn(OTHER_HOST))).containsExactly("deleted");
        assertThat(firstNewsAfter(3, watcher)).containsExactly("epoch 3");
        assertThat(firstNewsAfter(1, watcher)).containsExactly("deleted");
    }

    /** The name's entry becomes what a rebuild makes of a cell that has no known forerunner. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void evenIfTheCatalogHasLostAllTraceOfIt(boolean madeByThisRelease) {
        replaceUnheard(1, 0);
        Node node = pool.at(pool.id(0)).node();
        pool.<Outcome>await(done -> node.submit("v0", Request.of(new Action.Promote("s2", 3), SECOND), done));
        if (!madeByThisRelease) {
            var removal = new Command(Command.ANONYMOUS, 0, Transaction.put("s2", 4, BeganIn.KEY, Bytes.EMPTY));
            Outcome read = pool.await(done ->
                    node.submit("v0", Request.of(Transaction.READ, SECOND).withWholeState(), done));
            CellState state = ((Outcome.Answered) read).state();
            var install = new Install(List.of(new Batch(List.of(removal)).applyTo(state)));
            state.membership().nodes().forEach(member -> pool.ask(member, Consensus.INSTALL, install));
        }
        CatalogClient catalog = node.volumes().catalog();
        CatalogEntry entry =
                firstIn(pool.await(done -> catalog.lookUp(List.of("v0"), true, Priority.CLIENT, SECOND, done)));
        List<Amendment> rebuild = List.of(
                new Amendment.Bury("v0", entry.cell(), 0, 0),
                new Amendment.Claim("v0", entry.version(), 1, Objects.requireNonNull(entry.location())));
        assertThat(firstIn(pool.await(done -> catalog.claim(rebuild, Priority.CLIENT, SECOND, done)))
                        .epoch())
                .isEqualTo(1);
        pool.clock.runFor(SECOND);

        assertThat(firstNewsAfter(3, watcher)).containsExactly("epoch 4");
        List<String> news = firstNewsAfter(1, watcherOn(OTHER_HOST));
        if (madeByThisRelease) {
            assertThat(news).containsExactly("deleted");
        } else {
            KnownBug.expect(
                    "api-watch-misses-deletion",
                    "epoch 4",
                    () -> assertThat(news).containsExactly("deleted"));
        }
    }

    private static CatalogEntry firstIn(CatalogReply<Entries> reply) {
        return Objects.requireNonNull(reply.answer()).first();
    }

    @Test
    void aCallerThatIsEpochsBehindNeedsTheCatalogOnlyIfItsPartyNeverSawThatEpoch() {
        for (long epoch = 1; epoch < 4; epoch++) {
            pool.answer(0, new Action.Attach("s0", epoch, "s" + (epoch + 1)));
        }
        Watcher late = watcherOn(OTHER_HOST);
        assertThat(firstNewsAfter(0, late)).containsExactly("epoch 4");
        pool.network.cutMethod(MethodCode.CATALOG_LOOK_UP.code);
        assertThat(firstNewsAfter(1, watcher)).containsExactly("epoch 4");
        assertThat(firstNewsAfter(3, late)).containsExactly("epoch 4");
        List<String> news = firstNewsAfter(1, late);
        assertThat(news).containsOnly("NO_MAJORITY");

        pool.network.heal();
        pool.within(5 * SECOND, () -> news.contains("epoch 4"));
    }

    private List<String> firstNewsAfter(long known, Watcher party) {
        var news = new ArrayList<String>();
        party.watch("v0", new Watcher.Listener() {
            @Override
            public long knownEpoch() {
                return known;
            }

            @Override
            public void changed(VolumeRecord record) {
                news.add("epoch " + record.epoch());
            }

            @Override
            public void deleted() {
                news.add("deleted");
            }

            @Override
            public void cannotHear(Outcome.Reason why) {
                news.add(why.name());
            }
        });
        pool.clock.runFor(3 * SECOND);
        return news;
    }

    private void replaceUnheard(long leastEpoch, long thenCutForNs) {
        Node node = pool.at(pool.id(0)).node();
        pool.network.isolate(party -> party == HOST);
        pool.<Outcome>await(done -> node.submit("v0", Request.of(new Action.Delete(), SECOND), done));
        var next = new NewVolume("v0", "s2", null, leastEpoch, Heritage.NONE);
        Creation creation =
                pool.await(done -> new Creator(node.rpc(), node.roster().view()).create(next, done));
        assertThat(creation.status()).isEqualTo(Creation.Status.CREATED);
        pool.clock.runFor(thenCutForNs);
        pool.network.heal();
    }

    @Test
    void endsWithTheVolumeOrWhenItIsToldTo() {
        watcher.watch("v1", listener);
        watcher.unwatch("v1", listener);
        pool.answer(1, new Action.Promote("s1", 1));
        pool.answer(0, new Action.Delete());
        pool.within(100 * MS, () -> deleted);
        assertThat(heard).containsExactly(FIRST);
    }

    private Watcher watcherOn(int party) {
        return watcherOn(pool, party);
    }

    private static Watcher watcherOn(Pool pool, int party) {
        SimHost host = pool.network.start(party);
        var rpc = new Rpc(host, host, new SplittableRandom(2 + HOST - party));
        return new Watcher(
                rpc,
                new Volumes(
                        rpc, new ShardMap(pool.at(pool.id(0)).node().roster().view(), null)));
    }
}
