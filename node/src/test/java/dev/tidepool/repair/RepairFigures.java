package dev.tidepool.repair;

import static dev.tidepool.env.Scheduler.SECOND;

/**
 * Prints how repair goes on shared cores. Each argument is one run: a case (death, deaths, power, slow, slow-death or
 * drain), nodes, volumes, nodes to a core, microseconds for a message, clients' requests a second, and a seed, with
 * commas between them.
 */
final class RepairFigures {
    private static final long LIMIT_NS = 120 * SECOND;

    private RepairFigures() {}

    public static void main(String[] runs) {
        for (String run : runs) {
            String[] words = run.split(",", -1);
            var numbers = new int[words.length];
            for (int i = 1; i < words.length; i++) {
                numbers[i] = Integer.parseInt(words[i]);
            }
            CrowdedPool crowd = new CrowdedPool(numbers[6], numbers[1], numbers[2], numbers[3], numbers[4] * 1_000L)
                    .slowOneCore(words[0].startsWith("slow") ? 6 : words[0].equals("sluggish") ? 4 : 1)
                    .serve(numbers[5]);
            print(run, crowd, play(words[0], crowd));
        }
    }

    private static CrowdedPool.Course play(String name, CrowdedPool crowd) {
        return switch (name) {
            case "death", "slow-death" -> crowd.kill(1, 0, LIMIT_NS);
            case "deaths" -> crowd.kill(3, 3 * SECOND, LIMIT_NS);
            case "power", "slow", "sluggish" -> crowd.rebootAZone(LIMIT_NS);
            case "felt" -> crowd.rebootAZone(200, LIMIT_NS);
            case "drain" -> crowd.drainHalfAZone(LIMIT_NS);
            default -> throw new IllegalArgumentException("there is no case " + name);
        };
    }

    private static void print(String run, CrowdedPool crowd, CrowdedPool.Course course) {
        long swaps = Math.max(1, crowd.pool.census().swapped());
        System.out.printf(
                "%s: %s %.2f s, %d swaps, each %.1f messages and %.2f ms; p99 of promotes %.1f -> %.1f ms, of others"
                        + " %.1f -> %.1f ms; %d unanswered, %d taken for dead%n",
                run,
                course.ended() ? "ended in" : "NOT ENDED in",
                course.tookNs() / 1e9,
                swaps,
                (double) course.messages() / swaps,
                course.cpuNs() / 1e6 / swaps,
                course.calm().promoteNs() / 1e6,
                course.busy().promoteNs() / 1e6,
                course.calm().otherNs() / 1e6,
                course.busy().otherNs() / 1e6,
                course.busy().unanswered(),
                course.takenForDead());
    }
}
