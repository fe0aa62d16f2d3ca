package dev.tidepool.health;

import dev.tidepool.topology.NodeInfo;
import org.jspecify.annotations.Nullable;

/** Counts the failed nodes of a rack, a zone or a sample, to tell an outage from a few deaths. */
final class Outage {
    /** Two dead nodes, or any number on one machine, are repaired at once however small their rack. */
    private static final int LEAST_NODES = 3;

    private @Nullable String firstMachine;
    private boolean severalMachines;
    private int failed;
    private int writtenOff;

    void add(NodeInfo node) {
        failed++;
        if (firstMachine == null) {
            firstMachine = node.machine();
        }
        severalMachines = severalMachines || !node.machine().equals(firstMachine);
    }

    /** A node that was given up earlier counts neither as failed nor as a member. */
    void writeOff() {
        writtenOff++;
    }

    /** Whether one node in {@code parts}, or more, has failed. */
    boolean covers(int members, int parts) {
        return failed > 0 && failed * parts >= members - writtenOff;
    }

    /** The same, and they are too many to be one or two deaths. */
    boolean widelyCovers(int members, int parts) {
        return failed >= LEAST_NODES && severalMachines && covers(members, parts);
    }

    /** Whether half a rack or more has failed. One node of two is only a lone death. */
    boolean takesRack(int members) {
        return covers(members, failed > 1 ? 2 : 1);
    }
}
