package dev.tidepool.inspect;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.FaultHandler;
import dev.tidepool.env.Network;
import dev.tidepool.member.Quarantine;
import dev.tidepool.member.Replicas;
import dev.tidepool.repair.Pool;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Store;
import dev.tidepool.store.Table;
import dev.tidepool.testing.Callers;
import dev.tidepool.testing.SimHost;
import dev.tidepool.wire.Bytes;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuarantineTest {
    private static final int VOLUMES = 12;
    private static final Bytes KEY = Bytes.wrap(new byte[] {1});

    private final Pool pool = new Pool(1, 12, 4, 1, VOLUMES);
    private final long cell = pool.routes.get(0).cell();
    private final List<Integer> members = pool.members(0);
    private final List<String> contained = new ArrayList<>();

    @BeforeEach
    void containFaults() {
        pool.faults = (consequence, fault) -> contained.add(consequence);
    }

    @Test
    void anUnreadableRowTakesOutItsCellAloneAndIsNeitherSpreadNorDropped() {
        var rows = new HashMap<Integer, byte[]>();
        for (int node : members) {
            byte[] row = Objects.requireNonNull(pool.at(node).store().get(Table.REPLICAS, cell));
            rows.put(node, row);
            pool.at(node).store().put(Table.REPLICAS, cell, Arrays.copyOf(row, row.length - 1));
            pool.at(node).store().whenDurable(() -> {});
        }
        pool.clock.runFor(SECOND);
        members.forEach(pool::kill);
        members.forEach(pool::start);
        pool.clock.runFor(10 * SECOND);

        StatusReport status = InspectTest.status(pool, pool.id(0));
        assertThat(status.healthy()).isFalse();
        assertThat(status.headline()).isEqualTo("A bug has taken out 7 replicas");
        assertThat(status.advice().get(0).title()).contains("QUARANTINED", "v0");
        Explanation explained = InspectTest.explain(pool, pool.id(0), "v0");
        assertThat(explained.finding()).isEqualTo(Explanation.Finding.CANNOT_COMMIT);
        assertThat(explained.command()).as("a recovery").isNull();
        assertThat(explained.members()).allMatch(member -> member.detail().startsWith("quarantined"));

        pool.kill(members.get(0));
        pool.clock.runFor(200 * SECOND);
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);
        assertThat(pool.census().swapped()).isPositive();
        pool.running.forEach((node, running) -> {
            assertThat(running.node().replicas().quarantine().holds(cell)).isEqualTo(members.contains(node));
            assertThat(running.store().get(Table.REPLICAS, cell) != null).isEqualTo(members.contains(node));
        });
        assertOthersAnswer();

        members.stream()
                .skip(1)
                .forEach(node ->
                        pool.at(node).store().put(Table.REPLICAS, cell, Objects.requireNonNull(rows.get(node))));
        pool.clock.runFor(Quarantine.HOLD_NS);
        assertThat(pool.answer(0, new Action.Promote("s1", 1)).result().verdict())
                .isEqualTo(Verdict.OK);
    }

    @Test
    void aWriteAtWhichAListenerThrowsIsKeptAndItsCellComesBack() {
        poisonListeners();
        pool.answer(0, Transaction.put("s0", 1, KEY, KEY));
        pool.clock.runFor(SECOND);

        assertThat(contained).hasSize(7).containsOnly("the replica of v0 is quarantined");
        assertThat(pool.run(0, Transaction.READ)).isInstanceOf(Outcome.NotApplied.class);
        assertOthersAnswer();
        pool.clock.runFor(Quarantine.HOLD_NS);
        assertThat(pool.answer(0, Transaction.get(KEY)).result().values()).containsExactly(KEY);
        assertThat(pool.members(0)).isEqualTo(members);
    }

    @Test
    void unreadableVotesOfAVolumeAndOfAShardAreFoundByASurvey() {
        long shard = Objects.requireNonNull(
                        pool.at(pool.id(0)).node().roster().view().shard(0))
                .cell();
        pool.running.values().forEach(node -> node.store().put(Table.PLEDGES, shard, new byte[] {1}));
        members.forEach(node -> pool.at(node).store().put(Table.PLEDGES, cell, new byte[] {1}));

        InspectTest.status(pool, pool.id(0));
        pool.clock.runFor(3 * SECOND); // A node keeps its survey for a while.
        assertThat(InspectTest.status(pool, pool.id(0)).headline()).isEqualTo("A bug has taken out 14 replicas");
    }

    @Test
    void withNoHandlerAFaultStillEndsTheRun() {
        pool.faults = FaultHandler.RETHROW;
        poisonListeners();
        assertThatThrownBy(() -> {
                    pool.answer(0, Transaction.put("s0", 1, KEY, KEY));
                    pool.clock.runFor(SECOND);
                })
                .hasStackTraceContaining("planted");
    }

    @Test
    void aFaultOfTheStoreIsNeverContained() {
        Store real = pool.at(members.get(0)).store();
        Store failing = (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("remove")) {
                        throw new IllegalStateException("planted");
                    }
                    return method.invoke(real, arguments);
                });
        var replicas = new Replicas(members.get(0), failing);
        replicas.quarantine().containWith(pool.faults, pool.clock);

        assertThatThrownBy(() -> replicas.quarantine().run(cell, () -> replicas.drop(cell)))
                .isInstanceOf(InternalError.class);
        assertThat(contained).isEmpty();
    }

    @Test
    void aFaultInAProposerEndsOnlyItsCellsRequestsAndClaimsNothing() {
        SimHost host = pool.network.start(-2);
        var armed = new AtomicBoolean();
        Network network = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("send") && armed.getAndSet(false)) {
                        throw new IllegalStateException("planted");
                    }
                    return method.invoke(host, arguments);
                });
        var rpc = new Rpc(network, host, new SplittableRandom(1));
        rpc.containWith(pool.faults);
        var driver = Callers.on(rpc);
        var outcomes = new ArrayList<Outcome>();
        Request put = Request.of(Transaction.put("s0", 1, KEY, KEY), 5 * SECOND);

        driver.submit(pool.routes.get(0), put, outcomes::add);
        armed.set(true); // It strikes at the second phase, within the handling of a reply.
        pool.clock.runFor(10 * SECOND);
        driver.submit(pool.routes.get(0), put, outcomes::add);
        pool.clock.runFor(SECOND);

        assertThat(contained).containsExactly("the requests under way for v0 are given up");
        assertThat(outcomes).hasExactlyElementsOfTypes(Outcome.Unknown.class, Outcome.Answered.class);
    }

    @Test
    void aRequestWhoseReadingThrowsIsRefused() {
        SimHost host = pool.network.start(77);
        var dispatcher = new Dispatcher(host, host, new SplittableRandom(1));
        dispatcher.containWith(pool.faults);
        var method = new Method<Nothing, Nothing>(
                1,
                "planted",
                in -> {
                    throw new IllegalStateException("planted");
                },
                in -> Nothing.NOTHING);
        dispatcher.serve(method, (nothing, responder) -> responder.answer(nothing));

        boolean refused = pool.await(done -> pool.client.askOrElse(
                77,
                method,
                Priority.CLIENT,
                Nothing.NOTHING,
                SECOND,
                reply -> done.accept(false),
                () -> done.accept(true)));

        assertThat(refused).isTrue();
        assertThat(contained).containsExactly("a request to planted that cannot be read is refused");
    }

    private void poisonListeners() {
        members.forEach(node -> pool.at(node).node().replicas().listen((before, after) -> {
            CellState state = after.state();
            if (state != null && state.cell() == cell) {
                throw new IllegalStateException("planted");
            }
        }));
    }

    private void assertOthersAnswer() {
        for (int volume = 1; volume < VOLUMES; volume++) {
            pool.answer(volume, Transaction.put("s" + volume % 4, 1, KEY, KEY));
        }
    }
}
