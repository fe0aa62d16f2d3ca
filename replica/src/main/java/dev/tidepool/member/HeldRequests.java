package dev.tidepool.member;

import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Requests of callers that bring no proofs, while members send each other their words. Such a caller would otherwise relay
 * each word to each member itself, which it need do only if they cannot reach each other.
 */
final class HeldRequests {
    private static final int MAX_CELLS = 16_384;
    private static final int MAX_FOR_A_CELL = 4;

    private final Scheduler scheduler;
    private final Map<Long, List<Runnable>> held = new HashMap<>();
    private long wordsHeard;

    /** A whole wait has passed with no word from any node, and none has come since. */
    private boolean hearsNobody;

    HeldRequests(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns whether the request will be served again later. A slot's requests share one wait. */
    boolean hold(long cell, OpenSlot open, Runnable again) {
        if (hearsNobody
                || open.wasWaitedFor
                || held.size() >= MAX_CELLS
                || held.getOrDefault(cell, List.of()).size() >= MAX_FOR_A_CELL) {
            return false;
        }
        if (!open.isWaitedFor) {
            open.isWaitedFor = true;
            long heardBefore = wordsHeard;
            scheduler.after(Timeouts.PROMPT_NS, () -> {
                open.wasWaitedFor = true;
                hearsNobody |= wordsHeard == heardBefore && held.containsKey(cell);
                release(cell);
            });
        }
        return held.computeIfAbsent(cell, first -> new ArrayList<>(1)).add(again);
    }

    void heardFromANode() {
        wordsHeard++;
        hearsNobody = false;
    }

    void release(long cell) {
        List<Runnable> requests = held.isEmpty() ? null : held.remove(cell);
        if (requests != null) {
            scheduler.soon(() -> requests.forEach(Runnable::run));
        }
    }
}
