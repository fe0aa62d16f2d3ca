package dev.tidepool.rpc;

import dev.tidepool.env.Role;
import dev.tidepool.env.Scheduler;
import dev.tidepool.wire.Bytes;
import dev.tidepool.wire.WireReader;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.function.Consumer;

/** Finds a path that carries small datagrams and drops full ones, on which pings pass and work does not. */
public final class PathProbe {
    public static final String REMEDY =
            "Raise the path's MTU to 1,280, or to 1,500 while 0.3.0 is in use, or let IP fragments through.";

    private static final Method<Echo, Echo> ECHO =
            new Method<>(94, "inspect.echo", Echo::read, Echo::read).openTo(Role.READER);

    private static final Echo SMALL = new Echo(Bytes.EMPTY);

    /** More than a datagram holds, so the first one is full. */
    private static final Echo LARGE = new Echo(Bytes.wrap(new byte[1_500]));

    private static final long PATIENCE_NS = Scheduler.SECOND;

    /** So that a lossy path, or a node that pauses, is not blamed on the size. */
    private static final int ROUNDS = 2;

    private record Echo(Bytes padding) implements Writable {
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

    /** {@code done} hears true if, time after time, the node answers small requests and no large one. */
    public static void dropsLargeDatagrams(Rpc rpc, int node, Consumer<Boolean> done) {
        round(rpc, node, ROUNDS, done);
    }

    private static void round(Rpc rpc, int node, int left, Consumer<Boolean> done) {
        echo(rpc, node, SMALL, small -> {
            if (!small || left == 0) {
                done.accept(small);
            } else {
                echo(rpc, node, LARGE, large -> {
                    if (large) {
                        done.accept(false);
                    } else {
                        round(rpc, node, left - 1, done);
                    }
                });
            }
        });
    }

    /** A node that does not understand the request has still received it. */
    private static void echo(Rpc rpc, int node, Echo echo, Consumer<Boolean> arrived) {
        rpc.askOrElse(
                node,
                ECHO,
                Priority.HEARTBEAT,
                echo,
                PATIENCE_NS,
                back -> arrived.accept(back != null),
                () -> arrived.accept(true));
    }
}
