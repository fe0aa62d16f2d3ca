package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.Canary;
import dev.tidepool.cli.admin.CellLocations;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.inspect.Forecast;
import dev.tidepool.placement.StopPlanner;
import dev.tidepool.roster.Protocol;
import dev.tidepool.roster.RosterChange;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Chooses each step, has the operator's command take it, and checks the result. */
public final class Rollout {
    private final Operator operator;
    private final Lookout lookout;
    private final Settings settings;
    private final RolloutFile file;
    private final Consumer<String> notes;
    private @Nullable StopPlanner planner;

    /**
     * The operator's choices.
     *
     * @param slack how many more members each cell must be able to lose during a step
     * @param timeout for each wait of a step: for slack, for the command, and for its nodes
     * @param release what the nodes must return with, if that is known
     */
    public record Settings(
            boolean back,
            int slack,
            int mostUnits,
            Duration timeout,
            Duration soak,
            @Nullable String release) {}

    public Rollout(Operator operator, Settings settings, RolloutFile file, Consumer<String> notes) {
        this.operator = operator;
        this.lookout = new Lookout(operator);
        this.settings = settings;
        this.file = file;
        this.notes = notes;
    }

    /** The steps that are left, if no cell moves meanwhile. */
    public List<List<String>> plan() throws Halt {
        var left = new ArrayList<>(unitsLeft());
        var steps = new ArrayList<List<String>>();
        while (!left.isEmpty()) {
            List<Unit> step = choose(left, steps.isEmpty());
            left.removeAll(step);
            steps.add(Unit.names(step));
        }
        return steps;
    }

    /** Returns the number of steps taken. */
    public int run(StepCommand command) throws Halt, IOException, InterruptedException {
        if (!settings.back()) {
            notes.accept("The plan has " + Words.count(plan().size(), "step") + ".");
            keepWayBack();
        }
        var checks = new Checks(lookout, new Canary(operator), settings);
        int steps = 0;
        for (List<Unit> left = unitsLeft(); !left.isEmpty(); left = unitsLeft()) {
            List<Unit> step = awaitStep(left, steps == 0);
            List<String> names = Unit.names(step);
            notes.accept("Step " + ++steps + ", with " + left.size() + " to go: " + Words.some(names));
            file.begin(names);
            command.run(names, settings.back(), settings.timeout());
            checks.after(step.stream().flatMap(unit -> unit.nodes().stream()).toList());
            if (settings.back()) {
                file.undo(names);
            } else {
                file.pass(names);
            }
        }
        if (!settings.back()) {
            file.finish();
        }
        return steps;
    }

    /** The last node's upgrade would otherwise close the way back, before it is checked. */
    private void keepWayBack() {
        if (operator.protocol() < Protocol.LATEST) {
            operator.change(new RosterChange().holdUpgrade(true));
            notes.accept("The upgrade is held, so that nodes can go back. End it with `tidepool upgrade finish`.");
        }
    }

    private List<Unit> unitsLeft() {
        return units().stream()
                .filter(unit -> settings.back() ? file.isTouched(unit) : !file.hasPassed(unit))
                .toList();
    }

    /** Nodes may join or leave during a long rollout. */
    private List<Unit> units() {
        operator.members();
        return file.by().among(lookout.status().nodes());
    }

    /** A step that failed comes first, and units that were down anyway last. A change is tried on one before many. */
    private List<Unit> choose(List<Unit> left, boolean first) throws Halt {
        List<Unit> failed = left.stream()
                .filter(unit -> file.isTouched(unit) && !file.hasPassed(unit))
                .toList();
        List<Unit> silent = failed.stream().filter(Unit::isSilent).toList();
        int most = first && !settings.back() ? 1 : settings.mostUnits();
        if (!silent.isEmpty()) {
            return silent.stream().limit(most).toList();
        }
        List<Unit> running = left.stream().filter(unit -> !unit.isSilent()).toList();
        List<Unit> candidates = !failed.isEmpty() ? failed : !running.isEmpty() ? running : left;
        List<Unit> step = planner().nextStep(candidates, Unit::ids, most);
        if (step.isEmpty()) {
            throw new Halt("no step leaves every cell its slack, as these hold too many members of one: "
                    + Words.some(Unit.names(candidates)) + ". Go by node, or lower --slack");
        }
        return step;
    }

    /** Read only when needed: the way back from a crash must not depend on the catalog. */
    private StopPlanner planner() {
        if (planner == null) {
            var read = new StopPlanner(settings.slack());
            CellLocations.forEach(operator, read::addCell);
            planner = read;
        }
        return planner;
    }

    /** The plan is from the catalog, and knows of no failure. So the nodes' own count has the last word. */
    private List<Unit> awaitStep(List<Unit> left, boolean first) throws Halt, InterruptedException {
        var patience = new Patience(settings.timeout());
        for (List<Unit> candidates = left; ; candidates = unitsLeft()) {
            List<Unit> planned = choose(candidates, first);
            // The command may start what it has brought down, which is the way out for a cell that has no slack.
            if (planned.stream().allMatch(unit -> unit.isSilent() && file.isTouched(unit))) {
                return planned;
            }
            for (int size = planned.size(); size > 0; size /= 2) {
                if (leavesSlack(planned.subList(0, size))) {
                    return planned.subList(0, size);
                }
            }
            patience.pauseOrHalt("some cell would still lack slack: see `tidepool what-if "
                    + planned.get(0).scope() + "`");
        }
    }

    private boolean leavesSlack(List<Unit> step) {
        Forecast forecast = lookout.whatIf(step.stream().map(Unit::scope).toList());
        return forecast.safe()
                && forecast.cellsCanLose().stream().limit(settings.slack()).allMatch(cells -> cells == 0);
    }
}
