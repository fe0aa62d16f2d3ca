package dev.tidepool.rpc;

import dev.tidepool.env.Pauses;
import dev.tidepool.env.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What nodes have lately said against one party's credential or key. */
public final class Refusals {

    private final Scheduler scheduler;
    private Consumer<Denial> listener = why -> {};
    private @Nullable Denial last;
    private long lastNs;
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

    /** The latest refusal, if it came at that time or after. */
    public @Nullable Denial since(long sinceNs) {
        return last != null && lastNs - sinceNs >= 0 ? last : shared == null ? null : shared.since(sinceNs);
    }

    void heard(Denial why) {
        boolean news = why != last || scheduler.nowNs() - lastNs > Pauses.REPORT_AGAIN_NS;
        last = why;
        lastNs = scheduler.nowNs();
        if (news) {
            listener.accept(why);
        }
    }
}
