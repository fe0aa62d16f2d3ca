package dev.tidepool.volumes;

import dev.tidepool.catalog.CatalogClient;
import dev.tidepool.catalog.CatalogReply;
import dev.tidepool.catalog.Entries;
import dev.tidepool.cell.Action;
import dev.tidepool.cell.CatalogEntry;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Location;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Driver;
import dev.tidepool.driver.Effort;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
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
    private final Driver driver;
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
            Driver driver,
            RouteResolver resolver,
            WriteOrder order,
            String name,
            Request request,
            @Nullable Trail trail,
            Consumer<Outcome> done) {
        this.scheduler = scheduler;
        this.driver = driver;
        this.resolver = resolver;
        this.order = order;
        this.name = name;
        this.request = request;
        this.trail = trail;
        this.done = done;
        this.deadlineNs = scheduler.nowNs() + request.timeoutNs();
    }

    /** Keeps its place among the volume's writes until {@link #start}. */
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

    private void proceed(Route route) {
        if (request.action().readOnly() || order.waiting(name) == 0) {
            send(route);
        } else {
            takePlace();
            offered = route;
            order.share(name, route);
        }
    }

    void offer(Route route) {
        if (ended == null || route.cell() != ended.cell()) {
            offered = route;
        }
    }

    /** Returns whether it has gone to the driver. */
    boolean sendIfReady(boolean behindAnother) {
        if (!checked || offered == null) {
            return false;
        }
        if (!behindAnother || request.priority() == Priority.FAILOVER) {
            send(offered);
            return true;
        }
        if (turnTimer == null) {
            step++;
            turnTimer = scheduler.after(leftNs(), () -> {
                order.leave(name, this);
                giveUp(Outcome.Reason.NO_MAJORITY, 0);
            });
        }
        return false;
    }

    private void send(Route route) {
        step++;
        offered = null;
        if (turnTimer != null) {
            turnTimer.cancel();
            turnTimer = null;
        }
        driver.submit(route, request.within(leftNs()), trail, outcome -> heard(route, outcome));
    }

    private void lookUp(boolean fresh) {
        takePlace();
        int asked = step;
        resolver.lookUp(name, fresh, request.priority(), leftNs(), reply -> {
            if (step == asked) {
                found(reply);
            }
        });
    }

    /** For one that has its place, and whose check failed. */
    void endUnsent(Outcome.Reason reason, long retryAfterNs) {
        order.leave(name, this);
        giveUp(reason, retryAfterNs);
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
                done.accept(new Outcome.Unknown(Outcome.Reason.FORGOTTEN, total()));
            } else {
                leftInDoubt |= !unknown.onlyOtherTries();
                done.accept(unknown(unknown.reason(), unknown.retryAfterNs()));
            }
        } else if (outcome instanceof Outcome.NotApplied refused) {
            if (refused.reason() == Outcome.Reason.GONE) {
                follow(route);
            } else {
                done.accept(new Outcome.NotApplied(refused.reason(), refused.retryAfterNs(), total()));
            }
        }
    }

    private void answered(Outcome.Answered answered) {
        CellState state = answered.state();
        if (answered.result().verdict() == Verdict.DELETED) {
            deleted = state;
            follow(new Route(state));
        } else if (request.action() instanceof Action.Delete && state.deleted()) {
            bury(
                    state,
                    buried -> done.accept(
                            buried
                                    ? answered.withEffort(total())
                                    : new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, total())));
        } else {
            done.accept(answered.withEffort(total()));
        }
    }

    /** The name may have a new cell by now, so the end of this one does not show that there is no such volume. */
    private void follow(Route route) {
        ended = route;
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
        order.leave(name, this);
        if (entries == null) {
            boolean hinted = reply.retryAfterNs() > 0;
            giveUp(hinted ? Outcome.Reason.OVERLOADED : Outcome.Reason.NO_MAJORITY, reply.retryAfterNs());
        } else if (location == null) {
            noSuchVolume(entries.first());
        } else {
            bury(Objects.requireNonNull(deleted), this::reportNoSuchVolume);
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
            noSuchVolume(new CatalogEntry(0, state.record().epoch(), state.cell(), 0, null));
        } else if (leftNs() > Pauses.ASK_AGAIN_NS) {
            scheduler.after(Pauses.ASK_AGAIN_NS, () -> lookUp(true));
        } else {
            giveUp(Outcome.Reason.NO_MAJORITY, 0);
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
        done.accept(
                inDoubt
                        ? unknown(Outcome.Reason.GONE, 0)
                        : new Outcome.NotApplied(Outcome.Reason.GONE, 0, total(), free.cell()));
    }

    /** Another try of a keyed write may have reached a cell. */
    private void giveUp(Outcome.Reason reason, long retryAfterNs) {
        done.accept(
                writeKey() != null
                        ? unknown(reason, retryAfterNs)
                        : new Outcome.NotApplied(reason, retryAfterNs, total()));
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
