package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.ServerRefusal;
import dev.tidepool.rpc.Rpc;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One try of a write with a key. When the cell's state no longer knows the key, it asks what the members remember. */
public final class KeyedWrite {
    /** A key that is further ahead of the cluster's time must not reach a cell, where it would raise the horizon. */
    public static final long MAX_AHEAD_US = 2_000_000;

    private static final long NS_PER_US = 1_000;
    private static final int MAX_LOST_STATES = 4;

    private final Rpc rpc;
    private final Consumer<LongConsumer> askTimeUs;
    private final Target target;
    private final Request request;
    private final Request.Key key;
    private final Consumer<Outcome> done;
    private final long deadlineNs;

    /** The volume has taken keys from the future, so its horizon says nothing of keys that are right. */
    private boolean spoiled;

    /** If it is spoiled: no try of the key was taken before this, unless most clocks were fast then. */
    private long earliestTryNs;

    /** How often the party's cache had let go of the state that an inquiry needs. Another round fetches it. */
    private int lostStates;

    /** How to run a request on the volume, and the newest state of it that this has brought. */
    public record Target(BiConsumer<Request, Consumer<Outcome>> submit, Supplier<@Nullable CellState> state) {}

    /** {@code askTimeUs} gives a time that the cluster had reached after it was called, if it can. */
    public KeyedWrite(
            Rpc rpc,
            Consumer<LongConsumer> askTimeUs,
            Target target,
            Request request,
            Request.Key key,
            Consumer<Outcome> done) {
        this.rpc = rpc;
        this.askTimeUs = askTimeUs;
        this.target = target;
        this.request = request;
        this.key = key;
        this.done = done;
        this.deadlineNs = rpc.scheduler().nowNs() + request.timeoutNs();
    }

    public void start() {
        submit(null);
    }

    private void submit(@Nullable CellState absentFrom) {
        Request timed = request.within(leftNs()).withKey(new Request.Key(key.id(), key.stamp(), absentFrom));
        target.submit().accept(timed, outcome -> {
            CellState known = target.state().get();
            if (!(outcome instanceof Outcome.Unknown unknown)) {
                done.accept(outcome);
            } else if (unknown.reason() == Outcome.Reason.FORGOTTEN && known != null) {
                new Inquiry(known, unknown).start();
            } else if (unknown.reason() == Outcome.Reason.FORGOTTEN && ++lostStates < MAX_LOST_STATES) {
                submit(absentFrom);
            } else {
                // A hint would say that this try had no effect, but it may have asked for votes before the inquiry.
                done.accept(
                        absentFrom == null && lostStates == 0
                                ? unknown
                                : new Outcome.Unknown(unknown.reason(), unknown.effort()));
            }
        });
    }

    /** An epoch ends only once, so this proves that no try took effect up to that state. */
    private boolean wouldEndEpochOf(CellState state) {
        Action action = request.action();
        return (action instanceof Action.Attach || action instanceof Action.Switchover)
                && !state.membership().isSealed()
                && !action.applyTo(state).unchangedFrom(state);
    }

    /**
     * A volume must be able to get a secondary while its horizon is in the future. Under any other horizon the key stays
     * forgotten, as it may have been refused for good.
     */
    private void askAgainIfSpoiled(CellState known, Outcome.Unknown forgotten) {
        askTimeUs.accept(nowUs -> {
            if (known.receipts().horizon() - MAX_AHEAD_US <= nowUs) {
                done.accept(forgotten);
                return;
            }
            spoiled = true;
            earliestTryNs = rpc.scheduler().nowNs() - NS_PER_US * (nowUs - key.stamp() + MAX_AHEAD_US);
            KeyMark.NONE.addTo(request.within(leftNs()).withKey(key), known.location(), rpc, mark -> {
                if (mark == null) {
                    done.accept(new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, forgotten.effort()));
                } else if (mark.refused()) {
                    done.accept(forgotten);
                } else {
                    new Inquiry(known, forgotten).start();
                }
            });
        });
    }

    /** The epoch rules out a grant, so the member need only have every refusal that could be this key's. */
    private boolean rulesOutByEpoch(ReceiptReport report, CellState state) {
        boolean olderThanKey = spoiled && rpc.scheduler().nowNs() - earliestTryNs < report.completeForNs();
        return wouldEndEpochOf(state) && (key.stamp() > report.refusalHorizon() || olderThanKey);
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - rpc.scheduler().nowNs());
    }

    /** Asks all members, and goes on with the first report that tells. */
    private final class Inquiry {
        private final CellState known;
        private final Outcome.Unknown forgotten;

        Inquiry(CellState known, Outcome.Unknown forgotten) {
            this.known = known;
            this.forgotten = forgotten;
        }

        void start() {
            new ReceiptInquiry(this::actOn, this::noneTold)
                    .start(rpc, known, request.within(leftNs()).withKey(key));
        }

        private void noneTold(boolean heardAny) {
            if (!heardAny) {
                done.accept(new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, forgotten.effort()));
            } else if (!spoiled && wouldEndEpochOf(known)) {
                askAgainIfSpoiled(known, forgotten);
            } else {
                done.accept(forgotten);
            }
        }

        private boolean actOn(ReceiptReport report) {
            CellState state = report.openStateOf(known.cell());
            Result result = report.result();
            if (state == null) {
                return false;
            }
            if (result != null) {
                // What a deletion leads to is for the catalog to say.
                boolean whole = result.verdict() != Verdict.DELETED && !(request.action() instanceof Action.Delete);
                if (whole) {
                    Result first = ServerRefusal.read(request.action(), result, state, null);
                    done.accept(first == null ? forgotten : new Outcome.Answered(first, state, forgotten.effort()));
                }
                return whole;
            }
            boolean absent = (key.stamp() > report.horizon() || rulesOutByEpoch(report, state))
                    && known.lacksOnlyReceiptsOf(state);
            if (absent) {
                submit(state);
            }
            return absent;
        }
    }
}
