package dev.tidepool.server.gateway.http;

import dev.tidepool.server.HostGauges;
import dev.tidepool.server.gateway.access.Caller;
import dev.tidepool.server.gateway.http.Pool.State;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2StreamChannel;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * What all connections of one server may take up together. What has shown a token is counted apart from what has not,
 * so neither evicts the other.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing follows a close.
final class Room {
    /** On TCP. Half are for those that have shown a token. */
    static final int MAX_CONNECTIONS = 2_048;

    private static final int TLS_CONNECTION_BYTES = 40_000;
    private static final int PLAIN_CONNECTION_BYTES = 6_000;

    /** With a token, from a request's first line until its answer has left. */
    static final int MAX_REQUESTS = 4_096;

    /** Requests that show no token, or are being turned away. */
    static final int MAX_GUESTS = 256;

    /** For bodies that are arriving or being worked on. */
    static final int MAX_HELD_BYTES = 8 << 20;

    /** For answers that their callers have yet to read. */
    static final int MAX_UNSENT_BYTES = 32 << 20;

    /** For frames that wait for a socket, on connections that have shown no token and on those that have. */
    static final int MAX_QUEUED_BYTES = 2 << 20;

    private static final int MAX_KNOWN_QUEUED_BYTES = 16 << 20;

    /** This much of each body and answer is free, so that large ones cannot shut out a promote. */
    private static final int FREE_BYTES = 1_024;

    private final Pool<Channel> strangers;
    private final Pool<Channel> known;
    private final Pool<Lease> requests = new Pool<>(MAX_REQUESTS, State.WAITING);
    private final Pool<Lease> guests = new Pool<>(MAX_GUESTS, State.WAITING);
    private final Pool<Lease> unsent = new Pool<>(MAX_UNSENT_BYTES, State.WAITING);
    private final Map<Channel, Connection> connections = new HashMap<>();
    private final Pool<Channel> strangersQueues = new Pool<>(MAX_QUEUED_BYTES, State.WAITING);
    private final Pool<Channel> knownQueues = new Pool<>(MAX_KNOWN_QUEUED_BYTES, State.WAITING);
    private long heldBytes;

    /** How many more connections may each be taken up by a request that is no promote. */
    private int lendable;

    Room(int mostStrangers, int mostKnown) {
        strangers = new Pool<>(mostStrangers, State.WAITING);
        known = new Pool<>(mostKnown, State.IDLE);
        lendable = (mostStrangers + mostKnown) * 2 / 3;
    }

    static Room onTcp() {
        int eachKind = Math.min(MAX_CONNECTIONS, HostGauges.connectionsThatFit(TLS_CONNECTION_BYTES)) / 2;
        return new Room(eachKind, eachKind);
    }

    /** Whoever can open a Unix socket is trusted, so its connections are of one kind. */
    static Room onUnixSocket() {
        return new Room(HostGauges.connectionsThatFit(PLAIN_CONNECTION_BYTES), 0);
    }

    void connected(Channel socket) {
        if (!strangers.add(socket, addressOf(socket), 1, socket::close)) {
            socket.close();
            return;
        }
        connections.put(socket, new Connection(socket));
        socket.closeFuture().addListener(closed -> {
            connections.remove(socket);
            strangers.remove(socket);
            known.remove(socket);
            strangersQueues.remove(socket);
            knownQueues.remove(socket);
        });
    }

    /** Notes how much waits for the socket now. {@code close} must not wait for any of it to leave. */
    void queued(Channel socket, int bytes, Runnable close) {
        strangersQueues.remove(socket);
        knownQueues.remove(socket);
        Connection connection = connections.get(socket);
        if (bytes > 0 && connection != null) {
            Pool<Channel> queues = connection.showedToken ? knownQueues : strangersQueues;
            if (!queues.add(socket, addressOf(socket), bytes, close)) {
                close.run();
            }
        }
    }

    /** Begins a request on a connection or stream, which is closed if the request is evicted. */
    Lease lease(Channel channel) {
        Channel socket = channel instanceof Http2StreamChannel ? channel.parent() : channel;
        return new Lease(channel, connections.getOrDefault(socket, new Connection(socket)));
    }

    private static Object addressOf(Channel socket) {
        return socket.remoteAddress() instanceof InetSocketAddress remote ? remote.getAddress() : Caller.ANYONE;
    }

    private static int charge(int bytes) {
        return Math.max(0, bytes - FREE_BYTES);
    }

    /** It is as busy as the busiest of its requests. */
    private final class Connection {
        final Channel socket;
        int open;
        int working;
        boolean showedToken;

        Connection(Channel socket) {
            this.socket = socket;
        }

        void count(int moreOpen, int moreWorking) {
            open += moreOpen;
            working += moreWorking;
            State state = working > 0 ? State.WORKING : open > 0 ? State.WAITING : State.IDLE;
            strangers.mark(socket, state);
            known.mark(socket, state);
        }
    }

    /** What one request holds. */
    final class Lease {
        private final Channel channel;
        private final Connection connection;
        private Object owner;
        private int bodyBytes;
        private int unsentBytes;
        private boolean working;
        private boolean left;
        private boolean lent;

        private Lease(Channel channel, Connection connection) {
            this.channel = channel;
            this.connection = connection;
            this.owner = addressOf(connection.socket);
            connection.count(1, 0);
        }

        void enter(Caller caller) {
            Channel socket = connection.socket;
            // If all known connections are in use, this one is served as it is, and may become known later.
            if (strangers.contains(socket) && known.add(socket, caller, 1, socket::close)) {
                strangers.remove(socket);
            }
            if (!requests.add(this, caller, 1, channel::close)) {
                throw new Problem(Code.OVERLOADED, "this node has too many requests open");
            }
            owner = caller;
            connection.showedToken = true;
        }

        /** Keeps some connections for promotes, since a newcomer is closed unheard once all are at work. */
        void takeUpConnection() {
            if (lendable == 0) {
                throw new Problem(Code.OVERLOADED, "this node has too many connections at work");
            }
            lendable--;
            lent = true;
        }

        boolean enterAsGuest() {
            return guests.add(this, owner, 1, channel::close);
        }

        void growTo(int bytes) {
            long held = heldBytes + charge(bytes) - charge(bodyBytes);
            if (held > MAX_HELD_BYTES) {
                throw new Problem(Code.OVERLOADED, "this node holds too many large requests");
            }
            heldBytes = held;
            bodyBytes = bytes;
        }

        void beginWork() {
            setWorking(true);
        }

        void beginAnswer(int bytes) {
            setWorking(false);
            countUnsent(bytes);
        }

        void countUnsent(int moreBytes) {
            unsentBytes += moreBytes;
            unsent.remove(this);
            if (!left && charge(unsentBytes) > 0 && !unsent.add(this, owner, charge(unsentBytes), channel::close)) {
                channel.close();
            }
        }

        void leave() {
            setWorking(false);
            left = true;
            connection.count(-1, 0);
            heldBytes -= charge(bodyBytes);
            lendable += lent ? 1 : 0;
            requests.remove(this);
            guests.remove(this);
            unsent.remove(this);
        }

        private void setWorking(boolean now) {
            if (!left && now != working) {
                working = now;
                connection.count(0, now ? 1 : -1);
                State state = now ? State.WORKING : State.WAITING;
                requests.mark(this, state);
                guests.mark(this, state);
            }
        }
    }
}
