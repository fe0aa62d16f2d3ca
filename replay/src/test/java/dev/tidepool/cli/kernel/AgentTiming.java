package dev.tidepool.cli.kernel;

import dev.tidepool.client.Operations;
import dev.tidepool.client.Reply;
import dev.tidepool.client.TidepoolClient;
import dev.tidepool.client.rehearsal.Rehearsal;
import dev.tidepool.creation.NewVolume;
import dev.tidepool.wire.Bytes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** The callers of {@code testing/kernel/agent-time}: the server s2, through the Java client and through its agent, in turns. */
public final class AgentTiming {
    /** About the volumes of one storage server, so the agent's code gets no warmer than it would be in use. */
    private static final int CALLS = 200;

    /** After a pause each thread has to be woken, and finds its caches cold. */
    private static final List<Long> PAUSES_MS = List.of(5L, 0L);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Bytes KEY = Bytes.utf8("key");

    private final Map<String, List<Long>> waitsNs = new LinkedHashMap<>();

    private final long pauseMs;

    private AgentTiming(long pauseMs) {
        this.pauseMs = pauseMs;
    }

    public static void main(String[] arguments) throws Exception {
        try (var client = TidepoolClient.open(Path.of(arguments[0]));
                var agent = new AgentCaller(Path.of(arguments[1]))) {
            Rehearsal.once(Rehearsal.VOLUMES_FOR_A_CLIENT).join();
            for (long pauseMs : PAUSES_MS) {
                System.out.println("with " + pauseMs + " ms between calls:");
                new AgentTiming(pauseMs).run(client, agent);
            }
        }
    }

    private void run(TidepoolClient client, AgentCaller agent) throws Exception {
        String run = Long.toHexString(System.nanoTime());
        List<NewVolume> volumes = IntStream.range(0, 2 * CALLS)
                .mapToObj(i -> new NewVolume(run + "-" + i, "s1", "s2"))
                .toList();
        client.createAll(volumes, ended -> {}).join();
        for (int i = 0; i < CALLS; i++) {
            client.hold(volumes.get(2 * i).name()).join();
            ask(agent, "read", Map.of("volume", volumes.get(2 * i + 1).name())).call();
        }
        Operations<Reply> java = client.blocking();
        for (int i = 0; i < CALLS; i++) {
            String ours = volumes.get(2 * i).name();
            String its = volumes.get(2 * i + 1).name();
            time("promote, Java", () -> java.promote(ours, "s2", 1) instanceof Reply.Ok);
            time("promote, agent", ask(agent, "promote", Map.of("volume", its, "server", "s2", "epoch", 1)));
            time("put, Java", () -> java.put(ours, "s2", 2, KEY, KEY) instanceof Reply.Ok);
            time(
                    "put, agent",
                    ask(agent, "put", Map.of("volume", its, "server", "s2", "epoch", 2, "key", "key", "value", "key")));
            time("get, Java", () -> java.get(ours, KEY) instanceof Reply.Ok);
            time("get, agent", ask(agent, "get", Map.of("volume", its, "key", "key")));
        }
        waitsNs.forEach((what, waits) -> {
            long firstNs = waits.get(0);
            Collections.sort(waits);
            System.out.printf(
                    "%-15s first %6.2f ms, median %5.2f ms, p90 %5.2f ms%n",
                    what, firstNs / 1e6, waits.get(CALLS / 2) / 1e6, waits.get(CALLS * 9 / 10) / 1e6);
        });
    }

    private void time(String what, Callable<Boolean> call) throws Exception {
        Thread.sleep(pauseMs);
        long startNs = System.nanoTime();
        if (!call.call()) {
            throw new IllegalStateException(what + " was not granted");
        }
        long waitNs = System.nanoTime() - startNs;
        waitsNs.computeIfAbsent(what, first -> new ArrayList<>()).add(waitNs);
    }

    /** The request is encoded beforehand, since how long that takes depends on the caller's language. */
    private static Callable<Boolean> ask(AgentCaller agent, String name, Map<String, Object> fields) {
        byte[] request = AgentCaller.encode(name, fields, TIMEOUT);
        return () -> agent.send(request).startsWith("{\"outcome\":\"ok\"");
    }
}
