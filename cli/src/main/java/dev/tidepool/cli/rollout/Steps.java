package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.Harvester;
import dev.tidepool.cli.admin.Lookout;
import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.StopFence;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.inspect.Forecast;
import dev.tidepool.inspect.Scope;
import dev.tidepool.placement.StopPlanner;
import dev.tidepool.recovery.StopTurn;
import dev.tidepool.topology.NodeInfo;
import dev.tidepool.topology.Words;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the units that can stop together. */
final class Steps {

    private final Operator operator;
    private final Lookout lookout;
    private final Unit.Kind by;
    private final Settings settings;
    private @Nullable StopPlanner planner;
    private int ailingTries;

    Steps(Operator operator, Unit.Kind by, Settings settings) {
        this.operator = operator;
        this.lookout = new Lookout(operator);
        this.by = by;
        this.settings = settings;
    }

    /** As they are now, since nodes may join or leave during a long rollout. */
    List<Unit> units() {
        operator.members();
        return by.among(lookout.status().nodes());
    }

    /** As many of the candidates as fit, if all other nodes are up. */
    List<Unit> plan(List<Unit> candidates, int most) throws Halt {
        List<Unit> step = planner().nextStep(candidates, Unit::ids, most);
        if (step.isEmpty()) {
            throw new Halt("no step leaves every cell its slack, as these hold too many members of one: "
                    + Words.some(Unit.names(candidates)) + ". Go by node, or lower --slack");
        }
        return step;
    }

    /**
     * The plan is from the catalog, and knows of no failure. So the nodes' own count has the last word. The step is
     * empty after a pause, if no part of the plan leaves every cell its slack just now.
     *
     * @param left those that may go out of turn if they are still held or have quarantined replicas, as their cells may
     *     have no slack until then
     * @param fence holds the step's nodes afterwards
     */
    List<Unit> clear(List<Unit> candidates, int most, List<Unit> left, StopFence fence, Wait patience)
            throws Halt, InterruptedException {
        List<Unit> planned = plan(candidates, most);
        var tries = new ArrayList<List<Unit>>();
        for (int size = planned.size(); size > 0; size /= 2) {
            tries.add(planned.subList(0, size));
        }
        List<Integer> inherited = fence.inherited();
        List<Unit> held = left.stream()
                .filter(unit -> unit.hasAnyOf(inherited))
                .limit(most)
                .toList();
        if (!held.isEmpty()) {
            tries.add(held);
        }
        List<Unit> ailing = left.stream().filter(Unit::hasQuarantine).toList();
        if (!ailing.isEmpty()) {
            tries.add(List.of(ailing.get(ailingTries++ % ailing.size())));
        }
        for (List<Unit> step : tries) {
            if (keepsSlack(step, inherited)) {
                if (holds(step, fence)) {
                    return step;
                }
                fence.leave();
            }
        }
        if (!patience.pause()) {
            throw new Halt(
                    settings.timeout(),
                    "some cell would still lack slack: see `tidepool what-if "
                            + Words.quoted(planned.get(0).scope().toString()) + "`"
                            + (inherited.isEmpty()
                                    ? ""
                                    : ". An earlier step may still restart " + Words.some(names(inherited))
                                            + ". If you know that it will not, give --take-over"));
        }
        return List.of();
    }

    /** Only a check behind the fence counts. The one before it keeps a rollout that waits from closing nodes to repair. */
    private boolean holds(List<Unit> step, StopFence fence) throws Halt {
        operator.members();
        StopTurn.Answer answer = fence.take(Unit.idsOf(step));
        requireNoRival(answer);
        Set<Integer> unheard = Set.copyOf(answer.unheard());
        var mayStop = new HashSet<>(unheard);
        mayStop.addAll(answer.inherited());
        return step.stream()
                        .allMatch(unit -> Collections.disjoint(unit.part(true).ids(), unheard))
                && keepsSlack(step, mayStop);
    }

    private static void requireNoRival(StopTurn.Answer answer) throws Halt {
        if (answer.rival().isPresent()) {
            throw new Halt(answer.rival().get()
                    + ". Wait for it, or if you know that it has ended and left no restart pending, give --take-over");
        }
    }

    /** Asks the nodes whether stopping all of these would leave every cell its slack. */
    private boolean keepsSlack(List<Unit> step, Collection<Integer> others) {
        var scopes = new ArrayList<>(Unit.scopes(step));
        names(others).forEach(name -> scopes.add(new Scope(Scope.Level.NODE, name)));
        Forecast forecast = lookout.whatIf(scopes);
        return forecast.addsNoHarm()
                && forecast.cellsCanLose().stream().limit(settings.slack()).allMatch(cells -> cells == 0);
    }

    private List<String> names(Collection<Integer> nodes) {
        return operator.members().nodes().stream()
                .filter(node -> nodes.contains(node.id()))
                .map(NodeInfo::name)
                .toList();
    }

    /** Lets silent units pass with no check of slack, but only if the nodes that answer cannot reach them either. */
    List<Unit> confirmDown(List<Unit> silent, StopFence fence) throws Halt {
        Operator.Members members = operator.members();
        // They may come up by themselves before the command stops them, and another rollout would count on them.
        requireNoRival(fence.postNotice());
        Set<String> suspects = Unit.nodeNamesOf(silent);
        Set<Integer> answering = operator.vitals().keySet();
        Optional<String> objection = operator.objectionToLosing(
                members.named(List.copyOf(suspects)),
                members.nodes().stream()
                        .filter(node -> answering.contains(node.id()) && !suspects.contains(node.name()))
                        .toList());
        if (objection.isPresent()) {
            throw new Halt(
                    "it is not sure that " + Words.some(Unit.names(silent)) + " can be stopped: " + objection.get());
        }
        return silent;
    }

    double shareDecidedBy(List<Unit> units) {
        return planner().shareDecidedBy(Unit.idsOf(units));
    }

    /** Read only when needed: the way back from a crash must not depend on the catalog. */
    private StopPlanner planner() {
        if (planner == null) {
            var read = new StopPlanner(settings.slack());
            Harvester.forEachLocation(operator, read::addCell);
            planner = read;
        }
        return planner;
    }
}
