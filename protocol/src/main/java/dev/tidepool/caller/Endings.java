package dev.tidepool.caller;

import dev.tidepool.cell.CellState;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.env.Invariant;
import dev.tidepool.env.RetryHints;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Reply;

/** Tells one cell's operations how they ended, and counts what each has taken. */
final class Endings {
    private final Scheduler scheduler;
    private Effort spent = Effort.NONE;
    private long lastHintNs;

    Endings(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void begin(Chore chore) {
        chore.effortAtStart = spent;
    }

    void spendAttempt() {
        spent = spent.plus(new Effort(1, 0, 0));
    }

    void spendRedirect() {
        spent = spent.plus(new Effort(0, 1, 0));
    }

    void spendHint(long retryAfterNs) {
        spent = spent.plus(new Effort(0, 0, 1));
        lastHintNs = retryAfterNs;
    }

    /** It counts for this operation, and not for the others that wait. Returns how many that has had. */
    int hint(Chore chore, long retryAfterNs) {
        chore.effortAtStart = chore.effortAtStart.plus(new Effort(0, 0, -1));
        lastHintNs = retryAfterNs;
        return effortOf(chore).hints();
    }

    void answer(Chore chore, Reply reply, CellState state) {
        chore.settle();
        tell(chore, chore.answeredBy(reply, state, effortOf(chore)));
    }

    /** For lack of time or room. {@code hintNs} says when to try again if overload may be the cause, and is 0 otherwise. */
    void turnAway(Chore chore, long hintNs) {
        int hints = hintNs > 0 ? hint(chore, hintNs) : effortOf(chore).hints();
        giveUp(chore, hints > 0 ? Outcome.Reason.OVERLOADED : Outcome.Reason.NO_MAJORITY, hints > 0 ? lastHintNs : 0);
    }

    void giveUp(Chore chore, Outcome.Reason reason, long retryAfterNs) {
        // A hint can be what is left of an old queue, which callers would read as none.
        long leastNs = reason == Outcome.Reason.OVERLOADED ? RetryHints.FULL_MS * Scheduler.MS : 0;
        tell(chore, chore.unanswered(reason, Math.max(retryAfterNs, leastNs), effortOf(chore)));
    }

    private void tell(Chore chore, Outcome outcome) {
        Invariant.check(!chore.isTried() || !(outcome instanceof Outcome.NotApplied), "a try may yet land");
        if (!chore.told) {
            chore.told = true;
            chore.deadline.cancel();
            scheduler.soon(() -> chore.done.accept(outcome));
        }
    }

    private Effort effortOf(Chore chore) {
        return spent.since(chore.effortAtStart);
    }
}
