package dev.tidepool.sim.check;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.Batch;
import dev.tidepool.cell.CellState;
import dev.tidepool.cell.Command;
import dev.tidepool.cell.Result;
import dev.tidepool.cell.Transaction;
import dev.tidepool.cell.Verdict;
import dev.tidepool.driver.Request;
import dev.tidepool.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;

/** One run of a caller has its writes to a cell applied in their order, even those that it gave up. A user's key may land at any time. */
public final class OrderJudge implements Chronicle.Listener {
    /** Only for writes of keys, each of which has a value of its own. */
    private final Map<Action, Place> places = new HashMap<>();

    private final Map<Object, Integer> lastApplied = new HashMap<>();

    private record Place(Object caller, int number) {}

    public void submitted(Object caller, Request request) {
        if (request.key() == null && request.action() instanceof Transaction write && !write.readOnly()) {
            places.put(write, new Place(caller, places.size()));
        }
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
                Integer last = lastApplied.put(place.caller(), place.number());
                Violation.unless(last == null || last <= place.number(), "landed after a later write: %s", command);
            }
        }
    }
}
