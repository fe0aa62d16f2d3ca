package dev.tidepool.sim.check;

import static dev.tidepool.workload.format.Outcome.FAILED;
import static dev.tidepool.workload.format.Outcome.OK;
import static dev.tidepool.workload.format.Outcome.REFUSED;
import static dev.tidepool.workload.format.Outcome.UNKNOWN;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.csv.Volumes;
import dev.tidepool.driver.Outcome;
import dev.tidepool.sim.world.Violation;
import dev.tidepool.sim.world.World;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.verify.Finding;
import dev.tidepool.workload.verify.Verifier;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What clients asked, and what they were told. */
public final class Testimony {
    private final World world;
    private final Chronicle chronicle;
    private final Volumes volumes = new Volumes(List.of());
    private final List<Case> cases = new ArrayList<>();

    private boolean vetoes;

    public Testimony(World world, Chronicle chronicle) {
        this.world = world;
        this.chronicle = chronicle;
    }

    public void add(CellState first) {
        volumes.add(first.name(), first.record().primary(), first.record().secondary());
    }

    /** A keyed promote or attach may then find the refusal that another try left after a veto. */
    public void expectVetoes() {
        vetoes = true;
    }

    /** Opens the case of one request. It stays unknown unless one of its tries is told better. */
    public Case open(long cell, Question question) {
        var opened = new Case(chronicle.newest(cell), question);
        cases.add(opened);
        return opened;
    }

    /** Searches for an order of all operations that explains every answer. */
    public void verify() {
        List<HistoryRow> rows = cases.stream()
                .filter(each -> each.question.op() != null)
                .map(Case::row)
                .toList();
        List<Finding> findings = Verifier.ONE_CLOCK.verifyAnswers(volumes, rows);
        Violation.unless(findings.isEmpty(), "the history is refuted: %s", findings);
    }

    /** One request, with all its tries. */
    public final class Case {
        private final CellState decidedAtStart;
        private final Question question;
        private final long startNs = world.clock.nowNs();
        private long endNs = startNs;
        private @Nullable Result result;
        private boolean notApplied;

        private Case(CellState decidedAtStart, Question question) {
            this.decidedAtStart = decidedAtStart;
            this.question = question;
        }

        public void told(Outcome outcome) {
            if (outcome instanceof Outcome.Answered answered) {
                world.trace.note("TOLD %s: %s", question.action(), answered.result());
                world.reach("outcome: " + answered.result().verdict());
                answer(answered);
            } else if (outcome instanceof Outcome.NotApplied refusal) {
                world.trace.note("TOLD %s: %s", question.action(), outcome);
                world.reach("outcome: not applied, " + refusal.reason());
                Violation.unless(
                        refusal.reason() != Outcome.Reason.GONE
                                || chronicle.newest(decidedAtStart.cell()).deleted(),
                        "a volume that exists was said not to: %s",
                        decidedAtStart.name());
                notApplied = true;
                endNs = world.clock.nowNs();
                checkEffect(false);
            } else if (outcome instanceof Outcome.Unknown unknown) {
                world.trace.note("TOLD %s: %s", question.action(), outcome);
                world.reach("outcome: unknown, " + unknown.reason());
            }
        }

        private void answer(Outcome.Answered answered) {
            Result news = answered.result();
            boolean refusal = news.verdict() == Verdict.REFUSED || news.verdict() == Verdict.BARRED;
            if (vetoes && refusal && !(question.action() instanceof Transaction)) {
                // A veto explains a refusal only in the request's epoch, or of a promote's repeat in the next.
                long since = news.record().epoch() - question.action().lastEpoch();
                boolean byVeto = since == 0 || (since == 1 && question.action() instanceof Action.Promote);
                news = new Result(byVeto ? Verdict.BARRED : Verdict.REFUSED, news.record(), news.values());
            }
            chronicle.witness(answered.state(), "a client");
            Violation.unless(
                    answered.state().cell() == decidedAtStart.cell()
                            && answered.state().slot() >= decidedAtStart.slot(),
                    "a stale answer: slot %d was decided before %s began, which got %s",
                    decidedAtStart.slot(),
                    question.action(),
                    answered.state());
            Violation.unless(
                    news.values().size() < 2
                            || news.values().get(0).equals(news.values().get(1)),
                    "half a transaction was seen: %s",
                    news);
            if (result != null) {
                world.reach("outcome: a retry got the first result");
                boolean alike = question.action() instanceof Action.Promote
                        ? Chronicle.endAlike(result, news)
                        : result.equals(news);
                Violation.unless(alike, "one request got %s, then %s", result, news);
                return;
            }
            result = news;
            endNs = world.clock.nowNs();
            checkEffect(news.verdict() == Verdict.OK);
        }

        private void checkEffect(boolean took) {
            if (question.writesKeys() && took) {
                chronicle.confirm(question.action());
            } else if (question.writesKeys()) {
                chronicle.ruleOut(question.action());
            }
        }

        /** A deleted or full cell's answers count as "changed nothing". */
        private HistoryRow row() {
            var outcome = result == null
                    ? (notApplied ? FAILED : UNKNOWN)
                    : result.verdict() == Verdict.OK ? OK : result.verdict() == Verdict.REFUSED ? REFUSED : FAILED;
            String got = outcome.isAnswer() && question.op() == Op.GET
                    ? result.values().get(0).toString()
                    : "";
            return question.row(
                    decidedAtStart.name(), startNs, endNs, outcome, outcome.isAnswer() ? result.record() : null, got);
        }
    }
}
