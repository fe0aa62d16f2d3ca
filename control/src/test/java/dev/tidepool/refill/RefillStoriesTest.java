package dev.tidepool.refill;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.antientropy.FillNews;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Membership;
import dev.tidepool.cell.Seat;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.consensus.AcceptorState;
import dev.tidepool.consensus.Ballot;
import dev.tidepool.consensus.Boot;
import dev.tidepool.consensus.Boots;
import dev.tidepool.consensus.Fill;
import dev.tidepool.consensus.Fills;
import dev.tidepool.consensus.Vote;
import dev.tidepool.driver.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The counterexamples of testing/model/rejoin.pml, played on real members. Each names the variant that has it. */
class RefillStoriesTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Ballot light = Ballot.draw(5, false, random);
    private final Vote low = new Vote(Ballot.draw(Ballot.FIRST_DURABLE_ROUND, false, random), Batch.TAKEOVER);
    private final Ballot high = Ballot.draw(Ballot.FIRST_DURABLE_ROUND + 1, false, random);
    private final Member a = new Member(1, random);
    private final Member b = new Member(2, random);
    private final Member c = new Member(3, random);
    private final Member d = new Member(4, random);
    private final Member e = new Member(5, random);
    private final Member f = new Member(6, random);
    private final Member g = new Member(7, random);
    private final Member emptyA = new Member(1, random);
    private final Member emptyB = new Member(2, random);
    private CellState cell = seatAll();

    private CellState seatAll() {
        List<Member> all = List.of(a, b, c, d, e, f, g);
        List<Seat> nobody = all.stream().map(each -> new Seat(each.node, 1, 0)).toList();
        CellState before = CellState.first(40, nobody, "v", new VolumeRecord(1, "east", "west"));
        CellState seated =
                reseat(before, all.stream().map(each -> each.offer(before)).toList());
        all.forEach(each -> each.seating.install(seated));
        return seated;
    }

    private static CellState reseat(CellState state, List<Seat> seats) {
        var reseat = new Action.Reseat(new Membership(state.generation() + 1, seats));
        return new Batch(List.of(new Command(Command.ANONYMOUS, 0, reseat))).applyTo(state);
    }

    /** Gives E's seat to a newcomer. Only these members learn of it. */
    private Member replaceE(Member... told) {
        var newcomer = new Member(8, random);
        var seats = new ArrayList<>(cell.membership().seats());
        seats.set(e.node - 1, newcomer.offer(cell));
        cell = reseat(cell, seats);
        Stream.concat(Stream.of(newcomer), Stream.of(told)).forEach(each -> each.seating.install(cell));
        return newcomer;
    }

    private Tally tally(AcceptorState... replies) {
        return new Tally(
                cell,
                node -> Stream.of(replies)
                        .filter(reply -> reply.seat() != null && reply.seat().node() == node)
                        .findFirst()
                        .orElse(null));
    }

    private Tally readOf(Member... members) {
        return tally(Stream.of(members).map(each -> each.read(cell)).toArray(AcceptorState[]::new));
    }

    @Test
    void aRefilledSeatMakesAQuorumOfFour() {
        assertThat(emptyA.refill(cell, b, c, d, e)).isTrue();
        assertThat(readOf(emptyA, e, f, g).answered()).isTrue();
    }

    /** EARLIER_LIVES_COUNT. */
    @Test
    void aVoteFromBeforeTheWipeNoLongerCounts() {
        AcceptorState forgotten = a.vote(cell, low);
        emptyA.refill(cell, b, c, d, e);
        assertThat(emptyA.read(cell).highestKnown()).isNull();
        assertThat(tally(forgotten, e.vote(cell, low), f.vote(cell, low), g.vote(cell, low))
                        .chosen())
                .isNull();
    }

    /** NOTHING_IS_FETCHED. */
    @Test
    void theSeatShowsAVoteThatOnlyOnePartnerHad() {
        List.of(a, e, f, g).forEach(each -> each.vote(cell, low));
        emptyA.refill(cell, b, c, d, e);
        assertThat(readOf(emptyA, b, c, d).highestVote(reply -> true)).isEqualTo(low);
        assertThat(emptyA.read(cell).vote()).as("its own vote").isNull();
    }

    /** NOTHING_IS_FETCHED. */
    @Test
    void theSeatKeepsAPromiseThatOnlyOnePartnerHad() {
        List.of(a, e, f, g).forEach(each -> each.promise(cell, high));
        emptyA.refill(cell, e, b, c, d);
        assertThat(emptyA.vote(cell, low))
                .extracting(AcceptorState::promised, AcceptorState::vote)
                .containsExactly(high, null);
    }

    /** NO_FLOOR. */
    @Test
    void theSeatVotesInNoLightBallot() {
        List.of(a, e, f, g).forEach(each -> each.promise(cell, light));
        assertThat(emptyA.refill(cell, b, c, d, e)).isTrue();
        assertThat(emptyA.vote(cell, Vote.TAKEOVER).vote()).isNull();
    }

    /** FEWER_PARTNERS and EMPTY_NODE_ANSWERS. */
    @Test
    void threePartnersGiveNoSeatAndNoRow() {
        assertThat(emptyA.claim(emptyA.survey(cell, List.of(b, c, d, e)), b, c, d))
                .isFalse();
        assertThat(emptyA.replicas.get(cell.cell())).isNull();
    }

    /** PARTNERS_COUNT_IN_FULL. */
    @Test
    void aPartnerThatMayBeOnAnOldDiskCallsForAFifth() {
        Vacancy vacancy = emptyA.survey(cell, List.of(b, c, d, e));
        assertThat(emptyA.claim(vacancy, b, c, d, e.rebooted())).isFalse();
        assertThat(emptyA.claim(vacancy, f)).isTrue();
    }

    /** EARLIER_LIVES_COUNT, among the partners. */
    @Test
    void anOriginalThatWakesIsNoPartner() {
        emptyB.refill(cell, c, d, e, f);
        Vacancy vacancy = emptyA.survey(cell, List.of(g, b, e, f));
        assertThat(emptyA.claim(vacancy, g, b, e, f)).isFalse();
        assertThat(emptyA.claim(vacancy, c)).isTrue();
    }

    /** LIVES_ARE_NOT_PASSED_ON. */
    @Test
    void aPartnerThatIsRefilledInTurnStillSilencesTheOriginal() {
        emptyA.refill(cell, b, c, d, e);
        assertThat(emptyB.refill(cell, c, d, e, f)).isTrue();
        assertThat(readOf(a, emptyB, f, g).answered()).isFalse();
    }

    /** LOWER_LIFE_IS_TAKEN and LIFE_IS_A_COUNTER. */
    @Test
    void ofTwoEmptyDisksThatRaceOnlyOneCounts() {
        var twin = new Member(a.node, random);
        Vacancy first = emptyA.survey(cell, List.of(b, c, d, e));
        Vacancy second = twin.survey(cell, List.of(d, e, f, g));
        emptyA.claim(first, b, c, d, e);
        twin.claim(second, d, e, f, g);
        assertThat(readOf(emptyA, b, c, d).answered())
                .isNotEqualTo(readOf(twin, e, f, g).answered());
    }

    @Test
    void aCellWhoseSupplierDiesAsksTheOthers() {
        Vacancy vacancy = emptyA.survey(cell, List.of(b, c, d, e, f));
        assertThat(vacancy.claimFor(b.node).knownSlot()).isEqualTo(-1);
        assertThat(emptyA.claim(vacancy, c, d, e)).isFalse();
        assertThat(vacancy.othersIfStalled(node -> node == b.node))
                .as("while it is only slow")
                .isEmpty();
        assertThat(vacancy.othersIfStalled(node -> false)).contains(c.node, f.node);
        assertThat(emptyA.claim(vacancy, c, f)).isTrue();
    }

    /** PARTNERS_SAVE_NOTHING. */
    @Test
    void aPartnerStillSilencesTheOriginalAfterItsOwnReboot() {
        emptyA.refill(cell, b, c, d, e);
        assertThat(readOf(a, d.rebooted(), e.rebooted(), c.rebooted(), b.rebooted(), f, g)
                        .answered())
                .isFalse();
    }

    /** LIVES_ARE_NOT_PASSED_ON, for boots. */
    @Test
    void aRefilledSeatSilencesTheOriginalOfAPartnersClone() {
        var boot = new Boots.Claim(g.node, g.store.incarnation(), new Boot(1, false));
        c.replicas.boots().learn(new Boots(List.of(boot)));
        assertThat(emptyA.refill(cell, b, c, d, e)).isTrue();
        assertThat(readOf(emptyA, e, f, g).answered()).isFalse();
    }

    /** Otherwise a refill would undo the clean-up of a cell that has moved on. */
    @Test
    void formerMembersAndOpenOffersListNothing() {
        var offered = new Member(9, random);
        replaceE(e);
        offered.offer(cell);
        assertThat(emptyA.survey(cell, List.of(e, offered)).voters()).isZero();
    }

    /** LOWER_LIFE_IS_TAKEN. */
    @Test
    void aClaimThatWasOvertakenGivesNoSeat() {
        Vacancy overtaken = emptyA.survey(cell, List.of(b, c, d, e));
        for (int wipes = 0; wipes < 2; wipes++) {
            new Member(a.node, random).refill(cell, d, e, f, g);
        }
        assertThat(emptyA.claim(overtaken, b, c, d, e)).isFalse();
    }

    @Test
    void eachNewWipeOutbidsTheLast() {
        Member last = a;
        for (int wipes = 0; wipes < 8; wipes++) {
            var next = new Member(a.node, random);
            next.refill(cell, b, c, d, e);
            assertThat(readOf(next, e, f, g).answered()).isTrue();
            assertThat(readOf(last, e, f, g).answered()).isFalse();
            last = next;
        }
    }

    /** FILL_IS_A_BOOT and REAL_DISK_OUTBIDS_AS. */
    @Test
    void noBootOfTheRealDiskOutbidsAFill() {
        var boot = new Boots.Claim(a.node, a.store.incarnation(), new Boot(1L << 60, false));
        a.replicas.boots().hold(boot.incarnation(), boot.boot());
        f.replicas.boots().learn(new Boots(List.of(boot)));
        emptyA.refill(cell, b, c, d, e);
        assertThat(readOf(a, e, f, g).answered()).isFalse();
        assertThat(readOf(emptyA, e, f, g).answered()).isTrue();
    }

    @Test
    void aSurveyThatFindsNoQuorumLeavesTheRealDiskItsSeat() {
        assertThat(emptyA.survey(cell, List.of(e, f, g)).fill()).isEqualTo(Fill.NONE);
        assertThat(readOf(a, e, f, g).answered()).isTrue();
    }

    /** PROOF_OUTLIVES_ITS_GENERATION and REFILLED_SEAT_STAYS_AS. */
    @Test
    void aSwapEndsTheFill() {
        emptyA.refill(cell, b, c, d, e);
        Member newcomer = replaceE(a, emptyA, b, c, d, f, g);
        assertThat(readOf(a, newcomer, f, g).answered()).isTrue();
        assertThat(emptyA.read(cell).seat()).isNull();
    }

    /** BEHIND_COUNTS_IN_FULL. */
    @Test
    void aRefilledSeatThatMissedASwapAnswersNoRead() {
        emptyA.refill(cell, b, c, d, e);
        replaceE(a, b, c, d, f, g);
        assertThat(readOf(emptyA, b, c, d).answered()).isFalse();
    }

    /** REFILLED_DISK_IS_OLD. */
    @Test
    void aRefilledSeatIsDoubtedAfterARebootLikeAnyOther() {
        emptyA.refill(cell, b, c, d, e);
        Member rebooted = emptyA.rebooted();
        assertThat(readOf(rebooted, e, f, g).answered()).isFalse();
        assertThat(readOf(rebooted, d, e, f, g).answered()).isTrue();
    }

    /** BOOT_OF_A_FILL. */
    @Test
    void theBootOfARefilledDisksCloneSilencesThatDisk() {
        emptyA.refill(cell, b, c, d, e);
        e.replicas
                .boots()
                .learn(new Boots(List.of(new Boots.Claim(a.node, emptyA.store.incarnation(), new Boot(1, false)))));

        assertThat(readOf(emptyA, b, f, g).answered()).isTrue();
        assertThat(readOf(emptyA, e, f, g).answered()).isFalse();
    }

    @Test
    void aPartnersWordAloneSeatsNobody() {
        emptyA.refill(cell, b, c, d, e);
        replaceE(emptyA);
        var own = new Fills(cell.generation(), List.of(new Fill(a.node, 9, emptyA.store.incarnation(), true)));
        new FillNews(List.of(new FillNews.OfCell(cell.cell(), own))).tell(emptyA.replicas);
        assertThat(emptyA.read(cell).seat()).isNull();
    }
}
