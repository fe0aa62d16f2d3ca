package dev.tidepool.caller;

import dev.tidepool.cell.Action;
import dev.tidepool.cell.VolumeRecord;
import dev.tidepool.lead.Ask;
import dev.tidepool.rpc.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One cell's operations in order, with the writes that were given up still in their places. It says what to ask next. */
final class Agenda {
    /** What one slot holds. The operation that passes it is the last. */
    private static final int MAX_BYTES = 8 * 1024;

    final List<Chore> chores = new ArrayList<>(2);

    /** Drops what has ended and can no longer land. */
    void tidy(@Nullable VolumeRecord known) {
        int kept = 0;
        for (int i = 0; i < chores.size(); i++) {
            Chore chore = chores.get(i);
            boolean outdated = known != null && known.epoch() > chore.action.lastEpoch();
            if (!chore.told || (chore.isLeftOver() && !outdated)) {
                chores.set(kept++, chore);
            }
        }
        while (chores.size() > kept) {
            chores.remove(chores.size() - 1);
        }
    }

    /** The one that has waited longest, if any still waits. */
    @Nullable
    Chore first() {
        for (int i = 0; i < chores.size(); i++) {
            if (!chores.get(i).told) {
                return chores.get(i);
            }
        }
        return null;
    }

    /** Until the first of those that still wait times out. */
    long leftNs(long nowNs) {
        long leftNs = Long.MAX_VALUE;
        for (int i = 0; i < chores.size(); i++) {
            leftNs = chores.get(i).told ? leftNs : Math.min(leftNs, chores.get(i).deadlineNs - nowNs);
        }
        return leftNs;
    }

    boolean any(Predicate<Chore> test) {
        for (int i = 0; i < chores.size(); i++) {
            if (test.test(chores.get(i))) {
                return true;
            }
        }
        return false;
    }

    boolean hasWriteBefore(Chore later) {
        for (int i = 0; !chores.get(i).equals(later); i++) {
            if (chores.get(i).isWrite() && !chores.get(i).told) {
                return true;
            }
        }
        return false;
    }

    Priority priority() {
        Priority best = Priority.BACKGROUND;
        for (int i = 0; i < chores.size(); i++) {
            Chore chore = chores.get(i);
            best = !chore.told && chore.request.priority().compareTo(best) < 0 ? chore.request.priority() : best;
        }
        return best;
    }

    /**
     * The next request: the tries of the first writes if they are cleared, and otherwise their questions. Reads come
     * along, unless a promote waits.
     */
    Petition next(long serial, Clearance clearance) {
        Priority priority = priority();
        boolean tries = clearFirstWrites(clearance);
        var petition = new Petition(serial, priority);
        boolean inLine = tries;
        int bytes = 0;
        for (int i = 0; i < chores.size() && petition.size() < Ask.MAX_ITEMS; i++) {
            Chore chore = chores.get(i);
            inLine &= !chore.isWrite() || chore.isCleared();
            boolean tried = chore.isWrite() && inLine;
            boolean asked = chore.isWrite()
                    ? !chore.isTried() && (!tries || chore.isFailover())
                    : priority != Priority.FAILOVER || chore.isFailover();
            if (bytes > MAX_BYTES && !chore.isTried()) {
                break;
            }
            if (tried || asked) {
                petition.add(chore, tried);
                bytes += chore.sizeBytes;
            }
        }
        return petition;
    }

    /** Returns whether the first write that still waits may be tried. */
    private boolean clearFirstWrites(Clearance clearance) {
        boolean any = false;
        for (int i = 0, writes = 0; i < chores.size() && writes < Ask.MAX_ITEMS; i++) {
            Chore chore = chores.get(i);
            if (chore.isWrite() && !chore.told) {
                if (!clearance.clears(chore) && !letPromotePass(i, clearance)) {
                    break;
                }
                any = true;
                writes++;
            }
        }
        return any;
    }

    /** An attach's question lasts while its secondary is sought. A promote passes it, and the writes that wait for it. */
    private boolean letPromotePass(int place, Clearance clearance) {
        if (!(chores.get(place).action instanceof Action.Attach)) {
            return false;
        }
        for (int i = place + 1; i < chores.size(); i++) {
            Chore later = chores.get(i);
            if (later.isFailover() && later.isWrite()) {
                boolean passes = clearance.clears(later);
                if (passes) {
                    chores.add(place, chores.remove(i));
                }
                return passes;
            }
        }
        return false;
    }
}
