package dev.tidepool.workload.generate;

import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.Event;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.FaultAction;
import dev.tidepool.workload.format.Fleet;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Selection;
import dev.tidepool.workload.format.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A workload being written. Events may be added in any order; those at one moment keep theirs. */
final class Script {
    final Settings settings;
    final RandomGenerator random;
    final Layout layout;
    final Fleet fleet;
    final Volumes volumes;

    private final List<Event> events = new ArrayList<>();
    private final BitSet doomedServers = new BitSet();
    /** Who is expected to hold each volume that fails over, from when. */
    private final Map<Integer, NavigableMap<Double, Copies>> plannedCopies = new HashMap<>();

    record Copies(String primary, String secondary) {}

    Script(Settings settings) {
        this.settings = settings;
        random = new SplittableRandom(settings.seed);
        layout = new Layout(settings, random);
        fleet = layout.fleet();
        volumes = layout.volumes();
    }

    /** When the faults hold and the failovers arrive. */
    Span trouble() {
        return Span.of(settings.warmupMs(), settings.spreadMs());
    }

    void operation(double atMs, Op op, int volume, String server, long epoch, String value) {
        events.add(new Operation(toMicrosecond(atMs), op, volumes.name(volume), server, epoch, "", "", value));
    }

    void keyOperation(double atMs, Op op, int volume, String server, String key, String expect, String value) {
        events.add(new Operation(
                toMicrosecond(atMs), op, volumes.name(volume), server, Operation.NO_EPOCH, key, expect, value));
    }

    void fault(double atMs, FaultAction action, String target) {
        fault(atMs, action, target, "", 0);
    }

    void fault(double atMs, FaultAction action, String target, String peer, double amount) {
        events.add(new Fault(
                toMicrosecond(atMs),
                action,
                fleet.select(target),
                peer.isEmpty() ? Selection.NOBODY : fleet.select(peer),
                amount));
    }

    private static double toMicrosecond(double atMs) {
        return Math.round(atMs * 1000) / 1000.0;
    }

    /**
     * Keeps traffic that is added later away from servers that will be cut off. That holds from the start, since what they
     * sent just before the cut could not be answered either.
     */
    void doom(String selector) {
        doomedServers.or(fleet.select(selector).servers());
    }

    boolean isLive(String server) {
        return !server.isEmpty() && !doomedServers.get(fleet.serverIndex(server));
    }

    void plan(double atMs, int volume, Copies copies) {
        plannedCopies.computeIfAbsent(volume, first -> new TreeMap<>()).put(atMs, copies);
    }

    Copies copiesAt(double atMs, int volume) {
        var planned = plannedCopies
                .getOrDefault(volume, Collections.emptyNavigableMap())
                .floorEntry(atMs);
        return planned != null ? planned.getValue() : new Copies(volumes.primary(volume), volumes.secondary(volume));
    }

    /** The primary if it is live, or else the secondary; empty if neither is. */
    String liveCopyAt(double atMs, int volume) {
        Copies copies = copiesAt(atMs, volume);
        return isLive(copies.primary) ? copies.primary : isLive(copies.secondary) ? copies.secondary : "";
    }

    <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Up to this many of the choices, in random order. */
    <T> List<T> someOf(List<T> choices, int count) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, new Random(random.nextLong()));
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }

    Workload toWorkload() {
        events.sort(Comparator.comparingDouble(Event::atMs));
        return new Workload(fleet, settings.trim ? touchedVolumes() : volumes, List.copyOf(events));
    }

    private Volumes touchedVolumes() {
        var touched = new BitSet();
        for (Event event : events) {
            if (event instanceof Operation operation) {
                touched.set(volumes.indexOf(operation.volume()));
            }
        }
        var kept = new Volumes(fleet.servers());
        touched.stream()
                .forEach(volume -> kept.add(volumes.name(volume), volumes.primary(volume), volumes.secondary(volume)));
        return kept;
    }
}
