package dev.tidepool.health;

import dev.tidepool.topology.NodeInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * How many pings are lost on this node's side. Its link is what the paths to its subjects share, so each must show losses.
 * A ping that is never answered shows an outage, and is left to the failure detector.
 */
final class LinkLoss {
    /** Fewer can be the ends of cuts and restarts. */
    private static final int LEAST_LOSSES = 3;

    /** The link counts as mended once the last 8 pings to every subject have passed, which takes 10 s. */
    private static final int RECENT = 8;

    private final Map<NodeInfo, Pings> bySubject = new HashMap<>();

    private static final class Pings {
        /** One bit for each of the last 64 that were sent, with the newest lowest. */
        long lost;

        long answered;
        long sent;

        boolean lostLately() {
            return lost != 0 && Long.bitCount(answered & (Long.lowestOneBit(lost) - 1)) < RECENT;
        }

        int percent() {
            return Long.bitCount(lost) < LEAST_LOSSES ? 0 : 100 * Long.bitCount(lost) / Long.bitCount(answered);
        }
    }

    /** Takes the verdict on a ping that leaves now. A loss is known only seconds later, and must not then pass for new. */
    Consumer<Boolean> sending(NodeInfo subject) {
        Pings pings = bySubject.computeIfAbsent(subject, first -> new Pings());
        long number = ++pings.sent;
        pings.lost <<= 1;
        pings.answered <<= 1;
        return lost -> {
            long age = pings.sent - number;
            long bit = age < Long.SIZE ? 1L << age : 0;
            pings.answered |= bit;
            pings.lost |= lost ? bit : 0;
        };
    }

    void keepOnly(Collection<NodeInfo> subjects) {
        bySubject.keySet().retainAll(subjects);
    }

    /** A subject that is nearer than all others is left out, as its path may avoid the link of the machine, rack or zone. */
    int percent(NodeInfo self) {
        var heard = new HashMap<>(bySubject);
        heard.values().removeIf(pings -> pings.answered == 0);
        List<Integer> distances = heard.keySet().stream()
                .map(subject -> distance(self, subject))
                .sorted()
                .toList();
        if (heard.size() < 2 || heard.values().stream().noneMatch(Pings::lostLately)) {
            return 0;
        }
        int[] percents = heard.entrySet().stream()
                .filter(each -> distances.size() == 2 || distance(self, each.getKey()) >= distances.get(1))
                .mapToInt(each -> each.getValue().percent())
                .sorted()
                .toArray();
        int count = percents.length;
        // The best of a few small samples is far too low, so the figure is their median.
        return count == 0 || percents[0] == 0 ? 0 : (percents[(count - 1) / 2] + percents[count / 2]) / 2;
    }

    private static int distance(NodeInfo one, NodeInfo other) {
        return (one.machine().equals(other.machine()) ? 0 : 1)
                + (one.site().equals(other.site()) ? 0 : 1)
                + (one.site().zone().equals(other.site().zone()) ? 0 : 1);
    }
}
