package dev.tidepool.transport;

import dev.tidepool.env.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Which peers run 0.3.0, and so can join only {@linkplain Fragments.Size#OLD large fragments}. Every later version
 * shows itself in each packet: by a small fragment, or by an empty first message. Loop thread only.
 */
final class OldPeers {
    /** A node that has ignored small fragments this long is sent large ones as well. */
    private static final long TRIAL_NS = 200 * Scheduler.MS;

    /** Only the time from a request to its reply matters. */
    private static final int MAX_SESSIONS = 1 << 16;

    private final LongSupplier clockNs;
    private final Map<Integer, Boolean> isOldByNode = new HashMap<>();
    private final Map<Integer, Long> firstTriedNsByNode = new HashMap<>();
    private final Map<Long, Boolean> oldSessions = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Boolean> eldest) {
            return size() > MAX_SESSIONS;
        }
    };

    OldPeers(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    void heard(Header header, boolean isOld) {
        if (header.sender() != Party.CLIENT) {
            isOldByNode.put(header.sender(), isOld);
        }
        if (isOld && !header.reply()) {
            oldSessions.put(header.session(), true);
        }
    }

    /** Of the party that a packet is about to go to. */
    boolean isOld(Header header) {
        if (header.claims() != null) {
            return false;
        }
        return header.reply()
                ? !oldSessions.isEmpty() && oldSessions.containsKey(header.session())
                : isOldByNode.getOrDefault(header.destination(), false);
    }

    /** Asked for each large message: whether its node has never been heard from, although it was sent one before. */
    boolean mayBeOld(Header header) {
        if (header.reply() || header.claims() != null || isOldByNode.containsKey(header.destination())) {
            return false;
        }
        long nowNs = clockNs.getAsLong();
        return nowNs - firstTriedNsByNode.computeIfAbsent(header.destination(), node -> nowNs) >= TRIAL_NS;
    }
}
