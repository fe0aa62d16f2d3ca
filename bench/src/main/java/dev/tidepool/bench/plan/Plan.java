package dev.tidepool.bench.plan;

import dev.tidepool.workload.format.Op;
import dev.tidepool.workload.format.Operation;
import dev.tidepool.workload.format.Workload;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What every system is given in every run.
 *
 * @param folders each workload's folder, by its name
 * @param workloads what those folders hold. All have the same servers and volumes
 */
public record Plan(
        List<Case> cases,
        Map<String, Path> folders,
        Map<String, Workload> workloads,
        Staircase staircase,
        int footprintReplicas) {
    public static Plan read(List<Case> cases, Map<String, Path> folders, Staircase staircase, int footprintReplicas) {
        Map<String, Workload> workloads = new HashMap<>();
        folders.forEach((name, folder) -> workloads.put(name, Workload.read(folder)));
        return new Plan(cases, folders, workloads, staircase, footprintReplicas);
    }

    public Path folder(Case measured) {
        return Objects.requireNonNull(folders.get(measured.workloadName()));
    }

    public Workload workload(Case measured) {
        return Objects.requireNonNull(workloads.get(measured.workloadName()));
    }

    /** The case's promotes, with the first of them due at time 0. */
    public List<Arrival> promotes(Case measured) {
        Workload workload = workload(measured);
        List<Operation> promotes = workload.operations().stream()
                .filter(operation -> operation.op() == Op.PROMOTE)
                .toList();
        return promotes.stream()
                .map(promote -> new Arrival(
                        Math.round((promote.atMs() - promotes.get(0).atMs()) * 1000),
                        workload.volumes().indexOf(promote.volume()),
                        promote.server()))
                .toList();
    }
}
