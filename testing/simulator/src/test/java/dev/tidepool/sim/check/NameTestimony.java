package dev.tidepool.sim.check;

import static dev.tidepool.workload.format.Outcome.FAILED;
import static dev.tidepool.workload.format.Outcome.OK;
import static dev.tidepool.workload.format.Outcome.REFUSED;
import static dev.tidepool.workload.format.Outcome.UNKNOWN;

import dev.tidepool.cell.Verdict;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.creation.Creation;
import dev.tidepool.creation.NewVolume;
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
import java.util.Objects;
import java.util.function.Consumer;

/** What clients were told about names that start with no volume, and go through many. A dead client's case stays unknown. */
public final class NameTestimony {
    private final World world;
    private final List<HistoryRow> rows = new ArrayList<>();

    public NameTestimony(World world) {
        this.world = world;
    }

    public Consumer<Creation> open(NewVolume volume) {
        String secondary = Objects.requireNonNullElse(volume.secondary(), "");
        var opened = new Case(volume.name(), new Question(null, Op.CREATE, volume.primary(), -1, "", "", secondary));
        return creation -> opened.end(
                switch (creation.status()) {
                    case CREATED -> OK;
                    case EXISTS -> REFUSED;
                    case UNKNOWN -> UNKNOWN;
                    default -> FAILED;
                },
                creation.route() == null ? null : creation.route().record());
    }

    /** For a question that reads no key. */
    public Consumer<Outcome> open(String name, Question question) {
        var opened = new Case(name, question);
        return outcome -> {
            if (outcome instanceof Outcome.Answered answered) {
                opened.end(
                        answered.result().verdict() == Verdict.OK ? OK : REFUSED,
                        answered.result().record());
            } else if (outcome instanceof Outcome.NotApplied refusal) {
                opened.end(refusal.reason() == Outcome.Reason.GONE ? REFUSED : FAILED, null);
            }
        };
    }

    public void verify() {
        List<Finding> findings = Verifier.ONE_CLOCK.verifyAnswers(new Volumes(List.of()), rows);
        Violation.unless(findings.isEmpty(), "a name's history is refuted: %s", findings);
    }

    private final class Case {
        private final String name;
        private final Question question;
        private final int index = rows.size();
        private final long startNs = world.clock.nowNs();

        Case(String name, Question question) {
            this.name = name;
            this.question = question;
            rows.add(question.row(name, startNs, startNs, UNKNOWN, null, ""));
        }

        void end(dev.tidepool.workload.format.Outcome outcome, VolumeRecord record) {
            world.reach("name: " + question.op() + " " + outcome);
            rows.set(index, question.row(name, startNs, world.clock.nowNs(), outcome, record, ""));
            world.trace.note("TOLD %s", rows.get(index));
        }
    }
}
