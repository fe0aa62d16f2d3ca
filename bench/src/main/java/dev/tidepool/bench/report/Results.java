package dev.tidepool.bench.report;

import dev.tidepool.csv.CsvOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Everything that has been measured so far. */
public final class Results {
    private static final int MAX_PROBLEMS_SHOWN = 3;
    private static final int MAX_PROBLEM_CHARS = 120;

    private final List<Figure> figures = new ArrayList<>();
    private final Map<String, List<Timeline>> timelines = new LinkedHashMap<>();
    private final List<String> problems = new ArrayList<>();
    private final Consumer<String> log;
    private long judgedOperations;

    public Results(Consumer<String> log) {
        this.log = log;
    }

    public Scorecard scorecard(String system, int run) {
        return new Scorecard(this, system, run);
    }

    public boolean hasProblems() {
        return !problems.isEmpty();
    }

    void add(Figure figure) {
        figures.add(figure);
        log.accept("  " + figure.topic() + " " + figure.metric() + " " + Figure.format(figure.value(), 3));
    }

    boolean has(String topic, String system, int run) {
        return figures.stream()
                .anyMatch(figure ->
                        figure.topic().equals(topic) && figure.system().equals(system) && figure.run() == run);
    }

    void addTimeline(Timeline timeline) {
        timelines.computeIfAbsent(timeline.label(), label -> new ArrayList<>()).add(timeline);
    }

    void addProblem(String text) {
        problems.add(text);
        log.accept("PROBLEM: " + text);
    }

    void addJudged(int operations) {
        judgedOperations += operations;
    }

    /** Writes {@code figures.csv}, and after a storm {@code timeline.csv} and {@code storm.svg}. */
    public void write(Path folder) throws IOException {
        try (var out =
                new CsvOutput(folder.resolve("figures.csv"), List.of("case", "system", "run", "metric", "value"))) {
            for (Figure figure : figures) {
                out.write(
                        figure.topic(),
                        figure.system(),
                        figure.run(),
                        figure.metric(),
                        Figure.format(figure.value(), 4));
            }
        }
        if (!timelines.isEmpty()) {
            List<Timeline> shown =
                    timelines.values().stream().map(Timeline::median).toList();
            Timeline.write(folder.resolve("timeline.csv"), shown);
            Files.writeString(folder.resolve("storm.svg"), Plot.svg(shown));
        }
    }

    public String summary(int runs) {
        var text = new StringBuilder(Table.of(figures, runs));
        text.append("The verifier judged ")
                .append(judgedOperations)
                .append(" operations. Problems: ")
                .append(problems.size())
                .append('\n');
        problems.stream()
                .limit(MAX_PROBLEMS_SHOWN)
                .forEach(problem -> text.append(problem, 0, Math.min(problem.length(), MAX_PROBLEM_CHARS))
                        .append('\n'));
        return text.toString();
    }
}
