package dev.tidepool.access;

import static dev.tidepool.access.Guarded.batchOf;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Attestation;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Parcel;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Proof;
import dev.tidepool.consensus.Vote;
import dev.tidepool.legacy.OldMethods;
import dev.tidepool.legacy.TakeoverClaim;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The messages of an honest agent of 0.8.0, sent by hand at protocol level 6. {@link ForgedProofTest} has the dishonest
 * one, and testing/interop/upgrade the real one.
 */
class OldAgentsTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Ballot OWN = new Ballot(70_000, 3);
    private static final Ballot DEAD = new Ballot(5, 2);
    private static final Batch PUT = batchOf(Transaction.put("s0", 1, KEY, KEY));
    private static final Batch ATTACH_S3 = batchOf(new Action.Attach("s0", 1, "s3"));

    private final Guarded cluster = Guarded.withOldCallers(1);
    private final List<Integer> members = cluster.members;
    private final long cell = cluster.cell;
    private final Rpc primary = cluster.server("s0").rpc;

    @Test
    void aSecondaryTakesOverInOneRoundTripAndGetsNoKeys() {
        cluster.server("s0").answer(Transaction.put("s0", 1, KEY, Bytes.utf8("v".repeat(7_000))));
        cluster.pool.clock.runFor(SECOND);
        cluster.cutNodesFromEachOther();
        Rpc secondary = cluster.server("s1").rpc;

        assertThat(cluster.ask(secondary, members, Consensus.PREPARE, new Prepare(cell, -1, OWN, 1, "s1", null, true)))
                .hasSize(7)
                .allMatch(reply -> Vote.TAKEOVER.equals(reply.vote()) && reply.castTakeover())
                .allMatch(reply -> reply.state().isOutline());
        assertThat(cluster.ask(secondary, members, OldMethods.CLAIM, new TakeoverClaim.Question(cell, 1)))
                .hasSize(7)
                .containsOnly(new TakeoverClaim(2, OWN));
        assertThat(cluster.server("s0").answer(new Action.Promote("s0", 1)))
                .isEqualTo(new Result(Verdict.REFUSED, new VolumeRecord(2, "s1", null), List.of()));
    }

    @Test
    void aPrimaryWritesThroughFourMembersWithNoWordBetweenNodes() {
        cluster.cutNodesFromEachOther();
        List<Integer> four = members.subList(3, 7);
        assertThat(cluster.ask(primary, four, Consensus.PREPARE, new Prepare(cell, 0, OWN, 1, null, null)))
                .extracting(AcceptorState::promised)
                .containsExactly(OWN, OWN, OWN, OWN);

        decide(primary, four, 1, PUT);
        assertThat(slots(four)).containsOnly(1L);
    }

    @Test
    void membersThatHaveRebootedPromiseTheLiftedBallot() {
        members.forEach(cluster.pool::losePower);
        members.forEach(cluster.pool::start);
        cluster.pool.clock.runFor(SECOND);
        assertThat(cluster.ask(primary, members, Consensus.PREPARE, new Prepare(cell, 0, OWN, 1, null, null, true)))
                .hasSize(7)
                .allMatch(reply -> reply.promised().equals(OWN.lifted()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecruitBringsItsAttachToMembersThatMissedIt(boolean fromAReply) {
        cluster.cutNodesFromEachOther();
        cluster.plant(members.subList(0, 4), Consensus.DECIDE, new Decision(cell, 1, ATTACH_S3));
        List<Integer> knows = members.subList(3, 4);
        List<Integer> behind = members.subList(4, 7);
        Rpc recruit = cluster.server("s3").rpc;
        var bid = new Prepare(cell, 1, OWN, 2, null, ATTACH_S3.applyTo(cluster.first));
        assertThat(cluster.ask(recruit, behind, Consensus.PREPARE, bid)).allMatch(reply -> reply.slot() == 0);

        AcceptorState read = cluster.ask(
                        recruit, knows, Consensus.PREPARE, new Prepare(cell, -1, Ballot.NONE, 0, null, null))
                .get(0);
        Attestation signed = fromAReply
                ? new Attestation(Bytes.wrap(Attestation.contentOf(read.state())), read.stateSignature())
                : cluster.ask(recruit, knows, OldMethods.ATTEST, new Attestation.Request(cell))
                        .get(0);
        cluster.ask(recruit, behind, OldMethods.RELAY, signed);

        assertThat(cluster.ask(recruit, behind, Consensus.PREPARE, bid))
                .extracting(AcceptorState::promised)
                .containsExactly(OWN, OWN, OWN);
    }

    /** A caller that has only one voter's word left cannot prove the slot, so the members decide it again. */
    @Test
    void membersInReachCloseASlotThatNoneOfThemHasLearned() {
        cluster.cutNodesFromEachOther();
        cluster.plant(members.subList(0, 4), Consensus.ACCEPT, new Accept(cell, 1, new Vote(DEAD, PUT), null));
        List<Integer> four = members.subList(3, 7);
        cluster.plant(members.subList(4, 7), Consensus.PREPARE, new Prepare(cell, 0, new Ballot(9, 2), 1, null, null));

        for (int exchange = 0; exchange < 6 && slots(four).contains(0L); exchange++) {
            cluster.ask(
                    primary, four, Consensus.PREPARE, new Prepare(cell, 1, OWN, 1, null, PUT.applyTo(cluster.first)));
            cluster.ask(primary, four, OldMethods.ATTEST, new Attestation.Request(cell))
                    .forEach(word -> cluster.ask(primary, four, OldMethods.RELAY, word));
        }
        assertThat(slots(four)).containsOnly(1L);
        assertThat(cluster.pool.newest(cell).keys().get(KEY)).isEqualTo(KEY);
    }

    @Test
    void membersProveToEachOtherADecisionThatComesWithNoProof() {
        cluster.plant(members, Consensus.ACCEPT, new Accept(cell, 1, new Vote(DEAD, PUT), null));
        cluster.pool.network.cutMethod(Consensus.PREPARE.code()); // No node can find it out by a read.
        cluster.ask(primary, members, Consensus.DECIDE, new Decision(cell, 1, PUT));
        assertThat(slots(members)).containsOnly(1L);
    }

    @Test
    void aMemberFinishesASlotForAReaderThatWouldNeedABallot() {
        leaveASlotThatNeedsABallot();
        cluster.ask(cluster.reader().rpc, members, Consensus.PREPARE, new Prepare(cell, 0, OWN, 1, null, null));
        cluster.pool.within(5 * SECOND, () -> cluster.pool.newest(cell).slot() == 1);
    }

    @Test
    void alsoIfTheReaderMustCarryItsMessages() {
        cluster.cutNodesFromEachOther();
        leaveASlotThatNeedsABallot();
        Rpc reader = cluster.reader().rpc;
        var parcels = new ArrayDeque<Parcel>();
        Rpc.Listener<Parcel> collect = (node, parcel) -> parcels.add(parcel);
        Rpc.Exchange<Parcel, Parcel> deliveries = reader.open(OldMethods.DELIVER, Priority.CLIENT, collect);
        reader.open(OldMethods.FINISH, Priority.CLIENT, collect)
                .send(members.subList(0, 1), new Attestation.Request(cell));

        cluster.pool.within(5 * SECOND, () -> {
            for (Parcel parcel = parcels.poll(); parcel != null; parcel = parcels.poll()) {
                deliveries.send(List.of(parcel.to()), parcel);
            }
            return cluster.pool.newest(cell).slot() == 1;
        });
    }

    /** The cell is not anchored yet, and the caller claims to be of the new release. */
    @Test
    void fromLevel7OnACredentialChangesNothingAndHearsNothing() {
        cluster.pool.change(new RosterChange().stopRepair(true));
        cluster.pool.change(new RosterChange().finishUpgrade());
        cluster.pool.clock.runFor(20 * SECOND);
        assertThat(cluster.pool.newest(cell).isAnchored()).isFalse();
        leaveASlotThatNeedsABallot();
        List<String> before = cluster.stored(cell);
        Rpc secondary = cluster.server("s1").rpc;

        var heard = new ArrayList<Object>();
        heard.addAll(cluster.ask(secondary, members, Consensus.PREPARE, new Prepare(cell, 0, OWN, 1, "s1", null)));
        heard.addAll(cluster.ask(secondary, members, Consensus.ACCEPT, new Accept(cell, 1, new Vote(OWN, PUT), null)));
        heard.addAll(cluster.ask(secondary, members, Consensus.DECIDE, new Decision(cell, 1, ATTACH_S3)));
        heard.addAll(cluster.ask(secondary, members, OldMethods.ATTEST, new Attestation.Request(cell)));
        heard.addAll(cluster.ask(secondary, members, OldMethods.FINISH, new Attestation.Request(cell)));
        cluster.pool.clock.runFor(SECOND);

        assertThat(heard).isEmpty();
        assertThat(cluster.stored(cell)).isEqualTo(before);
    }

    private void leaveASlotThatNeedsABallot() {
        cluster.plant(members.subList(0, 3), Consensus.ACCEPT, new Accept(cell, 1, new Vote(DEAD, PUT), null));
        cluster.plant(
                members.subList(3, 4), Consensus.ACCEPT, new Accept(cell, 1, new Vote(new Ballot(6, 2), PUT), null));
        cluster.plant(members, Consensus.PREPARE, new Prepare(cell, 0, new Ballot(9, 2), 1, null, null));
    }

    /** The value is endorsed, voted for and announced, each time with the words of the step before. */
    private void decide(Rpc caller, List<Integer> nodes, long slot, Batch value) {
        var vote = new Vote(OWN, value);
        Proof endorsed = wordsIn(cluster.ask(caller, nodes, Consensus.ACCEPT, new Accept(cell, slot, vote, null)));
        Proof voted =
                wordsIn(cluster.ask(caller, nodes, Consensus.ACCEPT, new Accept(cell, slot, vote, null, endorsed)));
        cluster.ask(caller, nodes, Consensus.DECIDE, new Decision(cell, slot, value, voted));
    }

    private static Proof wordsIn(List<AcceptorState> replies) {
        return new Proof(replies.stream().map(AcceptorState::word).toList());
    }

    private List<Long> slots(List<Integer> nodes) {
        return nodes.stream()
                .map(node -> cluster.pool.at(node).node().replicas().slot(cell))
                .toList();
    }
}
