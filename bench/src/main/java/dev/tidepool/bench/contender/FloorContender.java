package dev.tidepool.bench.contender;

import dev.tidepool.bench.host.Processes;
import dev.tidepool.bench.plan.Arrival;
import dev.tidepool.bench.plan.Case;
import dev.tidepool.bench.plan.Plan;
import dev.tidepool.bench.report.Scorecard;
import dev.tidepool.workload.format.HistoryRow;
import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Runs {@code floor.c} on the storm's due times, with as many processes as Tidepool has nodes. */
public final class FloorContender implements Contender {
    private final Path binary;
    private final boolean batched;

    /** Without batches, no two requests share a datagram between nodes. */
    public FloorContender(Path binary, boolean batched) {
        this.batched = batched;
        this.binary = binary;
    }

    @Override
    public boolean plays(Case measured) {
        return measured.isStormForAll() || measured == Case.ZONE;
    }

    @Override
    public void run(Plan plan, Path scratch, Scorecard card) throws IOException, InterruptedException {
        for (Case measured : plan.cases().stream().filter(this::plays).toList()) {
            List<Arrival> arrivals = plan.promotes(measured);
            Path dueTimes = Files.write(
                    scratch.resolve("due"),
                    arrivals.stream()
                            .map(arrival -> Long.toString(arrival.dueUs()))
                            .toList());
            int nodes = plan.workload(measured).fleet().nodes().size();
            List<Object> command =
                    batched ? List.of(binary, scratch, nodes) : List.of(binary, scratch, nodes, "unbatched");
            List<String> times = Processes.run(Processes.child(command).redirectInput(dueTimes.toFile()))
                    .lines()
                    .toList();
            card.storm(
                    measured,
                    IntStream.range(0, arrivals.size())
                            .mapToObj(index -> rowOf(arrivals.get(index), times.get(index)))
                            .toList());
        }
    }

    /** Only the times mean anything: the floor keeps no records. */
    private static HistoryRow rowOf(Arrival arrival, String startAndEnd) {
        String[] times = startAndEnd.split(" ", 2);
        long endUs = Long.parseLong(times[1]);
        return new HistoryRow(
                Op.PROMOTE,
                "",
                arrival.server(),
                Operation.NO_EPOCH,
                "",
                "",
                "",
                arrival.dueUs(),
                Long.parseLong(times[0]),
                endUs,
                endUs < 0 ? Outcome.UNKNOWN : Outcome.OK,
                Operation.NO_EPOCH,
                "",
                "",
                "",
                1,
                0,
                0);
    }
}
