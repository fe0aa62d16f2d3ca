package dev.tidepool.cli.replay;

import dev.tidepool.cli.admin.BulkCreation;
import dev.tidepool.cli.admin.Topology;
import dev.tidepool.csv.BadInputException;
import dev.tidepool.workload.format.Fault;
import dev.tidepool.workload.format.Workload;
import java.util.BitSet;

/** Refuses, before anything is started, a workload that is well formed but that Tidepool cannot play. */
final class Preflight {
    private Preflight() {}

    static void check(Workload workload) {
        Topology.check(workload.fleet().nodes(), workload.fleet().servers());
        BulkCreation.check(workload.volumes());
        checkSnapshots(workload);
    }

    private static void checkSnapshots(Workload workload) {
        var killed = new BitSet();
        var saved = new BitSet();
        for (Fault fault : workload.faults()) {
            BitSet nodes = fault.target().nodes();
            switch (fault.action()) {
                case KILL, POWER_LOSS -> killed.or(nodes);
                case SNAPSHOT -> saved.or(nodes);
                case RESTART, RESTART_EMPTY -> killed.andNot(nodes);
                case RESTART_OLD -> {
                    for (int node : nodes.stream().toArray()) {
                        if (killed.get(node) && !saved.get(node)) {
                            throw new BadInputException(Workload.EVENTS_FILE + ": the restart-old at " + fault.atMs()
                                    + " ms needs an earlier snapshot of node '"
                                    + workload.fleet().nodes().get(node).name() + "'");
                        }
                    }
                    killed.andNot(nodes);
                }
                default -> {}
            }
        }
    }
}
