package dev.tidepool.volumes;

import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.driver.Effort;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.limiter.ClientLimiter;
import java.util.function.Consumer;

/** An ordinary client's look-up, which waits its turn with that client's rounds, so that a flood of them is held too. */
final class LimitedLookUp implements ClientLimiter.Round {

    private final Scheduler scheduler;
    private final Question question;
    private final Consumer<CatalogReply<Entries>> done;
    private final long timeoutNs;
    private final long deadlineNs;
    private final ClientLimiter.Place place;
    private Scheduler.Timer timer = () -> {};

    /** The look-up itself. */
    interface Question {
        void ask(long timeoutNs, Consumer<CatalogReply<Entries>> done);
    }

    LimitedLookUp(
            Scheduler scheduler,
            ClientLimiter limiter,
            Question question,
            long timeoutNs,
            Consumer<CatalogReply<Entries>> done) {
        this.scheduler = scheduler;
        this.question = question;
        this.done = done;
        this.timeoutNs = timeoutNs;
        this.deadlineNs = scheduler.nowNs() + timeoutNs;
        this.place = limiter.enter(this);
    }

    void start() {
        if (place.isHeld()) {
            timer = scheduler.after(leftNs(), () -> refuse(place.hintNs(timeoutNs)));
        } else {
            go();
        }
    }

    @Override
    public int leader() {
        return ClientLimiter.ANY_NODE;
    }

    @Override
    public boolean holdsUp(int leader, long sinceNs) {
        return true; // Any node may be asked, so silence may be that of all.
    }

    @Override
    public int operations() {
        return 1;
    }

    @Override
    public void go() {
        timer.cancel();
        // A shard that is down must not hold up other work for long.
        timer = scheduler.after(Timeouts.SHORT_NS, place::leave);
        question.ask(leftNs(), this::heard);
    }

    private void heard(CatalogReply<Entries> reply) {
        long hintNs = reply.answer() == null && reply.retryAfterNs() == 0 ? place.hintNs(timeoutNs) : 0;
        finish(hintNs > 0 ? new CatalogReply<>(null, reply.effort().plus(new Effort(0, 0, 1)), hintNs) : reply);
    }

    @Override
    public void refuse(long retryAfterNs) {
        finish(new CatalogReply<>(null, new Effort(0, 0, retryAfterNs > 0 ? 1 : 0), retryAfterNs));
    }

    private void finish(CatalogReply<Entries> reply) {
        timer.cancel();
        place.leave();
        scheduler.soon(() -> done.accept(reply));
    }

    @Override
    public long leftNs() {
        return Math.max(0, deadlineNs - scheduler.nowNs());
    }
}
