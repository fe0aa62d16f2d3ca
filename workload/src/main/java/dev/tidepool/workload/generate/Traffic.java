package dev.tidepool.workload.generate;

import dev.tidepool.csv.Server;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Streams of operations other than failovers. Each is sent by a live copy of its volume, and writes a new value. */
final class Traffic {
    /** In twentieths: 40% check, 20% read, 20% get, 15% put and 5% cas. */
    static final List<Op> MIXED = mix(Map.of(Op.CHECK, 8, Op.READ, 4, Op.GET, 4, Op.PUT, 3, Op.CAS, 1));

    private static final List<Op> MOSTLY_READS = mix(Map.of(Op.CHECK, 33, Op.READ, 33, Op.GET, 33, Op.PUT, 1));
    static final List<Op> WRITES = List.of(Op.PUT);

    private static final int HOT_VOLUMES = 8;
    private static final int KEYS_PER_VOLUME = 4;
    /** Keeps the audit of a long run to a few seconds. */
    private static final int MAX_AUDITED_KEYS = 10_000;

    private static final int AUDITS_PER_SECOND = 2000;

    private final Script script;
    private final Map<Key, String> lastWritten = new LinkedHashMap<>();
    private long valueCount;

    private record Key(int volume, String name) {}

    Traffic(Script script) {
        this.script = script;
    }

    private static List<Op> mix(Map<Op, Integer> weights) {
        return new TreeMap<>(weights)
                .entrySet().stream()
                        .flatMap(weight -> Collections.nCopies(weight.getValue(), weight.getKey()).stream())
                        .toList();
    }

    /** The k-th volume in proportion to log(1 + 1/k), which is close to Zipf's law with exponent 1. */
    int zipfVolume() {
        return (int) StrictMath.pow(script.volumes.size() + 1, script.random.nextDouble()) - 1;
    }

    int anyVolume() {
        return script.random.nextInt(script.volumes.size());
    }

    void background(Span span) {
        stream(span, script.settings.rate(), MIXED, this::zipfVolume);
    }

    /** What would fall to a volume without a live copy is left out. */
    void stream(Span span, int perSecond, List<Op> mix, IntSupplier volumes) {
        for (double atMs : span.arrivals(perSecond, script.random)) {
            int volume = volumes.getAsInt();
            send(atMs, script.anyOf(mix), volume, script.liveCopyAt(atMs, volume));
        }
    }

    /** Every live server reads the first few of these volumes, whose live copies check and now and then write. */
    void hotReaders(Span span, int perSecond, IntStream volumes) {
        List<Integer> hot = volumes.limit(HOT_VOLUMES).boxed().toList();
        List<String> readers = script.fleet.servers().stream()
                .map(Server::name)
                .filter(script::isLive)
                .toList();
        for (double atMs : span.arrivals(perSecond, script.random)) {
            int volume = script.anyOf(hot);
            Op op = script.anyOf(MOSTLY_READS);
            send(atMs, op, volume, op.usesEpoch() ? script.liveCopyAt(atMs, volume) : script.anyOf(readers));
        }
    }

    void send(double atMs, Op op, int volume, String server) {
        if (server.isEmpty()) {
            return;
        }
        if (!op.usesKey()) {
            script.operation(atMs, op, volume, server, Operation.NO_EPOCH, "");
            return;
        }
        var key = new Key(volume, "k" + script.random.nextInt(KEYS_PER_VOLUME));
        String value = op.writesKey() ? "x" + ++valueCount : "";
        String before = op.writesKey() ? lastWritten.put(key, value) : null;
        script.keyOperation(atMs, op, volume, server, key.name, op == Op.CAS && before != null ? before : "", value);
    }

    /** Reads back keys that were written so far, so that a lost write shows in the history. */
    void audit(double fromMs) {
        double atMs = fromMs;
        for (Key key : script.someOf(List.copyOf(lastWritten.keySet()), MAX_AUDITED_KEYS)) {
            String server = script.liveCopyAt(atMs, key.volume);
            if (!server.isEmpty()) {
                script.keyOperation(atMs, Op.GET, key.volume, server, key.name, "", "");
            }
            atMs += 1000.0 / AUDITS_PER_SECOND;
        }
    }
}
