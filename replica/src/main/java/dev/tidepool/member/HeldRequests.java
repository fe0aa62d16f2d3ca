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

    /** If so many come in one wait, a missing word is more likely queued than cut off, and relaying would add to the queues. */
    private static final int WORDS_OF_A_STORM = 100;

    private static final int MAX_WAITS = 8;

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
        if (hearsNobody || open.wasWaitedFor || held.size() >= MAX_CELLS) {
            return false;
        }
        if (!open.isWaitedFor) {
            open.isWaitedFor = true;
            await(cell, open, MAX_WAITS);
        }
        List<Runnable> requests = held.computeIfAbsent(cell, first -> new ArrayList<>(1));
        if (requests.size() == MAX_FOR_A_CELL) {
            requests.remove(0); // As good as lost, and most likely an earlier copy.
        }
        return requests.add(again);
    }

    private void await(long cell, OpenSlot open, int waitsLeft) {
        long heardBefore = wordsHeard;
        scheduler.after(Timeouts.PROMPT_NS, () -> {
            if (wordsHeard - heardBefore >= WORDS_OF_A_STORM && waitsLeft > 1 && held.containsKey(cell)) {
                await(cell, open, waitsLeft - 1);
                return;
            }
            open.wasWaitedFor = true;
            hearsNobody |= wordsHeard == heardBefore && held.containsKey(cell);
            release(cell);
        });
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
