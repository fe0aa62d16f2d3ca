package dev.tidepool.health;

import dev.tidepool.topology.NodeInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How many pings are lost on this node's side. Its link is what the paths to its subjects share, so the best path counts.
 * A ping that is never answered shows an outage, and is left to the failure detector.
 */
final class LinkLoss {
    /** Fewer can be the ends of cuts and restarts. */
    private static final int LEAST_LOSSES = 3;

    /** The link counts as mended once the last 8 pings to all subjects but one have passed, which takes 10 s. */
    private static final long RECENT = 0xFF;

    private final Map<NodeInfo, Pings> bySubject = new HashMap<>();

    /** One bit for each of the last 64, with the newest lowest. */
    private record Pings(long lost, int count) {
        int percent() {
            return Long.bitCount(lost) < LEAST_LOSSES ? 0 : 100 * Long.bitCount(lost) / count;
        }
    }

    void note(NodeInfo subject, boolean lost) {
        Pings before = bySubject.getOrDefault(subject, new Pings(0, 0));
        bySubject.put(subject, new Pings((before.lost << 1) | (lost ? 1 : 0), Math.min(Long.SIZE, before.count + 1)));
    }

    void keepOnly(Collection<NodeInfo> subjects) {
        bySubject.keySet().retainAll(subjects);
    }

    /** A subject that is nearer than all others is left out, as its path may avoid the link of the machine, rack or zone. */
    int percent(NodeInfo self) {
        List<Integer> distances = bySubject.keySet().stream()
                .map(subject -> distance(self, subject))
                .sorted()
                .toList();
        if (bySubject.values().stream()
                        .filter(pings -> (pings.lost & RECENT) != 0)
                        .count()
                < 2) {
            return 0;
        }
        return bySubject.entrySet().stream()
                .filter(each -> distances.size() == 2 || distance(self, each.getKey()) >= distances.get(1))
                .mapToInt(each -> each.getValue().percent())
                .min()
                .orElse(0);
    }

    private static int distance(NodeInfo one, NodeInfo other) {
        return (one.machine().equals(other.machine()) ? 0 : 1)
                + (one.site().equals(other.site()) ? 0 : 1)
                + (one.site().zone().equals(other.site().zone()) ? 0 : 1);
    }
}
