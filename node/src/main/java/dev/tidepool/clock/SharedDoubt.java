package dev.tidepool.clock;

import dev.tidepool.env.Timeouts;
import dev.tidepool.roster.Freshness;
import dev.tidepool.rpc.Dispatcher;
import dev.tidepool.rpc.FanOut;
import dev.tidepool.rpc.Method;
import dev.tidepool.rpc.MethodCode;
import dev.tidepool.rpc.Nothing;
import dev.tidepool.rpc.Priority;
import dev.tidepool.rpc.Rpc;
import dev.tidepool.rpc.TimeOfDay;
import dev.tidepool.wire.WireWriter;
import dev.tidepool.wire.Writable;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks a few nodes, once after a start, whether they doubt a jump of the clocks. If most do, so does this node. */
public final class SharedDoubt {
    private static final Method<Nothing, Reply> METHOD = new Method<>(
            MethodCode.CLOCK_DOUBT,
            Nothing::read,
            in -> new Reply(in.optional(each -> new Doubt(each.varint(), each.varint()))));

    private final ExpiryClock clock;
    private final Rpc rpc;
    private final Supplier<List<Integer>> others;
    private final long endNs;

    /** The time that a node goes by, and for how long the cluster's has been ahead of it. */
    record Doubt(long nowSeconds, long lastedNs) {}

    private record Reply(@Nullable Doubt doubt) implements Writable {
        @Override
        public void write(WireWriter out) {
            out.optional(doubt, (each, value) -> each.varint(value.nowSeconds()).varint(value.lastedNs()));
        }
    }

    public SharedDoubt(ExpiryClock clock, Rpc rpc, Dispatcher dispatcher, Supplier<List<Integer>> others) {
        this.clock = clock;
        this.rpc = rpc;
        this.others = others;
        this.endNs = rpc.scheduler().nowNs() + ExpiryClock.DOUBT_NS;
        dispatcher.serve(METHOD, (nothing, responder) -> responder.answer(new Reply(clock.doubt())));
    }

    public void start() {
        List<Integer> asked = TimeOfDay.fewOf(others.get(), rpc.random());
        FanOut.ask(rpc, asked, METHOD, Priority.CLIENT, Nothing.NOTHING, Timeouts.SHORT_NS, this::weigh);
    }

    private void weigh(Map<Integer, Reply> replies) {
        List<Doubt> doubts = replies.values().stream()
                .map(Reply::doubt)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(Doubt::nowSeconds))
                .toList();
        if (replies.size() < Freshness.PEERS) {
            if (rpc.scheduler().nowNs() - endNs < 0) {
                rpc.scheduler().after(2 * Timeouts.SHORT_NS, this::start);
            }
        } else if (2 * doubts.size() > replies.size()) {
            clock.share(doubts.get(doubts.size() / 2));
        }
    }
}
