package dev.tidepool.volumes;

import dev.tidepool.catalog.Contacts;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.Route;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Rpc;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds an answer that contradicts what a client knew before it asked. A name's epoch never falls, not even through
 * a deletion or a recovery, and an epoch has one record. So only nodes that have forgotten their votes can give such an
 * answer. An answer that agrees costs no message and no write. See journal/rollback-alarm.md.
 */
public final class RecordGuard {
    private static final Set<Outcome.Reason> JUDGED_BY_STATE =
            EnumSet.of(Outcome.Reason.FORBIDDEN, Outcome.Reason.EARLY, Outcome.Reason.FORGOTTEN);

    private final Rpc rpc;
    private final Contacts contacts;
    private final Volumes memory;
    private final RollbackAlarm alarm;

    /** It keeps no state between reads, since a driver does not ask for a state that it believes it has. */
    private @Nullable Volumes checker;

    private long nextDoubtNs;

    /** {@code memory} has the records that the client has seen. Any of {@code nodes} may be told of a rollback. */
    public RecordGuard(
            Rpc rpc, Contacts contacts, Volumes memory, Supplier<List<Integer>> nodes, Consumer<Rollback> log) {
        this.rpc = rpc;
        this.contacts = contacts;
        this.memory = memory;
        nextDoubtNs = rpc.scheduler().nowNs();
        alarm = new RollbackAlarm(rpc, nodes, this::readAfresh, log);
    }

    /** Call it as the request begins. An answer may rightly be older than what others bring in while it is under way. */
    Consumer<Outcome> around(Volumes asker, String name, Request request, Consumer<Outcome> done) {
        VolumeRecord seen = memory.newestRecord(name);
        if (seen == null) {
            return done;
        }
        long deadlineNs = rpc.scheduler().nowNs() + request.timeoutNs();
        return outcome -> {
            if (outcome.reason() == Outcome.Reason.NO_MAJORITY) {
                doubtSilence(name);
            }
            VolumeRecord shown = recordBehind(outcome, request.action().readOnly() ? null : asker.route(name));
            // A leader does not show the state that it turned a write away by.
            boolean unseen =
                    JUDGED_BY_STATE.contains(outcome.reason()) && !asker.cells().proposes();
            if (!unseen && (shown == null || shown.epoch() > seen.epoch() || shown.equals(seen))) {
                done.accept(outcome);
            } else if (outcome instanceof Outcome.Answered answered
                    && (answered.current() || request.action().readOnly())) {
                alarm.raise(new Rollback(name, seen, answered.state().record()));
                done.accept(withheld(request, Outcome.Reason.ROLLED_BACK, outcome));
            } else {
                judgeByRead(
                        name,
                        request.within(Math.max(0, deadlineNs - rpc.scheduler().nowNs())),
                        outcome,
                        done);
            }
        };
    }

    /**
     * That of the cell's state, since the result of a retry is rightly old. A write that got no answer, as when its
     * server has no copy, was judged by a state too.
     */
    private static @Nullable VolumeRecord recordBehind(Outcome outcome, @Nullable Route route) {
        if (outcome instanceof Outcome.Answered answered) {
            return answered.state().record();
        }
        CellState state = route == null || !JUDGED_BY_STATE.contains(outcome.reason()) ? null : route.stateOrOutline();
        return state == null ? null : state.record();
    }

    /** The outcome may rest on one member that is merely behind, as a retry's does when that member has its receipt. */
    private void judgeByRead(String name, Request request, Outcome outcome, Consumer<Outcome> done) {
        readAfresh(name, request.timeoutNs(), read -> {
            Outcome.Reason why = read.reason();
            boolean stands = why != Outcome.Reason.ROLLED_BACK && outcome.reason() != null;
            done.accept(why == null || stands ? outcome : withheld(request, why, outcome));
        });
    }

    /** Members cast no vote beyond their own state, so a cell that has gone back can look silent to a client that has not. */
    private void doubtSilence(String name) {
        if (rpc.scheduler().nowNs() - nextDoubtNs >= 0) {
            nextDoubtNs = rpc.scheduler().nowNs() + Pauses.REPORT_AGAIN_NS;
            readAfresh(name, Timeouts.USUAL_NS, read -> {});
        }
    }

    private void readAfresh(String name, long timeoutNs, Consumer<Outcome> done) {
        if (checker == null) {
            checker = new Volumes(rpc, contacts);
            checker.guardWith(this);
        }
        checker.forget();
        Route route = memory.route(name);
        if (route != null) {
            checker.adopt(name, route.location());
        }
        checker.submit(name, Request.of(Transaction.READ, timeoutNs), done);
    }

    private static Outcome withheld(Request request, Outcome.Reason why, Outcome outcome) {
        return request.action().readOnly()
                ? new Outcome.NotApplied(why, 0, outcome.effort())
                : new Outcome.Unknown(why, outcome.effort());
    }
}
