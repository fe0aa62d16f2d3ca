package dev.tidepool.server.gateway.api;

import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Code;
import dev.tidepool.server.gateway.http.Problem;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the work that callers have put on the backend's loop. It lasts until the driver is done, so hanging up frees
 * only a watch. Only on the server's thread.
 */
public final class Quota {
    /** A rack's failover is a few hundred promotes for each node. Other work cannot take their room. */
    static final int MAX_PROMOTES = 2_048;

    static final int MAX_OTHERS = 256;

    /** One storage server may have this part of either. An operator's share is not limited. */
    private static final int SHARES = 4;

    /** A full lane takes a further part from callers with fewer than this under way, so a few cannot shut out the rest. */
    private static final int MODEST = 16;

    /** Requests stay in the driver after their senders have gone. The small ones are bounded by their number. */
    static final int MAX_BYTES = 8 << 20;

    /** An agent drives only one server's work, so it can take far more of it. With the promotes, it fits the server's room. */
    private static final int MAX_OTHERS_OF_ONE = 1_536;

    /** Watches wait for long, so they have room of their own: what the other lanes leave of the server's. */
    private static final int MAX_WATCHES = 768;

    private static final int MAX_WATCHES_OF_ONE = 480;

    /** Each has every node pass over its rows. */
    private static final int MAX_LISTINGS = 16;

    private final Lane watches;
    private final Lane listings;
    private final Lane follows;
    private final Lane serverChanges;
    private final Lane promotes;
    private final Lane others;

    private Quota(int mostOthers, int mostWatches, int serverShares) {
        watches = new Lane(mostWatches, serverShares);
        listings = new Lane(MAX_LISTINGS, serverShares);
        follows = new Lane(MAX_LISTINGS, serverShares);
        serverChanges = new Lane(MAX_LISTINGS, serverShares);
        promotes = new Lane(MAX_PROMOTES, serverShares);
        others = new Lane(mostOthers, serverShares);
    }

    /** For a node, which anyone with a token may call. */
    public static Quota forMany() {
        return new Quota(MAX_OTHERS, MAX_WATCHES, SHARES);
    }

    /** For an agent, whose one storage server may take all of it. */
    public static Quota forOne() {
        return new Quota(MAX_OTHERS_OF_ONE, MAX_WATCHES_OF_ONE, 1);
    }

    /** Returns what gives the room back, or throws if there is none. */
    Runnable take(Caller caller, boolean promote, int sizeBytes) {
        return (promote ? promotes : others).take(caller, sizeBytes);
    }

    /** Half of a server's share, so that one call of many items leaves room for its caller's other work. */
    int othersForOneCall() {
        return others.mostForServer / 2;
    }

    Runnable takeWatch(Caller caller) {
        return watches.take(caller, 0);
    }

    Runnable takeFollow(Caller caller) {
        return follows.take(caller, 0);
    }

    /** Apart from the listings, so that readers cannot keep an operator from barring a server. */
    Runnable takeServerChange(Caller caller) {
        return serverChanges.take(caller, 0);
    }

    Runnable takeListing(Caller caller) {
        return listings.take(caller, 0);
    }

    private static final class Lane {
        private final int most;
        private final int mostForServer;
        private final Map<Caller, Integer> byCaller = new HashMap<>();
        private int open;
        private int openBytes;

        Lane(int most, int serverShares) {
            this.mostForServer = most / serverShares;
            this.most = most;
        }

        Runnable take(Caller caller, int sizeBytes) {
            int own = byCaller.getOrDefault(caller, 0);
            int limit = own < MODEST ? most + most / SHARES : most;
            if (open >= limit || openBytes + sizeBytes > MAX_BYTES) {
                throw new Problem(Code.OVERLOADED, "this node has too many requests under way");
            }
            if (caller.role() != Caller.Role.OPERATOR && own == mostForServer) {
                throw new Problem(Code.OVERLOADED, "this caller has too many requests under way at this node");
            }
            open++;
            openBytes += sizeBytes;
            byCaller.merge(caller, 1, Integer::sum);
            return () -> {
                open--;
                openBytes -= sizeBytes;
                byCaller.computeIfPresent(caller, (same, count) -> count == 1 ? null : count - 1);
            };
        }
    }
}
