package dev.tidepool.rpc;

import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.env.Timeouts;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds a path that carries small datagrams and drops full ones, on which pings pass and work does not. */
public final class PathProbe {
    public static final String REMEDY = "Raise the path's MTU to 1,280, or let IP fragments through.";

    public static final Method<Echo, Echo> ECHO = new Method<>(MethodCode.INSPECT_ECHO, Echo::read, Echo::read)
            .openTo(Role.READER)
            .withAnyPrefix();

    public static final long NO_TAG = 0;

    /** More than a datagram holds, so the first one is full. */
    private static final Echo LARGE = new Echo(Bytes.wrap(new byte[1_500]));

    /**
     * Loss hits a large echo's four datagrams harder than a small one's two. At no rate of loss do so many small ones
     * return, and no large one, in more than one probe of a million.
     */
    private static final int PAIRS = 24;

    private static final int LEAST_SMALL_ONES = 20;

    /** What a node sends back as it came. */
    public record Echo(Bytes padding) implements Writable {
        public static final Echo EMPTY = new Echo(Bytes.EMPTY);

        static Echo read(WireReader in) {
            return new Echo(in.bytes());
        }

        @Override
        public void write(WireWriter out) {
            out.bytes(padding);
        }
    }

    private PathProbe() {}

    public static void serve(Dispatcher dispatcher) {
        dispatcher.serve(ECHO, (echo, responder) -> responder.answer(echo));
    }

    /** The highest that nodes take from this party. They refuse a credential that asks at a heartbeat's. */
    public static Priority priorityFor(Rpc rpc) {
        return rpc.claims() == null ? Priority.HEARTBEAT : Priority.CLIENT;
    }

    /** A small request whose reply no exchange waits for. Any reply to it, even a refusal, brings the tag back. */
    public static byte[] echoAsUrgentAs(byte[] request, long tag) {
        return Envelope.request(ECHO, Envelope.priorityOf(request), Envelope.unawaited(tag), Echo.EMPTY);
    }

    /** The same, with no tag and no hurry. */
    public static byte[] smallEcho() {
        return Envelope.request(ECHO, Priority.CLIENT, Envelope.unawaited(NO_TAG), Echo.EMPTY);
    }

    /** As {@link #echoAsUrgentAs}, but it and its answer each fill a datagram. */
    public static byte[] largeEchoAsUrgentAs(byte[] request, long tag) {
        return Envelope.request(ECHO, Envelope.priorityOf(request), Envelope.unawaited(tag), LARGE);
    }

    /** {@link #NO_TAG} unless the reply is to an echo that had one. */
    public static long tagOf(byte[] reply) {
        return reply.length < Long.BYTES ? NO_TAG : Envelope.numberOfUnawaited(new WireReader(reply).int64());
    }

    /** {@code done} hears true if the node answers nearly all small requests, and none of the large ones between them. */
    public static void dropsLargeDatagrams(Rpc rpc, int node, Consumer<Boolean> done) {
        rpc.ask(List.of(node), ECHO, priorityFor(rpc), LARGE, Timeouts.BRIEF_NS, back -> {
            if (back != null) {
                done.accept(false);
            } else {
                new Comparison(rpc, node, done).send(0);
            }
        });
    }

    /** Sends each echo once, since repeats would hide the loss that has to be ruled out. */
    private static final class Comparison implements Rpc.Listener<Echo> {
        private final Scheduler scheduler;
        private final Rpc.Exchange<Echo, Echo> exchange;
        private final int node;
        private final Consumer<Boolean> done;
        private final Set<Echo> returned = new HashSet<>();

        Comparison(Rpc rpc, int node, Consumer<Boolean> done) {
            this.scheduler = rpc.scheduler();
            this.exchange = rpc.open(ECHO, priorityFor(rpc), this);
            this.node = node;
            this.done = done;
        }

        void send(int number) {
            if (number < 2 * PAIRS && !returned.contains(LARGE)) {
                exchange.send(List.of(node), number % 2 == 0 ? LARGE : new Echo(Bytes.wrap(new byte[number])));
                scheduler.after(RpcTimes.PROBE_GAP_NS, () -> send(number + 1));
            } else {
                scheduler.after(Timeouts.BRIEF_NS, () -> {
                    exchange.close();
                    done.accept(!returned.contains(LARGE) && returned.size() >= LEAST_SMALL_ONES);
                });
            }
        }

        @Override
        public void answered(int from, Echo echo) {
            returned.add(echo);
        }

        /** A busy node may have turned the large ones away. */
        @Override
        public void busy(int from, long retryAfterNs) {
            returned.add(LARGE);
        }
    }
}
