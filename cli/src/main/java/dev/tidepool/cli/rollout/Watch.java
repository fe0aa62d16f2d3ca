package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers for every node that has passed, as a release may take its time to fail. What it blames must pass again. */
final class Watch {

    private final Operator operator;
    private final Steps steps;
    private final Checks checks;
    private final RolloutFile file;
    private final List<Site> firstRacks;
    private final Traffic traffic;

    Watch(Operator operator, Steps steps, Checks checks, RolloutFile file, RolloutFile.Outset outset) {
        this.operator = operator;
        this.steps = steps;
        this.checks = checks;
        this.file = file;
        firstRacks = outset.firstRacks();
        traffic = new Traffic(outset.usual());
    }

    static List<Traffic.Reading> readings(Operator operator) {
        return operator.vitals().values().stream().map(Traffic.Reading::of).toList();
    }

    /** Blames the units that have failed since they passed, and says how they did. It saves nothing. */
    List<String> review() {
        List<Unit> units = steps.units();
        // One lost answer among thousands is no failure.
        if (units.stream().anyMatch(unit -> whyUnsteady(unit) != null)) {
            units = steps.units();
        }
        var reasons = new ArrayList<String>();
        for (Stage stage : Stage.of(units, firstRacks)) {
            for (Unit unit : stage.units()) {
                String reason = whyUnsteady(unit);
                if (reason != null) {
                    reasons.add(reason);
                    file.blame(unit, stage);
                }
            }
        }
        return reasons;
    }

    /** Looks at the start, at the end, and every few seconds in between. */
    void keep(Duration duration, List<Unit> units) throws Halt, IOException, InterruptedException {
        var looks = new Wait(duration, Wait.SLOW_POLL_MS);
        count(units);
        do {
            looks.pause();
            List<String> reasons = review();
            if (!reasons.isEmpty()) {
                throw halt(Words.some(reasons));
            }
            count(units);
            compare(units);
        } while (looks.leftNs() > 0);
    }

    /** Watches a stage whose steps are all taken, and tests its nodes once more. Returns what they served. */
    Share clear(Stage stage, Duration duration, List<Unit> units) throws Halt, IOException, InterruptedException {
        keep(duration, units);
        List<Unit> passed = passedIn(stage);
        test(passed, units);
        Share served = traffic.sum(Unit.idsOf(passed)).requests();
        traffic.forget();
        file.clear(stage);
        return served;
    }

    /** A failure takes the pass from the partners too, as one of them may have gone bad since its own test. */
    void test(List<Unit> tested, List<Unit> units) throws Halt, IOException {
        Set<String> names = Unit.nodeNamesOf(tested);
        var doubted = new HashSet<>(Unit.nodeNamesOf(units.stream()
                .filter(unit -> file.isTouched(unit) && !file.hasPassed(unit))
                .toList()));
        doubted.removeAll(names);
        Checks.Failure failure = checks.whyOperationsFail(
                names, Unit.nodeNamesOf(units.stream().filter(file::hasPassed).toList()), doubted);
        if (failure != null) {
            for (Stage stage : Stage.of(units, firstRacks)) {
                passedIn(stage).stream()
                        .filter(unit -> !Collections.disjoint(Unit.nodeNamesOf(List.of(unit)), failure.nodes()))
                        .forEach(unit -> file.blame(unit, stage));
            }
            throw halt(failure.reason());
        }
    }

    void count(List<Unit> units) {
        traffic.add(
                readings(operator),
                Unit.idsOf(units.stream().filter(file::hasPassed).toList()));
    }

    /** Stage by stage, so that a zone that is well does not hide two racks that are not. */
    private void compare(List<Unit> units) throws Halt, IOException {
        Set<Integer> untouched =
                Unit.idsOf(units.stream().filter(unit -> !file.isTouched(unit)).toList());
        List<Stage> stages = Stage.of(units, firstRacks);
        for (Stage stage : stages) {
            String objection = traffic.objectionTo(Unit.idsOf(passedIn(stage)), untouched);
            if (objection != null) {
                passedIn(stage).forEach(unit -> file.blame(unit, stage));
                throw halt("the changed nodes of " + stage.name() + " " + objection);
            }
        }
        // No node is blamed, since the cause may be another. The stage is not cleared, so it is watched again.
        String objection = traffic.objectionOfClients();
        if (objection != null) {
            throw halt(objection);
        }
    }

    private List<Unit> passedIn(Stage stage) {
        return stage.units().stream().filter(file::hasPassed).toList();
    }

    private @Nullable String whyUnsteady(Unit unit) {
        return file.hasPassed(unit) ? Checks.whyUnsteady(unit.nodes(), file.started()) : null;
    }

    private Halt halt(String reason) throws IOException {
        file.save();
        return new Halt(reason);
    }
}
