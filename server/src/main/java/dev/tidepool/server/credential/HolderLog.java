package dev.tidepool.server.credential;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Scheduler;
import dev.tidepool.rpc.CredentialCheck;
import dev.tidepool.server.credential.HolderPage.Use;
import java.util.ArrayList;
import java.util.TreeMap;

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
    private final TreeMap<Use, Long> heardAtNs = new TreeMap<>(Use.ORDER);

    HolderLog(Scheduler scheduler, CredentialCheck check) {
        this.scheduler = scheduler;
        this.check = check;
        dropOld();
    }

    void heard(Claims claims, int keyId) {
        var use = new Use(claims, keyId);
        if (heardAtNs.size() < MAX_USES || heardAtNs.containsKey(use)) {
            heardAtNs.put(use, scheduler.nowNs());
        }
    }

    HolderPage after(Use last) {
        long nowNs = scheduler.nowNs();
        var page = new ArrayList<HolderPage.Sighting>();
        for (Use use = heardAtNs.higherKey(last); use != null && page.size() < PAGE; use = heardAtNs.higherKey(use)) {
            long quietMs = (nowNs - heardAtNs.getOrDefault(use, nowNs)) / Scheduler.MS;
            page.add(new HolderPage.Sighting(use, quietMs, check.objectionTo(use.claims())));
        }
        return new HolderPage(page);
    }

    private void dropOld() {
        long nowNs = scheduler.nowNs();
        heardAtNs.values().removeIf(atNs -> nowNs - atNs > KEPT_NS);
        scheduler.after(KEPT_NS / KEPT_MINUTES, this::dropOld);
    }
}
