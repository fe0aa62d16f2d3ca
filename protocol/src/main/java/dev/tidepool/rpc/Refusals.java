package dev.tidepool.rpc;

import dev.tidepool.cell.Seat;
import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What nodes have lately said against one party's credential or key. */
public final class Refusals {

    private final Scheduler scheduler;
    private final Map<Integer, Long> refusedNs = new HashMap<>();
    private Consumer<Denial> listener = why -> {};
    private @Nullable Denial last;
    private long lastNs;
    private @Nullable Long answeredNs;
    private @Nullable Refusals shared;

    Refusals(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The listener hears the first refusal of each run of like ones. */
    public void onNews(Consumer<Denial> listener) {
        this.listener = listener;
    }

    /** Also counts those of a party with the same credential: one that is refused the list of nodes has nobody to ask. */
    public void shareWith(Refusals other) {
        shared = other;
    }

    /** The latest refusal, if it came at that time or after, and is not outvoted. */
    public @Nullable Denial since(long sinceNs) {
        return last != null && lastNs - sinceNs >= 0 && !isOutvoted(sinceNs)
                ? last
                : shared == null ? null : shared.since(sinceNs);
    }

    /** One node can know of a revocation. Its clock or its keys may be wrong, so once another has answered it takes four. */
    private boolean isOutvoted(long sinceNs) {
        return last != Denial.REVOKED
                && answeredNs != null
                && answeredNs - sinceNs >= 0
                && refusedNs.values().stream()
                                .filter(atNs -> atNs - sinceNs >= 0)
                                .count()
                        < Seat.MAJORITY;
    }

    /** A node has taken the credential. This is noted only after a refusal, as most parties never meet one. */
    void answered() {
        if (last != null) {
            answeredNs = scheduler.nowNs();
        }
    }

    void heard(int node, Denial why) {
        refusedNs.put(node, scheduler.nowNs());
        boolean news = why != last || scheduler.nowNs() - lastNs > Pauses.REPORT_AGAIN_NS;
        last = why;
        lastNs = scheduler.nowNs();
        if (news) {
            listener.accept(why);
        }
    }
}
