package dev.tidepool.supervisor;

import dev.tidepool.supervisor.Order.State;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One run of a driver, which ends when it exits, hangs or talks nonsense. The supervisor's thread owns it. */
final class DriverProcess {
    /**
     * Kills the driver's whole process group when the driver or the agent ends. The lock is free only once they are all
     * gone, so no driver answers a fence while an earlier one can still move a block.
     */
    private static final String WARDEN =
            "trap 'kill -KILL 0' TERM EXIT; exec 3<&0; flock \"$0\" \"$1\" \"$2\" <&3 & wait";

    /** Counted in the supervisor's ticks, so that a pause of the agent is not held against the driver. */
    static final int TICKS_TO_ANSWER = 160;

    /** A driver that answers other orders is not hung, and ending it costs them all. But nothing else frees this volume. */
    static final int TICKS_TO_GIVE_UP = 15 * TICKS_TO_ANSWER;

    private static final int MAX_LINE_CHARS = 8_192;
    private static final Logger LOG = LoggerFactory.getLogger(DriverProcess.class);

    private final Process process;
    private final Executor loop;
    private final Map<String, Long> left;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(Supervisor.THREADS);
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final Set<String> fenced = new HashSet<>();
    private long lastId;
    private long ticks;
    private long spokeInTick;
    private final Set<String> overdue = new HashSet<>();

    private record Call(String volume, long tick, Consumer<@Nullable State> done) {}

    /** It keeps in {@code left} how many bytes each copying has yet to send. */
    DriverProcess(Path program, String host, Path lock, Executor loop, Map<String, Long> left) throws IOException {
        this.left = left;
        this.loop = loop;
        process = new ProcessBuilder(
                        "setsid", "setpriv", "--pdeathsig=TERM", "sh", "-c", WARDEN, "" + lock, "" + program, host)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        Supervisor.THREADS.newThread(this::listen).start();
    }

    boolean hasEnded() {
        return writer.isShutdown();
    }

    void order(String volume, Path folder, Order order, Consumer<@Nullable State> done) {
        if (order instanceof Order.Fence) {
            fenced.add(volume);
        }
        // Any other order builds on what an earlier run was told.
        if (hasEnded() || !fenced.contains(volume)) {
            done.accept(null);
            return;
        }
        calls.put(++lastId, new Call(volume, ticks, done));
        ObjectNode line = Json.MAPPER
                .createObjectNode()
                .put("id", lastId)
                .put("order", order.getClass().getSimpleName().toLowerCase(Locale.ROOT))
                .put("volume", volume)
                .put("folder", folder.toString())
                .putNull("until_ms"); // Drivers for release 0.8.0 may look for it.
        line.setAll(Json.MAPPER.<ObjectNode>valueToTree(order));
        writer.execute(() -> {
            try {
                process.outputWriter(StandardCharsets.UTF_8).append(line + "\n").flush();
            } catch (IOException e) {
                loop.execute(() -> end("it takes no orders"));
            }
        });
    }

    /** Whether an order of this volume has had no answer in time, so that its other copy should take over. */
    boolean isOverdue(String volume) {
        return overdue.contains(volume);
    }

    void tick() {
        ticks++;
        long oldest = calls.isEmpty() ? ticks : calls.values().iterator().next().tick();
        if (ticks - Math.max(oldest, spokeInTick) > TICKS_TO_ANSWER || ticks - oldest > TICKS_TO_GIVE_UP) {
            end("it does not answer");
        }
        for (Call call : calls.values()) {
            if (ticks - call.tick() <= TICKS_TO_ANSWER) {
                break;
            }
            if (overdue.add(call.volume())) {
                LOG.warn("{}: the driver answers other volumes' orders, but not this one's", call.volume());
            }
        }
    }

    void end(String why) {
        if (hasEnded()) {
            return;
        }
        LOG.warn("Ending the driver and all that it started, as {}", why);
        writer.shutdownNow();
        try {
            if (process.isAlive()) {
                new ProcessBuilder("sh", "-c", "kill -KILL $0 -$0", "" + process.pid()).start();
            }
        } catch (IOException e) {
            process.toHandle().destroy(); // The warden does the same, unless it is stopped too.
        }
        List.copyOf(calls.values()).forEach(call -> call.done().accept(null));
        calls.clear();
        overdue.clear();
        left.clear();
    }

    private void listen() {
        Executor lines = Supervisor.bounded(loop);
        var line = new StringBuilder();
        try (BufferedReader answers = process.inputReader(StandardCharsets.UTF_8)) {
            for (int next; !hasEnded() && line.length() < MAX_LINE_CHARS && (next = answers.read()) >= 0; ) {
                line.append((char) next);
                if (next == '\n') {
                    String whole = line.toString();
                    lines.execute(() -> take(whole));
                    line.setLength(0);
                }
            }
        } catch (IOException e) {
            LOG.debug("The driver's output broke off", e);
        }
        loop.execute(() -> end(line.isEmpty() ? "it has exited" : "its answer has no end"));
    }

    private void take(String line) {
        try {
            JsonNode answer = Json.MAPPER.readTree(line);
            long id = answer.path("id").asLong(0);
            spokeInTick = ticks;
            if (calls.containsKey(id)) {
                overdue.remove(calls.get(id).volume());
            }
            if (answer.has("working") && calls.containsKey(id)) {
                Call slow = calls.remove(id); // The map stays in the order of the ticks.
                calls.put(id, new Call(slow.volume(), ticks, slow.done()));
                return;
            }
            State state = answer.has("error")
                    ? null
                    : Json.read(answer, State.class, "{\"changes\": 0, \"altered\": false, \"cached\": false}");
            Call call = calls.remove(id);
            if (call == null) {
                end("it answers what was not asked: " + line.strip());
                return;
            }
            if (state == null) {
                LOG.warn("{}: the driver failed: {}", call.volume(), answer.get("error"));
            }
            long bytes = answer.path("left").asLong(0);
            left.compute(call.volume(), (volume, before) -> bytes > 0 ? bytes : null);
            call.done().accept(state);
        } catch (JacksonException e) {
            end("this is no answer: " + line.strip());
        }
    }
}
