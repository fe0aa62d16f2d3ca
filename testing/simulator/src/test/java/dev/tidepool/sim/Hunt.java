package dev.tidepool.sim;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;

/** Finds a seed that catches each planted bug. It tries the one that caught it last before it sweeps. */
final class Hunt {
    /** A seed and a bug's name on each line. */
    private static final Path LAST_SEEDS = Path.of("src/test/resources/planted-seeds.txt");

    /** Far more than any planted bug needs, as any change to the protocol deals the seeds anew. */
    private static final long MOST_SEEDS_OF_ONE_CELL = 100_000;

    /** What .ci/run sweeps of {@code callers}, and minutes on all its cores. A bug that took more would slip past it. */
    private static final long MOST_SEEDS_OF_WHOLE_NODES = 1_000;

    private final Map<String, Long> lastSeeds = new HashMap<>();
    private final Map<String, Long> seeds = new LinkedHashMap<>();

    Hunt() throws IOException {
        for (String line : Files.readAllLines(LAST_SEEDS)) {
            String[] words = line.split(" ", 2);
            lastSeeds.put(words[1], Long.valueOf(words[0]));
        }
    }

    /** Prints a line for each bug, and returns whether all were caught. */
    boolean run(List<PlantedBug> bugs, double effort)
            throws IOException, ReflectiveOperationException, InterruptedException, ExecutionException {
        var hunters = new ForkJoinPool(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));
        var hunts = new ArrayList<ForkJoinTask<Optional<Long>>>();
        bugs.forEach(bug -> hunts.add(hunters.submit(() -> hunt(bug, effort))));
        for (int i = 0; i < bugs.size(); i++) {
            String name = bugs.get(i).name();
            hunts.get(i).get().ifPresent(seed -> seeds.put(name, seed));
        }
        return !bugs.isEmpty() && seeds.size() == bugs.size();
    }

    private Optional<Long> hunt(PlantedBug bug, double effort)
            throws IOException, ReflectiveOperationException, InterruptedException {
        if (!bug.stories().isEmpty()) {
            return failsItsStories(bug) ? Optional.of(0L) : Optional.empty();
        }
        long most = bug.level() == Level.CELL ? MOST_SEEDS_OF_ONE_CELL : MOST_SEEDS_OF_WHOLE_NODES;
        Optional<Map.Entry<Long, Throwable>> caught =
                bug.hunt(lastSeeds.getOrDefault(bug.name(), 1L), (long) (effort * most));
        if (caught.isPresent() && failsUnplanted(bug, caught.get().getKey())) {
            return Optional.empty();
        }
        System.out.printf(
                "%-56s %.100s%n",
                bug.name(),
                caught.map(failure -> "seed " + failure.getKey() + ": "
                                + failure.getValue().getMessage())
                        .orElse("NOT CAUGHT"));
        return caught.map(Map.Entry::getKey);
    }

    private static boolean failsItsStories(PlantedBug bug) throws IOException, ReflectiveOperationException {
        boolean caught = true;
        for (String story : bug.stories()) {
            boolean shows =
                    bug.play(story).isPresent() && Story.firstFailure(story).isEmpty();
            System.out.printf("%-56s %s%s%n", bug.name(), shows ? "" : "NOT CAUGHT by ", story);
            caught &= shows;
        }
        return caught;
    }

    /** Such a seed shows a real bug, and says nothing of the planted one. */
    private static boolean failsUnplanted(PlantedBug bug, long seed) throws InterruptedException {
        Throwable failure = Sweep.run(bug.level(), seed, 1, 1).failures().get(seed);
        if (failure != null) {
            System.out.printf(
                    "%-56s NOT SHOWN, as %s seed %d fails without it: %.200s%n",
                    bug.name(), bug.level(), seed, failure);
        }
        return failure != null;
    }

    void saveSeeds() throws IOException {
        lastSeeds.putAll(seeds);
        Files.write(
                LAST_SEEDS,
                PlantedBug.all().stream()
                        .filter(bug -> bug.stories().isEmpty())
                        .map(PlantedBug::name)
                        .filter(lastSeeds::containsKey)
                        .map(name -> lastSeeds.get(name) + " " + name)
                        .toList());
    }
}
