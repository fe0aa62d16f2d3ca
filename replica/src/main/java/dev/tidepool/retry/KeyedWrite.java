package dev.tidepool.retry;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.KeyRules;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.driver.ServerRefusal;
import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One try of a write with a key. When the cell's state no longer knows the key, it asks what the members remember. */
public final class KeyedWrite {
    private static final int MAX_LOST_STATES = 4;

    private final Rpc rpc;
    private final Target target;
    private final Request request;
    private final Request.Key key;
    private final Consumer<Outcome> done;
    private final long deadlineNs;

    /** How often the party's cache had let go of the state that an inquiry needs. Another round fetches it. */
    private int lostStates;

    /** How to run a request on the volume, and the newest state of it that this has brought. */
    public record Target(BiConsumer<Request, Consumer<Outcome>> submit, Supplier<@Nullable CellState> state) {}

    public KeyedWrite(Rpc rpc, Target target, Request request, Consumer<Outcome> done) {
        this.rpc = rpc;
        this.target = target;
        this.request = request;
        this.key = Objects.requireNonNull(request.key());
        this.done = done;
        this.deadlineNs = rpc.scheduler().nowNs() + request.timeoutNs();
    }

    public void start() {
        submit(null);
    }

    /** Goes on from the outcome of a first submission that was made elsewhere. */
    public void startAfter(Outcome first) {
        heard(first, null);
    }

    private void submit(@Nullable CellState absentFrom) {
        Request timed = request.within(leftNs()).withKey(key.knownAbsentFrom(absentFrom));
        target.submit().accept(timed, outcome -> heard(outcome, absentFrom));
    }

    private void heard(Outcome outcome, @Nullable CellState absentFrom) {
        CellState known = target.state().get();
        if (!(outcome instanceof Outcome.Unknown unknown)) {
            finish(outcome);
        } else if (unknown.reason() == Outcome.Reason.FORGOTTEN && known != null) {
            new Inquiry(known, unknown, 0, null).start();
        } else if (unknown.reason() == Outcome.Reason.FORGOTTEN && ++lostStates < MAX_LOST_STATES) {
            submit(absentFrom);
        } else {
            // A hint would say that this try had no effect, but it may have asked for votes before the inquiry.
            done.accept(
                    absentFrom == null && lostStates == 0
                            ? unknown
                            : new Outcome.Unknown(unknown.reason(), unknown.effort()));
        }
    }

    private void finish(Outcome outcome) {
        done.accept(screened(request, outcome));
    }

    /** This release leaves no receipt of a refusal that may be overturned, but a cell can hold one from 0.6.0. */
    public static Outcome screened(Request request, Outcome outcome) {
        boolean withheld = outcome instanceof Outcome.Answered answered
                && KeyRules.mayBeOverturned(request.action(), answered.result());
        return withheld ? new Outcome.Unknown(Outcome.Reason.FORGOTTEN, outcome.effort()) : outcome;
    }

    private long leftNs() {
        return Math.max(0, deadlineNs - rpc.scheduler().nowNs());
    }

    /** Asks all members what they remember of one spelling of the key, and goes on with the first report that tells. */
    private final class Inquiry {
        private final CellState known;
        private final Outcome.Unknown forgotten;
        private final int spelling;

        /** The oldest of the states up to which the earlier spellings were ruled out. */
        private final @Nullable CellState absentFrom;

        private int awaited;
        private boolean heardAny;
        private boolean ended;

        Inquiry(CellState known, Outcome.Unknown forgotten, int spelling, @Nullable CellState absentFrom) {
            this.known = known;
            this.forgotten = forgotten;
            this.spelling = spelling;
            this.absentFrom = absentFrom;
        }

        void start() {
            List<Integer> members = known.membership().nodes();
            awaited = members.size();
            var question =
                    new ReceiptReport.Question(known.cell(), key.spellings().get(spelling));
            long patienceNs = Math.min(leftNs(), Timeouts.SHORT_NS);
            for (int node : members) {
                rpc.about(
                        known.cell(),
                        () -> rpc.ask(
                                List.of(node),
                                ReceiptReport.METHOD,
                                request.priority(),
                                question,
                                patienceNs,
                                this::heard));
            }
        }

        private void heard(@Nullable ReceiptReport report) {
            if (ended) {
                return;
            }
            heardAny |= report != null;
            ended = report != null && actOn(report);
            if (!ended && --awaited == 0) {
                finish(heardAny ? forgotten : new Outcome.Unknown(Outcome.Reason.NO_MAJORITY, forgotten.effort()));
            }
        }

        /** Returns whether the report told. */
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
                    finish(
                            first == null
                                    ? forgotten
                                    : new Outcome.Answered(
                                            first, state, forgotten.effort(), false, !forgotten.onlyOtherTries()));
                }
                return whole;
            }
            if (!report.rulesOut(request.action(), key.stamp()) || !known.lacksOnlyReceiptsOf(state)) {
                return false;
            }
            CellState oldest = absentFrom != null && absentFrom.slot() < state.slot() ? absentFrom : state;
            if (spelling + 1 < key.spellings().size()) {
                new Inquiry(known, forgotten, spelling + 1, oldest).start();
            } else {
                submit(oldest);
            }
            return true;
        }
    }
}
