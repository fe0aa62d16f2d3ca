package dev.tidepool.access;

import static dev.tidepool.access.Guarded.batchOf;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Proof;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Request;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.legacy.Word;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At protocol level 6, a holder keeps the members' signed words, and shows them as it likes. No node reaches another. */
class ForgedProofTest {
    private static final Ballot LOW = new Ballot(5, 2);
    private static final Ballot HIGH = new Ballot(9, 2);
    private static final Batch OWN = batchOf(new Action.Promote("s0", 1));
    private static final Batch PEERS = batchOf(new Action.Promote("s1", 1));

    private Guarded cluster = cutApart(1);
    private Rpc rogue = cluster.server("s0").rpc;
    private final List<Integer> members = cluster.members;

    @Test
    void aVoteNeedsAQuorumsEndorsementsOfThatValueAndBallot() {
        var vote = new Vote(LOW, OWN);
        List<Attestation> words = askForVotes(members, vote, List.of());
        for (List<Attestation> wrong : tooFewOf(words)) {
            askForVotes(members, vote, wrong);
        }
        askForVotes(members, new Vote(LOW, PEERS), words);
        askForVotes(members, new Vote(HIGH, OWN), words);
        assertThat(votes()).isEmpty();

        askForVotes(members, new Vote(HIGH, OWN), askForVotes(members, new Vote(HIGH, OWN), List.of()));
        assertThat(votes()).containsExactly(new Vote(HIGH, OWN));
    }

    @Test
    void aDecisionNeedsAQuorumsVotesForThatValue() {
        var vote = new Vote(LOW, OWN);
        List<Attestation> endorsements = askForVotes(members, vote, List.of());
        List<Attestation> votes = askForVotes(members, vote, endorsements);
        tooFewOf(votes).forEach(wrong -> announce(members, 1, OWN, wrong));
        announce(members, 1, OWN, endorsements);
        announce(members, 1, PEERS, votes);
        assertThat(states()).containsExactly(cluster.first);

        announce(members, 1, OWN, votes);
        announce(members, 2, OWN, votes);
        assertThat(states()).containsExactly(OWN.applyTo(cluster.first));
    }

    @Test
    void endorsementsThatShowAnotherValuesVoteAllowNothing() {
        cluster.plant(members.subList(0, 4), Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(LOW, PEERS), null));
        var vote = new Vote(HIGH, OWN);
        askForVotes(members, vote, askForVotes(members, vote, List.of()));
        assertThat(votes()).containsExactly(new Vote(LOW, PEERS));
    }

    @Test
    void aKeyHoldersPromiseIsNeverEndorsed() {
        cluster.plant(members, Consensus.PREPARE, prepare(LOW));
        var vote = new Vote(LOW, OWN);
        askForVotes(members, vote, askForVotes(members, vote, List.of()));
        assertThat(votes()).isEmpty();
    }

    /** The holder has read the ballot at one member, and is quicker than its owner at the others. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyHolderGetsNoPromiseForABallotThatAHolderHasUsed(boolean restart) {
        List<Integer> taken = members.subList(0, 4);
        var durable = LOW.lifted();
        askForVotes(taken, new Vote(durable, OWN), List.of());
        if (restart) {
            taken.forEach(this::restart);
        }
        assertThat(cluster.ask(cluster.pool.client, taken, Consensus.PREPARE, prepare(durable)))
                .hasSize(4)
                .allMatch(reply -> reply.promised().outranks(durable));
    }

    @Test
    void norForItsLiftedBallot() {
        askForVotes(members, new Vote(LOW.lifted(), OWN), List.of());
        var urgent = new Prepare(cluster.cell, 0, LOW, 1, null, null, true);
        assertThat(cluster.ask(cluster.pool.client, members, Consensus.PREPARE, urgent))
                .hasSize(7)
                .allMatch(reply -> reply.promised().outranks(LOW.lifted()));
    }

    @Test
    void aRestartedMemberEndorsesNoSecondValue() {
        Ballot durable = LOW.lifted();
        askForVotes(members, new Vote(durable, OWN), List.of());
        members.forEach(this::restart);
        var second = new Vote(durable, PEERS);
        List<Attestation> words = askForVotes(members, second, List.of());
        askForVotes(members, second, words);
        assertThat(words).hasSize(7);
        assertThat(votes()).isEmpty();
    }

    /** The snapshot is too recent for the member's witnesses to find it old. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoteThatASnapshotHasUndoneProvesNothing(boolean outOfTouch) {
        Pool pool = cluster.pool;
        pool.network.heal();
        pool.change(new RosterChange().stopRepair(true));
        pool.clock.runFor(5 * SECOND);
        var vote = new Vote(LOW.lifted(), OWN);
        List<Attestation> endorsements = askForVotes(members, vote, List.of());
        int restored = members.get(0);
        if (outOfTouch) {
            pool.network.cut(from -> from == restored, to -> to >= 0);
            pool.clock.runFor(2 * SECOND);
        }
        var image = pool.storage(restored).disk().snapshot();
        var votes = new ArrayList<>(askForVotes(List.of(restored), vote, endorsements));
        pool.losePower(restored);
        pool.storage(restored).disk().restore(image);
        pool.network.heal();
        pool.start(restored);
        pool.clock.runFor(10 * SECOND);

        cluster.cutNodesFromEachOther();
        Guarded.Party peer = cluster.server("s1");
        peer.reachOnly(members.subList(0, 4));
        assertThat(peer.answer(new Action.Promote("s1", 1)).record().primary()).isEqualTo("s1");
        votes.addAll(askForVotes(members.subList(4, 7), vote, endorsements));
        assertThat(votes).hasSize(4);
        announce(members.subList(4, 7), 1, OWN, votes);
        assertThat(states()).doesNotContain(OWN.applyTo(cluster.first));
    }

    /** Members restart meanwhile, and the peer tries to promote. */
    @Test
    void noUseOfHoardedWordsDecidesASlotTwice() {
        var winners = new HashSet<String>();
        for (int seed = 0; seed < Integer.getInteger("rogue.seeds", 12); seed++) {
            cluster = cutApart(seed);
            rogue = cluster.server("s0").rpc;
            var random = new Random(seed);
            var hoards = new HashMap<Vote, Map<Integer, Attestation>>();
            var byBallot = new HashMap<Ballot, Batch>();
            var records = new HashSet<String>();
            for (int step = 0; step < 300; step++) {
                misbehave(random, step, hoards);
                for (int node : cluster.members) {
                    CellState state = stateAt(node);
                    Vote vote = voteAt(node);
                    if (vote != null) {
                        assertThat(byBallot.computeIfAbsent(vote.ballot(), first -> vote.value()))
                                .isEqualTo(vote.value());
                    }
                    if (state.record().epoch() == 2) {
                        records.add(state.record().primary());
                    }
                }
            }
            assertThat(records).as("the primaries of epoch 2 on seed %d", seed).hasSizeLessThan(2);
            winners.addAll(records);
        }
        assertThat(winners).containsExactlyInAnyOrder("s0", "s1");
    }

    private void misbehave(Random random, int step, Map<Vote, Map<Integer, Attestation>> hoards) {
        var some = new ArrayList<>(cluster.members);
        Collections.shuffle(some, random);
        List<Integer> to = some.subList(0, 1 + random.nextInt(4));
        var ballot = new Ballot(Ballot.FIRST_DURABLE_ROUND + step / 30 + random.nextInt(2), 2);
        var vote = new Vote(ballot, random.nextBoolean() ? OWN : PEERS);
        Map<Integer, Attestation> hoard = hoards.computeIfAbsent(vote, first -> new HashMap<>());
        List<Attestation> words = List.copyOf(hoard.values());
        int draw = random.nextInt(100);
        if (draw < 60) {
            askForVotes(to, vote, words).forEach(word -> hoard.put(nodeOf(word), word));
        } else if (draw < 75) {
            announce(to, 1, random.nextBoolean() ? OWN : PEERS, words);
        } else if (draw < 88) {
            cluster.ask(rogue, some.subList(3, 7), OldMethods.ATTEST, new Attestation.Request(cluster.cell))
                    .forEach(word -> cluster.ask(rogue, to, OldMethods.RELAY, word));
        } else if (draw < 92) {
            CellState forged = vote.value().applyTo(cluster.first);
            cluster.ask(rogue, to, Consensus.PREPARE, new Prepare(cluster.cell, 1, ballot, 2, null, forged));
        } else if (draw < 99) {
            restart(to.get(0));
        } else {
            Guarded.Party peer = cluster.server("s1");
            peer.reachOnly(some.subList(0, 4));
            peer.volumes.submit("v0", Request.of(new Action.Promote("s1", 1), 50 * MS), outcome -> {});
        }
    }

    private static Guarded cutApart(long seed) {
        var cluster = Guarded.withOldCallers(seed);
        cluster.cutNodesFromEachOther();
        return cluster;
    }

    /** Three words, one word four times, and three with one that is made up. */
    private static List<List<Attestation>> tooFewOf(List<Attestation> words) {
        var padded = new ArrayList<>(words.subList(0, 3));
        padded.add(new Attestation(words.get(3).content(), Bytes.utf8("forged")));
        return List.of(words.subList(0, 3), Collections.nCopies(4, words.get(0)), padded);
    }

    private static int nodeOf(Attestation word) {
        return Objects.requireNonNull(Word.in(word).reply().seat()).node();
    }

    private Prepare prepare(Ballot ballot) {
        return new Prepare(cluster.cell, 0, ballot, 1, null, null);
    }

    private List<Attestation> askForVotes(List<Integer> nodes, Vote vote, List<Attestation> words) {
        return cluster
                .ask(rogue, nodes, Consensus.ACCEPT, new Accept(cluster.cell, 1, vote, null, new Proof(words)))
                .stream()
                .map(AcceptorState::word)
                .filter(Objects::nonNull)
                .toList();
    }

    private void announce(List<Integer> nodes, long slot, Batch value, List<Attestation> words) {
        cluster.ask(rogue, nodes, Consensus.DECIDE, new Decision(cluster.cell, slot, value, new Proof(words)));
    }

    private void restart(int node) {
        cluster.pool.kill(node);
        cluster.pool.start(node);
        cluster.pool.clock.runFor(3 * SECOND);
    }

    private CellState stateAt(int node) {
        return Objects.requireNonNull(cluster.pool.at(node).node().replicas().state(cluster.cell));
    }

    private @Nullable Vote voteAt(int node) {
        return cluster.pool.at(node).node().replicas().pledge(cluster.first).vote();
    }

    private Set<Vote> votes() {
        return Set.copyOf(
                members.stream().map(this::voteAt).filter(Objects::nonNull).toList());
    }

    private Set<CellState> states() {
        return Set.copyOf(members.stream().map(this::stateAt).toList());
    }
}
