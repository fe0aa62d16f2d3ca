package dev.tidepool.access;

import static dev.tidepool.access.Guarded.batchOf;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.BarNotice;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Condition;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.Accept;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.consensus.Decision;
import dev.tidepool.consensus.Prepare;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.env.Claims;
import dev.tidepool.env.Role;
import dev.tidepool.limits.Gauges;
import dev.tidepool.repair.Pool;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.roster.RosterView;
import dev.tidepool.rpc.Denial;
import dev.tidepool.rpc.Priority;
import dev.tidepool.testing.KnownBug;
import dev.tidepool.volumes.Volumes;
import dev.tidepool.wire.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A credential costs a sound server no failover, and a sound reader no answer, that the cluster key would have had. */
class SoundCallersTest {
    private static final Bytes KEY = Bytes.utf8("k");
    private static final Ballot DEAD = new Ballot(5, 2);
    private static final Batch ATTACH_S3 = batchOf(new Action.Attach("s0", 1, "s3"));

    private final Guarded cluster = new Guarded(1);
    private final List<Integer> members = cluster.members;

    @Test
    void copiesFailOverAndAttachAndTheDeposedOneLearnsOfItWithNoDoubtAndNoWordBetweenNodes() {
        cluster.cutNodesFromEachOther();
        Guarded.Party s0 = cluster.server("s0");
        Guarded.Party s1 = cluster.server("s1");
        assertThat(s0.answer(Transaction.put("s0", 1, KEY, KEY)).verdict()).isEqualTo(Verdict.OK);
        assertThat(s1.answer(new Action.Promote("s1", 1)).verdict()).isEqualTo(Verdict.OK);
        assertThat(s1.answer(new Action.Attach("s1", 2, "s3")).verdict()).isEqualTo(Verdict.OK);
        var current = new Result(Verdict.REFUSED, new VolumeRecord(3, "s1", "s3"), List.of());

        assertThat(s0.answer(new Action.Promote("s0", 1))).isEqualTo(current);
        assertThat(s0.answer(Transaction.put("s0", 1, KEY, KEY))).isEqualTo(current);
        assertThat(cluster.reader().answer(Transaction.get(KEY)).values()).containsExactly(KEY);
        assertThat(cluster.server("s3").answer(new Action.Promote("s3", 3)).verdict())
                .isEqualTo(Verdict.OK);
        assertThat(cluster.pool.running.values())
                .allSatisfy(each ->
                        assertThat(each.node().access().refusals().sinceStart()).isEmpty());

        var keyed = new Request(Transaction.put("s0", 1, KEY, KEY), Priority.CLIENT, SECOND, new Request.Key(9, 9));
        assertThat(((Outcome.Answered) s0.run("v0", keyed)).result())
                .isEqualTo(new Result(Verdict.REFUSED, new VolumeRecord(4, "s3", null), List.of()));
    }

    @Test
    void outsidersKeyedWriteIsRefusedOnlyWhereNoOtherTryCouldApply() {
        Function<Action, Outcome> keyed = action ->
                cluster.server("s3").run("v0", new Request(action, Priority.CLIENT, SECOND, new Request.Key(9, 9)));
        for (Action hopeless : List.of(Transaction.put("s3", 1, KEY, KEY), new Action.Promote("s3", 1))) {
            assertThat(((Outcome.Answered) keyed.apply(hopeless)).result().verdict())
                    .isEqualTo(Verdict.REFUSED);
        }
        var byKey = new Transaction(
                List.of(new Condition.EpochIs(1), new Condition.Holds(KEY, KEY)),
                List.of(),
                List.of(new Transaction.Write(KEY, KEY)));
        for (Action open : List.of(Transaction.put("s3", 2, KEY, KEY), byKey)) {
            assertThat(((Outcome.Unknown) keyed.apply(open)).reason()).isEqualTo(Outcome.Reason.FORBIDDEN);
        }
    }

    /** The members must decide the put again, since only one voter is left. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callerFailsOverPastASlotThatNoMemberHasLearned(boolean outbid) {
        cluster.cutNodesFromEachOther();
        Batch put = batchOf(Transaction.put("s0", 1, KEY, KEY));
        cluster.plant(members.subList(0, 4), Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(DEAD, put), null));
        Guarded.Party s0 = cluster.server("s0");
        assertThat(s0.answer(Transaction.get(KEY)).values()).containsExactly(KEY);
        if (outbid) {
            cluster.plant(
                    members.subList(4, 7),
                    Consensus.PREPARE,
                    new Prepare(cluster.cell, 0, new Ballot(9, 2), 1, null, null));
        }
        s0.reachOnly(members.subList(3, 7));
        assertThat(s0.answer(new Action.Promote("s0", 1)).record()).isEqualTo(new VolumeRecord(2, "s0", null));
    }

    /** The three that missed the attach have had a notice of a bar, so they defer it when the slot is decided again. */
    @Test
    void soDoesItPastAnAttachThatMembersDefer() {
        var held = new Guarded(new Pool(1, 10, 4, 1, 2));
        held.cutNodesFromEachOther();
        var random = new SplittableRandom(1);
        var notice = new Batch(held.members.subList(4, 7).stream()
                .map(node -> new Command(BarNotice.newId(List.of(node), held.first, random), 1, Transaction.REFUSAL))
                .toList());
        held.plant(held.members, Consensus.DECIDE, new Decision(held.cell, 1, notice));
        held.plant(
                held.members.subList(0, 4),
                Consensus.ACCEPT,
                new Accept(held.cell, 2, new Vote(DEAD, ATTACH_S3), null));
        Guarded.Party s0 = held.server("s0");
        assertThat(s0.answer(Transaction.READ).record().secondary()).isEqualTo("s3");

        s0.reachOnly(held.members.subList(3, 7));
        assertThat(s0.run("v0", Request.of(new Action.Promote("s0", 2), 60 * SECOND)))
                .isInstanceOf(Outcome.Answered.class);
    }

    @Test
    void primarySwitchesOver() {
        assertThat(cluster.server("s0").answer(new Action.Switchover("s0", 1)).record())
                .isEqualTo(new VolumeRecord(3, "s1", "s0"));
    }

    @Test
    void newCopyFailsOverThroughThreeMembersThatMissedItsAttach() {
        cluster.plant(
                members.subList(0, 4), Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(DEAD, ATTACH_S3), null));
        cluster.plant(members.subList(0, 4), Consensus.DECIDE, new Decision(cluster.cell, 1, ATTACH_S3));
        promotesThroughTheLastFour("s3", 2);
    }

    @Test
    void newCopyFailsOverWhenItsAttachIsOnlyAVoteOnOneMemberInReach() {
        cluster.plant(
                members.subList(0, 4), Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(DEAD, ATTACH_S3), null));
        promotesThroughTheLastFour("s3", 2);
    }

    @Test
    void serverThatWasAttachedAndPromotedInOneSlotWritesAtOnce() {
        var both = new Batch(List.of(
                new Command(77, 1, new Action.Attach("s0", 1, "s3")), new Command(78, 1, new Action.Promote("s3", 2))));
        cluster.cutNodesFromEachOther();
        cluster.plant(members, Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(DEAD, both), null));
        long startNs = cluster.pool.clock.nowNs();
        assertThat(cluster.server("s3")
                        .answer(Transaction.put("s3", 3, KEY, KEY))
                        .verdict())
                .isEqualTo(Verdict.OK);
        cluster.assertNoWaitSince(startNs);
    }

    @Test
    void copyFinishesAChangeOfSeatsThatRepairLeftOpenAndFailsOver() {
        var next = new Membership(
                1 + cluster.first.generation(), cluster.first.membership().seats());
        var vote = new Vote(DEAD, new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Reseat(next)))));
        cluster.plant(members.subList(3, 4), Consensus.ACCEPT, new Accept(cluster.cell, 1, vote, null));
        promotesThroughTheLastFour("s1", 1);
        assertThat(cluster.pool.newest(cluster.cell).membership()).isEqualTo(next);
    }

    @Test
    void copyFailsOverThoughTheOnlyVoterForAChangeOfSeatsDiesOnceItHasPromised() {
        var next = new Membership(
                1 + cluster.first.generation(), cluster.first.membership().seats());
        var vote = new Vote(DEAD, new Batch(List.of(new Command(Command.ANONYMOUS, 0, new Action.Reseat(next)))));
        int voter = members.get(0);
        cluster.plant(List.of(voter), Consensus.ACCEPT, new Accept(cluster.cell, 1, vote, null));
        cluster.cutNodesFromEachOther();
        Guarded.Party s0 = cluster.server("s0");
        cluster.pool.network.delay(SECOND / 100, SECOND / 100);
        members.subList(1, 7).forEach(node -> cluster.pool.network.distance(node, SECOND / 1000));
        cluster.pool.clock.after(SECOND / 70, () -> cluster.pool.kill(voter));

        assertThat(s0.answer(new Action.Promote("s0", 1)).record()).isEqualTo(new VolumeRecord(2, "s0", null));
    }

    @Test
    void copyCatchesUpMembersThatMissedAChangeOfSeats() {
        var next = new Membership(
                1 + cluster.first.generation(), cluster.first.membership().seats());
        cluster.cutNodesFromEachOther();
        cluster.plant(
                members.subList(0, 4),
                Consensus.DECIDE,
                new Decision(cluster.cell, 1, batchOf(new Action.Reseat(next))));
        promotesThroughTheLastFour("s1", 1);
    }

    @Test
    void readerFinishesADeadWritersSlotWithNoWordBetweenNodes() {
        cluster.cutNodesFromEachOther();
        cluster.plant(
                members.subList(0, 4), Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(DEAD, ATTACH_S3), null));
        Guarded.Party host = cluster.reader();
        host.reachOnly(members.subList(3, 7));
        assertThat(host.answer(Transaction.READ).record().secondary()).isEqualTo("s3");
    }

    @Test
    void membersFinishASlotForAReaderThatWouldNeedABallot() {
        leaveASlotThatNeedsABallot();
        assertThat(cluster.reader().answer(Transaction.READ).record().secondary())
                .isEqualTo("s3");
    }

    @Test
    void recruitFailsOverThroughAFullMemberThatMissedItsAttach() {
        List<Integer> members = cluster.members;
        int full = members.get(0);
        cluster.pool.at(full).node().limits().measured(new Gauges(1L << 30, 1, 1, 100));
        Guarded.Party primary = cluster.server("s0");
        cluster.pool.network.isolate(node -> node == full);
        primary.answer(Transaction.put("s0", 1, Bytes.utf8("k"), Bytes.utf8("x".repeat(200))));
        cluster.pool.network.heal();
        primary.answer(new Action.Attach("s0", 1, "s3"));
        cluster.pool.clock.runFor(SECOND);
        assertThat(cluster.pool.at(full).node().replicas().state(cluster.cell)).isEqualTo(cluster.first);

        Guarded.Party recruit = cluster.server("s3");
        recruit.reachOnly(members.subList(0, 4));
        cluster.cutNodesFromEachOther();
        assertThat(recruit.answer(new Action.Promote("s3", 2)).record().primary())
                .isEqualTo("s3");
    }

    @Test
    void secondaryThatCannotHearDoesNotDeposeItsPrimary() {
        Guarded.Party deaf = cluster.server("s1");
        cluster.pool.network.cut(from -> true, to -> to == deaf.id);
        assertThat(deaf.run(new Action.Promote("s1", 1))).isInstanceOf(Outcome.Unknown.class);

        String primary = cluster.server("s0")
                .answer(new Action.Promote("s0", 1))
                .record()
                .primary();
        KnownBug.expect(
                "deaf-secondary-takes-over", "s1", () -> assertThat(primary).isEqualTo("s0"));
    }

    @Test
    void readerThatWouldNeedABallotIsAnsweredWithNoWordBetweenNodes() {
        cluster.cutNodesFromEachOther();
        leaveASlotThatNeedsABallot();
        assertThat(cluster.reader().answer(Transaction.READ).record().secondary())
                .isEqualTo("s3");
    }

    private void leaveASlotThatNeedsABallot() {
        cluster.plant(
                members.subList(0, 3), Consensus.ACCEPT, new Accept(cluster.cell, 1, new Vote(DEAD, ATTACH_S3), null));
        cluster.plant(
                members.subList(3, 4),
                Consensus.ACCEPT,
                new Accept(cluster.cell, 1, new Vote(new Ballot(6, 2), ATTACH_S3), null));
        cluster.plant(members, Consensus.PREPARE, new Prepare(cluster.cell, 0, new Ballot(9, 2), 1, null, null));
    }

    @Test
    void whatACredentialMayNotDoIsSaidAtOnce() {
        long startNs = cluster.pool.clock.nowNs();
        Action cas = Transaction.cas(KEY, Bytes.EMPTY, KEY);
        assertThat(List.of(
                        cluster.reader().run(cas),
                        cluster.server("s3").run(cas),
                        cluster.server("s0").run(new Action.Delete()),
                        cluster.server("s0").run(new Action.Promote("s1", 1))))
                .allSatisfy(outcome -> assertThat(reasonOf(outcome)).isEqualTo(Outcome.Reason.FORBIDDEN));
        assertThat(cluster.pool.clock.nowNs() - startNs).isLessThan(SECOND / 10);
        assertThat(cluster.server("s1").answer(cas).verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void readerWaitsForAnotherToFinishADeletion() {
        cluster.pool.answer(0, new Action.Delete());
        Volumes operator = cluster.pool.at(members.get(0)).node().volumes();
        cluster.pool.clock.after(
                SECOND, () -> operator.submit("v0", Request.of(Transaction.READ, SECOND), outcome -> {}));
        assertThat(reasonOf(cluster.reader().run(Transaction.READ))).isEqualTo(Outcome.Reason.GONE);
    }

    @Test
    void credentialHasADeadDeletersWorkFinished() {
        cluster.pool.change(new RosterChange().stopRepair(true));
        cluster.pool.answer(0, new Action.Delete());
        assertThat(reasonOf(cluster.reader().run(Transaction.READ))).isEqualTo(Outcome.Reason.GONE);
        assertThat(reasonOf(cluster.server("s1").run(new Action.Promote("s1", 1))))
                .isEqualTo(Outcome.Reason.GONE);
    }

    @Test
    void credentialCannotHaveALiveVolumeBuried() {
        CellState live = cluster.pool.newest(cluster.cell);
        var forged = new CellState(
                live.cell(),
                live.slot() + 1,
                live.membership(),
                live.name(),
                live.record(),
                0,
                true,
                live.keys(),
                live.receipts());
        CatalogClient catalog = cluster.server("s0").volumes.catalog();
        assertThat(cluster.pool.<CatalogClient.Fate>await(
                        done -> catalog.settle(forged, Priority.CLIENT, SECOND, (fate, named) -> done.accept(fate))))
                .isEqualTo(CatalogClient.Fate.NAMED);
    }

    @Test
    void removalEndsAServersCredentialsAndTokensEvenIfItsNameIsAddedAgain() {
        var node = cluster.pool.at(members.get(0)).node();
        RosterView view = node.roster().view();
        var site = view.server("s3");
        cluster.pool.change(new RosterChange().removeServer("s3"));
        long next = view.generationOf("s3");
        var anew = cluster.new Party(Claims.of(Role.SERVER, "s3", next, Guarded.EXPIRY_SECONDS));
        assertThat(reasonOf(cluster.server("s3").run(Transaction.READ))).isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
        assertThat(node.access().objectionToToken("s3", next - 1)).isEqualTo(Denial.REVOKED);
        // Nothing issues this credential before the name is back, but a node that missed its return sees it so.
        var attach = new Action.Attach("s0", 1, "s3");
        assertThat(cluster.pool.answer(0, attach).result().verdict()).isEqualTo(Verdict.BARRED);
        for (Action write : List.of(attach, new Action.Promote("s3", 1), Transaction.put("s0", 1, KEY, KEY))) {
            assertThat(anew.run(write))
                    .matches(outcome -> !(outcome instanceof Outcome.Answered answered)
                            || answered.result().verdict() != Verdict.OK);
        }
        CellState after = cluster.pool.answer(0, Transaction.READ).state();
        assertThat(after.record()).isEqualTo(cluster.first.record());
        assertThat(after.keys()).isEqualTo(cluster.first.keys());

        cluster.pool.change(new RosterChange().addServer("s3", site));
        cluster.pool.clock.runFor(30 * SECOND);
        assertThat(reasonOf(cluster.server("s3").run(Transaction.READ))).isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
        assertThat(node.access().objectionToToken("s3", 0)).isEqualTo(Denial.REVOKED);
        assertThat(node.access().objectionToToken("s3", next)).isNull();
        assertThat(anew.answer(Transaction.READ).verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void revocationEndsOneHoldersCredentialsSoFarAndOutlastsARestart() {
        RosterView view = cluster.pool.at(members.get(0)).node().roster().view();
        cluster.pool.change(Revocations.revoke(List.of("s1"), cluster.nowSeconds()));
        cluster.pool.clock.runFor(30 * SECOND);
        for (int node : members) {
            cluster.pool.kill(node);
            cluster.pool.start(node);
        }
        cluster.pool.clock.runFor(SECOND);
        long startNs = cluster.pool.clock.nowNs();

        assertThat(reasonOf(cluster.server("s1").run(Transaction.READ))).isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
        assertThat(reasonOf(cluster.server("s1").run("v1", Request.of(Transaction.READ, 10 * SECOND))))
                .isEqualTo(Outcome.Reason.CREDENTIAL_REVOKED);
        assertThat(cluster.pool.clock.nowNs() - startNs).isLessThan(SECOND);
        assertThat(cluster.pool.at(members.get(0)).node().access().refusals().example())
                .isEqualTo("the credential of server s1, as it has been revoked");
        assertThat(cluster.server("s0").answer(Transaction.READ).verdict()).isEqualTo(Verdict.OK);
        var anew = cluster.new Party(Claims.of(Role.SERVER, "s1", view.generationOf("s1"), Guarded.EXPIRY_SECONDS));
        assertThat(anew.answer(new Action.Promote("s1", 1)).verdict()).isEqualTo(Verdict.OK);
    }

    @Test
    void aNodeThatHasNoRosterYetHonoursNoCredential() {
        int wiped = members.get(0);
        Claims claims = Claims.of(Role.SERVER, "s1", 0, Guarded.EXPIRY_SECONDS);
        cluster.pool.kill(wiped);
        cluster.pool.network.isolate(node -> node == wiped);
        cluster.pool.startEmpty(wiped);
        cluster.pool.clock.runFor(5 * SECOND);
        assertThat(cluster.pool.at(wiped).node().access().objectionTo(claims)).isNotNull();

        cluster.pool.network.heal();
        cluster.pool.within(
                20 * SECOND, () -> cluster.pool.at(wiped).node().access().objectionTo(claims) == null);
    }

    @Test
    void expiredCredentialIsRefusedAndTheNodesForgetThatInTime() {
        cluster.skippedSeconds = 3_600;
        assertThat(reasonOf(cluster.reader().run(Transaction.READ))).isEqualTo(Outcome.Reason.CREDENTIAL_EXPIRED);
        RefusalLog log = cluster.pool.at(members.get(0)).node().access().refusals();
        cluster.pool.clock.runFor(SECOND);
        assertThat(log.recent()).isPositive();
        cluster.pool.clock.runFor(RefusalLog.RECENT_MINUTES * 60 * SECOND);
        assertThat(log.recent()).isNull();
    }

    private void promotesThroughTheLastFour(String server, long epoch) {
        cluster.cutNodesFromEachOther();
        Guarded.Party party = cluster.server(server);
        party.reachOnly(members.subList(3, 7));
        long startNs = cluster.pool.clock.nowNs();
        assertThat(party.answer(new Action.Promote(server, epoch)))
                .isEqualTo(new Result(Verdict.OK, new VolumeRecord(epoch + 1, server, null), List.of()));
        cluster.assertNoWaitSince(startNs);
    }

    private static Outcome.Reason reasonOf(Outcome outcome) {
        assertThat(outcome).isInstanceOf(Outcome.NotApplied.class);
        return ((Outcome.NotApplied) outcome).reason();
    }
}
