package dev.tidepool.sim.world;

import dev.tidepool.anchor.Bundles;
import dev.tidepool.consensus.Consensus;
import dev.tidepool.env.Scheduler;
import dev.tidepool.lead.Lead;
import dev.tidepool.repair.batch.StepBatch;
import dev.tidepool.rpc.Method;
import dev.tidepool.wire.WireReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What happened, as a fingerprint of every delivery and, for a reader, as text. */
public final class Trace {
    private static final List<Method<?, ?>> DECODED = List.of(
            Consensus.PREPARE,
            Consensus.ACCEPT,
            Consensus.DECIDE,
            Consensus.OFFER,
            Consensus.INSTALL,
            Bundles.METHOD,
            Lead.QUESTION,
            Lead.TRY,
            Lead.PING,
            StepBatch.METHOD,
            StepBatch.FOR_REFILL);
    private static final int MAX_LINE_CHARS = 600;

    private final Scheduler clock;
    private final @Nullable Consumer<String> reader;
    private final Map<Long, Method<?, ?>> exchanges = new HashMap<>();
    private long fingerprint;

    Trace(Scheduler clock, @Nullable Consumer<String> reader) {
        this.clock = clock;
        this.reader = reader;
    }

    public long fingerprint() {
        return fingerprint;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public void note(String format, Object... arguments) {
        if (reader != null) {
            String text = String.format(format, arguments).replaceAll("\\p{Cntrl}", "?");
            reader.accept(String.format("%11.3f ms  %." + MAX_LINE_CHARS + "s", clock.nowNs() / 1e6, text));
        }
    }

    void delivered(Wires.Packet packet) {
        fingerprint = (fingerprint * 31 + clock.nowNs()) * 31 + packet.to() + Arrays.hashCode(packet.bytes());
        if (reader != null) {
            var in = new WireReader(packet.bytes());
            note("  %d > %d %s", packet.from(), packet.to(), packet.isRequest() ? request(in) : reply(packet));
        }
    }

    private String request(WireReader in) {
        int code = in.int8();
        in.varint();
        long exchange = in.int64();
        for (Method<?, ?> method : DECODED) {
            if (method.code() == code) {
                exchanges.put(exchange, method);
                return String.format(
                        "#%04x %s", exchange >>> 48, method.request().apply(in));
            }
        }
        return String.format("#%04x method %d", exchange >>> 48, code);
    }

    private String reply(Wires.Packet packet) {
        long exchange = packet.exchange();
        Method<?, ?> method = exchanges.get(exchange);
        Object body = packet.answerBody()
                .<Object>map(in -> method == null ? "answer" : method.reply().apply(in))
                .orElse("busy");
        return String.format("#%04x %s", exchange >>> 48, body);
    }
}
