package dev.tidepool.inspect;

import dev.tidepool.topology.Words;
import dev.tidepool.witness.DiskCheck.Finding;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The way out for cells in which enough members answer, but too few disks are proven.
 *
 * @param findings of those members, by name
 */
record UnprovenDisks(Map<String, Finding> findings) {
    /** None while evidence is still coming in, and never a copy: only its operator knows whether that is the latest. */
    List<String> toVouchFor() {
        return asking().isEmpty()
                ? named(found -> found == Finding.SUSPECT || found == Finding.UNWITNESSED)
                : List.of();
    }

    List<String> toRecoverFrom() {
        return asking().isEmpty() ? named(Finding.COPY::equals) : List.of();
    }

    List<Advice> advice() {
        var advice = new ArrayList<Advice>();
        if (!toVouchFor().isEmpty()) {
            advice.add(Advice.urgent(
                            "No evidence proves the disks of " + Words.some(toVouchFor()) + ".",
                            "Start any silent node first, which needs no trust. If that is not possible, and these disks"
                                    + " were never restored or rolled back, this frees their cells:")
                    .run(Words.vouchCommand(toVouchFor())));
        }
        if (!toRecoverFrom().isEmpty()) {
            advice.add(Advice.urgent(
                            "The data folders of " + Words.some(toRecoverFrom()) + " are copies.",
                            "They may lack later failovers, so they do not vote. If the originals exist, start the nodes on"
                                    + " those. Otherwise recover the cells from the copies, in epochs that were never used."
                                    + " This lists them, and changes nothing:")
                    .run(Words.RECOVER_COMMAND));
        }
        if (advice.isEmpty() && !findings.isEmpty()) {
            advice.add(Advice.urgent(
                    "Cells wait until their members' disks are proven.",
                    "That needs no operator: it ends seconds after the nodes' witnesses have started."));
        }
        return advice;
    }

    private List<String> asking() {
        return named(Finding.ASKING::equals);
    }

    private List<String> named(Predicate<Finding> wanted) {
        return findings.keySet().stream()
                .filter(node -> wanted.test(findings.get(node)))
                .sorted()
                .toList();
    }
}
