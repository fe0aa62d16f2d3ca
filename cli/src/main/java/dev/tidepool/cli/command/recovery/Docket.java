package dev.tidepool.cli.command.recovery;

import dev.tidepool.cli.admin.NameUse;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.Reviver;
import dev.tidepool.cli.command.recovery.Trace.Source;
import dev.tidepool.cli.command.recovery.Verdict.Kind;
import dev.tidepool.recovery.Image;
import dev.tidepool.recovery.Wreck;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes each name to its verdict, in batches: it makes the volume if it may, and otherwise looks at who has the name. */
final class Docket {
    /** At no more than 64 MiB of keys. */
    private static final int BATCH = 4_096;

    private final Operator operator;
    private final Judge judge;
    private final Verdicts verdicts;
    private final Plan.Rows plan;
    private final @Nullable Reviver reviver;
    private final List<Trace> unmade = new ArrayList<>();

    /** With no reviver it changes nothing. */
    Docket(Operator operator, Judge judge, Verdicts verdicts, Plan.Rows plan, @Nullable Reviver reviver) {
        this.operator = operator;
        this.judge = judge;
        this.verdicts = verdicts;
        this.plan = plan;
        this.reviver = reviver;
    }

    /** {@code lost} is the cell that has the name, which must be sealed if it is to be replaced. */
    void add(Trace trace, @Nullable Wreck lost) {
        Verdict verdict = judge.verdict(trace, NameUse.FREE);
        if (reviver != null && verdict.kind().revives()) {
            boolean proven = verdict.kind() == Kind.PROVEN;
            reviver.add(
                    trace.image(), trace.cluster(), verdict.copies(), proven, lost, end -> ended(trace, verdict, end));
        } else if (lost != null
                // Another cluster may have used even a name that is left out, and so its epochs.
                || (verdict.kind() == Kind.LEFT_OUT
                        && trace.cluster() == judge.cluster().id())) {
            close(trace, verdict);
        } else {
            unmade.add(trace);
        }
        if (unmade.size() >= BATCH) {
            look();
        }
    }

    void finish() {
        if (reviver != null) {
            reviver.flush();
        }
        look();
    }

    private void ended(Trace trace, Verdict verdict, Reviver.End end) {
        if (end instanceof Reviver.End.Made made) {
            verdicts.addNotes(Verdicts.noteOnStandIn(trace.name(), made.record()));
            close(trace, verdict);
        } else if (end instanceof Reviver.End.Failed failed) {
            close(trace, verdict.as(Kind.OPEN, failed.problem()));
        } else {
            unmade.add(trace);
        }
    }

    private void look() {
        List<NameUse> uses = NameUse.findAll(
                operator,
                unmade.stream().map(Trace::name).toList(),
                (at, living) -> needsEntry(unmade.get(at), living));
        for (int at = 0; at < uses.size(); at++) {
            Trace trace = unmade.get(at);
            Image living = uses.get(at).living();
            if (living != null) {
                verdicts.addNotes(Verdicts.noteOnStandIn(trace.name(), living.record()));
            }
            Verdict verdict = judge.verdict(trace, uses.get(at));
            if (living != null && judge.verdict(trace, NameUse.FREE).kind() != Kind.LEFT_OUT) {
                verdicts.addExisting();
            }
            boolean vanished = reviver != null && verdict.kind().revives();
            close(trace, vanished ? verdict.as(Kind.OPEN, "it was deleted during this run") : verdict);
        }
        unmade.clear();
    }

    /** Only the catalog can prove a deletion, and only that of its own cluster. */
    private boolean needsEntry(Trace trace, @Nullable Image living) {
        return trace.cluster() == judge.cluster().id()
                && (living == null
                        ? trace.source() == Source.UNLISTED
                        : living.cell() != trace.image().cell());
    }

    private void close(Trace trace, Verdict verdict) {
        verdicts.add(trace.name(), verdict);
        plan.add(trace, verdict);
    }
}
