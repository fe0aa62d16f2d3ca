package dev.tidepool.workload.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidepool.csv.Volumes;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.History;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import dev.tidepool.workload.format.Workload;
import dev.tidepool.workload.generate.WorkloadCommand;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every named workload is written, read back, played on the model and verified. */
class NamedWorkloadsTest {
    private static final String[] SMALL = {"--volumes", "2000", "--rate", "50", "--load-rate", "300"};

    static List<String> names() {
        return WorkloadCommand.names();
    }

    @ParameterizedTest
    @MethodSource("names")
    void survivesItsFilesAndVerifies(String name, @TempDir Path folder) {
        Workload generated = WorkloadCommand.generate(name, SMALL);
        generated.write(folder);
        Workload read = Workload.read(folder);
        History.write(folder.resolve("history.csv"), play(read));

        assertThat(read.events())
                .isNotEmpty()
                .isEqualTo(generated.events())
                .isEqualTo(WorkloadCommand.generate(name, SMALL).events());
        assertThat(Verifier.ONE_CLOCK.verify(read, History.read(folder.resolve("history.csv"))))
                .isEmpty();
        var killed = new BitSet();
        for (Fault fault : read.faults()) {
            switch (fault.action()) {
                case KILL, POWER_LOSS -> {
                    assertThat(killed.intersects(fault.target().nodes()))
                            .as("%s of a dead node", fault)
                            .isFalse();
                    killed.or(fault.target().nodes());
                }
                case RESTART, RESTART_OLD, RESTART_EMPTY -> {
                    assertThat(fault.target().nodes().stream()).as("%s", fault).allMatch(killed::get);
                    killed.andNot(fault.target().nodes());
                }
                default -> {}
            }
        }
    }

    @Test
    void stormGrantsEverySurvivorAndRefusesEveryOldPrimary() {
        Workload storm = WorkloadCommand.generate("storm-attach");
        Fault cut = storm.faults().get(0);
        double healMs = storm.faults().get(2).atMs();
        Predicate<String> isCutOff =
                server -> cut.target().servers().get(storm.fleet().serverIndex(server));
        List<HistoryRow> rows = play(storm);

        assertThat(cut.target().nodes().isEmpty()).isFalse();
        assertThat(rows)
                .filteredOn(row -> row.op().raisesEpoch())
                .hasSize(1200)
                .allMatch(row -> row.outcome() == Outcome.OK);
        assertThat(rows).filteredOn(row -> row.op() == Op.PROMOTE).allMatch(row -> row.dueUs() >= cut.atUs() + 50_000);
        assertThat(rows).filteredOn(row -> row.op() == Op.ATTACH).noneMatch(row -> isCutOff.test(row.value()));
        assertThat(rows)
                .filteredOn(row -> isCutOff.test(row.server()))
                .hasSizeBetween(250, 350)
                .allMatch(row -> row.dueUs() > healMs * 1000 && row.outcome() == Outcome.REFUSED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "2", "3", "4"})
    void wavesPackTheFailoversAndAttachWhileTheRackIsAway(String seed) {
        Workload waves = WorkloadCommand.generate("waves", "--seed", seed, "--failovers", "2000");
        long healUs = waves.faults().get(2).atUs();
        List<HistoryRow> rows = play(waves);
        List<Long> dueUs = rows.stream()
                .filter(row -> row.op() == Op.PROMOTE)
                .map(HistoryRow::dueUs)
                .toList();
        long mostIn200Ms = dueUs.stream()
                .mapToLong(from -> dueUs.stream()
                        .filter(at -> at >= from && at <= from + 200_000)
                        .count())
                .max()
                .orElseThrow();

        assertThat(mostIn200Ms).isBetween(740L, 920L);
        assertThat(rows)
                .filteredOn(row -> row.op().raisesEpoch())
                .hasSize(4000)
                .allMatch(row -> row.outcome() == Outcome.OK && row.dueUs() < healUs);
        assertThat(rows)
                .filteredOn(row -> row.op() == Op.CHECK && row.epoch() == 1 && row.gotEpoch() == 3)
                .hasSize(2000)
                .allMatch(row -> row.dueUs() > healUs && row.outcome() == Outcome.REFUSED);
    }

    @Test
    void trimmingKeepsTheEventsAndOnlyTheirVolumes() {
        Workload whole = WorkloadCommand.generate("waves");
        Workload trimmed = WorkloadCommand.generate("waves", "--trim");

        assertThat(play(trimmed)).isEqualTo(play(whole));
        assertThat((long) trimmed.volumes().size())
                .isEqualTo(whole.operations().stream()
                        .map(Operation::volume)
                        .distinct()
                        .count());
    }

    @Test
    void chaosKeepsItsFailoversValidRoundAfterRound() {
        assertThat(play(WorkloadCommand.generate("chaos", SMALL)))
                .filteredOn(row -> row.op().raisesEpoch())
                .hasSize(2 * 6 * 60)
                .allMatch(row -> row.outcome() == Outcome.OK);
    }

    @Test
    void seedChangesTheWorkload() {
        assertThat(WorkloadCommand.generate("storm", "--seed", "2").events())
                .isNotEqualTo(WorkloadCommand.generate("storm").events());
    }

    @Test
    void impossibleSizesAreExplained() {
        assertThatThrownBy(() -> WorkloadCommand.generate("storm", "--failovers", "19000"))
                .hasMessageContaining("can fail over here");
        assertThatThrownBy(() -> WorkloadCommand.generate("storm", "--servers", "5"))
                .hasMessageContaining("at least 24");
        assertThatThrownBy(() -> WorkloadCommand.generate("strom")).hasMessageContaining("zone-death");
    }

    /** A perfect store, which answers at once. */
    static List<HistoryRow> play(Workload workload) {
        Volumes volumes = workload.volumes();
        Map<String, Model> states = new HashMap<>();
        List<HistoryRow> rows = new ArrayList<>();
        for (Operation event : workload.operations()) {
            int volume = volumes.indexOf(event.volume());
            Model state = states.getOrDefault(
                    event.volume(), new Model(1, volumes.primary(volume), volumes.secondary(volume), Map.of()));
            long epoch =
                    event.epoch() == Operation.NO_EPOCH ? Math.max(state.epoch(), state.deletedEpoch()) : event.epoch();
            var request = new HistoryRow(
                    event.op(),
                    event.volume(),
                    event.server(),
                    epoch,
                    event.key(),
                    event.expect(),
                    event.value(),
                    0,
                    0,
                    0,
                    Outcome.FAILED,
                    0,
                    "",
                    "",
                    "",
                    0,
                    0,
                    0);
            Model.Result result = state.apply(request, 1);
            states.put(event.volume(), result.state());
            Outcome outcome = result.ok() ? Outcome.OK : Outcome.REFUSED;
            rows.add(RandomHistory.row(
                    request, event.atUs(), event.atUs(), outcome, result.shown(), state.valueOf(event.key())));
        }
        return rows;
    }
}
