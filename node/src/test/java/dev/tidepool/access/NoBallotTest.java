package dev.tidepool.access;

import static dev.tidepool.access.Guarded.batchOf;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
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
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.Seeds;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Callers with no copy, which get no ballot, meet a dead writer's open slot while no node reaches another. */
class NoBallotTest {
    private static final Batch OLDER = batchOf(new Action.Attach("s0", 1, "s2"));
    private static final Batch NEWER = batchOf(new Action.Attach("s0", 1, "s3"));

    private final Guarded cluster = new Guarded(1);
    private final List<Integer> members = cluster.members;
    private final Guarded.Party reader = cluster.reader();

    NoBallotTest() {
        cluster.cutNodesFromEachOther();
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
        Outcome read = outsider.run("v0", Request.of(Transaction.READ, 10 * SECOND));
        assertThat(read).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void andSoDoesAReader() {
        leaveADeferredAttachOpen();
        reader.reachOnly(members.subList(0, 6));
        Outcome read = reader.run("v0", Request.of(Transaction.READ, 30 * SECOND));
        assertThat(read).isInstanceOf(Outcome.Answered.class);
    }

    private void leaveADeferredAttachOpen() {
        var notice = new Batch(members.subList(3, 7).stream()
                .map(node -> new Command(
                        BarNotice.newId(List.of(node), cluster.first, new Random(node)), 1, Transaction.REFUSAL))
                .toList());
        cluster.plant(members, Consensus.DECIDE, new Decision(cluster.cell, 1, notice));
        cluster.plant(members, Consensus.ACCEPT, new Accept(cluster.cell, 2, new Vote(new Ballot(5, 2), OLDER), null));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void readersThatReachOtherMajoritiesAllReadOneRecord(int seed) {
        var random = new Random(Seeds.shifted(seed));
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

    @ParameterizedTest
    @ValueSource(ints = {2, 490, 510, 900, 1_200})
    void aReaderThatNeedsABallotIsAnswered(int roundTripMs) {
        leaveAVoteOpen();
        cluster.pool.network.distance(reader.id, roundTripMs * MS / 2);
        assertThat(reader.run("v0", Request.of(Transaction.READ, 30 * SECOND)))
                .isInstanceOfSatisfying(
                        Outcome.Answered.class,
                        read -> assertThat(read.result().record())
                                .isEqualTo(cluster.server("s0")
                                        .answer(Transaction.READ)
                                        .record()));
    }

    @Test
    void soIsOneAtFourSeconds() {
        leaveAVoteOpen();
        cluster.pool.network.distance(reader.id, 2 * SECOND);
        assertThat(reader.run("v0", Request.of(Transaction.READ, 300 * SECOND))).isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void soIsOneWhoseOpenVoteNamesABarredServer() {
        cluster.pool.network.heal();
        leaveAVoteOpen();
        cluster.pool.change(new RosterChange().barServer("s2", true));
        cluster.cutNodesFromEachOther();
        assertThat(reader.run("v0", Request.of(Transaction.READ, 30 * SECOND))).isInstanceOf(Outcome.Answered.class);
    }

    /** A caller of 0.6.0 asks a member to lead a round for it with these three methods. */
    @ParameterizedTest
    @ValueSource(ints = {121, 122, 123})
    void aRequestForALedRoundIsNotUnderstoodAndChangesNothing(int code) {
        leaveAVoteOpen();
        List<String> before = cluster.stored(cluster.cell);
        var method = new Method<>(code, "led", in -> new Attestation.Request(in.int64()), Nothing::read);
        String heard = cluster.pool.await(done -> reader.rpc.askOrElse(
                members.get(0),
                method,
                Priority.CLIENT,
                new Attestation.Request(cluster.cell),
                3 * SECOND,
                reply -> done.accept("reply " + reply),
                () -> done.accept("not understood")));
        assertThat(heard).isEqualTo("not understood");
        assertThat(cluster.stored(cluster.cell)).isEqualTo(before);
    }

    private void leaveAVoteOpen() {
        vote(members.subList(0, 3), new Ballot(5, 2), OLDER);
        vote(members.subList(3, 4), new Ballot(6, 2), OLDER);
        cluster.plant(members, Consensus.PREPARE, new Prepare(cluster.cell, 0, new Ballot(9, 2), 1, null, null));
    }

    private void vote(List<Integer> voters, Ballot ballot, Batch value) {
        cluster.plant(voters, Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(ballot, value), null));
    }
}
