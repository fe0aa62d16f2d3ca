package dev.tidepool.sim.check;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Outcome;
import dev.tidepool.driver.Request;
import dev.tidepool.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One run of a caller has its writes to a cell applied in their order, even those that it gave up. None is refused by a state
 * that lacks an earlier one which was granted. A user's key may land at any time.
 */
public final class OrderJudge implements Chronicle.Listener {
    /** Only for writes of keys, each of which has a value of its own. */
    private final Map<Action, Place> places = new HashMap<>();

    private final Map<Object, Integer> lastApplied = new HashMap<>();

    private final Map<Action, Long> appliedIn = new HashMap<>();
    private final Map<Object, List<Answer>> answers = new HashMap<>();

    /** The slot is that in which a write was applied, or the one whose state refused it. */
    private record Answer(int number, boolean applied, long slot) {
        boolean wasMissedBy(Answer other) {
            return applied && !other.applied && number < other.number && slot > other.slot;
        }
    }

    private record Place(Object caller, int number) {}

    public void submitted(Object caller, Request request) {
        if (request.key() == null && request.action() instanceof Transaction write && !write.readOnly()) {
            places.put(write, new Place(caller, places.size()));
        }
    }

    public void told(Request request, Outcome outcome) {
        Place place = places.get(request.action());
        if (place == null || request.key() != null || !(outcome instanceof Outcome.Answered answered)) {
            return;
        }
        Long slot = appliedIn.get(request.action());
        var answer = new Answer(
                place.number(),
                slot != null,
                slot != null ? slot : answered.state().slot());
        List<Answer> earlier = answers.computeIfAbsent(place.caller(), first -> new ArrayList<>());
        Violation.unless(
                earlier.stream().noneMatch(other -> other.wasMissedBy(answer) || answer.wasMissedBy(other)),
                "a write was refused ahead of an earlier one: %s",
                request);
        earlier.add(answer);
    }

    @Override
    public void decided(CellState before, Batch value, CellState after) {
        for (Command command : value.commands()) {
            Place place = places.get(command.action());
            Result result = after.receipts().find(command.id());
            boolean applied = result != null
                    && result.verdict() == Verdict.OK
                    && before.receipts().find(command.id()) == null;
            if (place != null && applied) {
                appliedIn.put(command.action(), after.slot());
                Integer last = lastApplied.put(place.caller(), place.number());
                Violation.unless(last == null || last <= place.number(), "landed after a later write: %s", command);
            }
        }
    }
}
