package dev.tidepool.cli.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.tidepool.inspect.Scope;
import dev.tidepool.topology.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The record of a rollout in the samples of stored data. It has stopped in its second stage. */
public final class SampleRecord {
    private static final RolloutFile.Change CHANGE =
            new RolloutFile.Change(List.of("./install", "next"), new Settings(2, 50, 90, 3, 40, "next"));
    private static final RolloutFile.Outset OUTSET =
            new RolloutFile.Outset(3, List.of(new Site("z", "r1")), new Traffic.Usual(0.25, 0.5));
    private static final Stage FIRST = new Stage("rack r1", List.of());

    private SampleRecord() {}

    public static void write(Path path, long cluster) throws IOException {
        RolloutFile file = RolloutFile.fresh(path, cluster, Unit.Kind.MACHINE);
        file.setChange(CHANGE);
        file.outset(() -> OUTSET);
        file.begin(List.of("m1"));
        file.pass(List.of("m1"), Map.of("n1", 1_000L));
        file.clear(FIRST);
        file.begin(List.of("m2"));
    }

    public static void check(Path path, long cluster) throws IOException {
        RolloutFile file = RolloutFile.read(path, cluster);
        assertThat(file.by()).isEqualTo(Unit.Kind.MACHINE);
        assertThat(file.change()).isEqualTo(CHANGE);
        assertThat(file.outset(() -> fail("the outset is missing"))).isEqualTo(OUTSET);
        assertThat(file.isUnderWay()).isTrue();
        assertThat(file.isCleared(FIRST)).isTrue();
        assertThat(file.started()).isEqualTo(Map.of("n1", 1_000L));
        assertThat(List.of(machine("m1"), machine("m2"))).allMatch(file::isTouched);
        assertThat(file.hasPassed(machine("m1"))).isTrue();
        assertThat(file.hasPassed(machine("m2"))).isFalse();
    }

    private static Unit machine(String name) {
        return new Unit(new Scope(Scope.Level.MACHINE, name), List.of());
    }
}
