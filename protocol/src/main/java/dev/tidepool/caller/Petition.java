package dev.tidepool.caller;

import dev.tidepool.cell.Location;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.lead.Ask;
import dev.tidepool.lead.Item;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.List;

/** The operations of one request. Its repeats differ only in the time that is left. */
final class Petition {
    final Priority priority;
    final List<Chore> chores = new ArrayList<>(2);
    private final long serial;

    /** Bit i says that item i is a try. */
    private int tries;

    Petition(long serial, Priority priority) {
        this.serial = serial;
        this.priority = priority;
    }

    void add(Chore chore, boolean tried) {
        tries |= tried ? 1 << chores.size() : 0;
        chores.add(chore);
    }

    int size() {
        return chores.size();
    }

    boolean hasEnded() {
        return chores.stream().allMatch(chore -> chore.told);
    }

    boolean hasTries() {
        return tries != 0;
    }

    boolean isTry(int item) {
        return (tries >>> item & 1) != 0;
    }

    /** All its operations get the time of the most patient, or a leader could drop a write and apply the one behind it. */
    Ask toAsk(Location location, long nowNs, long roundTripNs) {
        long leftNs = 0;
        long waitedNs = 0;
        boolean wholeState = false;
        for (int i = 0; i < chores.size(); i++) {
            Chore chore = chores.get(i);
            leftNs = Math.max(leftNs, chore.told ? 0 : chore.deadlineNs - nowNs);
            waitedNs = Math.max(waitedNs, chore.told ? 0 : nowNs - (chore.deadlineNs - chore.request.timeoutNs()));
            wholeState |= chore.request.wholeState();
        }
        leftNs = leftNs == 0 ? Timeouts.USUAL_NS : leftNs;
        var items = new ArrayList<Item>(chores.size());
        for (int i = 0; i < chores.size(); i++) {
            items.add(isTry(i) ? chores.get(i).attempt(leftNs) : chores.get(i).question(leftNs));
        }
        return new Ask(
                location.cell(),
                location.generation(),
                serial,
                wholeState,
                items,
                (int) (waitedNs / Scheduler.MS),
                (int) (roundTripNs / Scheduler.MS));
    }
}
