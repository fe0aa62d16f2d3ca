package dev.tidepool.volumes;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.KeyRules;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.driver.Submitter;
import dev.tidepool.driver.Trail;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.Priority;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request for a volume by name. It takes effect at most once, however many cells the name goes through. */
final class VolumeRequest {

    private final Scheduler scheduler;
    private final Submitter cells;
    private final RouteResolver resolver;
    private final WriteOrder order;
    private final String name;
    private final Consumer<Outcome> done;
    private final long deadlineNs;

    private final Request request;
    private final @Nullable Trail trail;

    /** Whether nothing but a route and its turn is needed. */
    private boolean checked;

    private @Nullable Route offered;

    /** The cell at which the driver has it just now. */
    private @Nullable Route sentTo;

    /** The name had no volume. That is the answer, unless an earlier write still finds one. */
    private @Nullable CatalogEntry vacancy;

    private Scheduler.@Nullable Timer turnTimer;

    /** Rises when a look-up under way is no longer needed. */
    private int step;

    /** The last cell that this request has left. */
    private @Nullable Route ended;

    /** Apart from the first attempt, which every outcome counts. */
    private Effort spent = Effort.NONE;

    /** A cell of this name that has answered that it is deleted. */
    private @Nullable CellState deleted;

    /** Whether a cell of this name may have applied this very try. */
    private boolean leftInDoubt;

    VolumeRequest(
            Scheduler scheduler,
            Submitter cells,
            RouteResolver resolver,
            WriteOrder order,
            String name,
            Request request,
            @Nullable Trail trail,
            Consumer<Outcome> done) {
        this.scheduler = scheduler;
        this.cells = cells;
        this.resolver = resolver;
        this.order = order;
        this.name = name;
        this.request = request;
        this.trail = trail;
        this.done = done;
        this.deadlineNs = scheduler.nowNs() + request.timeoutNs();
    }

    /** Keeps its place among the volume's writes until it ends. Call it once, before {@link #start}. */
    void takePlace() {
        if (!request.action().readOnly()) {
            order.join(name, this);
        }
    }

    void start() {
        checked = true;
        Route route = resolver.routes.get(name);
        if (route == null) {
            lookUp(false);
        } else {
            proceed(route);
        }
    }

    boolean isChecked() {
        return checked;
    }

    boolean isPromote() {
        return checked && request.priority() == Priority.FAILOVER;
    }

    @Nullable
    Route sentTo() {
        return sentTo;
    }

    private void proceed(Route route) {
        if (request.action().readOnly()) {
            send(route);
        } else {
            offered = route;
            order.share(name, route);
        }
    }

    void offer(Route route) {
        if (sentTo == null && mayGoTo(route)) {
            offered = route;
        }
    }

    /** It returns to a cell that it has left only if its own look-up says so. */
    private boolean mayGoTo(Route route) {
        return ended == null || route.cell() != ended.cell() || (offered != null && route.cell() == offered.cell());
    }

    /** Goes on if it can, and returns whether it did. All earlier writes are at {@code ahead}, or there are none. */
    boolean takeTurn(@Nullable Route ahead) {
        Route route = ahead == null || (offered != null && offered.cell() == ahead.cell()) ? offered : ahead;
        CatalogEntry free = vacancy;
        if (route != null && mayGoTo(route)) {
            send(route);
            return true;
        }
        if (route == null && free != null) {
            vacancy = null;
            Consumer<CatalogEntry> answer = unlessOvertaken(this::noSuchVolume);
            scheduler.soon(() -> answer.accept(free));
            return true;
        }
        return false;
    }

    /** A check or a look-up ends in time by itself. One that waits for nothing but its turn needs a timer. */
    void awaitTurn() {
        if (checked && turnTimer == null && (offered != null || vacancy != null)) {
            step++;
            turnTimer = scheduler.after(leftNs(), () -> giveUp(Outcome.Reason.NO_MAJORITY, 0));
        }
    }

    private void send(Route route) {
        stopWaiting();
        sentTo = route;
        cells.submit(route, request.within(leftNs()), trail, outcome -> heard(route, outcome));
    }

    private void stopWaiting() {
        step++;
        offered = null;
        vacancy = null;
        if (turnTimer != null) {
            turnTimer.cancel();
            turnTimer = null;
        }
    }

    /** Another write may find the route first, and take this one along. */
    private <T> Consumer<T> unlessOvertaken(Consumer<T> next) {
        int asked = step;
        return answer -> {
            if (step == asked) {
                next.accept(answer);
            }
        };
    }

    private void lookUp(boolean fresh) {
        resolver.lookUp(name, fresh, request.priority(), leftNs(), unlessOvertaken(this::found));
    }

    private void end(Outcome outcome) {
        stopWaiting();
        order.leave(name, this);
        done.accept(outcome);
    }

    /** For one that was never started. */
    void turnAway(long retryAfterNs) {
        spent = new Effort(0, 0, 1);
        scheduler.soon(() -> giveUp(Outcome.Reason.OVERLOADED, retryAfterNs));
    }

    private void heard(Route route, Outcome outcome) {
        Effort effort = outcome.effort();
        spent = spent.plus(new Effort(effort.attempts() - 1, effort.redirects(), effort.hints()));
        if (effort.redirects() > 0) {
            resolver.meet(route.location());
        }
        if (outcome instanceof Outcome.Answered answered) {
            answered(answered);
        } else if (outcome instanceof Outcome.Unknown unknown) {
            if (unknown.reason() == Outcome.Reason.GONE && request.key() != null) {
                leftInDoubt = true;
                follow(route); // The buried cell's horizon tells whether it can have applied this key.
            } else if (unknown.reason() == Outcome.Reason.GONE) {
                // Only the cell is gone. The volume may have been recovered, or created again.
                end(new Outcome.Unknown(Outcome.Reason.FORGOTTEN, total()));
            } else {
                leftInDoubt |= !unknown.onlyOtherTries();
                end(unknown(unknown.reason(), unknown.retryAfterNs()));
            }
        } else if (outcome instanceof Outcome.NotApplied refused) {
            if (refused.reason() == Outcome.Reason.GONE) {
                follow(route);
            } else {
                end(new Outcome.NotApplied(refused.reason(), refused.retryAfterNs(), total()));
            }
        }
    }

    private void answered(Outcome.Answered answered) {
        CellState state = answered.state();
        if (answered.result().verdict() == Verdict.DELETED) {
            deleted = state;
            follow(new Route(state));
        } else if (request.action() instanceof Action.Delete && state.deleted()) {
            order.leave(name, this);
            bury(state, buried -> endDeletion(answered, buried));
        } else {
            end(answered.withEffort(total()));
        }
    }

    /** With no key, only the caller's own clock can say when the name takes keys again. Its next key comes from there too. */
    private void endDeletion(Outcome.Answered answered, boolean buried) {
        long wallNs = scheduler.nowNs() + scheduler.wallOffsetNs();
        long waitNs = request.key() == null ? KeyRules.untilNameTakesKeysNs(answered.state(), wallNs) : 0;
        if (!buried) {
            end(new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, total()));
        } else if (waitNs > 0) {
            scheduler.after(Math.min(waitNs, leftNs()), () -> end(answered.withEffort(total())));
        } else {
            end(answered.withEffort(total()));
        }
    }

    /** The name may have a new cell by now, so the end of this one does not show that there is no such volume. */
    private void follow(Route route) {
        ended = route;
        sentTo = null;
        resolver.routes.drop(name, route.cell());
        spent = spent.plus(new Effort(0, 1, 0));
        lookUp(false);
    }

    private void found(CatalogReply<Entries> reply) {
        spent = spent.plus(reply.effort());
        Entries entries = reply.answer();
        if (ended != null
                && entries != null
                && !entries.fresh()
                && !entries.first().succeeds(ended.cell(), ended.record())) {
            lookUp(true);
            return;
        }
        Location location = entries == null ? null : entries.first().location();
        if (location != null && (deleted == null || deleted.cell() != location.cell())) {
            proceed(resolver.adopt(name, location));
            return;
        }
        if (entries == null) {
            boolean hinted = reply.retryAfterNs() > 0;
            giveUp(hinted ? Outcome.Reason.OVERLOADED : Outcome.Reason.NO_MAJORITY, reply.retryAfterNs());
        } else if (location == null) {
            foundFree(entries.first());
        } else {
            bury(Objects.requireNonNull(deleted), unlessOvertaken(this::reportNoSuchVolume));
        }
    }

    /**
     * A deletion takes effect when the catalog frees the name, which is all that a creator looks at. So whoever meets a
     * deleted cell finishes the deletion before telling anyone of it.
     */
    private void bury(CellState state, Consumer<Boolean> then) {
        resolver.routes.drop(name, state.cell());
        resolver.catalog.settle(
                state, request.priority(), leftNs(), (fate, heir) -> then.accept(fate == CatalogClient.Fate.DISOWNED));
    }

    private void reportNoSuchVolume(boolean buried) {
        CellState state = Objects.requireNonNull(deleted);
        if (buried) {
            // This try's answer came from that cell, so no other try took effect there.
            foundFree(new CatalogEntry(0, state.record().epoch(), state.cell(), 0, null));
        } else if (leftNs() > Pauses.ASK_AGAIN_NS) {
            Consumer<Boolean> again = unlessOvertaken(this::lookUp);
            scheduler.after(Pauses.ASK_AGAIN_NS, () -> again.accept(true));
        } else {
            giveUp(Outcome.Reason.NO_MAJORITY, 0);
        }
    }

    private void foundFree(CatalogEntry free) {
        if (request.action().readOnly()) {
            noSuchVolume(free);
        } else {
            vacancy = free;
            order.advance(name);
        }
    }

    /** Another try of a keyed write may have reached the name's last volume, or may yet reach its next. */
    private void noSuchVolume(CatalogEntry free) {
        resolver.routes.forgetEarlier(name);
        Request.Key key = writeKey();
        // No horizon stops one that ends an epoch.
        boolean inDoubt = key != null
                && (request.action().endsEpoch()
                        || free.mayHaveApplied(key.stamp())
                        || request.action().lastEpoch() > free.epoch());
        end(
                inDoubt
                        ? unknown(Outcome.Reason.GONE, 0)
                        : new Outcome.NotApplied(Outcome.Reason.GONE, 0, total(), free.cell()));
    }

    /** Another try of a keyed write may have reached a cell. */
    void giveUp(Outcome.Reason reason, long retryAfterNs) {
        end(writeKey() != null ? unknown(reason, retryAfterNs) : new Outcome.NotApplied(reason, retryAfterNs, total()));
    }

    private Request.@Nullable Key writeKey() {
        return request.action().readOnly() ? null : request.key();
    }

    private Outcome unknown(Outcome.Reason reason, long retryAfterNs) {
        return new Outcome.Unknown(reason, leftInDoubt ? 0 : retryAfterNs, total(), !leftInDoubt);
    }

    private Effort total() {
        return spent.plus(new Effort(1, 0, 0));
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - scheduler.nowNs());
    }
}
