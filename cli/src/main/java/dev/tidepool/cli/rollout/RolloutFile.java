package dev.tidepool.cli.rollout;

import dev.tidepool.cli.admin.Operator;
import dev.tidepool.cli.admin.StopFence;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.roster.Protocol;
import dev.tidepool.topology.Site;
import dev.tidepool.transport.PrivateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** What a rollout is, and how far it has come. Each step is on disk before it is taken. */
public final class RolloutFile {
    private static final JsonMapper JSON = JsonMapper.builder().build();

    private final Path path;
    private final long cluster;
    private final Unit.Kind by;
    private final Set<String> touched;
    private final Set<String> passed;
    private final Map<String, Long> started;
    private final Set<String> cleared;
    private @Nullable Change change;
    private @Nullable Outset outset;
    private boolean finished;

    /** What is rolled out, and how. */
    public record Change(List<String> command, Settings settings) {
        public Change {
            command = List.copyOf(command);
            Objects.requireNonNull(settings);
        }
    }

    /** What the cluster was like before the first step. */
    record Outset(int protocol, List<Site> firstRacks, Traffic.Usual usual) {}

    /**
     * A record of 0.4.0 ends with {@code finished}.
     *
     * @param touched the units that the command may have changed
     * @param passed those of them that have passed their checks since
     * @param started for each node that has returned, when its process had started
     * @param cleared the stages that have been watched to the end
     */
    record Stored(
            long cluster,
            Unit.Kind by,
            List<String> touched,
            List<String> passed,
            boolean finished,
            @Nullable Map<String, Long> started,
            @Nullable List<String> cleared,
            @Nullable Change change,
            @Nullable Outset outset) {
        Stored {
            Objects.requireNonNull(by);
            touched = List.copyOf(touched);
            passed = List.copyOf(passed);
        }
    }

    private RolloutFile(Path path, Stored stored) {
        this.path = path;
        cluster = stored.cluster();
        by = stored.by();
        touched = new LinkedHashSet<>(stored.touched());
        passed = new LinkedHashSet<>(stored.passed());
        finished = stored.finished();
        started = new TreeMap<>(Objects.requireNonNullElse(stored.started(), Map.of()));
        cleared = new LinkedHashSet<>(Objects.requireNonNullElse(stored.cleared(), List.of()));
        change = stored.change();
        outset = stored.outset();
    }

    /** Writes nothing yet. */
    public static RolloutFile fresh(Path path, long cluster, Unit.Kind by) {
        return new RolloutFile(path, new Stored(cluster, by, List.of(), List.of(), false, null, null, null, null));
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

    /** The same for all runs with this path, which its lock keeps apart, even if the record is deleted between them. */
    public StopFence fence(Operator operator) throws IOException {
        Path idFile = Path.of(path + ".id");
        if (!Files.exists(idFile) || Files.size(idFile) != Long.BYTES) {
            PrivateFile.replace(
                    idFile,
                    ByteBuffer.allocate(Long.BYTES)
                            .putLong(new SecureRandom().nextLong())
                            .array());
        }
        Path real = idFile.toRealPath().resolveSibling(path.getFileName());
        return new StopFence(
                operator, ByteBuffer.wrap(Files.readAllBytes(idFile)).getLong(), real);
    }

    public Unit.Kind by() {
        return by;
    }

    public @Nullable Change change() {
        return change;
    }

    /** Whether some units are changed and others not. */
    public boolean isUnderWay() {
        return !finished && !touched.isEmpty();
    }

    /** What passed with another command or release has to pass again. */
    void setChange(Change next) {
        if (change != null
                && !(change.command.equals(next.command)
                        && Objects.equals(change.settings.release(), next.settings.release()))) {
            passed.clear();
            cleared.clear();
        }
        change = next;
    }

    Outset outset(Supplier<Outset> ifUnknown) {
        if (outset == null || touched.isEmpty()) {
            Outset now = ifUnknown.get();
            outset = new Outset(touched.isEmpty() ? now.protocol : protocolAtOutset(), now.firstRacks, now.usual);
        }
        return outset;
    }

    int protocolAtOutset() {
        return outset == null ? Protocol.V1 : outset.protocol;
    }

    boolean isTouched(Unit unit) {
        return touched.contains(unit.name());
    }

    boolean hasPassed(Unit unit) {
        return passed.contains(unit.name());
    }

    boolean isCleared(Stage stage) {
        return cleared.contains(stage.name());
    }

    Map<String, Long> started() {
        return Collections.unmodifiableMap(started);
    }

    /** The unit needs the command again, and its stage another watch. {@link #save} is left to the caller. */
    void blame(Unit unit, Stage stage) {
        passed.remove(unit.name());
        cleared.remove(stage.name());
        finished = false;
    }

    /** The command is about to run for these, in either direction. */
    void begin(List<String> step) throws IOException {
        touched.addAll(step);
        step.forEach(passed::remove);
        finished = false;
        save();
    }

    void pass(List<String> step, Map<String, Long> startedByNode) throws IOException {
        passed.addAll(step);
        started.putAll(startedByNode);
        save();
    }

    void clear(Stage stage) throws IOException {
        cleared.add(stage.name());
        save();
    }

    void undo(List<String> step) throws IOException {
        step.forEach(touched::remove);
        cleared.clear();
        save();
    }

    /** Also forgets the units that have left the cluster. */
    void undoAll() throws IOException {
        passed.clear();
        undo(List.copyOf(touched));
    }

    void finish() throws IOException {
        finished = true;
        save();
    }

    void save() throws IOException {
        var stored = new Stored(
                cluster,
                by,
                List.copyOf(touched),
                List.copyOf(passed),
                finished,
                started,
                List.copyOf(cleared),
                change,
                outset);
        PrivateFile.replace(path, JSON.writeValueAsBytes(stored));
    }
}
