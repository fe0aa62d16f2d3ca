package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.StopFence;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.placement.StopPlanner;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Site;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Takes a change through the cluster stage by stage, and stops at the first sign that it does harm. */
public final class Rollout extends Procedure {
    private final RolloutFile.Outset outset;
    private final Watch watch;

    /** After this stage, {@code shareDecided} of all cells have a majority on changed nodes. */
    public record PlannedStage(String name, double shareDecided, List<List<String>> steps) {}

    public Rollout(Operator operator, RolloutFile.Change change, RolloutFile file, Consumer<String> notes) {
        super(operator, change.settings(), file, notes);
        List<Site> sites =
                operator.members().nodes().stream().map(NodeInfo::site).toList();
        file.setChange(change);
        outset = file.outset(() -> new RolloutFile.Outset(
                operator.protocol(), StopPlanner.firstRacks(sites), Traffic.Usual.of(Watch.readings(operator))));
        watch = new Watch(operator, steps, checks, file, outset);
        watch.review().forEach(reason -> notes.accept(reason + ", so it gets the command again."));
    }

    /** The steps that are left, if no cell moves meanwhile. */
    public List<PlannedStage> plan() throws Halt {
        List<Unit> units = steps.units();
        var left = new ArrayList<>(
                units.stream().filter(unit -> !file.hasPassed(unit)).toList());
        var stages = new ArrayList<PlannedStage>();
        var reached = new ArrayList<Unit>();
        int most = 1;
        for (Stage stage : Stage.of(units, outset.firstRacks())) {
            var planned = new ArrayList<List<String>>();
            for (List<Unit> next = nextIn(stage, left); !next.isEmpty(); next = nextIn(stage, left)) {
                List<Unit> step = isLeftDown(next.get(0)) ? first(most, next) : steps.plan(next, most);
                left.removeAll(step);
                planned.add(Unit.names(step));
                most = settings.mostUnits();
            }
            reached.addAll(stage.units());
            stages.add(new PlannedStage(stage.name(), steps.shareDecidedBy(reached), planned));
        }
        if (!left.isEmpty()) {
            stages.add(new PlannedStage("nodes that were down", 1, List.of(Unit.names(left))));
        }
        return stages;
    }

    @Override
    void takeSteps(StepCommand command, StopFence fence) throws Halt, IOException, InterruptedException {
        // A stop before the first step must not leave an earlier rollout's record to be resumed.
        file.save();
        // What was left down may be a majority of the catalog, which a plan needs.
        if (steps.units().stream().noneMatch(this::isLeftDown)) {
            int count = plan().stream().mapToInt(stage -> stage.steps().size()).sum();
            notes.accept("The plan has " + Words.count(count, "step") + ".");
        }
        operator.requireSupportedLevel();
        keepWayBack();
        watch.count(steps.units());
        var patience = new Wait(settings.timeout());
        while (true) {
            List<Unit> units = steps.units();
            List<Unit> left =
                    units.stream().filter(unit -> !file.hasPassed(unit)).toList();
            Stage stage = Stage.of(units, outset.firstRacks()).stream()
                    .filter(each -> !file.isCleared(each) || !nextIn(each, left).isEmpty())
                    .findFirst()
                    .orElse(null);
            // Units that were down anyway come after all stages.
            List<Unit> next = stage == null ? left : nextIn(stage, left);
            if (!next.isEmpty()) {
                int most = taken == 0 ? 1 : settings.mostUnits();
                // Starting what the command has brought down is the way out for a cell that has no slack.
                List<Unit> step = isLeftDown(next.get(0))
                        ? steps.confirmDown(first(most, next), fence)
                        : steps.clear(next, most, left, fence, patience);
                if (step.isEmpty()) {
                    continue;
                }
                take(step, left.size(), units, command, fence);
            } else if (stage != null) {
                notes.accept("Watching " + stage.name() + " for "
                        + Words.duration(settings.watch().toSeconds()) + ".");
                Share served = watch.clear(stage, settings.watch(), units);
                notes.accept("The stage has passed. Its nodes left " + served + " requests unanswered.");
            } else {
                fence.withdrawNotice();
                file.finish();
                return;
            }
            patience = new Wait(settings.timeout());
        }
    }

    private void take(List<Unit> step, int toGo, List<Unit> units, StepCommand command, StopFence fence)
            throws Halt, IOException, InterruptedException {
        List<String> names = Unit.names(step);
        notes.accept("Step " + ++taken + ", with " + toGo + " to go: " + Words.some(names));
        file.begin(names);
        command.run(names, false, settings.timeout(), fence);
        Map<String, Long> started = checks.awaitRestart(step);
        fence.leave();
        watch.test(step, units);
        file.pass(names, started);
        watch.keep(settings.soak(), units);
    }

    /** The candidates for a step: what was left down in any stage, then what has failed in this one, then the rest. */
    private List<Unit> nextIn(Stage stage, List<Unit> left) {
        Set<String> names = Set.copyOf(Unit.names(stage.units()));
        List<Unit> running = left.stream()
                .filter(unit -> names.contains(unit.name()) && !unit.isSilent())
                .toList();
        return Stream.of(
                        left.stream().filter(this::isLeftDown).toList(),
                        running.stream().filter(file::isTouched).toList())
                .filter(some -> !some.isEmpty())
                .findFirst()
                .orElse(running);
    }

    private boolean isLeftDown(Unit unit) {
        return unit.isSilent() && file.isTouched(unit) && !file.hasPassed(unit);
    }

    private static List<Unit> first(int most, List<Unit> units) {
        return units.stream().limit(most).toList();
    }
}
