package dev.tidepool.access;

import static dev.tidepool.access.Guarded.batchOf;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.BarNotice;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.LedRound;
import dev.tidepool.consensus.LedRound.Choice;
import dev.tidepool.consensus.LedRound.Promise;
import dev.tidepool.consensus.LedRound.Ticket;
import dev.tidepool.consensus.LedRound.Word;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Signer;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.Writable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rounds that a member leads through a reader, while no node reaches another. */
class LedRoundTest {
    private static final Batch OLDER = batchOf(new Action.Attach("s0", 1, "s2"));
    private static final Batch NEWER = batchOf(new Action.Attach("s0", 1, "s3"));
    private static final Action PUT = Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("v"));

    private final Guarded cluster = new Guarded(1);
    private final List<Integer> members = cluster.members;
    private final int leader = members.get(0);
    private final Guarded.Party reader = cluster.reader();

    LedRoundTest() {
        cluster.cutNodesFromEachOther();
    }

    @Test
    void anIdleCellGetsNoBallot() {
        List<String> before = cluster.stored(cluster.cell);
        assertThat(ticketWithin(5 * SECOND)).isNull();
        assertThat(cluster.stored(cluster.cell)).isEqualTo(before);
    }

    @Test
    void aPromoteIsGivenAsLongAsWritersGiveIt() {
        vote(members.subList(0, 1), new Ballot(5, 1), OLDER);
        assertThat(ticketWithin(19 * SECOND / 10)).isNull();
        assertThat(ticketWithin(SECOND)).isNotNull();
    }

    @Test
    void aCarrierCanNeitherForgeNorHideWhatMembersSaid() {
        vote(members.subList(0, 1), new Ballot(5, 2), OLDER);
        vote(members.subList(3, 7), new Ballot(6, 2), NEWER);
        Ticket ticket = requireNonNull(ticketWithin(SECOND));
        var raised = new Ticket(ticket.cell(), ticket.slot(), new Ballot(1L << 40, 2), ticket.seal());
        assertThat(ask(leader, LedRound.PROMISE, raised, SECOND / 50)).isNull();

        List<Word> words = wordsFor(ticket);
        Word ofFourth = words.get(3);
        var forged = new Word(ofFourth.shown(), words.get(0).valueHash(), ofFourth.seal());
        List<String> before = cluster.stored(cluster.cell);
        for (Choice choice : List.of(
                new Choice(ticket, words, OLDER),
                new Choice(ticket, words, Batch.EMPTY),
                new Choice(ticket, List.of(), Batch.EMPTY),
                new Choice(ticket, words.subList(0, 3), OLDER),
                new Choice(ticket, Collections.nCopies(4, words.get(0)), OLDER),
                new Choice(ticket, List.of(words.get(0), words.get(1), words.get(2), forged), OLDER))) {
            assertThat(isCast(leader, choice)).isFalse();
        }
        var right = new Choice(ticket, words, NEWER);
        assertThat(isCast(members.get(1), right))
                .as("by another than the leader")
                .isFalse();
        cluster.pool.clock.runFor(SECOND);
        assertThat(isCast(leader, right)).as("once the promises are old").isFalse();
        assertThat(cluster.stored(cluster.cell)).isEqualTo(before);
    }

    @Test
    void anOutsidersPromoteGetsPastAnOpenTakeoverOfALargeState() {
        cluster.server("s0").answer(Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("x".repeat(1_000))));
        Guarded.Party secondary = cluster.server("s1");
        secondary.answer(Transaction.READ);
        cluster.pool.clock.runFor(SECOND);
        secondary.reachOnly(members.subList(0, 4));
        VolumeRecord granted = secondary.answer(new Action.Promote("s1", 1)).record();
        secondary.reachOnly(List.of());

        Guarded.Party outsider = cluster.server("s3");
        outsider.reachOnly(members.subList(1, 7));
        assertThat(outsider.answer(new Action.Promote("s3", 1)).record()).isEqualTo(granted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutsiderGetsPastAnAttachThatFourMembersDefer(boolean outbid) {
        leaveADeferredAttachOpen();
        if (outbid) {
            cluster.plant(
                    members.subList(3, 7),
                    Consensus.PREPARE,
                    new Prepare(cluster.cell, 1, new Ballot(9, 2), 1, null, null));
        }
        Guarded.Party outsider = cluster.server("s3");
        outsider.reachOnly(members.subList(0, 6));
        assertThat(outsider.run("v0", Request.of(Transaction.READ, 10 * SECOND)))
                .isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void andSoDoesAReader() {
        leaveADeferredAttachOpen();
        reader.reachOnly(members.subList(0, 6));
        Outcome read = reader.run("v0", Request.of(Transaction.READ, 30 * SECOND));
        KnownBug.expect(
                "outsider-stuck-on-deferred-attach",
                "NO_MAJORITY",
                () -> assertThat(read).isInstanceOf(Outcome.Answered.class));
    }

    private void leaveADeferredAttachOpen() {
        var notice = new Batch(members.subList(3, 7).stream()
                .map(node -> new Command(
                        BarNotice.newId(List.of(node), cluster.first, new Random(node)), 1, Transaction.REFUSAL))
                .toList());
        cluster.plant(members, Consensus.DECIDE, new Decision(cluster.cell, 1, notice));
        cluster.plant(members, Consensus.ACCEPT, new Accept(cluster.cell, 2, new Vote(new Ballot(5, 2), OLDER), null));
    }

    @Test
    void aTicketCarriesOneValue() {
        vote(members.subList(0, 1), new Ballot(5, 2), OLDER);
        vote(members.subList(6, 7), new Ballot(6, 2), NEWER);
        Ticket ticket = requireNonNull(ticketWithin(SECOND));
        List<Word> words = wordsFor(ticket);
        assertThat(isCast(leader, new Choice(ticket, words.subList(0, 4), OLDER)))
                .isTrue();
        assertThat(isCast(leader, new Choice(ticket, words.subList(3, 7), NEWER)))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void readersThatReachOtherMajoritiesAllReadOneRecord(int seed) {
        var random = new Random(seed);
        vote(members.subList(0, 3), new Ballot(5, 2), OLDER);
        vote(members.subList(4, 7), new Ballot(6, 2), NEWER);
        cluster.plant(members, Consensus.PREPARE, new Prepare(cluster.cell, 0, new Ballot(9, 2), 1, null, null));
        var outcomes = new ArrayList<Outcome>();
        for (int i = 0; i < 4; i++) {
            var reached = new ArrayList<>(members);
            Collections.shuffle(reached, random);
            Guarded.Party host = cluster.reader();
            host.reachOnly(reached.subList(0, 4 + random.nextInt(4)));
            host.volumes.submit("v0", Request.of(Transaction.READ, 10 * SECOND), outcomes::add);
        }
        cluster.pool.clock.runFor(11 * SECOND);
        assertThat(outcomes).hasSize(4).allMatch(Outcome.Answered.class::isInstance);
        var records = new HashSet<VolumeRecord>();
        outcomes.forEach(
                outcome -> records.add(((Outcome.Answered) outcome).result().record()));
        assertThat(records)
                .containsExactly(cluster.server("s0").answer(Transaction.READ).record());
    }

    @Test
    void aReaderAtARoundTripOf490MsIsAnswered() {
        assertThat(readFrom(490 * MS)).isInstanceOf(Outcome.Answered.class);
    }

    /** Two round trips do not fit into the life of a first ticket. */
    @ParameterizedTest
    @ValueSource(ints = {510, 900, 1_200})
    void andOneThatIsFarther(int roundTripMs) {
        assertThat(readFrom(roundTripMs * MS)).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void andOneAtFourSeconds() {
        expectNoAnswer(readFrom(4 * SECOND, 300 * SECOND));
    }

    @Test
    void andOneWhoseOpenVoteNamesABarredServer() {
        cluster.pool.network.heal();
        leaveAVoteOpen();
        cluster.pool.change(new RosterChange().barServer("s2", true));
        cluster.cutNodesFromEachOther();
        expectNoAnswer(reader.run("v0", Request.of(Transaction.READ, 30 * SECOND)));
    }

    private static void expectNoAnswer(Outcome read) {
        KnownBug.expect(
                "reader-needs-members-to-meet",
                "NO_MAJORITY",
                () -> assertThat(read).isInstanceOf(Outcome.Answered.class));
    }

    @Test
    void aReaderIsAnsweredWhileMembersSignWithDifferentKeys() {
        for (int i = 0; i < members.size(); i++) {
            cluster.pool.at(members.get(i)).node().access().use(cluster::nowSeconds, new OneOfTwoKeys(i % 2));
        }
        reader.reachOnly(members.subList(0, 6));
        assertThat(readFrom(2 * MS)).isInstanceOf(Outcome.Answered.class);
    }

    private record OneOfTwoKeys(int active) implements Signer {
        @Override
        public Bytes sign(byte[] message) {
            return Bytes.utf8(active + " " + Arrays.hashCode(message));
        }

        @Override
        public boolean verifies(byte[] message, Bytes signature) {
            return signature.equals(sign(message)) || signature.equals(new OneOfTwoKeys(1 - active).sign(message));
        }
    }

    @Test
    void hoardedTicketsHoldOffNoPromote() {
        assertThat(besideHoardedTickets("s1", new Action.Promote("s1", 1))).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void norAWriter() {
        assertThat(besideHoardedTickets("s0", PUT)).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void leadersThatDrawTheSameBitsHaveDifferentBallots() {
        var top = new Ballot(Ballot.FIRST_DURABLE_ROUND, Ballot.TOP_LIGHT.random());
        for (Ballot promised : List.of(Ballot.TAKEOVER, new Ballot(5, 1).lifted(), top)) {
            assertThat(IntStream.range(0, 7).mapToObj(seat -> promised.justAbove(seat, new Random(1))))
                    .doesNotHaveDuplicates()
                    .allMatch(ballot -> ballot.outranks(promised) && !ballot.isLight() && !ballot.isUrgent());
        }
    }

    private Outcome readFrom(long roundTripNs) {
        return readFrom(roundTripNs, 30 * SECOND);
    }

    private Outcome readFrom(long roundTripNs, long timeoutNs) {
        leaveAVoteOpen();
        cluster.pool.network.distance(reader.id, roundTripNs / 2);
        return reader.run("v0", Request.of(Transaction.READ, timeoutNs));
    }

    private void leaveAVoteOpen() {
        vote(members.subList(0, 3), new Ballot(5, 2), OLDER);
        vote(members.subList(3, 4), new Ballot(6, 2), OLDER);
        cluster.plant(members, Consensus.PREPARE, new Prepare(cluster.cell, 0, new Ballot(9, 2), 1, null, null));
    }

    /**
     * The reader shows each ticket only to the leader, so the next is higher. Later it shows them to the others,
     * which are all that the server reaches. A writer's round is its wait in ms, so the first 200 would be too low at a round each.
     */
    private Outcome besideHoardedTickets(String name, Action action) {
        vote(members.subList(0, 3), new Ballot(5, 2), batchOf(PUT));
        var hoard = new ArrayList<Ticket>();
        while (hoard.size() < 250) {
            Ticket ticket = requireNonNull(ticketWithin(SECOND));
            assertThat(ask(leader, LedRound.PROMISE, ticket, SECOND)).isNotNull();
            hoard.add(ticket);
            cluster.pool.clock.runFor(SECOND);
        }
        long delayNs = 0;
        for (Ticket ticket : hoard.subList(200, 250)) {
            cluster.pool.clock.after(
                    delayNs, () -> reader.rpc.tell(members, LedRound.PROMISE, Priority.CLIENT, ticket));
            delayNs += 4 * MS;
        }
        Guarded.Party server = cluster.server(name);
        server.reachOnly(members.subList(1, 7));
        return server.run("v0", Request.of(action, 200 * MS));
    }

    private void vote(List<Integer> voters, Ballot ballot, Batch value) {
        cluster.plant(voters, Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(ballot, value), null));
    }

    private @Nullable Ticket ticketWithin(long timeoutNs) {
        return ask(leader, LedRound.LEAD, new Attestation.Request(cluster.cell), timeoutNs);
    }

    private List<Word> wordsFor(Ticket ticket) {
        return members.stream()
                .map(member -> requireNonNull(ask(member, LedRound.PROMISE, ticket, SECOND)))
                .map(Promise::word)
                .toList();
    }

    private boolean isCast(int member, Choice choice) {
        return ask(member, LedRound.VOTE, choice, SECOND / 25) != null;
    }

    private <Q extends Writable, R extends Writable> @Nullable R ask(
            int node, Method<Q, R> method, Q request, long timeoutNs) {
        return cluster.pool
                .await((Consumer<Optional<R>> done) -> reader.rpc.ask(
                        List.of(node),
                        method,
                        Priority.CLIENT,
                        request,
                        timeoutNs,
                        reply -> done.accept(Optional.ofNullable(reply))))
                .orElse(null);
    }
}
