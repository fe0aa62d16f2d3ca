package dev.tidepool.driver;

import dev.tidepool.cell.Action;
import dev.tidepool.env.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Compares asking four with asking all on simulated nodes, for journal/ask-four.md. Compile it against the test classes
 * of the module node, and run it with them.
 */
final class AskFour {
    private static final int SEEDS = 5;

    public static void main(String[] arguments) {
        System.out.println("p50/p99 in ms and requests for a promote: asking all | asking four");
        for (int withinMs : List.of(5_000, 150)) {
            for (String fault : List.of("none", "5% loss", "20% loss", "slow", "wrong guess")) {
                for (int dead = 0; dead <= 2; dead++) {
                    System.out.printf(
                            "in %d ms, %s, %d dead: %s | %s%n",
                            withinMs,
                            fault,
                            dead,
                            play(withinMs, fault, dead, false),
                            play(withinMs, fault, dead, true));
                }
            }
        }
    }

    /** The first nodes are in the peer's rack, which has two unless only one is dead. Each cell spares others, at random. */
    private static List<Integer> spared(long cell, int dead) {
        int inRack = dead == 1 ? 1 : 2;
        var others = new ArrayList<>(Crowd.NODES.subList(inRack, Crowd.NODES.size()));
        Collections.shuffle(others, new Random(cell * 0x9E3779B97F4A7C15L));
        return List.copyOf(others.subList(0, 3 - inRack));
    }

    private static String play(int withinMs, String fault, int dead, boolean four) {
        var ended = new ArrayList<Crowd.Ended>();
        double requests = 0;
        for (int seed = 1; seed <= SEEDS; seed++) {
            var crowd = new Crowd(seed, 1_000, Crowd.sparing(cell -> four ? spared(cell, dead) : List.of()));
            crowd.network.isolate(node -> node <= dead || (node == 7 && fault.equals("wrong guess")));
            crowd.network.distance(7, fault.equals("slow") ? 50 * Scheduler.MS : 0);
            crowd.network.loss(fault.endsWith("loss") ? Integer.parseInt(fault.split("%")[0]) / 100.0 : 0);
            int[] next = {0};
            List<Crowd.Ended> promotes = crowd.stream(
                    0,
                    withinMs,
                    1_000,
                    crowd::anyClient,
                    () -> next[0]++,
                    () -> new Action.Promote(next[0] % 2 == 0 ? "east" : "west", 1));
            crowd.clock.runFor(11 * Scheduler.SECOND);
            ended.addAll(promotes);
            requests += crowd.loops.stream().mapToLong(loop -> loop.received).sum();
        }
        return "%d/%d %.1f"
                .formatted(Crowd.percentileMs(ended, 50), Crowd.percentileMs(ended, 99), requests / ended.size());
    }
}
