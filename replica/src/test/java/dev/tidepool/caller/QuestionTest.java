package dev.tidepool.caller;

import static dev.tidepool.anchor.AnchoredCells.ANCHOR;
import static dev.tidepool.anchor.AnchoredCells.CELL;
import static dev.tidepool.anchor.AnchoredCells.EAST_PROMOTES;
import static dev.tidepool.anchor.AnchoredCells.WEST_PROMOTES;
import static dev.tidepool.env.Scheduler.MS;
import static dev.tidepool.env.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidepool.anchor.AnchoredCells;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.lead.Lead;
import dev.tidepool.testing.Leaders;
import dev.tidepool.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a write may leave its caller, and what may be said of it afterwards. */
class QuestionTest {
    private static final int CELLS = 20;
    private static final Bytes KEY = Bytes.utf8("k");

    private final AnchoredCells cells = new AnchoredCells(1, CELLS, true);
    private final TappedCaller server = new TappedCaller(cells);

    private static Action put(String value) {
        return Transaction.put("east", 1, KEY, Bytes.utf8(value));
    }

    private static Result resultOf(Outcome outcome) {
        assertThat(outcome).isInstanceOf(Outcome.Answered.class);
        return ((Outcome.Answered) outcome).result();
    }

    private String value() {
        return resultOf(server.run(Transaction.get(KEY))).values().get(0).toString();
    }

    @Test
    void aSecondarysPromoteIsOneMessage() {
        assertThat(resultOf(server.run(WEST_PROMOTES)).verdict()).isEqualTo(Verdict.OK);
        assertThat(server.sent).hasSize(1);
    }

    @Test
    void aPrimaryThatHearsNothingEndsNoEpoch() {
        cells.network.cut(from -> true, to -> to == TappedCaller.ID);
        assertThat(server.run(EAST_PROMOTES)).isInstanceOf(Outcome.NotApplied.class);
        assertThat(server.run(new Action.Attach("east", 1, "north"))).isInstanceOf(Outcome.NotApplied.class);
        server.run(CELL, Request.of(EAST_PROMOTES, SECOND).withKey(new Request.Key(9, 1)));
        assertThat(server.asked(Lead.TRY)).isEmpty();
    }

    @Test
    void norDoesOneThatLastHeardAMemberAWhileAgo() {
        server.run(Transaction.READ);
        cells.network.cut(from -> true, to -> to == TappedCaller.ID);
        cells.clock.runFor(300 * MS);
        assertThat(server.run(EAST_PROMOTES)).isInstanceOf(Outcome.NotApplied.class);
    }

    @Test
    void onePongServesAllThePromotesOfAServer() {
        var outcomes = new ArrayList<Outcome>();
        for (long cell = CELL; cell < CELL + CELLS; cell++) {
            server.submit(cell, Request.of(EAST_PROMOTES, SECOND), outcomes::add);
        }
        cells.clock.runFor(SECOND);
        assertThat(outcomes).hasSize(CELLS).allMatch(each -> resultOf(each).verdict() == Verdict.OK);
        assertThat(server.asked(Lead.PING)).containsExactly(ANCHOR);
        assertThat(server.sent).hasSize(1 + CELLS);
    }

    @Test
    void aFreshStampSparesTheNextWriteItsQuestion() {
        server.run(put("one"));
        server.run(put("two"));
        assertThat(server.asked(Lead.QUESTION)).hasSize(1);
        cells.clock.runFor(SECOND);
        server.run(put("three"));
        assertThat(server.asked(Lead.QUESTION)).hasSize(2);
    }

    @Test
    void aWriteIsNotAppliedUntilItsTryHasLeftAndUnknownAfterwards() {
        cells.network.cutMethod(Lead.TRY.code());
        assertThat(server.run(put("tried"))).isInstanceOf(Outcome.Unknown.class);
        cells.kill(1, 2, 3, 4);
        assertThat(server.run(put("asked"))).isInstanceOf(Outcome.NotApplied.class);
    }

    @Test
    void aWriteThatWasGivenUpDoesNotLandAfterTheNext() {
        cells.network.cutMethod(Lead.TRY.code());
        server.run(put("given up"));
        TappedCaller.Message late = server.sentOf(Lead.TRY).get(0);
        cells.network.heal();
        server.run(put("next"));
        server.deliverLate(late, 3);
        assertThat(value()).isEqualTo("next");
    }

    @Test
    void norAfterOneThatChangesNothing() {
        cells.network.cutMethod(Lead.TRY.code());
        server.run(put("given up"));
        TappedCaller.Message late = server.sentOf(Lead.TRY).get(0);
        cells.network.heal();
        assertThat(resultOf(server.run(put(""))).verdict()).isEqualTo(Verdict.OK);
        server.deliverLate(late, 3);
        assertThat(value()).isEmpty();
    }

    @Test
    void aCallerThatHasGivenUpTooManySettlesTheOldestAndStillPromotes() {
        cells.network.cutMethod(Lead.TRY.code());
        for (int i = 0; i < TappedCaller.MAX_UNSETTLED_CELLS; i++) {
            server.run(CELL + i, Request.of(put("given up"), SECOND));
        }
        TappedCaller.Message late = server.sentOf(Lead.TRY).get(0);
        cells.network.heal();
        assertThat(server.run(CELLS, Request.of(WEST_PROMOTES, SECOND))).isInstanceOf(Outcome.Answered.class);

        Request another = Request.of(put("another"), SECOND);
        assertThat(server.run(CELLS - 1, another).reason()).isEqualTo(Outcome.Reason.OVERLOADED);
        cells.clock.runFor(200 * MS);
        assertThat(server.run(CELLS - 1, another)).isInstanceOf(Outcome.Answered.class);
        server.deliverLate(late, 3);
        assertThat(value()).isEmpty();
    }

    @Test
    void aPromoteThatWasGivenUpGoesBeforeTheNextWrite() {
        cells.network.cutMethod(Lead.TRY.code());
        server.run(EAST_PROMOTES);
        cells.network.heal();
        Result next = resultOf(server.run(put("next")));
        assertThat(next.verdict()).isEqualTo(Verdict.REFUSED);
        assertThat(next.record().epoch()).isEqualTo(2);
    }

    @Test
    void aLateCopyOfAnAnsweredWriteChangesNothing() {
        server.run(put("first"));
        TappedCaller.Message late = server.sentOf(Lead.TRY).get(0);
        for (int i = 0; i < 100; i++) {
            server.run(put("later " + i));
        }
        server.deliverLate(late, 3);
        assertThat(value()).isEqualTo("later 99");
    }

    @Test
    void eachWriteOfABurstSeesTheOneBeforeIt() {
        var outcomes = new ArrayList<Outcome>();
        Bytes last = Bytes.EMPTY;
        cells.network.loss(0.1).duplication(0.2);
        for (int i = 0; i < 100; i++) {
            Bytes next = Bytes.utf8("v" + i);
            server.submit(CELL, Request.of(Transaction.cas(KEY, last, next), 10 * SECOND), outcomes::add);
            last = next;
        }
        cells.clock.runFor(10 * SECOND);
        assertThat(outcomes).hasSize(100).allMatch(each -> resultOf(each).verdict() == Verdict.OK);
    }

    @Test
    void aPromotePassesAnAttachWhoseSecondaryIsSought() {
        var ended = new ArrayList<String>();
        Action attach = new Action.Attach("east", 1, Leaders.UNKNOWN_SERVER);
        server.submit(CELL, Request.of(attach, SECOND), outcome -> ended.add("attach"));
        server.submit(CELL, Request.of(EAST_PROMOTES, SECOND), outcome -> ended.add("promote"));
        cells.clock.runFor(30 * MS);
        assertThat(ended).startsWith("promote");
    }

    @Test
    void aPromoteWaitsForItsCallersEarlierWrite() {
        var outcomes = new ArrayList<Outcome>();
        List.of(put("before"), WEST_PROMOTES)
                .forEach(action -> server.submit(CELL, Request.of(action, SECOND), outcomes::add));
        cells.clock.runFor(SECOND);
        assertThat(outcomes).hasSize(2).allMatch(each -> resultOf(each).verdict() == Verdict.OK);
    }
}
