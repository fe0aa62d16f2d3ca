package dev.tidepool.access;

import static dev.tidepool.access.Guarded.batchOf;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Amend;
import dev.tidepool.cell.Amendment;
import dev.tidepool.cell.BarNotice;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Keys;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Receipts;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.BarWord;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Install;
import dev.tidepool.consensus.Offer;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.ServerLimits;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.legacy.ValueLimits;
import dev.tidepool.node.Node;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterReader;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.RequestCount;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.testing.Medium;
import dev.tidepool.topology.Names;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client with a good credential that breaks the protocol on purpose. */
class RogueCallerTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Ballot HIGH = new Ballot(5_000_000, 2);
    private static final Batch OWN_PROMOTE = batchOf(new Action.Promote("s0", 1));
    private static final VolumeRecord PEERS_GRANT = new VolumeRecord(2, "s1", null);
    private static final List<Long> NUMBERS =
            List.of(0L, 1L, 1L, 2L, 3L, 900L, -1L, 1L << 56, 1L << 61, Long.MAX_VALUE, Long.MIN_VALUE);

    private Guarded cluster = Guarded.withOldCallers(1);
    private final CellState first = cluster.first;
    private final long cell = cluster.cell;
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void membersThatAreBehindTakeOnlySignedWordsOnBars() {
        cluster.cutNodesFromEachOther();
        var notice = new Batch(cluster.members.stream()
                .map(node -> new Command(BarNotice.newId(List.of(node), first, random), 1, Transaction.REFUSAL))
                .toList());
        cluster.plant(cluster.members, Consensus.DECIDE, new Decision(cell, 1, notice));
        Guarded.Party primary = cluster.server("s0");
        var servers = List.of("s0", "s3");
        var empty = new BarWord.Question(servers, List.of(), List.of());
        List<BarWord> early = cluster.members.stream()
                .map(node -> cluster.pool.ask(node, BarWord.METHOD, empty))
                .toList();
        List<Long> challenges = early.stream().map(BarWord::challenge).toList();
        primary.force(BarWord.METHOD, new BarWord.Question(servers, challenges, early));

        var attach = new Action.Attach("s0", 1, "s3");
        List<String> before = cluster.stored(cell);
        cluster.plant(
                cluster.members, Consensus.ACCEPT, new Accept(cell, 2, new Vote(HIGH, Guarded.batchOf(attach)), null));
        assertThat(cluster.stored(cell)).isEqualTo(before);
        assertThat(primary.answer(attach).record().secondary()).isEqualTo("s3");
    }

    /** A node keeps each name that the words of others have come back for. */
    @Test
    void aNameThatIsTooLongForAServerGetsNoWordOnBars() {
        Rpc rpc = cluster.server("s3").rpc;
        var answered = new ArrayList<Integer>();
        for (int length : List.of(Names.MAX_BYTES, 400_000)) {
            var question = new BarWord.Question(List.of("x".repeat(length)), List.of(), List.of());
            rpc.ask(cluster.members.subList(0, 1), BarWord.METHOD, Priority.CLIENT, question, SECOND, word -> {
                if (word != null) {
                    answered.add(length);
                }
            });
            cluster.pool.clock.runFor(2 * SECOND);
        }
        assertThat(answered).containsExactly(Names.MAX_BYTES);
    }

    @Test
    void onlyTheseMethodsAreOpenToCredentials() {
        assertThat(openTo(cluster.reader())).containsExactlyInAnyOrder(READERS);
        assertThat(openTo(cluster.server("s0")))
                .contains(READERS)
                .filteredOn(code -> !List.of(READERS).contains(code))
                .containsExactlyInAnyOrder(SERVERS);
    }

    /** Prepare, accept, decide, finish, deliver, a leader's question, ping and parcels, the node list, look-up, refresh, watch with its level, a shard's carrying, echo, the time, a report of a rollback, attest, relay and a server's standing and address. */
    private static final Integer[] READERS = {
        1, 2, 3, 6, 7, 8, 14, 21, 22, 40, 44, 46, 53, 55, 69, 70, 72, 94, 99, 105, 111, 112, 119
    };

    /** A leader's tries, listing and following, reports of waits, failed disks and slow or awaited servers, finding a server and its bar, and what members remember of requests. */
    private static final Integer[] SERVERS = {13, 15, 47, 59, 86, 95, 103, 107, 108, 117, 118};

    @Test
    void outsidersAndFormerHoldersChangeNoByteOfACell() {
        cluster.pool.answer(0, new Action.Attach("s0", 1, "s2"));
        cluster.pool.clock.runFor(SECOND);
        CellState now = cluster.pool.newest(cell);
        List<String> before = cluster.stored(cell);
        var namedAsPrimary = cluster.new Party(Claims.of(Role.READER, "s0", 0, Guarded.EXPIRY_SECONDS));
        for (Guarded.Party rogue : List.of(cluster.server("s1"), cluster.server("s3"), namedAsPrimary)) {
            for (String name : List.of("s1", "s2", "s3")) {
                CellState forged = later(now, 1, new VolumeRecord(3, name, null));
                rogue.force(Consensus.PREPARE, new Prepare(cell, -1, HIGH, 2, name, null));
                carry(rogue, forged);
                rogue.force(
                        OldMethods.RELAY,
                        new Attestation(
                                Bytes.wrap(new WireWriter()
                                        .value(forged)
                                        .bool(false)
                                        .toArray()),
                                KEY));
                propose(rogue, now, batchOf(new Action.Attach("s0", 2, name)));
            }
            rogue.force(Consensus.ACCEPT, new Accept(cell, now.slot() + 1, Vote.TAKEOVER, null));
            propose(rogue, now, Batch.TAKEOVER);
            propose(rogue, now, Batch.EMPTY);
            rogue.force(Consensus.INSTALL, new Install(List.of(later(now, 1, now.record()))));
            rogue.force(Consensus.OFFER, new Offer(List.of(cell), List.of(now)));
        }
        assertThat(cluster.stored(cell)).isEqualTo(before);
    }

    @Test
    void holderCannotMoveEndRenameOrInflateItsCellNorUseUpItsNumbers() {
        Guarded.Party rogue = cluster.server("s0");
        rogue.answer(Transaction.put("s0", 1, KEY, Bytes.utf8("v".repeat(8_000))));
        cluster.pool.clock.runFor(SECOND);
        CellState now = cluster.pool.newest(cell);
        List<String> before = cluster.stored(cell);
        var moved = new Membership(now.generation() + 1, now.membership().seats());
        var big = new TreeMap<>(Map.of(KEY, Bytes.utf8("v".repeat(9_000))));
        long next = now.slot() + 1;
        VolumeRecord record = now.record();
        var hoard = new Receipts.Receipt(1, 1, new Result(Verdict.OK, record, List.of(Bytes.utf8("v".repeat(70_000)))));

        for (Action action : List.of(
                new Action.Reseat(moved),
                new Action.Delete(),
                new Amend(List.of(new Amendment.Disown("v1", 1))),
                Transaction.put("s0", 1, KEY, Bytes.utf8("v".repeat(60_000))))) {
            propose(rogue, now, batchOf(action));
        }
        propose(rogue, now, new Batch(List.of(new Command(1, Long.MAX_VALUE, Transaction.READ))));
        propose(rogue, now, commands(20, Transaction.get(KEY)));
        propose(rogue, now, commands(100, Transaction.READ));
        for (CellState forged : List.of(
                new CellState(cell, next, moved, "v0", record, 0, false, Keys.NONE, Receipts.NONE),
                new CellState(cell, next, now.membership(), "v1", record, 0, false, Keys.NONE, Receipts.NONE),
                new CellState(cell, next, now.membership(), "v0", record, 0, true, Keys.NONE, Receipts.NONE),
                new CellState(cell, next, now.membership(), "v0", record, 0, false, Keys.NONE.with(big), Receipts.NONE),
                new CellState(
                        cell,
                        next,
                        now.membership(),
                        "v0",
                        record,
                        0,
                        false,
                        Keys.NONE,
                        new Receipts(0, List.of(hoard))),
                new CellState(
                        cell,
                        next,
                        now.membership(),
                        "v0",
                        record,
                        0,
                        false,
                        Keys.NONE,
                        new Receipts(1L << 62, List.of())),
                later(now, 1L << 61, record),
                later(now, 1, new VolumeRecord(1L << 61, "s0", null)),
                later(now, 1, new VolumeRecord(2, "s0", "\n")))) {
            carry(rogue, forged);
        }
        var top = new Ballot((1L << 62) - 1, 1);
        rogue.force(Consensus.PREPARE, new Prepare(cell, -1, top, 1, null, null));
        rogue.force(Consensus.ACCEPT, new Accept(cell, next, new Vote(top, Batch.EMPTY), null));
        rogue.force(Consensus.PREPARE, new Prepare(cell, -1, HIGH, 1, "s1", null));

        assertThat(cluster.stored(cell)).isEqualTo(before);
    }

    @Test
    void peerOutbidsTheHighestBallotThatAHolderCanTake() {
        var top = new Ballot(ServerLimits.ceiling(cluster.nowSeconds()), 1);
        cluster.server("s0").force(Consensus.PREPARE, new Prepare(cell, -1, top, 1, null, null));
        assertThat(cluster.pool
                        .at(cluster.members.get(0))
                        .node()
                        .replicas()
                        .pledge(first)
                        .promised())
                .isEqualTo(top);
        assertThat(cluster.server("s1").answer(new Action.Promote("s1", 1)).verdict())
                .isEqualTo(Verdict.OK);
    }

    /** To three members it looks like a decision that the other four voted for. */
    @Test
    void holderCannotHaveAnEpochGrantedTwice() {
        misleadThreeMembers(rogue -> rogue.force(Consensus.DECIDE, new Decision(cell, first.slot() + 1, OWN_PROMOTE)));
    }

    @Test
    void norByADecisionThatThreeVotedFor() {
        misleadThreeMembers(rogue -> {
            rogue.force(Consensus.ACCEPT, new Accept(cell, first.slot() + 1, new Vote(HIGH, OWN_PROMOTE), null));
            rogue.force(Consensus.DECIDE, new Decision(cell, first.slot() + 1, OWN_PROMOTE));
        });
    }

    @Test
    void norByACarriedState() {
        misleadThreeMembers(rogue -> misleadThreeMembersWith(OWN_PROMOTE.applyTo(first)));
    }

    @Test
    void norByIgnoringTheFirstPhase() {
        cluster.cutNodesFromEachOther();
        cluster.pool.network.cutMethod(Consensus.DECIDE.code());
        grantToPeer();
        Guarded.Party rogue = cluster.server("s0");
        rogue.force(Consensus.PREPARE, new Prepare(cell, first.slot(), HIGH, 1, null, null));
        rogue.force(Consensus.ACCEPT, new Accept(cell, first.slot() + 1, new Vote(HIGH, OWN_PROMOTE), null));
        hostShouldReadPeersGrant();
    }

    /** To the three it looks like a move that the other four have decided. */
    @Test
    void norByAMoveThatRepairLeftOpen() {
        cluster.cutNodesFromEachOther();
        CellState moved = cluster.voteForAMove(cluster.members.subList(0, 3));
        misleadThreeMembersWith(OWN_PROMOTE.applyTo(moved));
        grantToPeer();
        VolumeRecord held = Objects.requireNonNull(cluster.pool
                        .at(cluster.members.get(1))
                        .node()
                        .replicas()
                        .state(cell))
                .record();
        assertThat(held).isIn(first.record(), PEERS_GRANT);
    }

    private void misleadThreeMembersWith(CellState forged) {
        Guarded.Party rogue = cluster.server("s0");
        rogue.reachOnly(cluster.members.subList(0, 3));
        carry(rogue, forged);
        cluster.pool.clock.runFor(SECOND);
        carry(rogue, forged);
    }

    /** Both values have a quorum's promises, so only the endorsements keep them apart. */
    @Test
    void norByTwoValuesInOneBallot() {
        cluster.cutNodesFromEachOther();
        Guarded.Party rogue = cluster.server("s0");
        rogue.force(Consensus.PREPARE, new Prepare(cell, first.slot(), HIGH, 1, null, null));
        for (Batch value : List.of(OWN_PROMOTE, batchOf(new Action.Promote("s1", 1)))) {
            var accept = new Accept(cell, first.slot() + 1, new Vote(HIGH, value), null);
            List<Integer> voters =
                    value.equals(OWN_PROMOTE) ? cluster.members.subList(0, 3) : cluster.members.subList(3, 7);
            if (value.equals(OWN_PROMOTE)) {
                rogue.force(Consensus.ACCEPT, accept);
            }
            rogue.rpc.tell(voters, Consensus.ACCEPT, Priority.FAILOVER, accept);
            for (int node : cluster.members) {
                rogue.force(OldMethods.RELAY, cluster.pool.ask(node, OldMethods.ATTEST, new Attestation.Request(cell)));
            }
            rogue.rpc.tell(voters, Consensus.ACCEPT, Priority.FAILOVER, accept);
            cluster.pool.clock.runFor(SECOND / 50);
        }
        assertThat(cluster.members.stream()
                        .map(node -> cluster.pool
                                .at(node)
                                .node()
                                .replicas()
                                .pledge(first)
                                .vote())
                        .filter(Objects::nonNull))
                .containsOnly(new Vote(HIGH, OWN_PROMOTE));
    }

    private void misleadThreeMembers(Consumer<Guarded.Party> forgery) {
        Guarded.Party rogue = cluster.server("s0");
        cluster.cutNodesFromEachOther();
        rogue.reachOnly(cluster.members.subList(0, 3));
        forgery.accept(rogue);
        grantToPeer();
        hostShouldReadPeersGrant();
    }

    private void grantToPeer() {
        Guarded.Party peer = cluster.server("s1");
        peer.reachOnly(cluster.members.subList(3, 7));
        assertThat(peer.answer(new Action.Promote("s1", 1)).record()).isEqualTo(PEERS_GRANT);
    }

    private void hostShouldReadPeersGrant() {
        Guarded.Party host = cluster.reader();
        host.reachOnly(cluster.members.subList(0, 4));
        assertThat(host.answer(Transaction.READ).record()).isEqualTo(PEERS_GRANT);
    }

    @Test
    void catalogShardsAreNeitherReadNorChanged() {
        Location shard = Objects.requireNonNull(
                cluster.pool.at(cluster.members.get(0)).node().roster().view().shard(0));
        CellState state = cluster.pool.newest(shard.cell());
        List<String> before = cluster.stored(shard.cell());
        Guarded.Party rogue = cluster.server("s0");
        var heard = new ArrayList<Object>();
        rogue.rpc.ask(
                shard.nodes(),
                Consensus.PREPARE,
                Priority.CLIENT,
                new Prepare(shard.cell(), -1, HIGH, 9, null, null),
                SECOND,
                heard::add);
        rogue.rpc.ask(
                shard.nodes(),
                OldMethods.ATTEST,
                Priority.CLIENT,
                new Attestation.Request(shard.cell()),
                SECOND,
                heard::add);
        propose(rogue, state, Batch.EMPTY);
        cluster.pool.clock.runFor(SECOND);
        assertThat(heard).hasSize(2).containsOnlyNulls();
        assertThat(cluster.stored(shard.cell())).isEqualTo(before);
    }

    @Test
    void rosterShowsOnlyItsNodes() {
        var reader = new RosterReader(cluster.server("s0").rpc, cluster.members);
        assertThat(cluster.pool.<Boolean>await(done -> reader.fetch(SECOND, done)))
                .isFalse();
        assertThat(reader.view().nodeIds()).hasSize(10);
        assertThat(reader.view().server("s0")).isNull();
    }

    /** The simulated nodes throw where real ones would halt. Repair and the nodes' own drivers meet the spoiled cell too. */
    @Test
    @Medium
    void holderThatSpoilsItsVolumeStopsNoNodeAndHarmsNoOtherVolume() {
        int spoiled = 0;
        for (int seed = 0; seed < Integer.getInteger("rogue.seeds", 6); seed++) {
            cluster = new Guarded(Pool.heldAt(Protocol.OLDEST, seed, 10, 4, 2));
            Guarded.Party rogue = cluster.server("s0");
            for (int step = 0; step < 400; step++) {
                int node = any(cluster.members);
                if (step == 200) {
                    cluster.pool.kill(node);
                }
                if (cluster.pool.running.containsKey(node)) {
                    misbehave(rogue, node);
                }
                cluster.pool.clock.runFor(random.nextInt(50) == 0 ? 5 * SECOND : SECOND / 500);
            }
            cluster.pool.clock.runFor(30 * SECOND);

            CellState left = cluster.pool.newest(cluster.cell);
            spoiled += left.slot() > 100 ? 1 : 0;
            assertThat(left.name()).isEqualTo("v0");
            assertThat(left.deleted()).isFalse();
            assertThat(ValueLimits.fits(left)).isTrue();
            var promote = Request.of(new Action.Promote("s2", 1), SECOND);
            assertThat(((Outcome.Answered) cluster.server("s2").run("v1", promote))
                            .result()
                            .verdict())
                    .isEqualTo(Verdict.OK);
        }
        assertThat(spoiled).as("forged states that were taken").isZero();
    }

    private void misbehave(Guarded.Party rogue, int node) {
        Node member = cluster.pool.at(node).node();
        CellState now = Objects.requireNonNullElse(member.replicas().state(cluster.cell), cluster.first);
        var record = new VolumeRecord(now.record().epoch() + any(NUMBERS), "s0", any(List.of("s0", "s1", "nobody")));
        var receipt = new Receipts.Receipt(
                any(NUMBERS), any(NUMBERS), new Result(any(List.of(Verdict.values())), record, List.of()));
        Keys unsorted = new WireReader(new byte[] {7, 1, 'z', 1, 'v', 1, 'k', 0}).whole(Keys::read);
        var forged = new CellState(
                now.cell(),
                now.slot() + any(NUMBERS),
                now.membership(),
                "v0",
                record,
                any(NUMBERS),
                random.nextInt(20) == 0,
                unsorted,
                new Receipts(any(NUMBERS), List.of(receipt, receipt)));
        CellState carried = random.nextBoolean() ? forged : null;
        Action action = any(List.of(
                Transaction.cas(KEY, Bytes.EMPTY, KEY),
                Transaction.get(KEY),
                new Action.Promote("s0", now.record().epoch()),
                new Action.Attach("s0", now.record().epoch(), "s1"),
                new Action.Delete()));
        var value = new Batch(List.of(new Command(any(NUMBERS), any(NUMBERS), action)));
        var ballot = new Ballot(any(NUMBERS), random.nextInt(3));
        List<Integer> to = random.nextInt(4) == 0 ? cluster.members : List.of(node);
        switch (random.nextInt(5)) {
            case 0 ->
                rogue.rpc.tell(to, Consensus.DECIDE, Priority.CLIENT, new Decision(now.cell(), now.slot() + 1, value));
            case 1 ->
                rogue.rpc.tell(
                        to,
                        Consensus.ACCEPT,
                        Priority.FAILOVER,
                        new Accept(now.cell(), now.slot() + 1, new Vote(ballot, value), carried));
            case 2 ->
                member.volumes()
                        .submit(
                                "v0",
                                Request.of(action instanceof Action.Delete ? Transaction.READ : action, SECOND),
                                outcome -> {});
            default ->
                rogue.rpc.tell(
                        to,
                        Consensus.PREPARE,
                        Priority.FAILOVER,
                        new Prepare(
                                now.cell(),
                                any(NUMBERS),
                                ballot,
                                any(NUMBERS),
                                any(Arrays.asList("s0", null)),
                                carried,
                                random.nextBoolean()));
        }
    }

    /** The codes that a node serves and does not deny. */
    private List<Integer> openTo(Guarded.Party party) {
        int node = cluster.members.get(0);
        var open = new ArrayList<Integer>();
        for (int code = 0; code < 256; code++) {
            var denials = new ArrayList<Denial>();
            long unknownBefore = unknownRequestsAt(node);
            var exchange = party.rpc.open(
                    new Method<>(code, "any", Nothing::read, Nothing::read),
                    Priority.CLIENT,
                    new Rpc.Listener<Nothing>() {
                        @Override
                        public void answered(int by, Nothing reply) {}

                        @Override
                        public void denied(int by, Denial why) {
                            denials.add(why);
                        }
                    });
            exchange.send(List.of(node), Nothing.NOTHING);
            cluster.pool.clock.runFor(SECOND / 100);
            if (denials.isEmpty() && unknownRequestsAt(node) == unknownBefore) {
                open.add(code);
            }
        }
        return open;
    }

    private long unknownRequestsAt(int node) {
        return cluster.pool.at(node).node().requestCounts().stream()
                .filter(count -> count.method().equals("unknown"))
                .mapToLong(RequestCount::received)
                .sum();
    }

    private static void propose(Guarded.Party rogue, CellState after, Batch value) {
        rogue.force(Consensus.ACCEPT, new Accept(after.cell(), after.slot() + 1, new Vote(HIGH, value), null));
        rogue.force(Consensus.DECIDE, new Decision(after.cell(), after.slot() + 1, value));
    }

    private static void carry(Guarded.Party rogue, CellState forged) {
        rogue.force(Consensus.PREPARE, new Prepare(forged.cell(), -1, Ballot.NONE, 0, null, forged));
        rogue.force(
                Consensus.ACCEPT, new Accept(forged.cell(), forged.slot() + 1, new Vote(HIGH, Batch.EMPTY), forged));
    }

    private static CellState later(CellState from, long slots, VolumeRecord record) {
        return new CellState(
                from.cell(),
                from.slot() + slots,
                from.membership(),
                from.name(),
                record,
                0,
                false,
                Keys.NONE,
                Receipts.NONE);
    }

    private static Batch commands(int count, Action action) {
        return new Batch(IntStream.rangeClosed(1, count)
                .mapToObj(id -> new Command(id, 9, action))
                .toList());
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
