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
    /** Half for those that have shown a token. With TLS, one costs about 40 KB. */
    static final int MAX_CONNECTIONS = 2_048;

    /** With a token, from a request's first line until its answer has left. */
    static final int MAX_REQUESTS = 4_096;

    /** Requests that show no token, or are being turned away. */
    static final int MAX_GUESTS = 256;

    /** For bodies that are arriving or being worked on. */
    static final int MAX_HELD_BYTES = 8 << 20;

    /** For answers that their callers have yet to read. */
    static final int MAX_UNSENT_BYTES = 32 << 20;

    /** This much of each body and answer is free, so that large ones cannot shut out a promote. */
    private static final int FREE_BYTES = 1_024;

    private final Pool<Channel> strangers;
    private final Pool<Channel> known;
    private final Pool<Lease> requests = new Pool<>(MAX_REQUESTS, State.WAITING);
    private final Pool<Lease> guests = new Pool<>(MAX_GUESTS, State.WAITING);
    private final Pool<Lease> unsent = new Pool<>(MAX_UNSENT_BYTES, State.WAITING);
    private final Map<Channel, Connection> connections = new HashMap<>();
    private long heldBytes;

    Room() {
        int eachKind = Math.min(MAX_CONNECTIONS, HostGauges.connectionsThatFit()) / 2;
        strangers = new Pool<>(eachKind, State.WAITING);
        known = new Pool<>(eachKind, State.IDLE);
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
        });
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
        private boolean working;
        private boolean left;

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
            if (!left && charge(bytes) > 0) {
                unsent.add(this, owner, charge(bytes), channel::close);
            }
        }

        void leave() {
            setWorking(false);
            left = true;
            connection.count(-1, 0);
            heldBytes -= charge(bodyBytes);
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
