package dev.tidepool.workload.generate;

import dev.tidepool.csv.Node;
import dev.tidepool.csv.Server;
import dev.tidepool.workload.format.FaultAction;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * The frame of most fault workloads: background traffic throughout, failovers during the trouble, and an audit of what
 * was acknowledged once the cluster has had time to recover. The methods that return a trial add their faults or load.
 */
final class Trial {
    /** A repair has 15 s to finish, and an operation 10 s. */
    private static final int RECOVERY_MS = 15_000;

    private static final int AUDIT_MS = 5000;
    private static final int STALE_MS = 30_000;
    private static final int DEATHS_WITHIN_MS = 15_000;
    private static final int NEXT_DEATHS_AFTER_MS = 45_000;
    private static final int MINORITY = 3;
    /** A cell's seven members, and one node to spare. */
    private static final int MIN_UNDRAINED_NODES = 8;

    private final Script script;
    private final Traffic traffic;
    private final Failovers failovers;
    private final Episodes episodes;
    private final Span trouble;

    Trial(Script script) {
        this.script = script;
        traffic = new Traffic(script);
        failovers = new Failovers(script);
        episodes = new Episodes(script);
        trouble = script.trouble();
    }

    void under(BiConsumer<Episodes, Span> faults) {
        faults.accept(episodes, trouble);
        finishWithFailovers(trouble);
    }

    /** The selected nodes die for good. */
    void death(Function<Episodes, String> target) {
        script.fault(trouble.fromMs(), FaultAction.KILL, target.apply(episodes));
        finishWithFailovers(trouble);
    }

    /** The seed decides how far repair has got, between 1 and 5 s after the first death. */
    void secondDeath() {
        List<Node> nodes = episodes.neighbours();
        script.fault(trouble.fromMs(), FaultAction.KILL, Episodes.selector(nodes.subList(0, 1)));
        script.fault(
                trouble.fromMs() + script.random.nextInt(1000, 5000),
                FaultAction.KILL,
                Episodes.selector(nodes.subList(1, 2)));
        finishWithFailovers(trouble);
    }

    /** A cell with members in both groups survives only if it was mended in between. */
    void sixDeaths() {
        List<Node> nodes = episodes.neighbours();
        Span first = Span.of(trouble.fromMs(), DEATHS_WITHIN_MS);
        Span second = Span.of(first.fromMs() + NEXT_DEATHS_AFTER_MS, DEATHS_WITHIN_MS);
        for (int i = 0; i < 2 * MINORITY; i++) {
            double atMs = (i < MINORITY ? first : second).at(i % MINORITY / (MINORITY - 1.0));
            script.fault(atMs, FaultAction.KILL, Episodes.selector(nodes.subList(i, i + 1)));
        }
        finishWithFailovers(Span.of(first.fromMs(), 2 * NEXT_DEATHS_AFTER_MS));
    }

    void silence(Function<Episodes, String> place) {
        String target = place.apply(episodes);
        script.doom(target);
        under((faults, span) -> faults.isolate(span, target));
    }

    void staleDiscovery() {
        List<Node> nodes = script.fleet.nodes();
        askAfterDrainOf(script.someOf(nodes, drainable(nodes.size() / 2)));
    }

    void staleDrain() {
        List<Node> nodes = episodes.neighbours();
        askAfterDrainOf(nodes.subList(0, drainable(nodes.size() / script.settings.zones() / 3)));
    }

    private int drainable(int wanted) {
        return Math.max(1, Math.min(wanted, script.fleet.nodes().size() - MIN_UNDRAINED_NODES));
    }

    /** The nodes are drained behind a frozen discovery, two of them die, and one copy of half of the volumes asks. */
    private void askAfterDrainOf(List<Node> drained) {
        Span asking = Span.of(trouble.fromMs() + STALE_MS, trouble.lengthMs());
        episodes.staleDiscovery(new Span(trouble.fromMs(), asking.toMs()));
        script.fault(trouble.fromMs(), FaultAction.DRAIN, Episodes.selector(drained));
        script.fault(
                asking.fromMs() - 1000,
                FaultAction.KILL,
                Episodes.selector(drained.subList(0, Math.min(2, drained.size()))));
        for (int volume = 0; volume < script.volumes.size(); volume += 2) {
            traffic.send(asking.at(script.random.nextDouble()), Op.READ, volume, script.volumes.secondary(volume));
        }
        finishWithFailovers(asking);
    }

    /**
     * Two thirds of the nodes are drained for {@code --duration-ms} behind a frozen discovery, and three of those die.
     * Then every volume is read once by both copies, and by as many other servers as make up {@code --load-rate}.
     */
    void staleCrowd() {
        List<Node> nodes = script.fleet.nodes();
        List<Node> drained = script.someOf(nodes, drainable(2 * nodes.size() / 3));
        Span asking = Span.of(trouble.fromMs() + script.settings.durationMs(), trouble.lengthMs());
        episodes.between(
                new Span(trouble.fromMs(), asking.toMs() + RECOVERY_MS),
                FaultAction.FREEZE_DISCOVERY,
                FaultAction.THAW_DISCOVERY,
                "all");
        script.fault(trouble.fromMs(), FaultAction.DRAIN, Episodes.selector(drained));
        script.fault(
                Math.max(trouble.fromMs(), asking.fromMs() - 1000),
                FaultAction.KILL,
                Episodes.selector(drained.subList(0, Math.min(MINORITY, drained.size()))));
        script.fault(asking.fromMs(), FaultAction.FORGET, episodes.anyRack());
        List<Server> servers = script.fleet.servers();
        double wanted = script.settings.loadRate() * asking.lengthMs() / 1000 / script.volumes.size();
        for (int volume = 0; volume < script.volumes.size(); volume++) {
            var askers = new LinkedHashSet<>(List.of(script.volumes.primary(volume), script.volumes.secondary(volume)));
            while (askers.size() < Math.min(wanted, servers.size())) {
                askers.add(script.anyOf(servers).name());
            }
            for (String asker : askers) {
                traffic.send(asking.at(script.random.nextDouble()), Op.READ, volume, asker);
            }
        }
        finishWithFailovers(asking);
    }

    void racingCopies() {
        failovers.racing(trouble);
        finish(trouble.toMs());
    }

    /**
     * Three nodes miss some writes, three that hold them lose their disks, and three more holders are then cut off while
     * those writes are read.
     */
    void lostDisks(boolean keepOldCopy) {
        List<Node> nodes = episodes.neighbours();
        int size = Math.min(MINORITY, nodes.size() / 3);
        String[] groups = IntStream.range(0, 3)
                .mapToObj(group -> Episodes.selector(IntStream.range(0, size)
                        .mapToObj(i -> nodes.get(3 * i + group))
                        .toList()))
                .toArray(String[]::new);
        Span writing = trouble.part(0, 0.4);
        if (keepOldCopy) {
            episodes.oldDisk(trouble, groups[0]);
        } else {
            episodes.emptyDisk(trouble, groups[0]);
        }
        episodes.isolate(trouble.part(0, 0.5), groups[1]);
        Span reading = Span.of(trouble.toMs(), 2 * AUDIT_MS);
        // The holders go before the laggards can catch up from them.
        episodes.isolate(new Span(trouble.at(0.5), reading.toMs()), groups[2]);
        failovers.scattered(writing);
        traffic.stream(writing, script.settings.rate(), Traffic.WRITES, traffic::anyVolume);
        failovers.deposedPrimariesReturn(reading);
        traffic.audit(reading.at(0.5));
        finish(reading.toMs());
    }

    /** The storm's background traffic runs through the power loss, and the storm itself comes right after it. */
    void stormAfter(BiConsumer<Episodes, Span> powerLoss) {
        powerLoss.accept(episodes, trouble);
        new Storm(script).write(trouble.toMs() + AUDIT_MS, traffic);
        traffic.audit(trouble.toMs() + trouble.lengthMs() + RECOVERY_MS);
    }

    void flood() {
        load(Traffic.MIXED, traffic::anyVolume);
    }

    /** The hot volume fails over too, in the middle of its own load. */
    void hotVolume() {
        int volume = traffic.anyVolume();
        script.operation(trouble.at(0.5), Op.PROMOTE, volume, script.volumes.primary(volume), Operation.NO_EPOCH, "");
        load(Traffic.MIXED, () -> volume);
    }

    void hotClient() {
        String server = script.volumes.primary(traffic.anyVolume());
        List<Integer> own = IntStream.range(0, script.volumes.size())
                .filter(volume -> script.volumes.primary(volume).equals(server))
                .boxed()
                .toList();
        load(Traffic.MIXED, () -> script.anyOf(own));
    }

    /** Any server reads a few volumes, whose primaries write now and then. */
    void hotReaders() {
        traffic.hotReaders(trouble, script.settings.loadRate(), IntStream.range(0, script.volumes.size()));
        finishWithFailovers(trouble);
    }

    /** The warm-up runs at a tenth of the rate. */
    void steadyWrites() {
        traffic.stream(
                new Span(0, trouble.fromMs()), script.settings.loadRate() / 10, Traffic.WRITES, traffic::anyVolume);
        traffic.stream(trouble, script.settings.loadRate(), Traffic.WRITES, traffic::anyVolume);
    }

    /** Loss stalls deletions between the cell and the catalog. It starts late, so that each name also has a calm turn. */
    void reusedNames() {
        new Reuse(script).write(trouble);
        episodes.lossyCut(trouble.part(0.2, 1), "nodes:all");
        finishWithFailovers(trouble);
    }

    void chaosWithReusedNames() {
        chaos();
        new Reuse(script).write(Span.of(trouble.fromMs(), script.settings.durationMs()));
    }

    void chaos() {
        Span span = Span.of(trouble.fromMs(), script.settings.durationMs());
        new Chaos(script, episodes).write(span);
        failovers.repeated(span, Math.max(1, (int) (span.lengthMs() / Math.max(1000, trouble.lengthMs()))));
        finish(span.toMs());
    }

    private void load(List<Op> mix, IntSupplier volumes) {
        failovers.scattered(trouble);
        traffic.stream(trouble, script.settings.loadRate(), mix, volumes);
        finish(trouble.toMs());
    }

    private void finishWithFailovers(Span span) {
        failovers.scattered(span);
        finish(span.toMs());
    }

    private void finish(double troubleEndMs) {
        Span audit = Span.of(troubleEndMs + RECOVERY_MS - AUDIT_MS, AUDIT_MS);
        traffic.background(new Span(0, audit.fromMs()));
        failovers.deposedPrimariesReturn(audit);
        failovers.audit(audit);
        traffic.audit(audit.fromMs());
    }
}
