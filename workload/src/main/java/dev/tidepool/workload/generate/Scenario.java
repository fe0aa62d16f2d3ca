package dev.tidepool.workload.generate;

import dev.tidepool.csv.BadInputException;
import dev.tidepool.workload.format.Workload;
import dev.tidepool.workload.generate.Storm.Twist;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A named workload. */
record Scenario(String name, String summary, Consumer<Script> author) {
    static final List<Scenario> ALL = List.of(
            storm(
                    "waves",
                    "a rack's switch dies, survivors promote in waves and attach, the rack returns",
                    Twist.WAVES),
            storm("storm", "a rack's switch dies, survivors promote evenly over time, the rack returns"),
            storm("storm-at-once", "the storm with every promote at the same moment", Twist.AT_ONCE),
            storm("storm-bursts", "the storm with all peers of a dead server asking together", Twist.BURSTS),
            storm("storm-attach", "the storm with an attach after each promote", Twist.ATTACHES),
            storm("storm-paused", "the storm with one more node paused", Twist.PAUSED_NODE),
            storm("storm-cold", "the storm with no traffic before it", Twist.COLD),
            storm("storm-hot", "the storm while the whole fleet reads eight of its volumes", Twist.HOT_READERS),
            storm("storm-headless", "the storm while roster, catalog and discovery are down", Twist.NO_CONTROL_PLANE),
            storm("zone-death", "the storm with a whole zone cut off", Twist.WHOLE_ZONE),
            storm("zone-waves", "the waves with a whole zone cut off", Twist.WHOLE_ZONE, Twist.WAVES),
            storm(
                    "zone-power",
                    "the waves with a zone's power cut; its copies ask 15 to 25 s after it boots",
                    Twist.WHOLE_ZONE,
                    Twist.WAVES,
                    Twist.POWER_CUT),
            trial("steady-writes", "only puts, to random volumes, at --load-rate", Trial::steadyWrites),
            trial("hot-readers", "the whole fleet reads eight volumes", Trial::hotReaders),
            trial("flood", "mixed operations on random volumes at --load-rate", Trial::flood),
            trial("hot-volume", "the flood on one volume", Trial::hotVolume),
            trial("hot-client", "the flood from one server", Trial::hotClient),
            trial("racing-copies", "both copies promote at the same moment", Trial::racingCopies),
            trial("node-death", "a node is killed for good", trial -> trial.death(Episodes::anyNode)),
            trial("machine-death", "a machine's nodes are killed for good", trial -> trial.death(Episodes::anyMachine)),
            trial(
                    "rack-death",
                    "a rack's nodes are killed for good",
                    trial -> trial.death(faults -> "nodes:" + faults.anyRack())),
            trial("second-death", "a second node is killed during the repair of the first", Trial::secondDeath),
            trial("six-deaths", "three nodes of a zone die within 15 s, and three more 45 s later", Trial::sixDeaths),
            under(
                    "paused-node",
                    "a node is stopped and then continued",
                    (faults, span) -> faults.pause(span, faults.anyNode())),
            under(
                    "slow-disk",
                    "a node's syncs take 500 ms longer",
                    (faults, span) -> faults.slowDisk(span, faults.anyNode())),
            under(
                    "drain",
                    "a node is drained and then used again",
                    (faults, span) -> faults.drain(span, faults.anyNode())),
            trial("silent-rack", "a rack is cut off and returns", trial -> trial.silence(Episodes::anyRack)),
            trial("silent-zone", "a zone is cut off and returns", trial -> trial.silence(Episodes::anyZone)),
            trial(
                    "stale-discovery",
                    "discovery is 30 s stale while half of the nodes are drained",
                    Trial::staleDiscovery),
            trial("stale-drain", "discovery is 30 s stale while a third of a zone is drained", Trial::staleDrain),
            trial(
                    "stale-crowd",
                    "most members move behind a frozen discovery, some old hosts die, and a crowd asks",
                    Trial::staleCrowd),
            under(
                    "one-sided-cut",
                    "a rack's nodes hear but are not heard, and then the reverse",
                    Scenario::muteThenDeaf),
            under("partial-cut", "two racks lose each other and nobody else", Episodes::partialCut),
            under("split-zone", "half of a zone's racks lose the other half", Episodes::splitZone),
            under(
                    "lossy-cut",
                    "a fifth of the packets into and out of a zone are lost",
                    (faults, span) -> faults.lossyCut(span, faults.anyZone())),
            under(
                    "flapping-cut",
                    "a rack's switch goes and returns ten times",
                    (faults, span) -> faults.flap(span, faults.anyRack())),
            under("members-apart", "no node reaches any other, while servers reach all", Episodes::cutNodesApart),
            under(
                    "lost-replies",
                    "a rack's servers are heard but get no reply, while a node is drained",
                    Scenario::loseReplies),
            trial(
                    "old-disks",
                    "nodes return on old snapshots while other holders are cut off",
                    trial -> trial.lostDisks(true)),
            trial(
                    "empty-disks",
                    "nodes return on empty disks while other holders are cut off",
                    trial -> trial.lostDisks(false)),
            stormAfter(
                    "kill-all",
                    "every node is killed just before a storm",
                    (faults, span) -> faults.crash(span.part(0.9, 1), "nodes:all")),
            stormAfter(
                    "power-loss",
                    "every node loses power just before a storm",
                    (faults, span) -> faults.powerLoss(span.part(0.9, 1), "nodes:all")),
            stormAfter(
                    "rolling-power-loss",
                    "one rack after another loses power just before a storm",
                    Episodes::rollingPowerLoss),
            reboot("power-loss-dead", "every node loses power, and three never return", Reboots::threeStayDown),
            reboot("power-loss-empty", "every node loses power, and three return empty", Reboots::threeReturnEmpty),
            reboot("power-loss-old", "three nodes lose power, and return on old images", Reboots::threeReturnOld),
            reboot("rolling-death", "a node dies while the others reboot in turns", Reboots::deathWhileRolling),
            reboot(
                    "switches-first",
                    "a zone loses its network, then its power, and boots cut off",
                    Reboots::switchesFirst),
            trial("reused-names", "names are deleted and created again while packets are lost", Trial::reusedNames),
            trial("chaos-names", "chaos, while names are deleted and created again", Trial::chaosWithReusedNames),
            trial("chaos", "random faults for --duration-ms, with repeated failovers and attaches", Trial::chaos));

    private static Scenario storm(String name, String summary, Twist... twists) {
        return new Scenario(name, summary, script -> new Storm(script, twists).write());
    }

    private static Scenario trial(String name, String summary, Consumer<Trial> author) {
        return new Scenario(name, summary, script -> author.accept(new Trial(script)));
    }

    private static Scenario under(String name, String summary, BiConsumer<Episodes, Span> faults) {
        return trial(name, summary, trial -> trial.under(faults));
    }

    private static Scenario stormAfter(String name, String summary, BiConsumer<Episodes, Span> faults) {
        return trial(name, summary, trial -> trial.stormAfter(faults));
    }

    private static Scenario reboot(String name, String summary, BiConsumer<Reboots, Span> faults) {
        return new Scenario(
                name,
                summary,
                script -> new Trial(script)
                        .under((episodes, span) -> faults.accept(new Reboots(script, episodes), span)));
    }

    private static void muteThenDeaf(Episodes faults, Span span) {
        String nodes = "nodes:" + faults.anyRack();
        faults.oneSidedCut(span.part(0, 0.5), nodes, "all");
        faults.oneSidedCut(span.part(0.5, 1), "all", nodes);
    }

    /** Half of the span, so that by default the retries outlast the cut. */
    private static void loseReplies(Episodes faults, Span span) {
        faults.drain(span, faults.anyNode());
        faults.oneSidedCut(span.part(0, 0.5), "nodes:all", faults.anyRack());
    }

    static Scenario named(String name) {
        return ALL.stream()
                .filter(scenario -> scenario.name.equals(name))
                .findFirst()
                .orElseThrow(
                        () -> new BadInputException("there is no workload '" + name + "'. These exist:\n" + table()));
    }

    static String table() {
        return ALL.stream()
                .map(scenario -> String.format("  %-19s %s", scenario.name, scenario.summary))
                .collect(Collectors.joining("\n"));
    }

    Workload generate(Settings settings) {
        var script = new Script(settings);
        author.accept(script);
        return script.toWorkload();
    }
}
