package dev.tidepool.transport;

import dev.tidepool.env.Timeouts;
import dev.tidepool.rpc.PathProbe;
import dev.tidepool.rpc.Rpc;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Settles where a node is, if the cluster file and what a process has stored disagree at its start. Either may be stale:
 * the stored address if all nodes moved while the process was down, the file if nobody copied it around. So the two take
 * turns until one answers. Loop thread only.
 *
 * @param settled whether the node's address has been learned in another way
 */
public record AddressTrial(Rpc rpc, AddressBook addresses, int node, BooleanSupplier settled) {

    public void start(String stored, String fromFile) {
        if (!stored.equals(fromFile)) {
            rpc.scheduler().soon(() -> take(stored, fromFile, Timeouts.BRIEF_NS));
        }
    }

    private void take(String address, String other, long turnNs) {
        if (!settled.getAsBoolean()) {
            addresses.put(node, address);
            rpc.ask(List.of(node), PathProbe.ECHO, PathProbe.priorityFor(rpc), PathProbe.Echo.EMPTY, turnNs, answer -> {
                if (answer == null) {
                    take(other, address, Math.min(2 * turnNs, Timeouts.USUAL_NS));
                }
            });
        }
    }
}
