package dev.tidepool.cli.rollout;

import dev.tidepool.transport.PrivateFile;
import dev.tidepool.workload.format.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** How far a rollout has come. Each change is on disk before the rollout acts on it. */
public final class RolloutFile {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();

    private final Path path;
    private final long cluster;
    private final Unit.Kind by;
    private final Set<String> touched;
    private final Set<String> passed;
    private boolean finished;

    /**
     * @param touched the units that the command may have changed
     * @param passed those of them that have passed their checks since
     */
    record Stored(long cluster, Unit.Kind by, List<String> touched, List<String> passed, boolean finished) {}

    private RolloutFile(Path path, Stored stored) {
        this.path = path;
        cluster = stored.cluster();
        by = stored.by();
        touched = new LinkedHashSet<>(stored.touched());
        passed = new LinkedHashSet<>(stored.passed());
        finished = stored.finished();
    }

    /** Writes nothing yet. */
    public static RolloutFile fresh(Path path, long cluster, Unit.Kind by) {
        return new RolloutFile(path, new Stored(cluster, by, List.of(), List.of(), false));
    }

    public static RolloutFile read(Path path, long cluster) throws IOException {
        if (!Files.exists(path)) {
            throw new BadInputException("no rollout is recorded in " + path);
        }
        Stored stored;
        try {
            stored = JSON.readValue(Files.readAllBytes(path), Stored.class);
        } catch (JacksonException e) {
            throw new BadInputException(path + " is not the record of a rollout", e);
        }
        if (stored == null || stored.cluster() != cluster) {
            throw new BadInputException(path + " is not the record of a rollout in this cluster");
        }
        return new RolloutFile(path, stored);
    }

    public Unit.Kind by() {
        return by;
    }

    /** Whether some units are changed and others not. */
    public boolean isUnderWay() {
        return !finished && !touched.isEmpty();
    }

    boolean isTouched(Unit unit) {
        return touched.contains(unit.name());
    }

    boolean hasPassed(Unit unit) {
        return passed.contains(unit.name());
    }

    /** The command is about to run for these, in either direction. */
    void begin(List<String> step) throws IOException {
        touched.addAll(step);
        step.forEach(passed::remove);
        finished = false;
        save();
    }

    void pass(List<String> step) throws IOException {
        passed.addAll(step);
        save();
    }

    void undo(List<String> step) throws IOException {
        step.forEach(touched::remove);
        save();
    }

    void finish() throws IOException {
        finished = true;
        save();
    }

    private void save() throws IOException {
        var stored = new Stored(cluster, by, List.copyOf(touched), List.copyOf(passed), finished);
        PrivateFile.replace(path, JSON.writeValueAsBytes(stored));
    }
}
