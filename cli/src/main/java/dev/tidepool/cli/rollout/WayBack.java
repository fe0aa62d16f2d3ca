package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.StopFence;
import dev.tidepool.cli.console.CommandFailure;
import dev.tidepool.cli.console.Exit;
import dev.tidepool.cli.console.Wait;
import dev.tidepool.topology.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs the operator's command for all that a rollout has touched. A dead machine is passed over, and stays recorded. */
public final class WayBack extends Procedure {
    private final Map<String, Long> returned = new HashMap<>();
    private final Map<String, String> passedOver = new LinkedHashMap<>();
    private final List<Unit> stragglers = new ArrayList<>();

    public WayBack(Operator operator, Settings settings, RolloutFile file, Consumer<String> notes) {
        super(operator, settings, file, notes);
        requireOpen();
    }

    /** The steps that are left, if no cell moves meanwhile. */
    public List<List<String>> plan() throws Halt {
        var left = new ArrayList<>(left());
        var planned = new ArrayList<List<String>>();
        while (!left.isEmpty()) {
            List<Unit> step = silentAmong(left);
            if (step.isEmpty()) {
                step = steps.plan(failedFirst(left), planned.isEmpty() ? 1 : settings.mostUnits());
            }
            left.removeAll(step);
            planned.add(Unit.names(step));
        }
        return planned;
    }

    @Override
    void takeSteps(StepCommand command, StopFence fence) throws Halt, IOException, InterruptedException {
        keepWayBack();
        // A run may have been killed before it recorded its step, and only a restart frees those nodes.
        List<Integer> held = fence.inherited();
        if (!held.isEmpty()) {
            file.begin(Unit.names(
                    steps.units().stream().filter(unit -> unit.hasAnyOf(held)).toList()));
        }
        var patience = new Wait(settings.timeout());
        for (List<Unit> left = left(); !left.isEmpty(); left = left()) {
            List<Unit> silent = silentAmong(left);
            if (silent.isEmpty()) {
                // Until the command has brought one unit back, it is not trusted with more that run.
                int most = returned.isEmpty() ? 1 : settings.mostUnits();
                List<Unit> step = steps.clear(failedFirst(left), most, left, fence, patience);
                if (step.isEmpty()) {
                    continue;
                }
                take(step, command, fence);
            } else {
                revive(silent, command, fence);
            }
            Thread.sleep(settings.soak().toMillis());
            String unsteady = Checks.whyUnsteady(
                    checks.nodes().values().stream()
                            .filter(node -> returned.containsKey(node.node()))
                            .toList(),
                    returned);
            if (unsteady != null) {
                throw new Halt(unsteady);
            }
            patience = new Wait(settings.timeout());
        }
        try {
            checks.awaitRestart(stragglers);
        } catch (Halt halt) {
            passedOver.put("some nodes", String.valueOf(halt.getMessage()));
        }
        if (!passedOver.isEmpty()) {
            throw new Halt("all went back but " + Words.some(List.copyOf(passedOver.keySet())) + ", where "
                    + passedOver.values().iterator().next() + ". `tidepool remove --lost` what is gone for good");
        }
        fence.withdrawNotice();
        file.undoAll();
        // The record knows nothing of an earlier rollout, or of nodes that were upgraded by hand.
        List<String> others = checks.onAnotherRelease();
        if (!others.isEmpty()) {
            throw new CommandFailure(
                    Exit.UNHEALTHY,
                    "all that this rollout touched went back, but not " + Words.some(others) + ", which it did not"
                            + " touch. To take those to " + settings.release() + " too, run it without --back");
        }
    }

    /** Halves a step that fails, since one dead machine may have ended the command before it reached the others. */
    private void revive(List<Unit> wereSilent, StepCommand command, StopFence fence)
            throws Halt, IOException, InterruptedException {
        // What a failed try has started is voting again, and must wait for a check of slack.
        List<String> names = Unit.names(wereSilent);
        List<Unit> silent = silentAmong(
                left().stream().filter(unit -> names.contains(unit.name())).toList());
        if (silent.isEmpty()) {
            return;
        }
        steps.confirmDown(silent, fence);
        try {
            take(silent, command, fence);
        } catch (Halt halt) {
            if (silent.size() == 1) {
                passedOver.put(silent.get(0).name(), String.valueOf(halt.getMessage()));
                notes.accept(silent.get(0).name() + " is passed over: " + halt.getMessage() + ".");
            } else {
                revive(silent.subList(0, silent.size() / 2), command, fence);
                revive(silent.subList(silent.size() / 2, silent.size()), command, fence);
            }
        }
    }

    private void take(List<Unit> step, StepCommand command, StopFence fence)
            throws Halt, IOException, InterruptedException {
        requireOpen();
        List<String> names = Unit.names(step);
        notes.accept("Step " + ++taken + ": " + Words.some(names));
        file.begin(names);
        command.run(names, true, settings.timeout(), fence);
        // A dead node must not hold up the other machines, so it is waited for only at the end.
        var awaited = new ArrayList<Unit>();
        for (Unit unit : step) {
            awaited.add(unit.isSilent() ? unit : unit.part(true));
            if (!unit.isSilent()) {
                stragglers.add(unit.part(false));
            }
        }
        Map<String, Long> started = checks.awaitRestart(awaited);
        fence.leave();
        var doubted = new HashSet<>(
                Unit.nodeNamesOf(steps.units().stream().filter(file::isTouched).toList()));
        doubted.removeAll(started.keySet());
        Checks.Failure failure = checks.whyOperationsFail(started.keySet(), returned.keySet(), doubted);
        if (failure != null) {
            throw new Halt(failure.reason());
        }
        returned.putAll(started);
        file.undo(names);
    }

    private void requireOpen() {
        int level = operator.protocol();
        if (level > file.protocolAtOutset()) {
            throw new CommandFailure(
                    Exit.REFUSED,
                    "the way back is closed: protocol level " + level + " has gone on since this rollout began, and"
                            + " the earlier release refuses every data folder. Roll out a mended release instead");
        }
    }

    private List<Unit> left() {
        return steps.units().stream()
                .filter(unit -> file.isTouched(unit) && !passedOver.containsKey(unit.name()))
                .toList();
    }

    private List<Unit> silentAmong(List<Unit> left) {
        return left.stream().filter(Unit::isSilent).limit(settings.mostUnits()).toList();
    }

    private List<Unit> failedFirst(List<Unit> left) {
        List<Unit> failed = left.stream().filter(unit -> !file.hasPassed(unit)).toList();
        return failed.isEmpty() ? left : failed;
    }
}
