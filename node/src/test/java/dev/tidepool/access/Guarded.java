package dev.tidepool.access;

import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Result;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.CellCheck;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.store.Table;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.testing.SimHost;
import dev.tidepool.testing.SimSigner;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Ten whole nodes that judge credentials. Volume v0 is on s0 and s1, v1 on s1 and s2, and s3 holds nothing. */
final class Guarded {
    static final long NOW_SECONDS = 1_800_000_000;
    static final long EXPIRY_SECONDS = NOW_SECONDS + 3_600;

    final Pool pool;
    final CellState first;
    final long cell;
    final List<Integer> members;
    long skippedSeconds;
    private int lastParty = -1_000;

    Guarded(long seed) {
        this(new Pool(seed, 10, 4, 1, 2));
    }

    Guarded(Pool pool) {
        this.pool = pool;
        cell = pool.routes.get(0).cell();
        first = pool.newest(cell);
        members = first.membership().nodes();
        pool.running.values().forEach(each -> each.node().access().use(this::nowSeconds, new SimSigner()));
        // A member that got the cell's first state late defers one attach to check for bars, and so takes no planted
        // vote.
        for (int member : members) {
            CellCheck check = pool.at(member).node().roster().barCheck().cells();
            assertThat(pool.clock.runUntil(() -> !check.holdsUp(cell, members), SECOND))
                    .isTrue();
        }
    }

    /** With cells in which storage servers may still propose. */
    static Guarded withOldCallers(long seed) {
        return new Guarded(Pool.unanchored(seed, 10, 4, 2));
    }

    long nowSeconds() {
        return NOW_SECONDS + skippedSeconds + pool.clock.nowNs() / SECOND;
    }

    Party server(String name) {
        return new Party(Claims.of(Role.SERVER, name, 0, EXPIRY_SECONDS));
    }

    Party reader() {
        return new Party(Claims.of(Role.READER, "host", 0, EXPIRY_SECONDS));
    }

    /** Whatever members learn from now on, they learn through their callers. */
    void cutNodesFromEachOther() {
        pool.network.cut(pool.running::containsKey, pool.running::containsKey);
    }

    /** Call it last. A caller that proposes never waits for a cut to show, and a leader does. */
    void assertNoWaitSince(long startNs) {
        long waitNs = pool.clock.nowNs() - startNs;
        assertThat(waitNs).as("the ceiling").isLessThan(600 * Scheduler.MS);
        KnownBug.expect(
                "cut-shows-by-silence",
                "it waits for no resend",
                () -> assertThat(waitNs).as("it waits for no resend").isLessThan(40 * Scheduler.MS));
    }

    /** The replies that come at once. */
    <Q extends Writable, R extends Writable> List<R> ask(
            Rpc asker, List<Integer> nodes, Method<Q, R> method, Q request) {
        var replies = new ArrayList<R>();
        Rpc.Exchange<Q, R> exchange = asker.open(method, Priority.FAILOVER, (node, reply) -> replies.add(reply));
        exchange.send(nodes, request);
        pool.clock.runFor(SECOND / 50);
        exchange.close();
        return replies;
    }

    /** Sends what a sound party with the cluster key sent before it died. */
    <Q extends Writable> void plant(List<Integer> nodes, Method<Q, ?> method, Q request) {
        pool.client.tell(nodes, method, Priority.CLIENT, request);
        pool.clock.runFor(SECOND / 50);
    }

    /** Repair offers v0's first seat to another node, and dies once these members have voted. Returns the state after that move. */
    CellState voteForAMove(List<Integer> voters) {
        int newcomer = pool.running.keySet().stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
        var seats = new ArrayList<>(first.membership().seats());
        seats.set(
                0,
                pool.ask(newcomer, Consensus.OFFER, new Offer(List.of(), List.of(first)))
                        .seats()
                        .get(0)
                        .orElseThrow());
        var move = new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Reseat(new Membership(1, seats)))));
        plant(voters, Consensus.ACCEPT, new Accept(cell, 1, new Vote(new Ballot(5, 2), move), null));
        return move.applyTo(first);
    }

    /** All that the nodes store of a cell. */
    List<String> stored(long ofCell) {
        return pool.running.values().stream()
                .flatMap(each -> Stream.of(Table.REPLICAS, Table.PLEDGES)
                        .map(table -> Arrays.toString(each.store().get(table, ofCell))))
                .toList();
    }

    static Batch batchOf(Action action) {
        return new Batch(List.of(new Command(77, 1, action)));
    }

    /** A client with a credential, which knows where v0 was created. */
    final class Party {
        final int id = --lastParty;
        final SimHost host = pool.network.start(id);
        final Rpc rpc = new Rpc(host, host, new SplittableRandom(id));
        final Volumes volumes;

        Party(Claims claims) {
            host.claim(claims);
            List<Integer> nodes = List.copyOf(pool.running.keySet());
            volumes = new Volumes(rpc, Contacts.among(() -> nodes, node -> null, null));
            volumes.hold(new Route("v0", first.location(), first.record()));
        }

        Outcome run(Action action) {
            return run("v0", Request.of(action, 3 * SECOND));
        }

        Outcome run(String volume, Request request) {
            return pool.await(done -> volumes.submit(volume, request, done));
        }

        Result answer(Action action) {
            Outcome outcome = run(action);
            assertThat(outcome).isInstanceOf(Outcome.Answered.class);
            return ((Outcome.Answered) outcome).result();
        }

        void reachOnly(List<Integer> nodes) {
            pool.network.cut(from -> from == id, to -> !nodes.contains(to));
        }

        /** Sends to every node, with no regard for the protocol. */
        <Q extends Writable> void force(Method<Q, ?> method, Q request) {
            rpc.tell(List.copyOf(pool.running.keySet()), method, Priority.FAILOVER, request);
            pool.clock.runFor(SECOND / 50);
        }
    }
}
