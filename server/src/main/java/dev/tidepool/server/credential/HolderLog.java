package dev.tidepool.server.credential;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.CredentialCheck;
import dev.tidepool.rpc.Denial;
import dev.tidepool.server.credential.HolderPage.Use;
import java.util.ArrayList;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The credentials that this node has lately heard. Only on its loop. */
public final class HolderLog {
    /** An idle client asks some node every 45 s at the least. */
    public static final int KEPT_MINUTES = 5;

    private static final long KEPT_NS = KEPT_MINUTES * 60 * Scheduler.SECOND;

    /** More than the storage servers of the largest cluster, in some 9 MiB. Further ones wait for room. */
    private static final int MAX_USES = 65_536;

    private static final int PAGE = 512;

    private final Scheduler scheduler;
    private final CredentialCheck check;
    private final TreeMap<Use, Heard> uses = new TreeMap<>(Use.ORDER);

    private record Heard(long atNs, @Nullable Denial refusal) {}

    HolderLog(Scheduler scheduler, CredentialCheck check) {
        this.scheduler = scheduler;
        this.check = check;
        dropOld();
    }

    void heard(Claims claims, int keyId) {
        var use = new Use(claims, keyId);
        if (uses.size() < MAX_USES || uses.containsKey(use)) {
            uses.put(use, new Heard(scheduler.nowNs(), check.objectionTo(claims)));
        }
    }

    HolderPage after(Use last) {
        var page = new ArrayList<HolderPage.Sighting>();
        for (var each = uses.tailMap(last, false).entrySet().iterator(); each.hasNext() && page.size() < PAGE; ) {
            var entry = each.next();
            Heard heard = entry.getValue();
            page.add(new HolderPage.Sighting(
                    entry.getKey(), (scheduler.nowNs() - heard.atNs) / Scheduler.MS, heard.refusal));
        }
        return new HolderPage(page);
    }

    private void dropOld() {
        long nowNs = scheduler.nowNs();
        uses.values().removeIf(heard -> nowNs - heard.atNs > KEPT_NS);
        scheduler.after(KEPT_NS / KEPT_MINUTES, this::dropOld);
    }
}
