package dev.tidepool.server.drill;

import dev.tidepool.env.Claims;
import dev.tidepool.env.Network;
import dev.tidepool.env.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Make-believe time, and a network in memory, for any number of parties on the calling thread. */
final class Sandbox implements Scheduler {
    private static final long FLIGHT_NS = MS / 10;

    /** Parties that neither send nor hear. */
    final Set<Integer> cutOff = new HashSet<>();

    /** One in so many messages is lost. */
    int losesOneIn = Integer.MAX_VALUE;

    private final Map<Integer, Port> ports = new HashMap<>();
    private final TreeSet<Task> tasks =
            new TreeSet<>(Comparator.comparingLong(Task::dueNs).thenComparingLong(Task::serial));
    private final Breaks breaks;
    private long nowNs;
    private long serial;
    private int carried;

    private record Task(long dueNs, long serial, Runnable work) {}

    Sandbox(Breaks breaks) {
        this.breaks = breaks;
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public Timer after(long delayNs, Runnable work) {
        var task = new Task(nowNs + delayNs, serial++, work);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public void soon(Runnable work) {
        after(0, work);
    }

    void runFor(long durationNs) {
        long endNs = nowNs + durationNs;
        while (!tasks.isEmpty() && tasks.first().dueNs() <= endNs) {
            Task task = tasks.first();
            tasks.remove(task);
            nowNs = task.dueNs();
            task.work().run();
            breaks.takeIfDue();
        }
        nowNs = endNs;
    }

    Network connect(int party) {
        return connect(party, null);
    }

    /** The party asks under a credential with these claims, if any. */
    Network connect(int party, @Nullable Claims claims) {
        var port = new Port(party, claims);
        ports.put(party, port);
        return port;
    }

    private void carry(int from, int to, Runnable arrival) {
        if (!cutOff.contains(from) && !cutOff.contains(to) && ++carried % losesOneIn != 0) {
            after(FLIGHT_NS, arrival);
        }
    }

    private final class Port implements Network {
        private final int party;
        private final @Nullable Claims claims;
        private RequestListener requests = (caller, request) -> {};
        private ReplyListener replies = (node, reply) -> {};

        Port(int party, @Nullable Claims claims) {
            this.party = party;
            this.claims = claims;
        }

        @Override
        public @Nullable Claims claims() {
            return claims;
        }

        @Override
        public void send(int node, byte[] request) {
            Port target = ports.get(node);
            if (target != null) {
                carry(party, node, () -> target.requests.heard(asCallerOf(node), request));
            }
        }

        private Caller asCallerOf(int node) {
            return new Caller() {
                @Override
                public long id() {
                    return party;
                }

                @Override
                public @Nullable Claims claims() {
                    return claims;
                }

                @Override
                public void reply(byte[] reply) {
                    carry(node, party, () -> replies.heard(node, reply));
                }
            };
        }

        @Override
        public void onRequest(RequestListener listener) {
            requests = listener;
        }

        @Override
        public void onReply(ReplyListener listener) {
            replies = listener;
        }
    }
}
