package dev.tidepool.workload.generate;

import dev.tidepool.csv.Server;
import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.generate.Script.Copies;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** Promotes, the attaches that follow them, and the return of the copies that they deposed. */
final class Failovers {
    static final int RACK_PERCENT = 3;
    static final int ZONE_PERCENT = 20;

    /** About the time to pick a server for the new copy. */
    private static final int ATTACH_AFTER_MS = 500;

    private final Script script;
    private final List<Failover> failovers = new ArrayList<>();

    private record Failover(double atMs, int volume, String survivor, String lost) {}

    Failovers(Script script) {
        this.script = script;
    }

    /** The volumes with exactly one copy on the selected servers. */
    static List<Integer> halvedBy(Script script, String selector) {
        BitSet servers = script.fleet.select(selector).servers();
        Volumes volumes = script.volumes;
        return IntStream.range(0, volumes.size())
                .filter(volume ->
                        servers.get(volumes.primaryIndex(volume)) != servers.get(volumes.secondaryIndex(volume)))
                .boxed()
                .toList();
    }

    /**
     * The live copy of each volume promotes once, at the first epoch.
     *
     * @param inBursts whether all the peers of one lost server ask at the same moment
     */
    void ofSurvivors(List<Integer> volumes, DoubleSupplier timesMs, boolean inBursts) {
        Map<String, Double> noticedMs = new HashMap<>();
        for (int volume : volumes) {
            String survivor = script.liveCopyAt(0, volume);
            String lost = peerOf(survivor, script.copiesAt(0, volume));
            double drawnMs = timesMs.getAsDouble();
            promote(
                    new Failover(
                            inBursts ? noticedMs.computeIfAbsent(lost, first -> drawnMs) : drawnMs,
                            volume,
                            survivor,
                            lost),
                    1);
        }
    }

    /** Either copy of random volumes promotes, once each, though its peer is not down. */
    void scattered(Span span) {
        for (int volume : someVolumes()) {
            promoteEitherCopy(span.at(script.random.nextDouble()), volume, 1);
        }
    }

    /** Both copies of random volumes promote at the same moment. */
    void racing(Span span) {
        for (int volume : someVolumes()) {
            double atMs = span.at(script.random.nextDouble());
            Copies copies = script.copiesAt(atMs, volume);
            script.operation(atMs, Op.PROMOTE, volume, copies.primary(), 1, "");
            promote(new Failover(atMs, volume, copies.secondary(), copies.primary()), 1);
        }
    }

    /** The same volumes fail over again and again, each time attaching the old peer or, one time in four, a new one. */
    void repeated(Span span, int rounds) {
        List<Integer> volumes = someVolumes();
        for (int round = 0; round < rounds; round++) {
            for (int volume : volumes) {
                // The last quarter of a round is left for its attaches.
                double atMs = span.at((round + 0.75 * script.random.nextDouble()) / rounds);
                Failover failover = promoteEitherCopy(atMs, volume, Operation.NO_EPOCH);
                double afterMs = Math.min(ATTACH_AFTER_MS, span.lengthMs() / rounds / 4);
                attach(
                        failover,
                        afterMs,
                        Operation.NO_EPOCH,
                        script.random.nextInt(4) == 0 ? newPeer(failover) : failover.lost);
            }
        }
    }

    /** Each survivor so far attaches a new secondary. */
    void thenAttach() {
        failovers.forEach(failover -> attach(failover, ATTACH_AFTER_MS, 2, newPeer(failover)));
    }

    /** Each survivor so far attaches a new secondary, at some moment of this span after its promote. */
    void thenAttach(Span after) {
        failovers.forEach(failover -> attach(failover, after.at(script.random.nextDouble()), 2, newPeer(failover)));
    }

    /** Each copy that was lost, primary or not, asks whether it is primary. */
    void lostCopiesReturn(Span span) {
        failovers.forEach(failover -> check(span, failover));
    }

    private void check(Span span, Failover failover) {
        script.operation(span.at(script.random.nextDouble()), Op.CHECK, failover.volume, failover.lost, 1, "");
    }

    /** Each first primary that was deposed asks whether it still is one. */
    void deposedPrimariesReturn(Span span) {
        for (Failover failover : failovers) {
            if (failover.lost.equals(script.volumes.primary(failover.volume))) {
                check(span, failover);
            }
        }
    }

    /** Reads each volume that failed over, so that a lost grant shows in the history. */
    void audit(Span span) {
        Map<Integer, String> lastSurvivors = new LinkedHashMap<>();
        failovers.forEach(failover -> lastSurvivors.put(failover.volume, failover.survivor));
        lastSurvivors.forEach((volume, server) ->
                script.operation(span.at(script.random.nextDouble()), Op.READ, volume, server, Operation.NO_EPOCH, ""));
    }

    private List<Integer> someVolumes() {
        List<Integer> live = IntStream.range(0, script.volumes.size())
                .filter(volume -> script.isLive(script.volumes.primary(volume))
                        && script.isLive(script.volumes.secondary(volume)))
                .boxed()
                .toList();
        return script.someOf(live, script.settings.failovers(RACK_PERCENT, live.size()));
    }

    private Failover promoteEitherCopy(double atMs, int volume, long epoch) {
        Copies copies = script.copiesAt(atMs, volume);
        String survivor = script.random.nextBoolean() ? copies.primary() : copies.secondary();
        var failover = new Failover(atMs, volume, survivor, peerOf(survivor, copies));
        promote(failover, epoch);
        return failover;
    }

    private static String peerOf(String server, Copies copies) {
        return server.equals(copies.primary()) ? copies.secondary() : copies.primary();
    }

    private void promote(Failover failover, long epoch) {
        failovers.add(failover);
        script.operation(failover.atMs, Op.PROMOTE, failover.volume, failover.survivor, epoch, "");
        script.plan(failover.atMs, failover.volume, new Copies(failover.survivor, ""));
    }

    private String newPeer(Failover failover) {
        Server survivor = script.fleet.servers().get(script.fleet.serverIndex(failover.survivor));
        return script.layout
                .peerOf(survivor, server -> script.isLive(server.name()))
                .name();
    }

    private void attach(Failover failover, double afterMs, long epoch, String peer) {
        script.operation(failover.atMs + afterMs, Op.ATTACH, failover.volume, failover.survivor, epoch, peer);
        script.plan(failover.atMs + afterMs, failover.volume, new Copies(failover.survivor, peer));
    }
}
